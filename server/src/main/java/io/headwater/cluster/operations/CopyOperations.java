package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;
import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.backup.CopyRequest;
import io.headwater.backup.CopySessions;
import io.headwater.backup.CopyStep;
import io.headwater.backup.OpenedCopy;
import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Copies replicas' files for {@code backup} and {@code restore}. Any node forwards a request to the
 * node that it names. Thread-safe; futures fail with {@link OperationException}.
 */
public final class CopyOperations {
  /** A node that holds a replica. Forwarding is slow for chunks, so it has the admin address. */
  public record ReplicaNode(int nodeId, String name, String adminAddress, boolean reachable) {}

  /** The replicas of each partition, with that of its preferred leader first. */
  public record ReplicaMap(String site, List<List<ReplicaNode>> partitions) {}

  /**
   * The sites of the deployment, as this site knows them.
   *
   * @param current includes this site
   * @param unlisted sites that dial a reachable node of this one or are in its marker directory,
   *     and are in neither other list
   */
  public record SiteList(List<String> current, List<String> removed, List<String> unlisted) {}

  private record SiteNames(List<String> names) {}

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Procedure<Boolean, SiteNames> GET_UNLISTED_SITES =
      new Procedure<>("get_unlisted_sites", Boolean.class, SiteNames.class);
  private static final Procedure<CopyRequest, OpenedCopy> OPEN_BACKUP =
      new Procedure<>("open_backup", CopyRequest.class, OpenedCopy.class);
  private static final Procedure<CopyRequest, OpenedCopy> OPEN_RESTORE =
      new Procedure<>("open_restore", CopyRequest.class, OpenedCopy.class);
  private static final Procedure<CopyStep, CopyStep.Result> RUN_COPY_STEP =
      new Procedure<>("run_copy_step", CopyStep.class, CopyStep.Result.class);

  private final ControlContext context;
  private final MetadataGroup group;
  private final CallClient calls;
  private final LeaderDirectory directory;
  private final LocalNode node;
  private final CopySessions sessions;

  public CopyOperations(
      ControlContext context,
      MetadataGroup group,
      CallClient calls,
      LeaderDirectory directory,
      LocalNode node) {
    this.context = context;
    this.group = group;
    this.calls = calls;
    this.directory = directory;
    this.node = node;
    sessions =
        new CopySessions(
            context.scheduler(), context.random(), context.config().storage().backupDirectory());
  }

  public void registerHandlers(CallServer server) {
    server.registerProcedure(
        OPEN_BACKUP,
        (_, request) ->
            sessions.openBackup(
                getReplica(request).getReplica(), getReplica(request).getControl(), request));
    server.registerProcedure(
        OPEN_RESTORE,
        (_, request) -> sessions.openRestore(getReplica(request).getReplica(), request));
    server.registerProcedure(
        GET_UNLISTED_SITES,
        (_, _) ->
            CompletableFuture.completedFuture(
                new SiteNames(
                    Stream.concat(
                            node.getUnlistedSites().stream(),
                            context.siteMarker().getRemoteSites().stream())
                        .toList())));
    server.registerProcedure(RUN_COPY_STEP, (_, step) -> sessions.runStep(step));
  }

  public CompletableFuture<ReplicaMap> locateReplicas() {
    return CompletableFuture.supplyAsync(
        () ->
            new ReplicaMap(
                context.getSiteName(),
                group.getDocument().placement().replicas().stream()
                    .map(nodeIds -> nodeIds.stream().map(this::describeNode).toList())
                    .toList()),
        context.scheduler());
  }

  public CompletableFuture<SiteList> listSites() {
    return context.runOperation(
        () ->
            calls
                .callNodes(
                    GET_UNLISTED_SITES,
                    true,
                    group.getDocument().getNodeIds().stream()
                        .filter(directory::isReachable)
                        .toList(),
                    QUERY_TIMEOUT)
                .thenApply(results -> createSiteList(results.values().values())));
  }

  private SiteList createSiteList(Collection<SiteNames> dialers) {
    SiteMetadata document = group.getDocument();
    List<String> current = new ArrayList<>(List.of(context.getSiteName()));
    List<String> removed = new ArrayList<>();
    document
        .sites()
        .forEach(
            site ->
                (!document.listRemoteSites().contains(site.name()) ? removed : current)
                    .add(site.name()));
    return new SiteList(
        current,
        removed,
        dialers.stream()
            .flatMap(sites -> sites.names().stream())
            .filter(name -> document.findSite(name) == null)
            .distinct()
            .toList());
  }

  public CompletableFuture<OpenedCopy> openBackup(CopyRequest request) {
    return callNode(OPEN_BACKUP, request, request.nodeId());
  }

  public CompletableFuture<OpenedCopy> openRestore(CopyRequest request) {
    return callNode(OPEN_RESTORE, request, request.nodeId());
  }

  public CompletableFuture<CopyStep.Result> runStep(CopyStep step) {
    return step.nodeId() == context.getLocalNodeId()
        ? context.runLocalCall(() -> sessions.runStep(step))
        : callNode(RUN_COPY_STEP, step, step.nodeId());
  }

  private ReplicaNode describeNode(int nodeId) {
    Member member = group.getDocument().layout().getNode(nodeId);
    return new ReplicaNode(
        nodeId,
        member.name(),
        context.resolveAddresses(member).admin().toString(),
        directory.isReachable(nodeId));
  }

  private LocalNode.HostedReplica getReplica(CopyRequest request) {
    LocalNode.HostedReplica hosted = node.getReplicas().get(request.partition());
    if (hosted == null) {
      throw new IllegalStateException("it has no replica of partition=" + request.partition());
    }
    return hosted;
  }

  private <A, R> CompletableFuture<R> callNode(Procedure<A, R> procedure, A argument, int nodeId) {
    return context.runOperation(
        () -> {
          if (!group.getDocument().getNodeIds().contains(nodeId)) {
            throw new OperationException(
                REFUSED, "node_id=" + nodeId + " is not a member of this site");
          }
          if (!directory.isReachable(nodeId)) {
            throw new OperationException(
                UNAVAILABLE, "node " + describeNode(nodeId).name() + " is unreachable");
          }
          return calls
              .awaitNodes(procedure, argument, List.of(nodeId))
              .thenApply(results -> results.requireAll().getFirst());
        });
  }
}
