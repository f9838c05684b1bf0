package io.headwater.cluster.operations;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteQueries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Raises the source's {@code cluster_version} once every node of every site supports a higher one.
 * The sinks take it from the source's reports (journal/decisions/rolling-upgrades.md).
 */
public final class UpgradeFinalizer {
  /** The result; both versions are equal if no node supports a higher one. */
  public record FinalizeReport(int previousClusterVersion, int clusterVersion) {}

  /** A node that runs a build with {@code highestVersion}, or has not answered if that is null. */
  record NodeSupport(String name, @Nullable Integer highestVersion) {}

  /** Omits dead and evacuated nodes. One that returns with an older build is refused. */
  record SiteSupport(int clusterVersion, List<NodeSupport> nodes) {}

  private static final Procedure<String, Integer> GET_NODE_SUPPORT =
      new Procedure<>("get_highest_cluster_version", String.class, Integer.class);
  private static final Procedure<String, SiteSupport> GET_SITE_SUPPORT =
      new Procedure<>("get_cluster_versions", String.class, SiteSupport.class);

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SITE_TIMEOUT = NODE_TIMEOUT.multipliedBy(2);

  private final SiteContext sites;

  public UpgradeFinalizer(SiteContext sites) {
    this.sites = sites;
  }

  public void registerHandlers(CallServer server) {
    int highestVersion = sites.control().network().getClusterVersions().highest();
    server.registerProcedure(
        GET_NODE_SUPPORT, (_, _) -> CompletableFuture.completedFuture(highestVersion));
    sites.remoteCalls().registerProcedure(GET_SITE_SUPPORT, _ -> readLocalSupport());
  }

  /** Thread-safe. Fails with an {@link OperationException}, and then has changed nothing. */
  public CompletableFuture<FinalizeReport> finalizeUpgrade() {
    return sites
        .control()
        .runOperation(() -> sites.metadata().readDocument().thenCompose(this::finalizeUpgrade));
  }

  private CompletableFuture<FinalizeReport> finalizeUpgrade(SiteMetadata document) {
    document.requireSource(sites.getSiteName());
    List<String> siteNames =
        Stream.concat(Stream.of(sites.getSiteName()), document.listRemoteSites().stream()).toList();
    return collectSupport(siteNames)
        .thenApply(support -> selectVersion(siteNames, support))
        .thenCompose(
            version ->
                sites.metadata().updateDocument(current -> current.raiseClusterVersion(version)))
        .thenCompose(
            raised ->
                waitForSinks(siteNames, raised.clusterVersion())
                    .thenApply(
                        _ ->
                            new FinalizeReport(
                                document.clusterVersion(), raised.clusterVersion())));
  }

  /** A sink that is cut off meanwhile takes {@code version} when it returns. */
  private CompletableFuture<?> waitForSinks(List<String> siteNames, int version) {
    ControlContext control = sites.control();
    return control.pollUntil(
        () -> collectSupport(siteNames),
        support -> support.values().stream().allMatch(site -> site.clusterVersion() >= version),
        control.computeDeadline(ControlContext.TRANSIENT_STATE_TIMEOUT));
  }

  /** Returns the highest version of the builds, or throws unless all nodes have the same. */
  private static int selectVersion(List<String> siteNames, SortedMap<String, SiteSupport> support) {
    List<NodeSupport> nodes =
        support.values().stream().flatMap(site -> site.nodes().stream()).toList();
    List<String> silentNames = new ArrayList<>(siteNames);
    silentNames.removeAll(support.keySet());
    int version = 0;
    for (NodeSupport node : nodes) {
      if (node.highestVersion() == null) {
        silentNames.add(node.name());
      } else {
        version = Math.max(version, node.highestVersion());
      }
    }
    if (!silentNames.isEmpty()) {
      throw new OperationException(
          OperationException.Kind.UNAVAILABLE,
          "cannot tell which release runs on %s; start or reconnect them, or run `node evacuate` or `sink remove`"
              .formatted(String.join(", ", silentNames)));
    }
    Integer highestVersion = version;
    List<String> outdatedNames =
        nodes.stream()
            .filter(node -> !highestVersion.equals(node.highestVersion()))
            .map(NodeSupport::name)
            .toList();
    if (!outdatedNames.isEmpty()) {
      throw new OperationException(
          OperationException.Kind.REFUSED,
          "cluster_version=%d needs the new release on every node; upgrade %s"
              .formatted(version, String.join(", ", outdatedNames)));
    }
    return version;
  }

  private CompletableFuture<SortedMap<String, SiteSupport>> collectSupport(List<String> siteNames) {
    return SiteQueries.collectResults(
        siteNames,
        site ->
            site.equals(sites.getSiteName())
                ? readLocalSupport().thenApply(Optional::of)
                : sites.remoteCalls().callSite(site, GET_SITE_SUPPORT, "", SITE_TIMEOUT),
        _ -> false);
  }

  private CompletableFuture<SiteSupport> readLocalSupport() {
    return sites
        .metadata()
        .readDocument()
        .thenCompose(
            document -> {
              List<Member> members =
                  document.members().stream().filter(member -> !member.isAbsent()).toList();
              List<Integer> nodeIds = members.stream().map(Member::nodeId).toList();
              return sites
                  .calls()
                  .callNodes(GET_NODE_SUPPORT, "", nodeIds, NODE_TIMEOUT)
                  .thenApply(
                      results ->
                          new SiteSupport(document.clusterVersion(), listNodes(members, results)));
            });
  }

  private static List<NodeSupport> listNodes(List<Member> members, CallResults<Integer> results) {
    return members.stream()
        .map(member -> new NodeSupport(member.name(), results.values().get(member.nodeId())))
        .toList();
  }
}
