package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Bug 493: hashing the keys of one request kept an event loop from Raft's heartbeats. */
class ManyKeysTest {
  private static final String KEYS =
      IntStream.range(0, 50_000).mapToObj(index -> "{a}" + index).collect(Collectors.joining(" "));

  @AutoClose private final TestServer server = new TestServer();
  private final ThreadPoolExecutor executor = server.server.state.keyPreparer.getExecutor();

  @Test
  void keysAreHashedOffTheEventLoopAndLaterRequestsKeepTheirOrder() throws IOException {
    WireClient client = server.connectClient();
    Semaphore blocker = blockExecutor();

    client.sendCommands("SET {a}1 x", "EXISTS {a}1 " + KEYS, "SET {a}2 x");

    assertThat(client.readReplies(1)).containsExactly("+OK");
    await().until(() -> executor.getQueue().size() == 1);
    assertThat(server.connectClient().callCommands("EXISTS {a}2")).containsExactly(":0");
    blocker.release();
    assertThat(client.readReplies(2)).containsExactly(":2", "+OK");
  }

  @Test
  void commandsThatRegisterEachKeyOnTheEventLoopAreLimited() throws IOException {
    assertThat(server.connectClient().callCommands("BLPOP " + KEYS + " 0.01", "SUBSCRIBE " + KEYS))
        .containsExactly(
            "-ERR blocking command of 50000 keys exceeds the limit of 20000 keys",
            "-ERR request of 50000 names exceeds the limit of 20000 names");
  }

  @Test
  void invalidKeysGetTheUsualErrors() throws IOException {
    var replies =
        server
            .connectClient()
            .callCommands("EXISTS " + KEYS + " {b}", "EXISTS " + KEYS + " " + "k".repeat(70_000));

    assertThat(replies.getFirst()).startsWith("-CROSSSLOT");
    assertThat(replies.getLast()).startsWith("-ERR key of 70000 bytes");
  }

  @Test
  void transactionQueuesSuchARequestInOrder() throws IOException {
    WireClient client = server.connectClient();

    assertThat(client.callCommands("MULTI", "SET {a}1 x", "EXISTS " + KEYS, "DEL {a}1"))
        .containsExactly("+OK", "+QUEUED", "+QUEUED", "+QUEUED");

    assertThat(client.callCommands("EXEC").getFirst()).containsSubsequence("OK", ":1", ":1");
  }

  @Test
  void requestOfAClosedConnectionReleasesItsMemory() throws IOException {
    WireClient client = server.connectClient();
    Semaphore blocker = blockExecutor();
    client.sendCommands("EXISTS " + KEYS);
    await().until(() -> executor.getQueue().size() == 1);

    server.server.state.sessions.forEach(session -> session.getConnection().closeNow());
    await().until(server.server.state.sessions::isEmpty);

    assertThat(server.metrics.getMemoryBytes()).isGreaterThan(KEYS.length());
    blocker.release();
    await().until(() -> server.metrics.getMemoryBytes() == 0);
  }

  private Semaphore blockExecutor() {
    var blocker = new Semaphore(0);
    executor.execute(blocker::acquireUninterruptibly);
    await().until(blocker::hasQueuedThreads);
    return blocker;
  }
}
