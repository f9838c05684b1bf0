package io.headwater.transport;

import io.headwater.binary.ByteWriter;
import io.headwater.runtime.Scheduler;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network that delivers no message from a certificate of another site, so every protocol on the
 * peer port has that check. Its connections must share one scheduler.
 */
final class SingleSiteNetwork implements Network {
  private static final Logger LOGGER = LoggerFactory.getLogger(SingleSiteNetwork.class);

  private final Network delegate;
  private final String siteName;
  private String lastMismatch = "";

  SingleSiteNetwork(Network delegate, String siteName) {
    this.delegate = delegate;
    this.siteName = siteName;
  }

  @Override
  public void listen(String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
    delegate.listen(
        address,
        scheduler,
        connection -> {
          var listener = new CheckingListener(acceptor.apply(connection), /* accepted= */ true);
          listener.connection = connection;
          return listener;
        });
  }

  @Override
  public Connection connect(String address, Scheduler scheduler, Listener listener) {
    var checkingListener = new CheckingListener(listener, /* accepted= */ false);
    checkingListener.connection = delegate.connect(address, scheduler, checkingListener);
    return checkingListener.connection;
  }

  private final class CheckingListener implements Listener {
    private final Listener listener;
    private final boolean accepted;
    private @Nullable Connection connection;

    CheckingListener(Listener listener, boolean accepted) {
      this.accepted = accepted;
      this.listener = listener;
    }

    @Override
    public void onMessage(byte[] message) {
      String mismatch = Objects.requireNonNull(connection).describeSiteMismatch(siteName);
      if (mismatch.isEmpty()) {
        listener.onMessage(message);
        return;
      }
      if (!mismatch.equals(lastMismatch)) {
        lastMismatch = mismatch;
        LOGGER.warn("refused a peer connection: {}", LogText.escape(mismatch));
      }
      if (accepted) {
        // The other node reads this as the refusal of its handshake.
        connection.send(new ByteWriter().writeString(mismatch).toByteArray());
      }
      connection.close();
      listener.onClose(mismatch);
    }

    @Override
    public void onClose(String cause) {
      listener.onClose(cause);
    }
  }
}
