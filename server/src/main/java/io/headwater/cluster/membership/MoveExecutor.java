package io.headwater.cluster.membership;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.Move;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.partition.Replica;
import io.headwater.raft.Membership;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Epochs;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the partitions that this node leads the voters that the document names, and ends their
 * moves.
 *
 * <p>A leader changes a membership only after a linearizable read of the document in its term, so
 * it never undoes a move that an earlier leader executed. It ends a move only after a majority has
 * confirmed it as the leader with the final membership committed, because the replica that was left
 * out is then deleted.
 *
 * <p>Each revision of the document goes to every node, so the metadata leader collects the
 * completions and ends many moves in one revision.
 */
public final class MoveExecutor {
  private record Completion(Move move, List<Integer> voters) {}

  private record Report(List<Completion> completions) {}

  private static final Procedure<Report, Boolean> REPORT_COMPLETIONS =
      new Procedure<>("report_completed_moves", Report.class, Boolean.class);

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REPORT_PERIOD = Duration.ofMillis(200);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final MetadataClient client;
  private final CallClient calls;
  private final LocalNode node;

  /** For each partition, the Raft group's term in which this node last read the document. */
  private final Map<Integer, Long> readTerms = new HashMap<>();

  private final Map<Integer, Completion> completions = new TreeMap<>();
  private boolean reading;
  private boolean reporting;
  private long nextReportNanos;

  public MoveExecutor(
      ControlContext context,
      MetadataGroup metadata,
      MetadataClient client,
      CallClient calls,
      LocalNode node) {
    this.context = context;
    this.metadata = metadata;
    this.client = client;
    this.calls = calls;
    this.node = node;
    nextReportNanos = context.clock().getNanoTime();
  }

  public void registerHandlers(CallServer server) {
    server.registerProcedure(
        REPORT_COMPLETIONS,
        (_, report) -> {
          // A late report must not replace the completion of a later move.
          List<Move> moves = metadata.getDocument().layout().moves();
          report.completions().stream()
              .filter(completion -> moves.contains(completion.move()))
              .forEach(completion -> completions.put(completion.move().partition(), completion));
          return CompletableFuture.completedFuture(true);
        });
  }

  public void handleTick() {
    SiteLayout layout = metadata.getDocument().layout();
    completions.values().removeIf(completion -> !layout.moves().contains(completion.move()));
    reportCompletions();
    Map<Integer, Long> unreadTerms = new HashMap<>();
    node.getReplicas()
        .forEach(
            (partition, replica) -> {
              RaftGroup group = replica.getRaftGroup();
              RaftGroup.Status status = group.getStatus();
              if (status.leaderNodeId() != context.getLocalNodeId()) {
                return;
              }
              Move move = layout.findMove(partition);
              List<Integer> voters =
                  layout.getTargetReplicas(partition, status.membership().voters());
              var target = new Membership(voters.stream().sorted().toList(), List.of());
              if (move == null && target.equals(status.membership())) {
                return;
              }
              if (mayHideFormerGroup(replica.getReplica())) {
                return;
              }
              if (readTerms.getOrDefault(partition, 0L) != status.term()) {
                unreadTerms.put(partition, status.term());
                return;
              }
              // A leader that must leave stays a voter until it has finished its writes and handed
              // over.
              group.changeMembership(target, /* awaitsTransfer= */ true);
              if (move != null
                  && hasCommitted(status, target)
                  && !completions.containsKey(partition)) {
                confirmCompletion(group, status.term(), move, target);
              }
            });
    if (!unreadTerms.isEmpty() && !reading) {
      reading = true;
      Futures.endChain(
          client
              .readDocument()
              .thenRun(() -> readTerms.putAll(unreadTerms))
              .whenComplete((_, _) -> reading = false));
    }
  }

  /**
   * Returns {@code document} without the completed moves, if this node leads the metadata group.
   */
  public SiteMetadata computeDocument(SiteMetadata document) {
    if (!metadata.isLeader()) {
      return document;
    }
    SiteLayout layout = document.layout();
    for (Completion completion : completions.values()) {
      layout = layout.finishMove(completion.move(), completion.voters());
    }
    return document.withLayout(layout);
  }

  /**
   * Replicas that start without their disks form a second, empty group. Moving that group would
   * make their nodes delete the former replicas when the disks return.
   */
  private boolean mayHideFormerGroup(Replica replica) {
    return metadata.getDocument().epoch() != Epochs.NONE
        && replica.getAppliedState().position().epoch() == Epochs.NONE
        && !ReplicationStateReader.decodeState(replica.getAppliedReplicationState()).hasData();
  }

  /** Repeats the report until the moves have ended, because the metadata leader may change. */
  private void reportCompletions() {
    if (completions.isEmpty()
        || metadata.isLeader()
        || reporting
        || !context.hasPassed(nextReportNanos)) {
      return;
    }
    reporting = true;
    Futures.endChain(
        calls
            .callLeaders(
                REPORT_COMPLETIONS,
                new Report(List.copyOf(completions.values())),
                List.of(SiteLayout.METADATA_GROUP_ID),
                REPORT_TIMEOUT)
            .thenAccept(
                _ -> {
                  reporting = false;
                  nextReportNanos = context.computeDeadline(REPORT_PERIOD);
                }));
  }

  private void confirmCompletion(RaftGroup group, long term, Move move, Membership target) {
    group.requestReadIndex(
        index -> {
          RaftGroup.Status status = group.getStatus();
          if (index != RaftGroup.READ_FAILED
              && status.term() == term
              && hasCommitted(status, target)) {
            context
                .scheduler()
                .execute(
                    () -> completions.put(move.partition(), new Completion(move, target.voters())));
          }
        });
  }

  private boolean hasCommitted(RaftGroup.Status status, Membership target) {
    return status.leaderNodeId() == context.getLocalNodeId()
        && status.membershipCommitted()
        && status.membership().equals(target);
  }
}
