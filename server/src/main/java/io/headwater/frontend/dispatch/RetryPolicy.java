package io.headwater.frontend.dispatch;

import io.headwater.command.Task;
import io.headwater.config.ClientLimits;
import io.headwater.keyspace.Failure;
import java.time.Duration;
import java.util.List;

/** What a {@link SlotQueue} does with the tasks of a failed batch. */
public enum RetryPolicy {
  /** Repeats all tasks until {@code clients.hold_timeout}. */
  RETRY,
  /** Like {@link #RETRY} for writes. The reads that merely shared their batch run alone. */
  RETRY_WRITES,
  /** Like {@link #RETRY}, one task at a time, for a failure that one key of any task can cause. */
  ISOLATE_AND_RETRY,
  /** Like {@link #RETRY}, and never at a follower. */
  RETRY_AT_LEADER,
  /**
   * Repeats them for {@code clients.stall_timeout} longer, because the cause has its own timeout.
   */
  RETRY_LONGER,
  /** The partition has become a sink, and writes are forwarded once the topology shows that. */
  FORWARD,
  /** Fails the writes, and repeats the reads that merely shared their batch. */
  FAIL_WRITES,
  /**
   * Like {@link #FAIL_WRITES}, but first repeats several writes one at a time, since some may
   * succeed.
   */
  ISOLATE_WRITES,
  /** Like {@link #ISOLATE_WRITES}, for a failure that one key of any task can cause. */
  ISOLATE_TASKS,
  /** Like {@link #ISOLATE_TASKS}, but a read fails too. */
  ISOLATE_AND_FAIL_TASKS;

  static RetryPolicy selectPolicy(Failure failure, ClientLimits limits) {
    return switch (failure) {
      case NOT_LEADER, UNAVAILABLE, OVERLOADED -> RETRY;
      case NO_LEASE, SOURCE_UNAVAILABLE, SINK_BEHIND, SLOT_REPAIRING -> RETRY_WRITES;
      case REPLICAS_CATCHING_UP -> ISOLATE_AND_RETRY;
      case LOADING -> RETRY_AT_LEADER;
      case AWAITING_SINKS -> RETRY_LONGER;
      case READ_ONLY -> limits.forwardWrites() ? FORWARD : FAIL_WRITES;
      case DIVERGED -> ISOLATE_TASKS;
      case UNCONFIRMED_READ -> ISOLATE_AND_FAIL_TASKS;
      case DISK_FULL, NO_REPLICAS -> ISOLATE_WRITES;
      case TOO_LARGE,
          SOURCE_UNREACHABLE,
          SINK_FAR_BEHIND,
          UNKNOWN_OUTCOME,
          UNANSWERED,
          UNREPLICATED,
          UNCONFIRMED_WRITE ->
          FAIL_WRITES;
    };
  }

  /** Returns whether {@code task} gets the error at once. */
  boolean failsTask(Task task) {
    return this == ISOLATE_AND_FAIL_TASKS
        || ((this == FAIL_WRITES || this == ISOLATE_WRITES || this == ISOLATE_TASKS)
            && task.isWrite());
  }

  /** Returns whether each of {@code tasks} runs again in a batch of its own. */
  boolean isolatesTasks(List<RoutedTask> tasks) {
    return (this == ISOLATE_TASKS || this == ISOLATE_AND_FAIL_TASKS || this == ISOLATE_AND_RETRY)
        ? tasks.size() > 1
        : this == ISOLATE_WRITES
            && tasks.stream().filter(routed -> routed.task.isWrite()).count() > 1;
  }

  /**
   * Returns whether {@code task} runs again alone, because only a write of {@code tasks} failed.
   */
  boolean isolatesRead(Task task, List<RoutedTask> tasks) {
    return this == RETRY_WRITES
        && !task.isWrite()
        && tasks.stream().anyMatch(routed -> routed.task.isWrite());
  }

  /** Returns how long after its arrival a task is repeated. */
  public Duration getTimeout(ClientLimits limits) {
    return this == RETRY_LONGER
        ? limits.holdTimeout().plus(limits.stallTimeout())
        : limits.holdTimeout();
  }

  /** Returns what a task reports that was repeated after {@code failure} until its timeout. */
  Failure getTimeoutFailure(Failure failure) {
    return switch (this) {
      case RETRY,
          RETRY_WRITES,
          ISOLATE_AND_RETRY,
          RETRY_AT_LEADER,
          RETRY_LONGER,
          ISOLATE_AND_FAIL_TASKS ->
          failure;
      case FORWARD -> Failure.SOURCE_UNAVAILABLE;
      case FAIL_WRITES, ISOLATE_WRITES, ISOLATE_TASKS -> Failure.UNAVAILABLE;
    };
  }
}
