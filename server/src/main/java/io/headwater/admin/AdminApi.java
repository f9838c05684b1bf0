package io.headwater.admin;

import io.headwater.backup.CopyRequest;
import io.headwater.backup.CopyStep;
import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.operations.CopyOperations;
import io.headwater.cluster.operations.DataOperations;
import io.headwater.cluster.operations.LostWriteOperations;
import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.Addresses;
import io.headwater.config.NodeConfig;
import io.headwater.replication.state.UnresolvedWrite;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The routes of the admin API. docs/reference/http-api.md lists their options. */
final class AdminApi {
  /** A streaming sink drains in about one round trip; this bounds the outage if it does not. */
  private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration MAX_DRAIN_TIMEOUT = Duration.ofMinutes(10);

  private record Route(
      HttpMethod method,
      BiFunction<QueryStringDecoder, byte[], CompletableFuture<AdminResponse>> handler) {}

  private final Map<String, Route> routes = new LinkedHashMap<>();

  AdminApi(SiteOperations operations, BooleanSupplier readiness, MetricsExporter metrics) {
    addQuery("/healthz", () -> CompletableFuture.completedFuture(AdminResponse.createText("ok\n")));
    routes.put(
        "/readyz", new Route(HttpMethod.GET, (uri, _) -> checkRole(uri, operations, readiness)));
    addQuery("/metrics", () -> operations.getStatus().thenApply(metrics::exportMetrics));
    addQuery("/v1/status", () -> operations.getStatus().thenApply(AdminResponse::createJson));
    addQuery(
        "/v1/hot-keys",
        () -> operations.getHotKeys().listHotKeys().thenApply(AdminResponse::createJson));
    addOperation(
        "/v1/fullsync",
        List.of("sink", "wait"),
        options ->
            options.getFlag("wait")
                ? operations.runFullsync(options.findString("sink"))
                : operations.startFullsync(options.findString("sink")));
    addOperation(
        "/v1/verify",
        List.of("sink"),
        options -> operations.verifySinks(options.findString("sink")));
    addOperation(
        "/v1/tree/rebuild",
        List.of("wait"),
        options ->
            options.getFlag("wait") ? operations.rebuildTrees() : operations.startTreeRebuild());
    addOperation(
        "/v1/upgrade/finalize",
        List.of("yes"),
        options -> {
          options.requireConfirmation("afterwards no node can go back to the earlier release");
          return operations.finalizeUpgrade();
        });
    addOperation(
        "/v1/node/override-recovery",
        List.of("node", "yes"),
        options -> {
          options.requireConfirmation(
              "if the node's disk is not current, acknowledged writes are lost");
          return operations.overrideRecovery(options.requireString("node"));
        });
    addRoleOperations(operations);
    addSinkOperations(operations);
    addMembershipOperations(operations.getMembership());
    addLostWriteOperations(operations.getLostWrites());
    addDataOperations(operations.getDataOperations());
    addCopyOperations(operations.getCopyOperations());
    addTypedOperation(
        "/v1/key/sites", DataOperations.KeyRequest.class, operations.getKeyLookup()::lookUpKey);
  }

  /** Adds the dashboard, and starts to record its history. */
  void addDashboard(SiteOperations operations) {
    var history = new StatusHistory();
    operations.setStatusListener(
        status -> history.addSample(status, System.currentTimeMillis(), System.nanoTime()));
    addQuery("/", () -> CompletableFuture.completedFuture(Dashboard.createPage()));
    routes.put(
        "/v1/history",
        new Route(
            HttpMethod.GET,
            (uri, _) -> CompletableFuture.completedFuture(history.answerQuery(uri))));
  }

  /** Returns whether {@code path} is a step of a backup or restore, which many others follow. */
  static boolean isTransferStep(String path) {
    return path.startsWith("/v1/backup/") || path.startsWith("/v1/restore/");
  }

  static boolean isHealthCheck(String path) {
    return path.equals("/healthz") || path.equals("/readyz");
  }

  /** The HTTP codec removes the body from the response to a HEAD request. */
  static boolean isQuery(HttpMethod method) {
    return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
  }

  /** Returns a future that never fails. */
  CompletableFuture<AdminResponse> handleRequest(
      HttpMethod method, QueryStringDecoder uri, byte[] body) {
    String path = uri.rawPath();
    Route route = routes.get(path);
    if (route == null) {
      return CompletableFuture.completedFuture(
          AdminResponse.createError(
              HttpResponseStatus.NOT_FOUND, "unknown path; expected one of " + routes.keySet()));
    }
    if (!route.method().equals(isQuery(method) ? HttpMethod.GET : method)) {
      return CompletableFuture.completedFuture(
          AdminResponse.createError(
              HttpResponseStatus.METHOD_NOT_ALLOWED, path + " requires " + route.method()));
    }
    return CompletableFuture.completedFuture(body)
        .thenCompose(content -> route.handler().apply(uri, content))
        .exceptionally(AdminResponse::describeFailure);
  }

