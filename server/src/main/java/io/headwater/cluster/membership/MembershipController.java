package io.headwater.cluster.membership;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.Member.State;
import io.headwater.cluster.model.Move;
import io.headwater.cluster.model.Placement;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.raft.Membership;
import io.headwater.raft.RaftGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata leader's part of membership changes: it changes the states of nodes, starts and
 * cancels moves, and chooses the metadata voters. Its decisions are all in the document, so the
 * next leader continues them.
 */
public final class MembershipController {
  /** How long a new node waits for others that were added, because one plan for all moves less. */
  private static final Duration JOIN_WINDOW = Duration.ofSeconds(10);

  /** How long a dead node must be reachable before it gets replicas again. */
  private static final Duration RETURN_DELAY = Duration.ofSeconds(10);

  /** How long a move waits for its unreachable target. */
  private static final Duration MOVE_TARGET_TIMEOUT = Duration.ofSeconds(10);

  private static final int MIN_REPAIRABLE_REPLICATION_FACTOR = 3;

  private record Reachability(boolean reachable, long sinceNanos) {}

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final ReplicaCapacities capacities;
  private final MoveSpace moveSpace;
  private final SizeBalancer sizeBalancer;
  private final Map<Integer, Reachability> reachabilities = new HashMap<>();

  public MembershipController(
      ControlContext context, MetadataGroup metadata, LeaderDirectory directory, CallClient calls) {
    this.capacities = new ReplicaCapacities(context, calls);
    this.moveSpace = new MoveSpace(context, directory);
    this.sizeBalancer = new SizeBalancer(context.clock());
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;
  }

  /** Runs on all nodes, so that a new leader knows for how long each node has been down. */
  public void handleTick(@Nullable SiteStatus lastStatus) {
    SiteMetadata document = metadata.getDocument();
    sizeBalancer.handleTick(document.layout(), lastStatus);
    moveSpace.handleTick(document.layout(), lastStatus);
    for (Member member : document.members()) {
      boolean reachable = directory.isReachable(member.nodeId());
      Reachability previous = reachabilities.get(member.nodeId());
      if (previous == null || previous.reachable() != reachable) {
        reachabilities.put(
            member.nodeId(), new Reachability(reachable, context.clock().getNanoTime()));
      }
    }
    if (metadata.isLeader() && document.revision() > 0) {
      RaftGroup group = metadata.getRaftGroup();
      Membership current = group.getStatus().membership();
      group.changeMembership(
          document
              .layout()
              .createMetadataMembership(
                  chooseMetadataVoters(document.layout(), current.getNewVoters())));
    }
  }

  /** Returns {@code document} with the changes that are due. */
  public SiteMetadata computeDocument(SiteMetadata document) {
    if (!metadata.isLeader() || document.revision() == 0) {
      return document;
    }
    SiteLayout layout =
        cancelBlockedMoves(updateStates(sizeBalancer.planReplicas(document.layout())));
    layout = startMoves(layout, document.revision() + 1);
    RaftGroup.Status status = metadata.getRaftGroup().getStatus();
    if (status.membershipCommitted()) {
      layout = removeEmptyNodes(layout.withMetadataVoters(status.membership().voters()));
    }
    return document.withLayout(layout);
  }

  private SiteLayout updateStates(SiteLayout layout) {
    List<Member> joining =
        layout.members().stream().filter(member -> member.state() == State.JOINING).toList();
    boolean joinDue =
        joining.stream().allMatch(this::isReachable)
            || joining.stream()
                .anyMatch(member -> hasReachabilityFor(true, member.nodeId(), JOIN_WINDOW));
    List<Member> joined =
        joining.stream().filter(member -> joinDue && isReachable(member)).toList();
    boolean repairSafe = isRepairSafe(layout);
    return layout.changeMembers(
        member -> {
          if (joined.stream().anyMatch(other -> other.replacedNodeId() == member.nodeId())) {
            return member.withState(State.LEAVING);
          }
          if (joined.contains(member)
              || (member.isAbsent() && hasReachabilityFor(true, member.nodeId(), RETURN_DELAY))) {
            return member.withState(State.ACTIVE);
          }
          return member.isActive()
                  && repairSafe
                  && hasReachabilityFor(
                      false,
                      member.nodeId(),
                      context.config().cluster().rebalancing().deadNodeTimeout())
              ? member.withState(State.DEAD)
              : member;
        });
  }

  /**
   * With more than a third of the nodes down, a network or zone failure is more likely than dead
   * nodes, and the copies could overload the remaining ones.
   */
  private boolean isRepairSafe(SiteLayout layout) {
    List<Member> expected =
        layout.members().stream()
            .filter(member -> member.isActive() || member.state() == State.DEAD)
            .toList();
    long healthyCount =
        expected.stream()
            .filter(member -> member.isActive() && directory.acceptsLeadership(member.nodeId()))
            .count();
    return context.config().cluster().rebalancing().deadNodeTimeout().isPositive()
        && layout.getReplicationFactor() >= MIN_REPAIRABLE_REPLICATION_FACTOR
        && healthyCount >= layout.getReplicationFactor()
        && 3 * healthyCount >= 2L * expected.size();
  }

  private SiteLayout cancelBlockedMoves(SiteLayout layout) {
    return layout.withMoves(
        layout.moves().stream()
            .map(
                move ->
                    !layout.getNode(move.toNodeId()).isActive()
                            || moveSpace.isDiskFull(move.toNodeId())
                            || hasReachabilityFor(false, move.toNodeId(), MOVE_TARGET_TIMEOUT)
                        ? move.cancelMove()
                        : move)
            .toList());
  }

