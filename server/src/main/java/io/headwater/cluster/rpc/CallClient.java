package io.headwater.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.rpc.ControlMessage.Outcome;
import io.headwater.cluster.rpc.ControlMessage.Request;
import io.headwater.cluster.rpc.ControlMessage.Response;
import io.headwater.raft.RaftGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Calls a procedure on many group leaders or nodes, with one message per node. Requests are
 * repeated until they are answered, and follow a group to its new leader. A call does not end while
 * a node that has not answered may still start its procedure under a lease.
 */
public final class CallClient {
  private static final Duration RETRANSMISSION_PERIOD = Duration.ofMillis(400);
  private static final Duration NOT_LEADER_DELAY = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** A long call gives up on a target after this time without any answer about it. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

  private final ControlContext context;
  private final IntUnaryOperator leaderLookup;
  private final IntFunction<String> nameLookup;
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();

  public CallClient(
      ControlContext context, IntUnaryOperator leaderLookup, IntFunction<String> nameLookup) {
    this.nameLookup = nameLookup;
    this.context = context;
    this.leaderLookup = leaderLookup;
  }

  /**
   * Calls the leader of each group. The future never fails; it completes within the timeout and one
   * lease duration.
   */
  public <A, R> CompletableFuture<CallResults<R>> callLeaders(
      Procedure<A, R> procedure, A argument, List<Integer> groupIds, Duration timeout) {
    return callLeaders(procedure, argument, groupIds, timeout, _ -> true);
  }

  /** Sends no request for a group while {@code isGroupReady} is false for it. */
  public <A, R> CompletableFuture<CallResults<R>> callLeaders(
      Procedure<A, R> procedure,
      A argument,
      List<Integer> groupIds,
      Duration timeout,
      IntPredicate isGroupReady) {
    IntUnaryOperator router =
        groupId ->
            isGroupReady.test(groupId) ? leaderLookup.applyAsInt(groupId) : RaftGroup.NO_LEADER;
    return new Call<>(procedure, argument, router, CallClient::describeGroup, timeout, false)
        .start(groupIds);
  }

  /**
   * Like {@link #callLeaders}, but {@code timeout} restarts whenever a leader reports that it is
   * working, until {@code maxDuration} has passed.
   */
  public <A, R> CompletableFuture<CallResults<R>> callBusyLeaders(
      Procedure<A, R> procedure,
      A argument,
      List<Integer> groupIds,
      Duration timeout,
      Duration maxDuration) {
    var call =
        new Call<>(procedure, argument, leaderLookup, CallClient::describeGroup, timeout, false);
    call.extensionEndNanos = context.computeDeadline(maxDuration.minus(timeout));
    return call.start(groupIds);
  }

  /**
   * Like {@link #callLeaders}, but waits for as long as the leaders report that they are working.
   */
  public <A, R> CompletableFuture<CallResults<R>> awaitLeaders(
      Procedure<A, R> procedure, A argument, List<Integer> groupIds) {
    return new Call<>(
            procedure, argument, leaderLookup, CallClient::describeGroup, SILENCE_TIMEOUT, true)
        .start(groupIds);
  }

  /** Like {@link #callLeaders}, with nodes as the targets. */
  public <A, R> CompletableFuture<CallResults<R>> callNodes(
      Procedure<A, R> procedure, A argument, List<Integer> nodeIds, Duration timeout) {
    return new Call<>(procedure, argument, nodeId -> nodeId, this::describeNode, timeout, false)
        .start(nodeIds);
  }

  /** Like {@link #awaitLeaders}, with nodes as the targets. */
  public <A, R> CompletableFuture<CallResults<R>> awaitNodes(
      Procedure<A, R> procedure, A argument, List<Integer> nodeIds) {
    return new Call<>(
            procedure, argument, nodeId -> nodeId, this::describeNode, SILENCE_TIMEOUT, true)
        .start(nodeIds);
  }

  public void handleResponse(int senderNodeId, Response response) {
    Call<?> call = calls.get(response.callId());
    if (call != null) {
      response.outcomes().forEach(outcome -> call.handleOutcome(senderNodeId, outcome));
      call.completeIfFinished();
    }
  }

  public void handleLease(int senderNodeId, ControlMessage.Lease lease) {
    Call<?> call = calls.get(lease.callId());
    if (call != null) {
      call.acceptLease(senderNodeId, lease.token());
    }
  }

  /** Sends the requests that are due and applies timeouts. */
  public void advanceCalls() {
    List.copyOf(calls.values()).forEach(Call::advance);
  }

  private static String describeGroup(int groupId) {
    return groupId == SiteLayout.METADATA_GROUP_ID
        ? "the leader of the metadata group"
        : "the leader of partition " + groupId;
  }

  private String describeNode(int nodeId) {
    return "node " + nameLookup.apply(nodeId);
  }

  /** {@code expiryNanos} is on this node's clock, and no earlier than the issuer's expiry. */
  private record HeldLease(long token, long expiryNanos) {}

  private static final class Attempt {
    int nodeId = RaftGroup.NO_LEADER;
    long retransmissionNanos;
    long deadlineNanos;

    /** The times of the first and the last {@code RETRY} of a series, if {@code retried}. */
    long firstRetryNanos;

    long lastRetryNanos;
    boolean retried;
  }

  private final class Call<R> {
    private final long callId = context.random().nextLong();
    private final Procedure<?, R> procedure;
    private final byte[] argument;
    private final IntUnaryOperator router;
    private final IntFunction<String> describer;
    private final Duration timeout;
    private final boolean answerRestartsTimeout;
    private final SortedMap<Integer, Attempt> attempts = new TreeMap<>();
    private final SortedMap<Integer, R> values = new TreeMap<>();
    private final SortedMap<Integer, String> errors = new TreeMap<>();
    private final CompletableFuture<CallResults<R>> result = new CompletableFuture<>();
    private final Map<Integer, HeldLease> leasesByNodeId = new TreeMap<>();
    private long earliestEndNanos = context.clock().getNanoTime();
    private boolean timedOut;