  private void addRoleOperations(SiteOperations operations) {
    addOperation(
        "/v1/create",
        List.of("force"),
        options -> operations.getCreation().createSite(options.getFlag("force")));
    addOperation(
        "/v1/promote",
        List.of("yes", "dry_run", "above_epoch", "force"),
        options -> {
          if (!options.getFlag("dry_run")) {
            options.requireConfirmation("a promotion loses the writes that this site lacks");
          }
          int aboveEpoch = options.getInteger("above_epoch", 0);
          return options.getFlag("force")
              ? operations.forcePromotion(options.getFlag("dry_run"), aboveEpoch)
              : operations.promoteSite(options.getFlag("dry_run"), aboveEpoch);
        });
    addOperation(
        "/v1/restore/promote",
        List.of("yes", "above_epoch", "force", "ignored_sites"),
        options -> {
          options.requireConfirmation("the restored site becomes the source of all sites");
          return operations.runPromotion(
              PromotionOptions.createRestore(
                  options.getInteger("above_epoch", 0),
                  options.getFlag("force"),
                  options.getOptionalStrings("ignored_sites")));
        });
    addOperation(
        "/v1/switchover",
        List.of("to", "yes", "drain_timeout"),
        options -> {
          options.requireConfirmation("after a switchover this site refuses writes");
          return operations.switchSource(
              options.requireString("to"),
              options.getDuration("drain_timeout", DEFAULT_DRAIN_TIMEOUT, MAX_DRAIN_TIMEOUT));
        });
  }

  private void addSinkOperations(SiteOperations operations) {
    addOperation(
        "/v1/sink/pause",
        List.of("sink"),
        options -> operations.setSinkPaused(options.requireString("sink"), true));
    addOperation(
        "/v1/sink/resume",
        List.of("sink"),
        options -> operations.setSinkPaused(options.requireString("sink"), false));
    addOperation(
        "/v1/sink/reset",
        List.of("sink", "yes", "force"),
        options ->
            operations.resetSink(
                options.requireString("sink"), options.getFlag("yes"), options.getFlag("force")));
  }

  private void addMembershipOperations(MembershipOperations membership) {
    List<String> nodeOptions =
        List.of("node", "zone", "client_address", "admin_address", "peer_address", "link_address");
    addOperation(
        "/v1/node/list", List.of("wait"), options -> membership.listNodes(options.getFlag("wait")));
    addOperation(
        "/v1/node/add", nodeOptions, options -> membership.addNode(parseNode(options), null));
    addOperation(
        "/v1/node/replace",
        Stream.concat(nodeOptions.stream(), Stream.of("replaces")).toList(),
        options -> membership.addNode(parseNode(options), options.requireString("replaces")));
    addOperation(
        "/v1/node/remove",
        List.of("nodes", "wait"),
        options ->
            membership.removeNodes(options.requireStrings("nodes"), options.getFlag("wait")));
    addOperation(
        "/v1/node/evacuate",
        List.of("nodes", "zone", "wait"),
        options ->
            membership.evacuateNodes(
                options.getOptionalStrings("nodes"),
                options.findString("zone"),
                options.getFlag("wait")));
    addOperation(
        "/v1/sink/add",
        List.of("sink", "link_addresses", "force"),
        options ->
            membership.addSink(
                options.requireName("sink"),
                options.requireAddresses("link_addresses"),
                options.getFlag("force")));
    addOperation(
        "/v1/sink/remove",
        List.of("sink", "yes", "force"),
        options -> {
          options.requireConfirmation(
              "a removed sink gets no further writes, and the records that only it holds are not copied to any other site");
          return membership.removeSink(options.requireString("sink"), options.getFlag("force"));
        });
  }

  private static NodeConfig.ClusterNode parseNode(RequestOptions options) {
    return new NodeConfig.ClusterNode(
        options.requireName("node"),
        new Addresses(
            options.requireAddress("client_address"),
            options.requireAddress("admin_address"),
            options.requireAddress("peer_address"),
            options.requireAddress("link_address")),
        options.findString("zone") == null ? "" : options.requireName("zone"));
  }

