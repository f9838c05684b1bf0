package io.headwater.local;

import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A network that silently stalls while its node is isolated. Connection setup, messages and closes
 * are deferred in both directions, and continue in order afterwards. As in the link emulator, a
 * connection that is closed in the meantime loses its deferred messages.
 */
final class IsolatingNetwork implements Network {
  /** A listener cannot apply backpressure, so a connection fails once it has deferred this much. */
  static final long MAX_DEFERRED_INBOUND_BYTES = 4 << 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Network delegate;
  private final BooleanSupplier isolated;

  IsolatingNetwork(Network delegate, BooleanSupplier isolated) {
    this.delegate = delegate;
    this.isolated = isolated;
  }

  @Override
  public void listen(String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
    delegate.listen(
        address,
        scheduler,
        accepted -> {
          var connection = new StallingConnection(scheduler);
          connection.remote = accepted;
          connection.runOrDefer(() -> connection.local = acceptor.apply(connection));
          return connection;
        });
  }

  @Override
  public Connection connect(String address, Scheduler scheduler, Listener listener) {
    var connection = new StallingConnection(scheduler);
    connection.local = listener;
    connection.runOrDefer(
        () -> connection.remote = delegate.connect(address, scheduler, connection));
    return connection;
  }

  /** Stands between the node's listener and the real connection. Confined to its scheduler. */
  private final class StallingConnection implements Connection, Listener {
    private final Scheduler scheduler;
    private final Queue<Runnable> deferredEvents = new ArrayDeque<>();

    // Each end is null before its setup has run and after it has closed.
    private @Nullable Listener local;
    private @Nullable Connection remote;

    private long deferredOutboundBytes;
    private long deferredInboundBytes;
    private boolean closed;
    private boolean pollScheduled;

    StallingConnection(Scheduler scheduler) {
      this.scheduler = scheduler;
    }

    @Override
    public void send(byte[] message) {
      deferredOutboundBytes += message.length;
      if (!closed) {
        runOrDefer(
            () -> {
              deferredOutboundBytes -= message.length;
              if (remote != null) {
                remote.send(message);
              }
            });
      }
    }

    @Override
    public long getQueuedBytes() {
      return deferredOutboundBytes + (remote == null ? 0 : remote.getQueuedBytes());
    }

    @Override
    public @Nullable String getCertifiedSite() {
      // No message is delivered while the real connection is absent; "" matches no site.
      return remote == null ? "" : remote.getCertifiedSite();
    }

    @Override
    public boolean hasSentTlsData() {
      return remote != null && remote.hasSentTlsData();
    }

    @Override
    public boolean hasReceivedTlsData() {
      return remote != null && remote.hasReceivedTlsData();
    }

    @Override
    public void close() {
      local = null;
      closeBothEnds("closed locally");
    }

    @Override
    public void onMessage(byte[] message) {
      if (closed) {
        return;
      }
      if (deferredInboundBytes > MAX_DEFERRED_INBOUND_BYTES) {
        closeBothEnds("connection timed out");
        return;
      }
      deferredInboundBytes += message.length;
      runOrDefer(
          () -> {
            deferredInboundBytes -= message.length;
            if (local != null) {
              local.onMessage(message);
            }
          });
    }

    @Override
    public void onClose(String cause) {
      remote = null;
      closeBothEnds(cause);
    }

    private void closeBothEnds(String cause) {
      closed = true;
      deferredEvents.clear();
      if (local == null && remote == null) {
        return;
      }
      runOrDefer(
          () -> {
            Connection connection = remote;
            Listener listener = local;
            remote = null;
            local = null;
            if (connection != null) {
              connection.close();
            }
            if (listener != null) {
              listener.onClose(cause);
            }
          });
    }

    void runOrDefer(Runnable event) {
      if (deferredEvents.isEmpty() && !isolated.getAsBoolean()) {
        event.run();
      } else {
        deferredEvents.add(event);
        schedulePoll();
      }
    }

    private void schedulePoll() {
      if (!pollScheduled && !deferredEvents.isEmpty()) {
        pollScheduled = true;
        scheduler.schedule(POLL_INTERVAL, this::runDeferredEvents);
      }
    }

    private void runDeferredEvents() {
      while (!deferredEvents.isEmpty() && !isolated.getAsBoolean()) {
        deferredEvents.remove().run();
      }
      pollScheduled = false;
      schedulePoll();
    }
  }
}