    /** Until this time, {@code RUNNING} restarts the timeout of its target. */
    private long extensionEndNanos = earliestEndNanos;

    Call(
        Procedure<?, R> procedure,
        Object argument,
        IntUnaryOperator router,
        IntFunction<String> describer,
        Duration timeout,
        boolean answerRestartsTimeout) {
      this.procedure = procedure;
      this.argument = Json.encodeValue(argument);
      this.router = router;
      this.describer = describer;
      this.timeout = timeout;
      this.answerRestartsTimeout = answerRestartsTimeout;
    }

    CompletableFuture<CallResults<R>> start(List<Integer> targets) {
      for (int target : targets) {
        var attempt = new Attempt();
        attempt.deadlineNanos = context.computeDeadline(timeout);
        attempts.put(target, attempt);
      }
      calls.put(callId, this);
      advance();
      return result;
    }

    void advance() {
      SortedMap<Integer, List<Integer>> targetsByNode = new TreeMap<>();
      for (var iterator = attempts.entrySet().iterator(); iterator.hasNext(); ) {
        var entry = iterator.next();
        int target = entry.getKey();
        Attempt attempt = entry.getValue();
        int nodeId = router.applyAsInt(target);
        if (context.hasPassed(attempt.deadlineNanos)) {
          timedOut = true;
          abandonNode(attempt);
          errors.put(
              target,
              "%s did not answer within %d ms"
                  .formatted(describer.apply(target), timeout.toMillis()));
          iterator.remove();
        } else if (nodeId != RaftGroup.NO_LEADER
            && (nodeId != attempt.nodeId || context.hasPassed(attempt.retransmissionNanos))) {
          if (nodeId != attempt.nodeId) {
            abandonNode(attempt);
          }
          attempt.nodeId = nodeId;
          attempt.retransmissionNanos = context.computeDeadline(RETRANSMISSION_PERIOD);
          targetsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(target);
        }
      }
      targetsByNode.forEach(
          (nodeId, targets) ->
              new Request(callId, procedure.name(), argument, targets, getLeaseToken(nodeId))
                  .sendTo(context.network(), nodeId));
      completeIfFinished();
    }

    void acceptLease(int nodeId, long token) {
      leasesByNodeId.put(
          nodeId, new HeldLease(token, context.computeDeadline(CallServer.LEASE_DURATION)));
      for (Attempt attempt : attempts.values()) {
        if (attempt.nodeId == nodeId) {
          attempt.retransmissionNanos = context.clock().getNanoTime();
        }
      }
      advance();
    }

    private long getLeaseToken(int nodeId) {
      HeldLease lease = leasesByNodeId.get(nodeId);
      return lease == null ? RequestLeases.NO_TOKEN : lease.token();
    }

    private void abandonNode(Attempt attempt) {
      HeldLease lease = leasesByNodeId.get(attempt.nodeId);
      if (lease != null && lease.expiryNanos() - earliestEndNanos > 0) {
        earliestEndNanos = lease.expiryNanos();
      }
    }

    void handleOutcome(int senderNodeId, Outcome outcome) {
      int target = outcome.target();
      Attempt attempt = attempts.get(target);
      if (attempt == null || attempt.nodeId != senderNodeId) {
        return;
      }
      switch (outcome.code()) {
        case RUNNING -> {
          if (answerRestartsTimeout || !context.hasPassed(extensionEndNanos)) {
            attempt.deadlineNanos = context.computeDeadline(timeout);
          }
        }
        case NOT_LEADER -> attempt.retransmissionNanos = context.computeDeadline(NOT_LEADER_DELAY);
        case RETRY -> retryTarget(target, attempt, new String(outcome.body(), UTF_8));
        case FAILED -> failTarget(target, new String(outcome.body(), UTF_8));
        case DONE -> {
          try {
            values.put(target, Json.decodeValue(outcome.body(), procedure.resultType()));
            attempts.remove(target);
          } catch (MalformedDataException e) {
            failTarget(target, e.toString());
          }
        }
      }
    }

    void completeIfFinished() {
      boolean superseded =
          procedure.effect() == Procedure.Effect.COMPARE_AND_SET && errors.isEmpty();
      if (attempts.isEmpty() && (superseded || context.hasPassed(earliestEndNanos))) {
        calls.remove(callId);
        result.complete(new CallResults<>(values, errors, timedOut));
      }
    }

    private void retryTarget(int target, Attempt attempt, String message) {
      long timeoutNanos = ControlContext.TRANSIENT_STATE_TIMEOUT.toNanos();
      long nowNanos = context.clock().getNanoTime();
      if (!attempt.retried || context.hasPassed(attempt.lastRetryNanos + timeoutNanos)) {
        attempt.firstRetryNanos = nowNanos;
      }
      attempt.retried = true;
      attempt.lastRetryNanos = nowNanos;
      attempt.retransmissionNanos = context.computeDeadline(RETRY_DELAY);
      if (answerRestartsTimeout) {
        attempt.deadlineNanos = context.computeDeadline(timeout);
      }
      if (context.hasPassed(attempt.firstRetryNanos + timeoutNanos)) {
        failTarget(target, message);
      }
    }

    private void failTarget(int target, String message) {
      errors.put(target, describer.apply(target) + " reported: " + message);
      attempts.remove(target);
    }
  }
}