  private void addLostWriteOperations(LostWriteOperations operations) {
    addOperation(
        "/v1/lost-writes/list",
        List.of("conflicts", "epoch", "keys", "partial", "cursor"),
        options ->
            operations
                .listWrites(
                    options.getFlag("conflicts")
                        ? UnresolvedWrite.Kind.CONFLICT
                        : UnresolvedWrite.Kind.LOST,
                    options.getWriteSelection(),
                    options.findString("cursor"))
                .thenApply(LostWriteExport::convertPage));
    addOperation(
        "/v1/lost-writes/preview",
        List.of("epoch", "keys"),
        options -> operations.createPreview(options.getWriteSelection()));
    addOperation(
        "/v1/lost-writes/apply",
        List.of("yes", "overwrite", "overwrite_limit", "epoch", "keys"),
        options -> {
          options.requireConfirmation("applying lost writes changes keys at the current source");
          return operations.applyWrites(
              options.getWriteSelection(),
              options.getFlag("overwrite"),
              options.findString("overwrite_limit"));
        });
    addOperation(
        "/v1/lost-writes/discard",
        List.of("yes", "epoch", "keys", "partial"),
        options -> {
          options.requireConfirmation("discarded lost writes and conflicts cannot be recovered");
          return operations.discardWrites(options.getWriteSelection());
        });
  }

  private void addDataOperations(DataOperations operations) {
    addTypedOperation("/v1/key", DataOperations.KeyRequest.class, operations::getKeyVersion);
    addTypedOperation(
        "/v1/restore/check", DataOperations.BeginRequest.class, operations::checkRestore);
    addTypedOperation(
        "/v1/restore/begin", DataOperations.BeginRequest.class, operations::beginRestore);
    addTypedOperation(
        "/v1/restore/install", DataOperations.InstallRequest.class, operations::installRestore);
    addPost(
        "/v1/restore/load",
        body ->
            operations
                .loadRestore(
                    RequestOptions.decodeBinaryRequest(
                        body, DataOperations.LoadRequest::decodeBody))
                .thenApply(AdminResponse::createJson));
    addTypedOperation(
        "/v1/restore/finish", DataOperations.FinishRequest.class, operations::finishRestore);
  }

  private void addCopyOperations(CopyOperations operations) {
    addOperation("/v1/backup/replicas", List.of(), _ -> operations.locateReplicas());
    addOperation("/v1/backup/sites", List.of(), _ -> operations.listSites());
    addTypedOperation("/v1/backup/open", CopyRequest.class, operations::openBackup);
    addTypedOperation("/v1/restore/open", CopyRequest.class, operations::openRestore);
    addPost(
        "/v1/backup/step",
        body ->
            operations
                .runStep(RequestOptions.decodeBinaryRequest(body, CopyStep::decodeBody))
                .thenApply(result -> AdminResponse.createBinary(result.encodeBody())));
  }

  private void addPost(String path, Function<byte[], CompletableFuture<AdminResponse>> handler) {
    routes.put(path, new Route(HttpMethod.POST, (_, body) -> handler.apply(body)));
  }

  private <T> void addTypedOperation(
      String path, Class<T> requestType, Function<T, CompletableFuture<?>> operation) {
    addPost(
        path,
        body ->
            operation
                .apply(RequestOptions.decodeRequest(body, requestType))
                .thenApply(AdminResponse::createJson));
  }

  private static CompletableFuture<AdminResponse> checkRole(
      QueryStringDecoder uri, SiteOperations operations, BooleanSupplier readiness) {
    List<String> roles = uri.parameters().get("role");
    if (roles == null) {
      return CompletableFuture.completedFuture(checkReadiness(readiness));
    }
    if (!roles.equals(List.of("source"))) {
      return CompletableFuture.completedFuture(
          AdminResponse.createError(
              HttpResponseStatus.BAD_REQUEST, "role is invalid; expected source"));
    }
    return operations
        .isAcceptingWrites()
        .thenApply(
            accepting ->
                accepting
                    ? checkReadiness(readiness)
                    : AdminResponse.createError(
                        HttpResponseStatus.SERVICE_UNAVAILABLE,
                        "this site accepts no writes as the source"));
  }

  private static AdminResponse checkReadiness(BooleanSupplier readiness) {
    return readiness.getAsBoolean()
        ? AdminResponse.createText("ready\n")
        : AdminResponse.createError(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "this node is starting or cannot apply writes, a partition lacks its leader or its data, or the site was created twice; see `headwater status`");
  }

  private void addQuery(String path, Supplier<CompletableFuture<AdminResponse>> query) {
    routes.put(path, new Route(HttpMethod.GET, (_, _) -> query.get()));
  }

  private void addOperation(
      String path,
      List<String> optionNames,
      Function<RequestOptions, CompletableFuture<?>> operation) {
    addPost(
        path,
        body ->
            operation
                .apply(new RequestOptions(body, optionNames))
                .thenApply(AdminResponse::createJson));
  }
}
