package io.headwater.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import io.headwater.transport.Network.Connection;
import io.headwater.transport.Network.Listener;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IsolatingNetworkTest {
  /** What reached the real network ("remote") and the node's listener ("local"), in order. */
  private final List<String> events = new ArrayList<>();

  private final List<Runnable> tasks = new ArrayList<>();
  private final RecordingNetwork delegate = new RecordingNetwork();
  private final RecordingListener listener = new RecordingListener();
  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public void schedule(Duration delay, Runnable task) {
          tasks.add(task);
        }

        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }
      };
  private IsolationFlag flag;
  private Network network;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    flag = new IsolationFlag(directory.resolve("isolation"));
    network = new IsolatingNetwork(delegate, flag.mapIntoMemory());
  }

  @Test
  void passesEventsWithoutDelayWhileConnected() {
    Connection connection = network.connect("peer:1", scheduler, listener);
    connection.send(encodeText("a"));
    delegate.listener.onMessage(encodeText("b"));
    connection.close();

    assertThat(events).containsExactly("remote connect", "remote a", "local b", "remote close");
    assertThat(tasks).isEmpty();
  }

  @Test
  void defersMessagesAndKeepsTheirOrder() throws IOException {
    Connection connection = network.connect("peer:1", scheduler, listener);
    flag.setIsolated(true);
    connection.send(encodeText("first"));
    delegate.listener.onMessage(encodeText("inbound"));
    runTasks();
    assertThat(events).containsExactly("remote connect");
    assertThat(connection.getQueuedBytes()).isEqualTo(5);

    flag.setIsolated(false);
    connection.send(encodeText("second"));
    runTasks();

    assertThat(events)
        .containsExactly("remote connect", "remote first", "local inbound", "remote second");
    assertThat(connection.getQueuedBytes()).isZero();
  }

  @Test
  void defersSetupInBothDirections() throws IOException {
    network.listen("self:1", scheduler, this::acceptConnection);
    flag.setIsolated(true);
    network.connect("peer:1", scheduler, listener).send(encodeText("a"));
    delegate.acceptor.apply(new RecordingConnection()).onMessage(encodeText("b"));
    runTasks();
    assertThat(events).isEmpty();

    flag.setIsolated(false);
    runTasks();

    assertThat(events).containsExactly("remote connect", "remote a", "local accept", "local b");
  }

  @Test
  void dropsConnectionsThatAreOpenedAndClosedDuringIsolation() throws IOException {
    network.listen("self:1", scheduler, this::acceptConnection);
    flag.setIsolated(true);
    network.connect("peer:1", scheduler, listener).close();
    delegate.acceptor.apply(new RecordingConnection()).onClose("reset");
    runTasks();

    assertThat(tasks).isEmpty();
    assertThat(events).isEmpty();
  }

  @Test
  void defersCloseAndDiscardsDeferredMessages() throws IOException {
    Connection connection = network.connect("peer:1", scheduler, listener);
    flag.setIsolated(true);
    connection.send(encodeText("a"));
    delegate.listener.onMessage(encodeText("b"));
    connection.close();
    runTasks();
    assertThat(events).containsExactly("remote connect");

    flag.setIsolated(false);
    runTasks();

    assertThat(events).containsExactly("remote connect", "remote close");
  }

  @Test
  void failsConnectionThatExceedsTheInboundBound() throws IOException {
    var _ = network.connect("peer:1", scheduler, listener);
    flag.setIsolated(true);
    delegate.listener.onMessage(new byte[(int) IsolatingNetwork.MAX_DEFERRED_INBOUND_BYTES + 1]);
    delegate.listener.onMessage(encodeText("a"));
    delegate.listener.onMessage(encodeText("b"));
    flag.setIsolated(false);
    runTasks();

    assertThat(events).containsExactly("remote connect", "remote close", "local close");
  }

  private Listener acceptConnection(Connection connection) {
    events.add("local accept");
    return listener;
  }

  private void runTasks() {
    List<Runnable> dueTasks = List.copyOf(tasks);
    tasks.clear();
    dueTasks.forEach(Runnable::run);
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }

  private final class RecordingNetwork implements Network {
    Listener listener;
    Function<Connection, Listener> acceptor;

    @Override
    public void listen(
        String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
      this.acceptor = acceptor;
    }

    @Override
    public Connection connect(String address, Scheduler scheduler, Listener listener) {
      this.listener = listener;
      events.add("remote connect");
      return new RecordingConnection();
    }
  }

  private final class RecordingConnection implements Connection {
    @Override
    public void send(byte[] message) {
      events.add("remote " + new String(message, UTF_8));
    }

    @Override
    public String getCertifiedSite() {
      return null;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      events.add("remote close");
    }
  }

  private final class RecordingListener implements Listener {
    @Override
    public void onMessage(byte[] message) {
      events.add("local " + new String(message, UTF_8));
    }

    @Override
    public void onClose(String cause) {
      events.add("local close");
    }
  }
}
