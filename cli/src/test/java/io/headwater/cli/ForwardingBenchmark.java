package io.headwater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.headwater.local.LocalDeployment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Measures the latency and link bytes of writes at a sink of a local deployment, for
 * scripts/time-forwarded-writes. Its argument is the deployment's directory.
 */
public final class ForwardingBenchmark {
  private static final Duration CASE_DURATION = Duration.ofSeconds(4);
  private static final int CHANGED_BYTES = 8;
  private static final String SCRIPT =
      """
      local count = redis.call('INCR', KEYS[1])
      if count == 1 then
        redis.call('PEXPIRE', KEYS[1], 600000)
      end
      if count > 1000000 then
        return redis.error_reply('the rate limit is exceeded')
      end
      return count
      """;

  /**
   * {@code valueBytes} is 0 for a counter. A value is new, or else has {@link #CHANGED_BYTES}
   * changed.
   */
  private record Case(String name, int valueBytes, boolean newValues, int writerCount) {}

  private static final List<Case> CASES =
      List.of(
          new Case("INCR", 0, false, 256),
          new Case("INCR", 0, false, 1),
          new Case("EVAL", 0, false, 256),
          new Case("EVAL", 0, false, 1),
          new Case("SET 2 KiB, changed", 2 << 10, false, 256),
          new Case("SET 2 KiB, changed", 2 << 10, false, 1),
          new Case("SET 2 KiB, new", 2 << 10, true, 1),
          new Case("SET 1 MiB, changed", 1 << 20, false, 1),
          new Case("SET 1 MiB, new", 1 << 20, true, 1),
          new Case("SET 16 MiB, changed", 16 << 20, false, 1),
          new Case("SET 16 MiB, new", 16 << 20, true, 1));

  private record LinkSample(long nanos, long sentBytes, long receivedBytes) {}

  /** Writes one key, one command at a time. */
  private static final class KeyWriter {
    private final ClusterClient client;
    private final Case testCase;
    private final SplittableRandom random = new SplittableRandom();
    private final byte[] key = encodeText("player:" + random.nextInt(1_000_000_000));
    private final byte[] value;
    private long writeCount;
    private InetSocketAddress leader;

    KeyWriter(ClusterClient client, Case testCase) {
      this.client = client;
      this.testCase = testCase;
      this.leader = client.selectLeader(key);
      this.value = new byte[testCase.valueBytes];
    }

    /**
     * Writes until {@code deadlineNanos}, at least once, and returns the latencies in nanoseconds.
     */
    List<Long> writeUntil(long deadlineNanos) {
      List<Long> latencies = new ArrayList<>();
      do {
        byte[][] command = createCommand();

        long startNanos = System.nanoTime();
        Reply reply = sendCommand(command);
        latencies.add(System.nanoTime() - startNanos);
        writeCount++;
        if (!reply.isSuccess() || (value.length == 0 && reply.getLong() != writeCount)) {
          throw new IllegalStateException(
              "write %d of %s got %s".formatted(writeCount, testCase, reply));
        }
      } while (System.nanoTime() < deadlineNanos);
      return latencies;
    }

    /** Follows redirects itself, because the client would take a script for the key. */
    private Reply sendCommand(byte[][] command) {
      var result = new CompletableFuture<Reply>();
      client.sendToNode(leader, command, result::complete);
      String error = result.join().error();
      if (!error.startsWith("MOVED")) {
        return result.join();
      }
      leader = ClusterClient.parseAddress(error.substring(error.lastIndexOf(' ') + 1));
      return sendCommand(command);
    }

    private byte[][] createCommand() {
      if (value.length == 0) {
        return testCase.name.equals("EVAL")
            ? new byte[][] {encodeText("EVAL"), encodeText(SCRIPT), encodeText("1"), key}
            : new byte[][] {encodeText("INCR"), key};
      }
      byte[] change =
          new byte[testCase.newValues || writeCount == 0 ? value.length : CHANGED_BYTES];
      random.nextBytes(change);
      System.arraycopy(
          change, 0, value, random.nextInt(value.length - change.length + 1), change.length);
      return new byte[][] {encodeText("SET"), key, value};
    }
  }

  private ForwardingBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var deployment = new LocalDeployment(Path.of(arguments[0]));
    LinkSample idleStart = sampleLink(deployment);
    Thread.sleep(CASE_DURATION);
    LinkSample idleEnd = sampleLink(deployment);
    System.out.println("case\twriters\twrites\tp50_ms\tp99_ms\tbytes_to_source\tbytes_to_sink");
    for (Case testCase : CASES) {
      Duration timeout = Duration.ofSeconds(30);
      try (var client =
          new ClusterClient(
              deployment.getClientAddresses("site-b").stream()
                  .map(ClusterClient::parseAddress)
                  .toList(),
              ClientOptions.DEFAULT.withTimeouts(timeout, timeout))) {
        List<KeyWriter> writers =
            Stream.generate(() -> new KeyWriter(client, testCase))
                .limit(testCase.writerCount)
                .toList();
        var _ = runWriters(writers, CASE_DURATION.dividedBy(2));
        LinkSample start = sampleLink(deployment);
        List<Long> latencies = runWriters(writers, CASE_DURATION);
        LinkSample end = sampleLink(deployment);
        double idleShare = (double) (end.nanos - start.nanos) / (idleEnd.nanos - idleStart.nanos);
        int count = latencies.size();
        System.out.printf(
            Locale.ROOT,
            "%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f%n",
            testCase.name,
            testCase.writerCount,
            count,
            latencies.get(count / 2) / 1e6,
            latencies.get(count * 99 / 100) / 1e6,
            (end.sentBytes
                    - start.sentBytes
                    - idleShare * (idleEnd.sentBytes - idleStart.sentBytes))
                / count,
            (end.receivedBytes
                    - start.receivedBytes
                    - idleShare * (idleEnd.receivedBytes - idleStart.receivedBytes))
                / count);
      }
    }
  }

  /** Returns the sorted latencies. */
  private static List<Long> runWriters(List<KeyWriter> writers, Duration duration) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    return writers.stream()
        .gather(Gatherers.mapConcurrent(writers.size(), writer -> writer.writeUntil(deadlineNanos)))
        .flatMap(List::stream)
        .sorted()
        .toList();
  }

  private static LinkSample sampleLink(LocalDeployment deployment) throws IOException {
    var sink = deployment.getStatus().getSite("site-b");
    return new LinkSample(System.nanoTime(), sink.linkBytesSent(), sink.linkBytesReceived());
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
