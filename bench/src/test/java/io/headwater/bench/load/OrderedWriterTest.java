package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.bench.recording.LoadRecording;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.workload.GameData;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import io.netty.channel.IoEventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writes to a server that stalls at its first {@code SET}, and serves other connections. */
@Timeout(60)
class OrderedWriterTest {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

  private final KeyTable keys =
      new KeyTable(
          new GameData(1, ValueFormat.JSON),
          new WorkloadConfig(1, 1000, WorkloadConfig.Writers.ZIPF, ValueFormat.JSON),
          1,
          1);
  private final IoEventLoop eventLoop = ClusterClient.createEventLoop("writer");
  private final CompletableFuture<Void> stallStart = new CompletableFuture<>();
  private final CompletableFuture<Void> stallEnd = new CompletableFuture<>();
  private final List<Long> storedHashes = new CopyOnWriteArrayList<>();

  @Test
  void sendsNoWriteOfAKeyWhileTheNodeCanStillExecuteOneThatTimedOut() throws Exception {
    KeyHistory stalledKey = keys.getHistory(KeyKind.PROFILE, 1);
    KeyHistory otherKey = keys.getHistory(KeyKind.PROFILE, 2);
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var client =
            new ClusterClient(
                List.of((InetSocketAddress) listener.getLocalSocketAddress()),
                ClientOptions.DEFAULT.withTimeouts(REPLY_TIMEOUT, Duration.ZERO),
                eventLoop)) {
      Thread.ofPlatform().daemon().start(() -> acceptConnections(listener));
      var writer =
          new OrderedWriter(client, eventLoop, keys, LoadRecording.createEmpty(List.of("source")));
      var firstWrite = writeVersion(writer, stalledKey);
      stallStart.get();
      var secondWrite = writeVersion(writer, stalledKey);
      CompletableFuture.allOf(firstWrite, secondWrite).get();
      boolean thirdWriteSucceeded = writeVersion(writer, stalledKey).get();
      assertThat(writeVersion(writer, otherKey).get()).isTrue();

      stallEnd.complete(null);
      await().until(() -> eventLoop.submit(writer::getTimedOutWriteCount).get() == 0);
      assertThat(writeVersion(writer, stalledKey).get()).isTrue();

      assertThat(storedHashes)
          .map(hash -> stalledKey.findVersion(hash, 0))
          .filteredOn(version -> version != KeyHistory.NO_VERSION)
          .isSorted()
          .contains(2, 4);
      assertThat(List.of(firstWrite.get(), secondWrite.get(), thirdWriteSucceeded))
          .containsOnly(false);
    } finally {
      stallEnd.complete(null);
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private CompletableFuture<Boolean> writeVersion(OrderedWriter writer, KeyHistory history) {
    var result = new CompletableFuture<Boolean>();
    eventLoop.execute(
        () -> writer.writeNextVersion(history, (_, succeeded) -> result.complete(succeeded)));
    return result;
  }

  private void acceptConnections(ServerSocket listener) {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      for (String header = input.readLine(); header != null; header = input.readLine()) {
        List<String> arguments = new ArrayList<>();
        for (int count = Integer.parseInt(header.substring(1)); count > 0; count--) {
          input.readLine();
          arguments.add(input.readLine());
        }
        socket.getOutputStream().write(executeCommand(arguments).getBytes(ISO_8859_1));
      }
    } catch (IOException _) {
      // The client closed the connection.
    }
  }

  private String executeCommand(List<String> arguments) {
    if (!arguments.getFirst().equals("SET")) {
      return "-ERR This instance has cluster support disabled\r\n";
    }
    if (stallStart.complete(null)) {
      stallEnd.join();
    }
    storedHashes.add(ValueHashes.hashString(arguments.get(2).getBytes(ISO_8859_1)));
    return "+OK\r\n";
  }
}
