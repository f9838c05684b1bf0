package io.headwater.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.rpc.ControlMessage.Code;
import io.headwater.cluster.rpc.ControlMessage.Outcome;
import io.headwater.cluster.rpc.ControlMessage.Request;
import io.headwater.cluster.rpc.ControlMessage.Response;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * Runs the procedures that {@link CallClient}s request. A repeated request does not start a running
 * procedure again, and gets the result again if the response was lost. A procedure that changes
 * state starts only under a lease, which {@link CallClient} outlasts, so it never starts after its
 * call has ended.
 */
public final class CallServer {
  /** A handler that checks its request's lease again where it changes state. */
  public interface LeasedHandler<A, R> {
    /** {@code isLeaseValid} is thread-safe. */
    CompletableFuture<? extends R> handleCall(int target, A argument, BooleanSupplier isLeaseValid);
  }

  /** Callers recognize this text, also from earlier releases. */
  static final String UNKNOWN_PROCEDURE = "this release has no procedure ";

  static final Duration LEASE_DURATION = Duration.ofSeconds(2);

  /** Much longer than the client's retransmission period. */
  private static final Duration RETENTION = Duration.ofSeconds(5);

  /** Collects the outcomes of a node's partitions into one response. */
  private static final Duration RESPONSE_DELAY = Duration.ofMillis(2);

  private static final long MAX_RETAINED_BYTES = 32 << 20;
  private static final int OUTCOME_OVERHEAD_BYTES = 128;
  private static final byte[] EMPTY_BODY = new byte[0];

  private record Registration(Procedure.Effect effect, LeasedHandler<byte[], Object> handler) {}

  private record CallKey(int callerNodeId, long callId) {}

  private static final class Execution {
    final Map<Integer, Outcome> outcomes = new HashMap<>();
    final List<Outcome> unsentOutcomes = new ArrayList<>();
    final List<CompletableFuture<?>> cancellableResults = new ArrayList<>();
    long expiryNanos;
    long retainedBytes;
  }

  private final ControlContext context;
  private final RequestLeases leases;
  private final Map<String, Registration> handlers = new HashMap<>();
  private final Map<CallKey, Execution> executions = new LinkedHashMap<>();

  public CallServer(ControlContext context) {
    this.context = context;
    leases = new RequestLeases(context, LEASE_DURATION);
  }

  /** {@code handler} gets the target and the argument. Its future may complete on any thread. */
  public <A, R> void registerProcedure(
      Procedure<A, R> procedure, BiFunction<Integer, A, CompletableFuture<R>> handler) {
    registerLeasedProcedure(procedure, (target, argument, _) -> handler.apply(target, argument));
  }

  public <A, R> void registerLeasedProcedure(
      Procedure<A, R> procedure, LeasedHandler<A, R> handler) {
    handlers.put(
        procedure.name(),
        new Registration(
            procedure.effect(),
            (target, argument, isLeaseValid) ->
                handler.handleCall(
                    target, Json.decodeValue(argument, procedure.argumentType()), isLeaseValid)));
  }

  public void handleRequest(int callerNodeId, Request request) {
    var key = new CallKey(callerNodeId, request.callId());
    Execution execution = executions.computeIfAbsent(key, _ -> new Execution());
    execution.expiryNanos = context.computeDeadline(RETENTION);
    Registration registration = handlers.get(request.procedure());
    boolean mayStart =
        registration == null
            || registration.effect() == Procedure.Effect.HARMLESS
            || leases.isValid(request.leaseToken());
    boolean needsLease = false;
    for (int target : request.targets()) {
      Outcome known = execution.outcomes.get(target);
      if (known != null && known.code() != Code.NOT_LEADER && known.code() != Code.RETRY) {
        queueOutcome(key, execution, known);
        continue;
      }
      if (!mayStart) {
        needsLease = true;
        continue;
      }
      execution.outcomes.put(target, new Outcome(target, Code.RUNNING, EMPTY_BODY));
      CompletableFuture<?> running = startProcedure(request, target);
      if (registration != null && registration.effect() == Procedure.Effect.CANCELLABLE_MUTATION) {
        execution.cancellableResults.add(running);
      }
      Futures.endChain(
          running
              .thenApply(result -> new Outcome(target, Code.DONE, Json.encodeValue(result)))
              .exceptionally(failure -> describeFailure(target, failure))
              .thenAccept(
                  outcome ->
                      context.scheduler().execute(() -> finishTarget(key, execution, outcome))));
    }
    if (needsLease) {
      new ControlMessage.Lease(request.callId(), leases.issueToken())
          .sendTo(context.network(), callerNodeId);
    }
  }

  /** Forgets calls that nobody asks for, and the oldest ones above the byte bound. */
  public void expireExecutions() {
    long retainedBytes = 0;
    for (var iterator = executions.values().iterator(); iterator.hasNext(); ) {
      Execution execution = iterator.next();
      if (context.hasPassed(execution.expiryNanos)) {
        iterator.remove();
        execution.cancellableResults.forEach(result -> result.cancel(false));
      } else {
        retainedBytes += execution.retainedBytes;
      }
    }
    for (var iterator = executions.values().iterator(); retainedBytes > MAX_RETAINED_BYTES; ) {
      Execution execution = iterator.next();
      if (execution.retainedBytes > 0) {
        retainedBytes -= execution.retainedBytes;
        iterator.remove();
      }
    }
  }

  private CompletableFuture<?> startProcedure(Request request, int target) {
    Registration registration = handlers.get(request.procedure());
    try {
      if (registration == null) {
        throw new IllegalStateException(UNKNOWN_PROCEDURE + request.procedure());
      }
      return registration
          .handler()
          .handleCall(target, request.argument(), () -> leases.isValid(request.leaseToken()));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static Outcome describeFailure(int target, Throwable failure) {
    Throwable cause = OperationException.unwrapFailure(failure);
    // Procedures refuse a request with this type, and its message explains the refusal.
    if (!(cause instanceof IllegalStateException)) {
      Futures.logIfUnexpected(cause);
    }
    String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof RequestRefusedException refusal && refusal.isRetryable()) {
      return new Outcome(target, Code.RETRY, message.getBytes(UTF_8));
    }
    // A caller that was only paused starts a cancelled procedure again.
    return cause instanceof NotLeaderException || cause instanceof CancellationException
        ? new Outcome(target, Code.NOT_LEADER, EMPTY_BODY)
        : new Outcome(target, Code.FAILED, message.getBytes(UTF_8));
  }

  private void finishTarget(CallKey key, Execution execution, Outcome outcome) {
    execution.outcomes.put(outcome.target(), outcome);
    if (outcome.code() != Code.NOT_LEADER) {
      execution.retainedBytes += outcome.body().length + OUTCOME_OVERHEAD_BYTES;
    }
    queueOutcome(key, execution, outcome);
  }

  private void queueOutcome(CallKey key, Execution execution, Outcome outcome) {
    if (execution.unsentOutcomes.isEmpty()) {
      context
          .scheduler()
          .schedule(
              RESPONSE_DELAY,
              () -> {
                new Response(key.callId(), execution.unsentOutcomes)
                    .sendTo(context.network(), key.callerNodeId());
                execution.unsentOutcomes.clear();
              });
    }
    execution.unsentOutcomes.add(outcome);
  }
}
