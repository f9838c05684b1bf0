package io.headwater.raft;

import io.headwater.transport.Network;
import io.headwater.wal.GroupLog;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Forwards calls from any thread to a {@link GroupReplica}. */
final class GroupHandle implements RaftGroup {
  /** Leaves room for the rest of a batch within the network's message limit. */
  static final int MAX_PAYLOAD_BYTES = Network.MAX_MESSAGE_BYTES - (2 << 20);

  private final RequestQueue requests;
  private volatile Status status;
  private @Nullable GroupReplica replica;

  GroupHandle(RequestQueue requests, Membership initialMembership) {
    this.requests = requests;

    this.status =
        new Status(
            GroupLog.NO_INCARNATION,
            0,
            NO_LEADER,
            initialMembership,
            false,
            List.of(),
            true,
            false,
            false,
            null);
  }

  void setReplica(GroupReplica replica) {
    this.replica = replica;
  }

  void setStatus(Status status) {
    this.status = status;
  }

  @Override
  public void propose(long term, byte[] payload, LongConsumer onAppended, Runnable onCommitted) {
    if (payload.length == 0 || payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload has %d bytes; expected 1 to %d".formatted(payload.length, MAX_PAYLOAD_BYTES));
    }
    requests.submitProposal(
        createLeaderRequest(leader -> leader.propose(term, payload, onAppended, onCommitted)));
  }

  @Override
  public void requestReadIndex(LongConsumer callback) {
    requests.submit(
        () -> {
          if (replica == null || replica.isStopped()) {
            callback.accept(READ_FAILED);
          } else {
            replica.reads.addRead(callback);
          }
        });
  }

  @Override
  public void requestLeaderReadIndex(LongConsumer callback) {
    requests.submit(
        () -> {
          if (replica != null && replica.getRole() instanceof Leader) {
            replica.reads.addRead(callback);
          } else {
            callback.accept(READ_FAILED);
          }
        });
  }

  @Override
  public void transferLeadership(int nodeId) {
    submitToLeader(leader -> leader.startHandover(nodeId));
  }

  @Override
  public void changeMembership(Membership target, boolean awaitsTransfer) {
    if (target.voters().isEmpty()) {
      throw new IllegalArgumentException("target=" + target + " has no voter");
    }
    Membership normalized = Memberships.create(target.voters(), target.learners());
    submitToLeader(leader -> leader.setTargetMembership(normalized, awaitsTransfer));
  }

  @Override
  public void requestSnapshot() {
    requests.submit(
        () -> {
          if (replica != null && !replica.isStopped()) {
            replica.invalidateState("the state machine reported damage");
          }
        });
  }

  @Override
  public Status getStatus() {
    return status;
  }

  private void submitToLeader(Consumer<Leader> action) {
    requests.submit(createLeaderRequest(action));
  }

  private Runnable createLeaderRequest(Consumer<Leader> action) {
    return () -> {
      if (replica != null && replica.getRole() instanceof Leader leader) {
        action.accept(leader);
        replica.markChanged();
      }
    };
  }
}
