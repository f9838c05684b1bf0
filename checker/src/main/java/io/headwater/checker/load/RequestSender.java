package io.headwater.checker.load;

import static io.headwater.checker.history.Operation.ABSENT;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import io.headwater.checker.history.Recorder;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.headwater.client.Reply.Outcome;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends one operation to one node without retries, and records it. Runs on the event loop. */
final class RequestSender {
  /** Errors that docs/commands.md says have no effect, besides those that the client knows. */
  private static final List<String> REFUSALS = List.of("ERR disk full", "EXECABORT");

  private final String site;
  private final Recorder recorder;
  private final ClusterClient client;
  private final InetSocketAddress node;
  private final String key;
  private final List<String> storedKeys;
  private final Action action;
  private final String token;
  private final long startMicros;
  private String expected;

  RequestSender(
      String site,
      Recorder recorder,
      ClusterClient client,
      InetSocketAddress node,
      String key,
      Action action,
      String token,
      String expected) {
    this.site = site;
    this.recorder = recorder;
    this.client = client;
    this.node = node;
    this.key = key;
    this.action = action;
    this.token = token;
    this.expected = expected;
    storedKeys = KeyKind.listStoredKeys(key);
    startMicros = recorder.getTimeMicros();
  }

  /** Returns whether the operation needs its connection for itself. */
  static boolean isTransaction(String key, Action action) {
    return KeyKind.parseKind(key) == KeyKind.PAIR
        && (action == Action.SET || action == Action.COMPARE_AND_SET);
  }

  CompletableFuture<Operation> sendRequest() {
    return (isTransaction(key, action)
            ? sendTransaction()
            : client.sendToNode(node, createCommand()))
        .thenApply(this::recordReply);
  }

  private String[] createCommand() {
    return switch (action) {
      case READ ->
          switch (KeyKind.parseKind(key)) {
            case LIST -> new String[] {"LRANGE", key, "0", "-1"};
            case PAIR -> createMultiKeyCommand("MGET");
            case REGISTER, EXPIRING, COUNTER -> new String[] {"GET", key};
          };
      case SET -> createSet(key);
      case SET_EXPIRING ->
          createSet(key, "PX", Long.toString(Operation.TIME_TO_LIVE_MICROS / 1000));
      case COMPARE_AND_SET -> createSet(key, "IFEQ", Values.encodeValue(key, expected), "GET");
      case DELETE -> createMultiKeyCommand("DEL");
      case INCREMENT -> new String[] {"INCR", key};
      case APPEND -> new String[] {"RPUSH", key, token};
      case RESTORE -> throw new IllegalArgumentException("action RESTORE has no client command");
    };
  }

  private String[] createSet(String storedKey, String... options) {
    return Stream.concat(
            Stream.of("SET", storedKey, Values.encodeValue(key, token)), Stream.of(options))
        .toArray(String[]::new);
  }

  private String[] createMultiKeyCommand(String name) {
    return Stream.concat(Stream.of(name), storedKeys.stream()).toArray(String[]::new);
  }

  private CompletableFuture<Reply> sendTransaction() {
    if (action == Action.SET) {
      return sendTransactionBody();
    }
    // Each step is sent from the previous step's callback, so it uses the same connection.
    return client
        .sendToNode(node, "WATCH", key)
        .thenCompose(
            watch ->
                watch.isSuccess()
                    ? client.sendToNode(node, "GET", key)
                    : CompletableFuture.completedFuture(watch))
        .thenCompose(
            read -> {
              if (!read.isSuccess()) {
                return CompletableFuture.completedFuture(
                    new Reply(Outcome.NOT_APPLIED, null, read.error()));
              }
              expected = Values.decodeState(key, read.value());
              return sendTransactionBody();
            });
  }

  private CompletableFuture<Reply> sendTransactionBody() {
    CompletableFuture<Reply> multi = client.sendToNode(node, "MULTI");
    if (multi.isDone()) {
      return multi; // The connection has failed; a new one would run the writes without MULTI.
    }
    List<CompletableFuture<Reply>> queued = new ArrayList<>();
    storedKeys.forEach(storedKey -> queued.add(client.sendToNode(node, createSet(storedKey))));
    return client
        .sendToNode(node, "EXEC")
        .thenApply(
            reply -> {
              if (reply.isSuccess() && reply.value() == null) {
                return new Reply(Outcome.NOT_APPLIED, null, "ABORTED by WATCH");
              }
              if (reply.isSuccess() && !reply.getList().equals(List.of("OK", "OK"))) {
                return new Reply(Outcome.UNKNOWN, null, "EXEC returned " + reply.getList());
              }
              Reply first = queued.getFirst().getNow(reply);
              return reply.error().startsWith("EXECABORT") && first.outcome() == Outcome.NOT_APPLIED
                  ? first
                  : reply;
            });
  }

  private Operation recordReply(Reply reply) {
    long endMicros = recorder.getTimeMicros();
    var operation =
        new Operation(
            site,
            node.getHostString() + ":" + node.getPort(),
            key,
            action,
            token,
            expected,
            REFUSALS.stream().anyMatch(reply.error()::startsWith)
                ? Outcome.NOT_APPLIED
                : reply.outcome(),
            reply.isSuccess() ? decodeResult(reply) : "",
            reply.error(),
            startMicros,
            endMicros);
    recorder.recordEvent(operation);
    return operation;
  }

  private String decodeResult(Reply reply) {
    return switch (action) {
      case READ -> Values.decodeState(key, reply.value());
      case COMPARE_AND_SET ->
          isTransaction(key, action) ? expected : Values.decodeState(key, reply.value());
      case DELETE -> Long.valueOf(0).equals(reply.value()) ? "0" : "1";
      case INCREMENT, APPEND -> String.valueOf(reply.value());
      case SET, SET_EXPIRING, RESTORE -> ABSENT;
    };
  }
}
