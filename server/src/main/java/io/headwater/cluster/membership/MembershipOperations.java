package io.headwater.cluster.membership;

import static io.headwater.cluster.model.OperationException.Kind.INVALID_REQUEST;
import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.Member.State;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SinkMembership;
import io.headwater.config.Address;
import io.headwater.config.Addresses;
import io.headwater.config.NodeConfig.ClusterNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes nodes and sinks. Each operation is one metadata change and can be repeated; the
 * rest follows without the caller. Methods are thread-safe, as those of {@link SiteOperations}.
 */
public final class MembershipOperations {
  /**
   * The nodes of the site.
   *
   * @param remainingMoves the replicas that have yet to be created
   * @param settled whether no node is joining or leaving and no move remains
   */
  public record NodeList(
      List<NodeEntry> nodes, int activeMoves, int remainingMoves, boolean settled) {}

  /** One node, with the number of replicas that it has and that it will have. */
  public record NodeEntry(
      String name,
      int id,
      String zone,
      State state,
      boolean reachable,
      int replicaCount,
      int plannedReplicaCount) {}

  /** An added node; {@code id} is the value of {@code node.id} in its configuration. */
  public record AddedNode(String name, int id) {}

  /** The sinks after a change. */
  public record SinkList(List<String> sinks) {}

  public static final Procedure<String, Integer> GET_MAX_REPLICA_COUNT =
      new Procedure<>("get_max_replica_count", String.class, Integer.class);

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** Stands for no timeout: moves last as long as their data needs. */
  private static final Duration WAIT_TIMEOUT = Duration.ofDays(365);

  private final ControlContext context;
  private final MetadataGroup group;
  private final MetadataClient metadata;
  private final LeaderDirectory directory;
  private final CallClient calls;
  private final SinkMembership sinks;

  public MembershipOperations(
      ControlContext context,
      MetadataGroup group,
      MetadataClient metadata,
      LeaderDirectory directory,
      CallClient calls,
      SinkMembership sinks) {
    this.sinks = sinks;
    this.context = context;
    this.group = group;
    this.metadata = metadata;
    this.directory = directory;
    this.calls = calls;
  }

  /** Lists the nodes as this node knows them, or with {@code wait} once the site has settled. */
  public CompletableFuture<NodeList> listNodes(boolean wait) {
    return context.runOperation(
        () ->
            wait
                ? metadata
                    .readDocument()
                    .thenCompose(_ -> awaitLayout(MembershipOperations::isSettled))
                : CompletableFuture.completedFuture(describeLayout(group.getDocument().layout())));
  }

  /**
   * Adds {@code node}, which gets replicas once it runs. For a leaving node, cancels its removal.
   *
   * @param replacedName null, or the node that leaves once {@code node} runs
   */
  public CompletableFuture<AddedNode> addNode(ClusterNode node, @Nullable String replacedName) {
    return context.runOperation(
        () ->
            metadata
                .updateDocument(
                    current -> current.withLayout(addMember(current.layout(), node, replacedName)))
                .thenApply(
                    document ->
                        new AddedNode(
                            node.name(), requireNode(document.layout(), node.name()).nodeId())));
  }

  /** Moves all replicas off the nodes {@code names} and removes them; {@code wait} awaits that. */
  public CompletableFuture<NodeList> removeNodes(List<String> names, boolean wait) {
    return context.runOperation(
        () ->
            shrinkSite(layout -> markInactive(layout, names, State.LEAVING))
                .thenCompose(
                    _ ->
                        awaitLayout(
                            layout ->
                                !wait
                                    || layout.members().stream()
                                        .noneMatch(
                                            member ->
                                                names.contains(member.name())
                                                    && member.state() == State.LEAVING))));
  }

  /**
   * Re-creates the replicas of unreachable nodes in any zone, until those nodes return.
   *
   * @param zone null, or the zone whose unreachable nodes are evacuated besides {@code names}
   */
  public CompletableFuture<NodeList> evacuateNodes(
      List<String> names, @Nullable String zone, boolean wait) {
    return context.runOperation(
        () ->
            shrinkSite(
                    layout ->
                        markInactive(
                            layout, selectUnreachable(layout, names, zone), State.EVACUATED))
                .thenCompose(
                    _ -> awaitLayout(layout -> !wait || layout.countRemainingMoves() == 0)));
  }

