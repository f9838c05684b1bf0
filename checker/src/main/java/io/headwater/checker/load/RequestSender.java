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
  /**
   * Errors that docs/using/commands.md says have no effect, besides those that the client knows.
   */
  private static final List<String> REFUSALS =
      List.of("ERR disk full", "EXECABORT", "DIVERGED", "NOREPLICAS");

  /**
   * Runs the commands in ARGV, each after its argument count, and replies as they would without it.
   */
  private static final String SCRIPT =
      """
      local replies, index = {}, 1
      while index <= #ARGV do
        local lastIndex = index + ARGV[index]
        replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, lastIndex))
        index = lastIndex + 1
      end
      if #replies == 1 then return replies[1] end
      return replies
      """;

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
  static boolean needsOwnConnection(String key, Action action) {
    KeyKind kind = KeyKind.parseKind(key);
    return (kind == KeyKind.PAIR || Values.isCollection(kind)) && action == Action.COMPARE_AND_SET;
  }

  /** Like {@link #sendRequest}, but a script runs the commands. */
  CompletableFuture<Operation> sendScript() {
    List<String> request =
        new ArrayList<>(
            List.of(
                action == Action.READ ? "EVAL_RO" : "EVAL",
                SCRIPT,
                Integer.toString(storedKeys.size())));
    request.addAll(storedKeys);
    for (String[] command : createCommands()) {
      request.add(Integer.toString(command.length));
      request.addAll(List.of(command));
    }
    return client.sendToNode(node, request.toArray(String[]::new)).thenApply(this::recordReply);
  }

  CompletableFuture<Operation> sendRequest() {
    return (needsOwnConnection(key, action)
            ? sendWatchedTransaction()
            : sendCommands(createCommands()))
        .thenApply(this::recordReply);
  }

  private List<String[]> createCommands() {
    return switch (action) {
      case READ -> createRead();
      case SET -> createWrite();
      case SET_EXPIRING ->
          listCommand(createSet(key, "PX", Long.toString(Operation.TIME_TO_LIVE_MICROS / 1000)));
      case COMPARE_AND_SET ->
          listCommand(createSet(key, "IFEQ", Values.encodeValue(key, expected), "GET"));
      case DELETE -> listCommand(createMultiKeyCommand("DEL"));
      case INCREMENT -> listCommand("INCR", key);
      case APPEND -> listCommand("RPUSH", key, token);
      case TRANSFER -> Banks.createTransfer(key, token);
      case RESTORE -> throw new IllegalArgumentException("action RESTORE has no client command");
    };
  }

  private List<String[]> createRead() {
    return switch (KeyKind.parseKind(key)) {
      case REGISTER, EXPIRING, COUNTER -> listCommand("GET", key);
      case LIST -> listCommand("LRANGE", key, "0", "-1");
      case HASH -> listCommand("HGETALL", key);
      case SET -> listCommand("SMEMBERS", key);
      case SORTED_SET -> listCommand("ZRANGE", key, "0", "-1", "WITHSCORES");
      case PAIR -> listCommand(createMultiKeyCommand("MGET"));
      case BANK -> Banks.createRead(key);
    };
  }

  private List<String[]> createWrite() {
    return Values.isCollection(KeyKind.parseKind(key))
        ? List.of(new String[] {"DEL", key}, Values.createAddCommand(key, token))
        : storedKeys.stream().map(this::createSet).toList();
  }

  private static List<String[]> listCommand(String... command) {
    return List.<String[]>of(command);
  }

  private String[] createSet(String storedKey, String... options) {
    return Stream.concat(
            Stream.of("SET", storedKey, Values.encodeValue(key, token)), Stream.of(options))
        .toArray(String[]::new);
  }

  private String[] createMultiKeyCommand(String name) {
    return Stream.concat(Stream.of(name), storedKeys.stream()).toArray(String[]::new);
  }

  private CompletableFuture<Reply> sendWatchedTransaction() {
    String[] readCommand =
        KeyKind.parseKind(key) == KeyKind.PAIR
            ? new String[] {"GET", key}
            : createRead().getFirst();
    // Each step is sent from the previous step's callback, so it uses the same connection.
    return client
        .sendToNode(node, "WATCH", key)
        .thenCompose(
            watch ->
                watch.isSuccess()
                    ? client.sendToNode(node, readCommand)
                    : CompletableFuture.completedFuture(watch))
        .thenCompose(
            read -> {
              if (!read.isSuccess()) {
                return CompletableFuture.completedFuture(
                    new Reply(Outcome.NOT_APPLIED, null, read.error()));
              }
              expected = Values.decodeState(key, read.value());
              return sendCommands(createWrite());
            });
  }

  /** Sends several {@code commands} as a transaction. */
  private CompletableFuture<Reply> sendCommands(List<String[]> commands) {
    if (commands.size() == 1) {
      return client.sendToNode(node, commands.getFirst());
    }
    CompletableFuture<Reply> multi = client.sendToNode(node, "MULTI");
    if (multi.isDone()) {
      return multi; // The connection has failed; a new one would run the writes without MULTI.
    }
    List<CompletableFuture<Reply>> queued = new ArrayList<>();
    commands.forEach(command -> queued.add(client.sendToNode(node, command)));
    return client
        .sendToNode(node, "EXEC")
        .thenApply(
            reply -> {
              if (reply.isSuccess() && reply.value() == null) {
                return new Reply(Outcome.NOT_APPLIED, null, "ABORTED by WATCH");
              }
              if (reply.isSuccess()
                  && (reply.getList().size() != commands.size()
                      || reply.getList().stream()
                          .anyMatch(
                              element ->
                                  element == null || element instanceof Reply.ServerError))) {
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
      case READ ->
          KeyKind.parseKind(key) == KeyKind.BANK
              ? Banks.decodeState(reply.getList())
              : Values.decodeState(key, reply.value());
      case COMPARE_AND_SET ->
          needsOwnConnection(key, action) ? expected : Values.decodeState(key, reply.value());
      case DELETE -> Long.valueOf(0).equals(reply.value()) ? "0" : "1";
      case INCREMENT, APPEND -> String.valueOf(reply.value());
      case SET, SET_EXPIRING, TRANSFER, RESTORE -> ABSENT;
    };
  }
}
