package io.headwater.frontend.connection;

import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.runtime.Clock;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends the connections of a stopping node without leaving a request unanswered. A client learns of
 * the new leaders only from redirects, so the node answers until requests for keys stop arriving.
 */
public final class ConnectionDrainer {
  private static final Duration QUIET_PERIOD = Duration.ofMillis(500);

  /** Lettuce follows a redirect without recording it, and reads the topology at most every 5 s. */
  private static final Duration REDIRECT_TIMEOUT = Duration.ofSeconds(7);

  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final ClientMetrics metrics;
  private final Clock clock;
  private final Set<SocketConnection> connections = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public ConnectionDrainer(ClientMetrics metrics, Clock clock) {
    this.clock = clock;
    this.metrics = metrics;
  }

  /** Thread-safe. After {@link #closeConnections}, it closes {@code connection}. */
  public void addConnection(SocketConnection connection) {
    connections.add(connection);
    connection.getChannel().closeFuture().addListener(_ -> connections.remove(connection));
    if (closed) {
      var _ = connection.getChannel().close();
    }
  }

  /** Closes all connections without waiting for replies. It must not run on an event loop. */
  public void closeConnections() {
    closed = true;
    List<ChannelFuture> closeFutures =
        connections.stream().map(connection -> connection.getChannel().close()).toList();
    closeFutures.forEach(ChannelFuture::awaitUninterruptibly);
  }

  /** Blocks, so it must not run on an event loop. */
  public void drainConnections() throws InterruptedException {
    waitForQuietPeriod();
    for (SocketConnection connection : connections) {
      connection.getScheduler().execute(connection::closeAfterReplies);
    }
    long deadlineNanos = clock.getNanoTime() + REPLY_TIMEOUT.toNanos();
    while (!connections.stream().allMatch(connection -> connection.getChannel().isOutputShutdown())
        && clock.getNanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void waitForQuietPeriod() throws InterruptedException {
    long deadlineNanos = clock.getNanoTime() + REDIRECT_TIMEOUT.toNanos();
    long previousCount = -1;
    while (!connections.isEmpty()
        && countKeyRequests() != previousCount
        && clock.getNanoTime() - deadlineNanos < 0) {
      previousCount = countKeyRequests();
      Thread.sleep(QUIET_PERIOD);
    }
  }

  private long countKeyRequests() {
    return metrics.getCount(Counter.REDIRECTS)
        + metrics.getCount(Counter.READS)
        + metrics.getCount(Counter.WRITES);
  }
}
