package io.headwater.cluster.rpc;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.LocalNode;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Queries another site. The leaders of partition 0 exchange the messages, and repeat a request, so
 * a procedure must be safe to run late or twice. After its header, a request holds its identifier,
 * the procedure's name and its argument in JSON. A reply holds that identifier and the result in
 * JSON.
 */
public final class RemoteCalls {
  private record Call(String site, String procedure, byte[] argument, long timeoutMillis) {}

  private static final Procedure<Call, byte[]> CALL_SITE =
      new Procedure<>("call_site", Call.class, byte[].class);
  private static final byte[] NO_REPLY = new byte[0];
  private static final Duration RETRY_PERIOD = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ControlContext context;
  private final CallClient calls;
  private final LocalNode node;
  private final Map<String, Function<byte[], CompletableFuture<?>>> handlers = new HashMap<>();
  private final Map<Long, CompletableFuture<byte[]>> requests = new HashMap<>();
  private final Set<Long> runningRequestIds = new HashSet<>();
  private final Set<String> priorityProcedures = new HashSet<>();

  public RemoteCalls(ControlContext context, CallClient calls, LocalNode node) {
    this.context = context;
    this.calls = calls;
    this.node = node;
  }

  public void registerHandlers(CallServer server) {
    server.registerProcedure(
        CALL_SITE,
        (_, call) -> {
          long requestId = context.random().nextLong();
          var reply = new CompletableFuture<byte[]>();
          requests.put(requestId, reply);
          sendRequest(
              call, requestId, context.computeDeadline(Duration.ofMillis(call.timeoutMillis())));
          return reply;
        });
  }

  /** Lets other sites call {@code procedure}. */
  public <A, R> void registerProcedure(
      Procedure<A, R> procedure, Function<A, CompletableFuture<R>> handler) {
    handlers.put(
        procedure.name(),
        argument -> handler.apply(Json.decodeValue(argument, procedure.argumentType())));
  }

  /** Like {@link #registerProcedure}, but requests and replies overtake the replicated data. */
  public <A, R> void registerPriorityProcedure(
      Procedure<A, R> procedure, Function<A, CompletableFuture<R>> handler) {
    priorityProcedures.add(procedure.name());
    registerProcedure(procedure, handler);
  }

  /** The result is empty if {@code site} does not answer within 3 s. */
  public <A, R> CompletableFuture<Optional<R>> callSite(
      String site, Procedure<A, R> procedure, A argument) {
    return callSite(site, procedure, argument, TIMEOUT);
  }

  /**
   * The result is empty if the link is down, or {@code site} does not answer within {@code
   * timeout}.
   */
  public <A, R> CompletableFuture<Optional<R>> callSite(
      String site, Procedure<A, R> procedure, A argument, Duration timeout) {
    var call = new Call(site, procedure.name(), Json.encodeValue(argument), timeout.toMillis());
    return calls
        .callLeaders(CALL_SITE, call, List.of(0), timeout.plus(TIMEOUT))
        .thenApply(
            results ->
                Optional.ofNullable(results.values().get(0))
                    .filter(reply -> reply.length > 0)
                    .map(reply -> Json.decodeValue(reply, procedure.resultType())));
  }

  public void handleRequest(String remoteSite, ByteReader reader) {
    long requestId = reader.readLong();
    String procedure = reader.readString();
    var handler = handlers.get(procedure);
    if (handler == null) {
      throw new MalformedDataException("unknown procedure; expected one of " + handlers.keySet());
    }
    // A repetition would add to the load of a site that is slow already.
    if (runningRequestIds.contains(requestId)) {
      return;
    }
    CompletableFuture<?> running = handler.apply(reader.readSizedBytes());
    runningRequestIds.add(requestId);
    Futures.endChain(
        running
            .whenComplete((_, _) -> runningRequestIds.remove(requestId))
            .thenAccept(
                result ->
                    sendMessage(
                        remoteSite,
                        procedure,
                        () ->
                            SiteMessageType.CALL_REPLY
                                .beginMessage()
                                .writeLong(requestId)
                                .writeSizedBytes(Json.encodeValue(result))
                                .toByteArray())));
  }

  public void handleReply(ByteReader reader) {
    completeRequest(reader.readLong(), reader.readSizedBytes());
  }

  private void sendRequest(Call call, long requestId, long deadlineNanos) {
    if (requests.containsKey(requestId)
        && !context.hasPassed(deadlineNanos)
        && sendMessage(
            call.site(),
            call.procedure(),
            () ->
                SiteMessageType.CALL_REQUEST
                    .beginMessage()
                    .writeLong(requestId)
                    .writeString(call.procedure())
                    .writeSizedBytes(call.argument())
                    .toByteArray())) {
      context.scheduler().schedule(RETRY_PERIOD, () -> sendRequest(call, requestId, deadlineNanos));
    } else {
      completeRequest(requestId, NO_REPLY);
    }
  }

  private boolean sendMessage(String site, String procedure, Supplier<byte[]> message) {
    return priorityProcedures.contains(procedure)
        ? node.sendPrioritySiteMessage(site, message)
        : node.sendSiteMessage(site, message);
  }

  private void completeRequest(long requestId, byte[] reply) {
    CompletableFuture<byte[]> request = requests.remove(requestId);
    if (request != null) {
      request.complete(reply);
    }
  }
}