  /** Starts moves up to the limit per target, first those that replace an unreachable replica. */
  private SiteLayout startMoves(SiteLayout layout, long revision) {
    List<Move> candidates = new ArrayList<>();
    for (int partition : layout.placement().getPartitions()) {
      List<Integer> replicas = layout.placement().replicas().get(partition);
      List<Integer> planned = layout.plan().get(partition);
      if (replicas.containsAll(planned) || directory.findLeader(partition) == RaftGroup.NO_LEADER) {
        continue;
      }
      for (int target : planned) {
        if (!replicas.contains(target) && directory.acceptsLeadership(target)) {
          String zone = layout.getNode(target).zone();
          int source =
              replicas.stream()
                  .filter(nodeId -> !planned.contains(nodeId))
                  .min(
                      Comparator.comparing(directory::isReachable)
                          .thenComparing(nodeId -> !layout.getNode(nodeId).zone().equals(zone)))
                  .orElseThrow();
          candidates.add(new Move(partition, source, target, revision, false));
        }
      }
    }
    // A partition's leader sends the copy, so the moves to one node alternate between leaders.
    Map<List<Integer>, Integer> transferCounts = new HashMap<>();
    Map<Move, Integer> ranks = new HashMap<>();
    for (Move move :
        Stream.concat(
                layout.moves().stream(),
                candidates.stream().filter(move -> layout.findMove(move.partition()) == null))
            .toList()) {
      List<Integer> nodeIds = List.of(directory.findLeader(move.partition()), move.toNodeId());
      ranks.put(move, transferCounts.merge(nodeIds, 1, Integer::sum));
    }
    candidates.sort(
        Comparator.comparing((Move move) -> directory.isReachable(move.fromNodeId()))
            .thenComparing(move -> ranks.getOrDefault(move, 0)));
    int limit = context.config().cluster().rebalancing().movesPerNode();
    List<Move> moves = new ArrayList<>(layout.moves());
    for (Move candidate : candidates) {
      // A partition without a leader cannot end its move, and must not block others.
      if (moves.stream().noneMatch(move -> move.partition() == candidate.partition())
          && moves.stream()
                  .filter(
                      move ->
                          move.toNodeId() == candidate.toNodeId()
                              && directory.findLeader(move.partition()) != RaftGroup.NO_LEADER)
                  .count()
              < limit
          && capacities.canAddReplica(layout.withMoves(List.copyOf(moves)), candidate.toNodeId())
          && moveSpace.hasSpaceFor(layout, moves, candidate)) {
        moves.add(candidate);
      }
    }
    return layout.withMoves(List.copyOf(moves));
  }

  private static SiteLayout removeEmptyNodes(SiteLayout layout) {
    SiteLayout result = layout;
    for (Member member : layout.members()) {
      if (member.state() == State.LEAVING
          && layout.getHostedPartitions(member.nodeId()).isEmpty()
          && !layout.isPlanned(member.nodeId())
          && !layout.placement().metadataVoters().contains(member.nodeId())) {
        result = result.removeMember(member);
      }
    }
    return result;
  }

  /** Keeps the active ones of {@code voters}, and adds nodes of the least represented zones. */
  private List<Integer> chooseMetadataVoters(SiteLayout layout, List<Integer> voters) {
    List<Member> chosen = new ArrayList<>();
    List<Member> candidates = new ArrayList<>();
    for (Member member : layout.members()) {
      if (member.isActive() && voters.contains(member.nodeId())) {
        chosen.add(member);
      } else if (member.isActive() && isReachable(member)) {
        candidates.add(member);
      }
    }
    ToLongFunction<Member> zoneVoterCount =
        node -> chosen.stream().filter(voter -> voter.zone().equals(node.zone())).count();
    Comparator<Member> byZoneVoterCount = Comparator.comparingLong(zoneVoterCount);
    while (!candidates.isEmpty() && chosen.size() <= Placement.MAX_METADATA_VOTERS) {
      Member candidate = Collections.min(candidates, byZoneVoterCount);
      // A sixth voter replaces one of a fuller zone, as after the return of an evacuated zone.
      if (chosen.size() == Placement.MAX_METADATA_VOTERS
          && chosen.stream().mapToLong(zoneVoterCount).max().orElseThrow()
              < zoneVoterCount.applyAsLong(candidate) + 2) {
        break;
      }
      chosen.add(candidate);
      candidates.remove(candidate);
    }
    int minVoterCount = Math.min(layout.getReplicationFactor(), Placement.MAX_METADATA_VOTERS);
    while (chosen.size() > Placement.MAX_METADATA_VOTERS
        || (chosen.size() > minVoterCount && hasAvoidableZoneDependency(chosen))) {
      chosen.remove(
          Collections.max(
              chosen,
              byZoneVoterCount
                  .thenComparing(voter -> !voters.contains(voter.nodeId()))
                  .thenComparing(voter -> voter.nodeId() != context.getLocalNodeId())));
    }
    return chosen.size() < minVoterCount ? voters : chosen.stream().map(Member::nodeId).toList();
  }

  /** Returns whether one of at least three zones holds half of {@code voters} or more. */
  private static boolean hasAvoidableZoneDependency(List<Member> voters) {
    Map<String, Long> counts =
        voters.stream().collect(Collectors.groupingBy(Member::zone, Collectors.counting()));
    return counts.size() >= 3 && 2 * Collections.max(counts.values()) >= voters.size();
  }

  private boolean isReachable(Member member) {
    return directory.isReachable(member.nodeId());
  }

  private boolean hasReachabilityFor(boolean reachable, int nodeId, Duration duration) {
    Reachability state = reachabilities.get(nodeId);
    return state != null
        && state.reachable() == reachable
        && context.hasPassed(state.sinceNanos() + duration.toNanos());
  }
}