  public CompletableFuture<SinkList> addSink(String name, List<Address> linkAddresses) {
    return addSink(name, linkAddresses, /* force= */ false);
  }

  /** See {@link SinkMembership#addSink}. */
  public CompletableFuture<SinkList> addSink(
      String name, List<Address> linkAddresses, boolean force) {
    return context.runOperation(
        () -> sinks.addSink(name, linkAddresses, force).thenApply(SinkList::new));
  }

  public CompletableFuture<SinkList> removeSink(String name) {
    return removeSink(name, /* force= */ false);
  }

  /** See {@link SinkMembership#removeSink}. */
  public CompletableFuture<SinkList> removeSink(String name, boolean force) {
    return context.runOperation(() -> sinks.removeSink(name, force).thenApply(SinkList::new));
  }

  private SiteLayout addMember(SiteLayout layout, ClusterNode node, @Nullable String replacedName) {
    int replacedNodeId =
        replacedName == null ? Member.NO_NODE : requireNode(layout, replacedName).nodeId();
    Member known = layout.findNode(member -> member.name().equals(node.name())).orElse(null);
    if (known != null) {
      if (layout.isRemoved(known.nodeId())) {
        throw new OperationException(
            REFUSED,
            "the name \"%s\" belonged to a removed node; choose another".formatted(node.name()));
      }
      if (!known.addresses().equals(node.addresses())
          || !known.zone().equals(node.zone())
          || (replacedName != null && known.replacedNodeId() != replacedNodeId)) {
        throw new OperationException(
            REFUSED,
            "%s already has a node \"%s\" with other settings"
                .formatted(context.getSiteName(), node.name()));
      }
      return layout.changeMembers(
          member ->
              member.equals(known) && member.state() == State.LEAVING
                  ? member.withState(State.ACTIVE)
                  : member);
    }
    if (layout.members().stream()
        .anyMatch(
            member ->
                member.state() == State.JOINING
                    && replacedName != null
                    && member.replacedNodeId() == replacedNodeId)) {
      throw new OperationException(
          REFUSED, "node \"%s\" already has a replacement".formatted(replacedName));
    }
    Set<Address> usedAddresses = new HashSet<>();
    layout.members().forEach(member -> usedAddresses.addAll(listAddresses(member.addresses())));
    for (Address address : listAddresses(node.addresses())) {
      if (!usedAddresses.add(address)) {
        throw new OperationException(
            INVALID_REQUEST,
            "the address %s is already used in %s".formatted(address, context.getSiteName()));
      }
    }
    return layout.withMembers(
        SiteLayout.appendElement(
            layout.members(),
            new Member(
                layout.getNextNodeId(),
                node.name(),
                node.zone(),
                node.addresses(),
                State.JOINING,
                replacedNodeId)));
  }

  private CompletableFuture<?> shrinkSite(UnaryOperator<SiteLayout> change) {
    return queryMaxReplicaCounts()
        .thenCompose(
            maxReplicaCounts ->
                metadata.updateDocument(
                    current -> {
                      SiteLayout next = change.apply(current.layout());
                      requireCapacity(current.layout(), next, maxReplicaCounts);
                      return current.withLayout(next);
                    }));
  }

  private List<String> selectUnreachable(
      SiteLayout layout, List<String> names, @Nullable String zone) {
    for (String name : names) {
      if (directory.isReachable(requireNode(layout, name).nodeId())) {
        throw new OperationException(
            REFUSED,
            "node \"%s\" is reachable; stop it first, or use `node remove`".formatted(name));
      }
    }
    List<String> selected =
        layout.members().stream()
            .filter(member -> names.contains(member.name()) || member.zone().equals(zone))
            .filter(member -> member.isActive() || member.isAbsent())
            .filter(member -> !directory.isReachable(member.nodeId()))
            .map(Member::name)
            .toList();
    if (selected.isEmpty()) {
      throw new OperationException(
          INVALID_REQUEST,
          "nodes=%s and zone=%s select no unreachable node with replicas; see `node list`"
              .formatted(names, zone == null ? "none" : '"' + zone + '"'));
    }
    return selected;
  }

