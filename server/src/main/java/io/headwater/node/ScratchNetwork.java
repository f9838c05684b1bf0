package io.headwater.node;

import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hides the site in the other end's certificate. Scratch nodes use mutual TLS with the real node's
 * certificate, which names neither of their sites.
 */
record ScratchNetwork(Network delegate) implements Network {
  private record UncertifiedConnection(Connection delegate) implements Connection {
    @Override
    public void send(byte[] message) {
      delegate.send(message);
    }

    @Override
    public long getQueuedBytes() {
      return delegate.getQueuedBytes();
    }

    @Override
    public @Nullable String getCertifiedSite() {
      return null;
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  @Override
  public void listen(String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
    delegate.listen(address, scheduler, acceptor.compose(UncertifiedConnection::new));
  }

  @Override
  public Connection connect(String address, Scheduler scheduler, Listener listener) {
    return new UncertifiedConnection(delegate.connect(address, scheduler, listener));
  }
}
