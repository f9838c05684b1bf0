package io.headwater.bench.load;

import io.headwater.bench.recording.LatencySeries;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * Measures round trips to an echo server on loopback, on a fixed schedule. No part of the store
 * takes part, so a late window here is the machine's or the generator's.
 */
public final class EchoProbe implements AutoCloseable {
  private static final long INTERVAL_NANOS = 4_000_000;

  private final Socket client;
  private final Socket server;
  private final LatencySeries latencies = new LatencySeries();
  private final Thread clientThread;

  public EchoProbe(RunClock clock) throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      client = new Socket(listener.getInetAddress(), listener.getLocalPort());
      server = listener.accept();
    }
    client.setTcpNoDelay(true);
    server.setTcpNoDelay(true);
    Thread.ofPlatform().daemon().name("echo-server").start(this::answerRequests);
    clientThread =
        Thread.ofPlatform().daemon().name("echo-client").start(() -> sendRequests(clock));
  }

  /** Ends the probe and returns its latencies, each from the request's scheduled time. */
  public LatencySeries finishProbe() throws IOException, InterruptedException {
    close();
    clientThread.join();
    return latencies;
  }

  @Override
  public void close() throws IOException {
    try (server) {
      client.close();
    }
  }

  private void sendRequests(RunClock clock) {
    try {
      for (long scheduledNanos = 0; ; scheduledNanos += INTERVAL_NANOS) {
        clock.sleepUntil(scheduledNanos / 1e9);
        client.getOutputStream().write(0);
        if (client.getInputStream().read() < 0) {
          return;
        }
        latencies.recordLatency(scheduledNanos, (clock.getNanos() - scheduledNanos) / 1000);
      }
    } catch (IOException | InterruptedException _) {
      // The probe was closed.
    }
  }

  private void answerRequests() {
    try {
      server.getInputStream().transferTo(server.getOutputStream());
    } catch (IOException _) {
      // The probe was closed.
    }
  }
}