  private SiteLayout markInactive(SiteLayout layout, List<String> names, State state) {
    names.forEach(name -> requireNode(layout, name));
    long remainingCount =
        layout.members().stream()
            .filter(member -> member.isActive() && !names.contains(member.name()))
            .count();
    if (remainingCount < layout.getReplicationFactor()) {
      throw new OperationException(
          REFUSED,
          "%s %s would leave %d active nodes, fewer than cluster.replication_factor = %d; add a node first, or use `node replace`"
              .formatted(
                  state == State.LEAVING ? "removing" : "evacuating",
                  String.join(", ", names),
                  remainingCount,
                  layout.getReplicationFactor()));
    }
    return layout.changeMembers(
        member -> names.contains(member.name()) ? member.withState(state) : member);
  }

  /** Nodes that do not answer are omitted, so that a failed node prevents no removal. */
  private CompletableFuture<Map<Integer, Integer>> queryMaxReplicaCounts() {
    List<Integer> nodeIds =
        group.getDocument().members().stream()
            .map(Member::nodeId)
            .filter(directory::isReachable)
            .toList();
    return calls
        .callNodes(GET_MAX_REPLICA_COUNT, "", nodeIds, QUERY_TIMEOUT)
        .thenApply(CallResults::values);
  }

  private static void requireCapacity(
      SiteLayout current, SiteLayout next, Map<Integer, Integer> maxReplicaCounts) {
    for (Member member : next.members()) {
      int replicaCount = countPlannedReplicas(next, member);
      int maxReplicaCount = maxReplicaCounts.getOrDefault(member.nodeId(), Integer.MAX_VALUE);
      if (replicaCount > Math.max(maxReplicaCount, countPlannedReplicas(current, member))) {
        throw new OperationException(
            REFUSED,
            "%s would have %d replicas, but its limit on open files (ulimit -n) suffices for %d; restart it with a higher limit first"
                .formatted(member.name(), replicaCount, maxReplicaCount));
      }
    }
  }

  private static int countPlannedReplicas(SiteLayout layout, Member member) {
    return (int)
        layout.plan().stream().filter(planned -> planned.contains(member.nodeId())).count();
  }

  private Member requireNode(SiteLayout layout, String name) {
    return layout
        .findNode(member -> member.name().equals(name))
        .orElseThrow(
            () ->
                new OperationException(
                    INVALID_REQUEST,
                    "%s has no node \"%s\"".formatted(context.getSiteName(), name)));
  }

  private CompletableFuture<NodeList> awaitLayout(Predicate<SiteLayout> condition) {
    return context
        .pollUntil(
            () -> CompletableFuture.completedFuture(group.getDocument().layout()),
            condition,
            context.computeDeadline(WAIT_TIMEOUT))
        .thenApply(this::describeLayout);
  }

  private static boolean isSettled(SiteLayout layout) {
    return layout.moves().isEmpty()
        && layout.countRemainingMoves() == 0
        && layout.members().stream().allMatch(member -> member.isActive() || member.isAbsent());
  }

  private NodeList describeLayout(SiteLayout layout) {
    return new NodeList(
        layout.members().stream()
            .map(
                member ->
                    new NodeEntry(
                        member.name(),
                        member.nodeId(),
                        member.zone(),
                        member.state(),
                        directory.isReachable(member.nodeId()),
                        layout.placement().getHostedPartitions(member.nodeId()).size(),
                        countPlannedReplicas(layout, member)))
            .toList(),
        layout.moves().size(),
        layout.countRemainingMoves(),
        isSettled(layout));
  }

  private static List<Address> listAddresses(Addresses addresses) {
    return List.of(addresses.client(), addresses.admin(), addresses.peer(), addresses.link());
  }
}
