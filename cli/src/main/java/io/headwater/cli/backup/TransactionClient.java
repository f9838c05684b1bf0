package io.headwater.cli.backup;

import static io.headwater.client.ClusterClient.encodeCommand;

import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterClient} that also pipelines transactions. */
public final class TransactionClient implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(60);

  private final IoEventLoop eventLoop = ClusterClient.createEventLoop("transaction-client");
  private final InetSocketAddress seed;
  private final ClientOptions options;
  private ClusterClient client;

  public TransactionClient(InetSocketAddress seed, ClientOptions options) {
    this.seed = seed;
    this.options = options.withTimeouts(REPLY_TIMEOUT, Duration.ZERO);
    this.client = new ClusterClient(List.of(seed), this.options, eventLoop);
  }

  static byte[][] createCommand(String name, byte[] key, String... arguments) {
    byte[][] words = encodeCommand(arguments);
    byte[][] command = new byte[2 + words.length][];
    command[0] = encodeCommand(name)[0];
    command[1] = key;
    System.arraycopy(words, 0, command, 2, words.length);
    return command;
  }

  /** Returns {@code reply}, or throws its error with {@code description}. */
  static Reply requireSuccess(Reply reply, String description) throws IOException {
    if (!reply.isSuccess()) {
      throw new IOException(description + " failed: " + reply.error());
    }
    return reply;
  }

  /** Returns the nodes that own slots, or the seed if it is a standalone server. */
  List<InetSocketAddress> listPrimaries() throws IOException {
    if (!readInfo(seed, "cluster").contains("cluster_enabled:1")) {
      return List.of(seed);
    }
    String state = String.valueOf(runCommand(seed, "CLUSTER", "INFO").getText());
    List<InetSocketAddress> primaries = client.refreshSlots().join();
    if (primaries.isEmpty() || !state.contains("cluster_state:ok")) {
      throw new IOException("the cluster at " + seed + " does not serve all slots");
    }
    // With all primaries as seeds, the slot map can be refreshed after the first seed has failed.
    client.close();
    client = new ClusterClient(primaries, options, eventLoop);
    refreshSlots();
    return primaries;
  }

  void refreshSlots() {
    client.refreshSlots().join();
  }

  long getConnectionCount(InetSocketAddress node) {
    return client.getConnectionCount(node).join();
  }

  String readInfo(InetSocketAddress node, String section) throws IOException {
    return String.valueOf(runCommand(node, "INFO", section).getText());
  }

  /** Returns the reply to {@code command}, or throws if it is an error. */
  Reply runCommand(InetSocketAddress node, String... command) throws IOException {
    return requireSuccess(
        sendCommand(node, encodeCommand(command)).join(), command[0] + " at " + node);
  }

  CompletableFuture<Reply> sendCommand(InetSocketAddress node, byte[][] command) {
    var result = new CompletableFuture<Reply>();
    client.sendToNode(node, command, result::complete);
    return result;
  }

  /**
   * Runs {@code commands} atomically, and returns the reply to {@code EXEC} or the first failure.
   *
   * @param node null for the leader of the first command's key
   */
  CompletableFuture<Reply> sendTransaction(
      @Nullable InetSocketAddress node, List<byte[][]> commands) {
    // The leader is selected on the event loop.
    return CompletableFuture.completedFuture(commands)
        .thenComposeAsync(
            _ -> {
              InetSocketAddress target =
                  node != null ? node : client.selectLeader(commands.getFirst()[1]);
              List<byte[][]> sequence = new ArrayList<>(commands);
              sequence.addFirst(encodeCommand("MULTI"));
              sequence.addLast(encodeCommand("EXEC"));
              return client.sendSequence(target, sequence).stream()
                  .reduce(
                      (earlier, later) ->
                          earlier.thenCombine(later, TransactionClient::selectReply))
                  .orElseThrow();
            },
            eventLoop)
        .thenApply(TransactionClient::extractError);
  }

  @Override
  public void close() {
    client.close();
    var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static Reply selectReply(Reply earlier, Reply later) {
    return earlier.isSuccess() ? later : earlier;
  }

  private static Reply extractError(Reply reply) {
    if (reply.value() instanceof List<?> results) {
      for (Object result : results) {
        if (result instanceof Reply.ServerError(String message)) {
          return new Reply(Reply.Outcome.UNKNOWN, null, message);
        }
      }
    }
    return reply;
  }
}
