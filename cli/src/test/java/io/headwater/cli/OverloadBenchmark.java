package io.headwater.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Saturates one node on loopback with pipelines, while two probe clients keep one request in flight
 * each; {@code scripts/measure-overload} runs it. Prints the node's resident memory and the latency
 * of each group of clients every 10 s.
 */
public final class OverloadBenchmark {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
  private static final int DATA_SET_BYTES = 600_000_000;
  private static final int BUFFER_BYTES = 16 << 10;

  /** Values are random slices of this array, so they are incompressible. */
  private static final byte[] RANDOM_BYTES = new byte[16 << 20];

  private final String name;
  private final double writeFraction;
  private final int valueBytes;
  private final Recorder latencyMicros = new Recorder(2);
  private final LongAdder errorCount = new LongAdder();

  private OverloadBenchmark(String name, double writeFraction, int valueBytes) {
    this.name = name;
    this.writeFraction = writeFraction;
    this.valueBytes = valueBytes;
  }

  /** Takes the node's port and process id, then the first four arguments of the script. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    int port = Integer.parseInt(arguments[0]);
    int valueBytes = Integer.parseInt(arguments[5]);
    Path statusFile = Path.of("/proc", arguments[1], "status");
    ThreadLocalRandom.current().nextBytes(RANDOM_BYTES);
    var pipelines = new OverloadBenchmark("pipelines", 0.5, valueBytes);
    var writeProbe = new OverloadBenchmark("SET", 1, valueBytes);
    var readProbe = new OverloadBenchmark("GET", 0, valueBytes);
    writeProbe.startClient(port, 1);
    readProbe.startClient(port, 1);
    for (int count = Integer.parseInt(arguments[3]); count > 0; count--) {
      pipelines.startClient(port, Integer.parseInt(arguments[4]));
    }
    for (long seconds = 0; seconds < Long.parseLong(arguments[2]); ) {
      Thread.sleep(REPORT_INTERVAL);
      seconds += REPORT_INTERVAL.toSeconds();
      String residentKib =
          Files.readString(statusFile).replaceAll("(?s).*VmRSS:\\s*(\\d+).*", "$1");
      System.out.printf("%d s, %d MiB", seconds, Long.parseLong(residentKib) >> 10);
      List.of(pipelines, writeProbe, readProbe).forEach(OverloadBenchmark::printInterval);
      System.out.println();
    }
  }

  private void printInterval() {
    Histogram histogram = latencyMicros.getIntervalHistogram();
    System.out.printf(
        " | %s: %d replies, %d errors, p50/p99/max %d/%d/%d ms",
        name,
        histogram.getTotalCount(),
        errorCount.sumThenReset(),
        histogram.getValueAtPercentile(50) / 1000,
        histogram.getValueAtPercentile(99) / 1000,
        histogram.getMaxValue() / 1000);
  }

  private void startClient(int port, int depth) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    var output = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES);
    var input = new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES);
    var permits = new Semaphore(depth);
    Queue<Long> sentNanos = new ConcurrentLinkedQueue<>();
    startLoop(
        () -> {
          if (!permits.tryAcquire()) {
            output.flush();
            permits.acquire();
          }
          sentNanos.add(System.nanoTime());
          writeRequest(output);
          return null;
        });
    startLoop(
        () -> {
          readReply(input);
          latencyMicros.recordValue((System.nanoTime() - sentNanos.remove()) / 1000);
          permits.release();
          return null;
        });
  }

  /** Repeats {@code step} on a new thread. An exception ends the process. */
  @SuppressWarnings("SystemExitOutsideMain")
  private static void startLoop(Callable<?> step) {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              step.call();
            }
          } catch (Exception exception) {
            System.err.println("error: a client failed: " + exception);
            System.exit(1);
          }
        });
  }

  private void writeRequest(OutputStream output) throws IOException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String key = "key:" + random.nextInt(DATA_SET_BYTES / valueBytes);
    String keyArgument = "$" + key.length() + "\r\n" + key + "\r\n";
    if (random.nextDouble() < writeFraction) {
      output.write(
          ("*3\r\n$3\r\nSET\r\n" + keyArgument + "$" + valueBytes + "\r\n").getBytes(US_ASCII));
      output.write(RANDOM_BYTES, random.nextInt(RANDOM_BYTES.length - valueBytes), valueBytes);
      output.write("\r\n".getBytes(US_ASCII));
    } else {
      output.write(("*2\r\n$3\r\nGET\r\n" + keyArgument).getBytes(US_ASCII));
    }
  }

  private void readReply(InputStream input) throws IOException {
    var line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the node closed the connection");
      }
      line.append((char) next);
    }
    String header = line.toString().strip();
    if (header.equals("$" + valueBytes)) {
      input.skipNBytes(valueBytes + 2);
    } else if (header.startsWith("-TRYAGAIN") || header.startsWith("-CLUSTERDOWN")) {
      errorCount.increment();
    } else if (!header.equals("+OK") && !header.equals("$-1")) {
      throw new IOException("unexpected reply: " + header);
    }
  }
}
