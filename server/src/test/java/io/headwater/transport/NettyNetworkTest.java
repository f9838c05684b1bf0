package io.headwater.transport;

import static io.headwater.transport.LoopbackAddresses.findFreeAddress;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.runtime.Scheduler;
import io.headwater.transport.PeerNetwork.Channel;
import io.netty.channel.epoll.Epoll;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "prefersEpoll={0}")
@ValueSource(booleans = {true, false})
class NettyNetworkTest {
  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final RecordingListener client = new RecordingListener();
  private final RecordingListener server = new RecordingListener();
  private final String address = findFreeAddress();
  private final NettyNetwork network;
  private final Scheduler scheduler;

  private static final class RecordingListener implements Network.Listener {
    final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
    final CompletableFuture<String> closeCause = new CompletableFuture<>();

    @Override
    public void onMessage(byte[] message) {
      messages.add(message);
    }

    @Override
    public void onClose(String cause) {
      closeCause.complete(cause);
    }
  }

  NettyNetworkTest(boolean prefersEpoll) {
    network = new NettyNetwork(fatalErrors::add, null, prefersEpoll && Epoll.isAvailable());
    scheduler = network.createScheduler("test");
  }

  @AfterEach
  void closeNetwork() {
    network.close();
    assertThat(fatalErrors).isEmpty();
  }

  private void connectAndSend(String target, List<byte[]> messages) {
    scheduler.execute(() -> messages.forEach(network.connect(target, scheduler, client)::send));
  }

  @Test
  void deliversMessagesOfAllSizesInOrder() throws Exception {
    network.listen(address, network.createScheduler("server"), _ -> server);
    var random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (int size : new int[] {0, 1, (256 << 10) - 15, 3, 0, 20 << 20}) {
      messages.add(new byte[size]);
    }
    random.ints(3000, 0, 700).forEach(size -> messages.add(new byte[size]));
    messages.forEach(random::nextBytes);
    connectAndSend(address.replace("127.0.0.1", "localhost"), messages);
    for (byte[] expected : messages) {
      assertThat(Arrays.equals(server.messages.poll(20, SECONDS), expected)).isTrue();
    }
  }

  @Test
  void oversizedHandshakeClosesBothEnds() throws Exception {
    network.listen(address, scheduler, _ -> server);
    connectAndSend(address, List.of(new byte[Network.MAX_HANDSHAKE_BYTES + 1]));
    assertThat(server.closeCause.get(20, SECONDS)).contains("the limit is 4096");
    assertThat(client.closeCause.get(20, SECONDS)).isNotEmpty();
    assertThat(server.messages).isEmpty();
  }

  @Test
  void messageSentJustBeforeCloseArrives() throws Exception {
    network.listen(
        address,
        scheduler,
        connection -> {
          connection.send(new byte[] {7});
          connection.close();
          return server;
        });
    connectAndSend(address, List.of());
    assertThat(client.closeCause.get(20, SECONDS)).isEqualTo("closed by the other end");
    assertThat(client.messages).containsExactly(new byte[] {7});
    assertThat(server.closeCause).isNotDone();
  }

  @Test
  void reportsRefusedConnection() throws Exception {
    connectAndSend(address, List.of(new byte[1]));
    assertThat(client.closeCause.get(20, SECONDS)).containsIgnoringCase("refused");
  }

  @Test
  void listenErrorsNameTheAddress() {
    network.listen(address, scheduler, _ -> server);
    assertThatThrownBy(() -> network.listen(address, scheduler, _ -> server))
        .hasMessageContainingAll(address, "in use");
    assertThatThrownBy(() -> network.listen("127.0.0.1", scheduler, _ -> server))
        .hasMessageContainingAll("127.0.0.1", "host:port");
  }

  @Test
  void closeReleasesThePort() {
    try (var other = new NettyNetwork(fatalErrors::add)) {
      other.listen(address, other.createScheduler("other"), _ -> server);
    }
    network.listen(address, scheduler, _ -> server);
    connectAndSend(address, List.of(new byte[1]));
    await().until(() -> server.messages.size() == 1);
  }

  @Test
  void carriesPeerMeshAndReportsReceiverException() throws Exception {
    var sender = new PeerMesh("a", 0, network, scheduler);
    var receiver = new PeerMesh("a", 1, network, network.createScheduler("receiver"));
    sender.setNodeAddress(1, address);
    receiver.setNodeAddress(0, findFreeAddress());
    receiver.setReceiver(
        Channel.SNAPSHOT,
        (nodeId, message) -> {
          throw new IllegalStateException(message.length + " bytes from " + nodeId);
        });
    receiver.listen(address);
    sender.send(1, Channel.SNAPSHOT, new byte[1 << 20]);
    assertThat(fatalErrors.poll(20, SECONDS)).hasMessage("1048576 bytes from 0");
  }
}
