package io.headwater.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.util.Locale;
import java.util.function.Function;

/** Renames {@code procedure} in the requests that a node receives, as if its release lacked it. */
record UnknownProcedureNetwork(Network network, String procedure) implements Network {
  @Override
  public void listen(String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
    network.listen(
        address,
        scheduler,
        acceptor.andThen(listener -> new RenamingListener(listener, procedure)));
  }

  @Override
  public Connection connect(String address, Scheduler scheduler, Listener listener) {
    return network.connect(address, scheduler, listener);
  }

  private record RenamingListener(Listener listener, String procedure) implements Listener {
    @Override
    public void onMessage(byte[] message) {
      listener.onMessage(
          new String(message, ISO_8859_1)
              .replace(procedure, procedure.toUpperCase(Locale.ROOT))
              .getBytes(ISO_8859_1));
    }

    @Override
    public void onClose(String cause) {
      listener.onClose(cause);
    }
  }
}
