package io.headwater.link;

import static io.headwater.transport.LoopbackAddresses.findFreeAddress;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.Routing;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.gateway.LinkHub;
import io.headwater.runtime.SystemClock;
import io.headwater.transport.NettyNetwork;
import io.headwater.transport.PeerMesh;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One node of site "a" sends to two nodes of site "b", with real threads and loopback sockets. */
class LinkOverSocketsTest {
  private record Node(NettyNetwork network, LinkHub hub) {}

  private final Map<String, List<String>> linkAddresses =
      Map.of("a", List.of(findFreeAddress()), "b", List.of(findFreeAddress(), findFreeAddress()));
  private final List<String> peerAddresses = List.of(findFreeAddress(), findFreeAddress());
  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<Packet> deliveries = new LinkedBlockingQueue<>();
  private final List<Node> nodes = new ArrayList<>();

  /** Starts a node that takes node 1 for the leader of the only partition. */
  private Node startNode(String site, int nodeId, String remoteSite) {
    var network = new NettyNetwork(fatalErrors::add);
    var mesh = new PeerMesh(site, nodeId, network, network.createScheduler("consensus"));
    if (site.equals("b")) {
      mesh.setNodeAddress(1 - nodeId, peerAddresses.get(1 - nodeId));
      mesh.listen(peerAddresses.get(nodeId));
    }
    var remote = new LinkConfig.RemoteSite(remoteSite, linkAddresses.get(remoteSite));
    var hub =
        new LinkHub(
            new LinkConfig(site, 1, List.of(remote), 0, Routing.DEFAULT),
            network,
            mesh,
            new SystemClock(),
            network::createScheduler,
            _ -> 1,
            () -> true,
            (_, packet) -> deliveries.add(packet));
    hub.listen(linkAddresses.get(site).get(nodeId));
    nodes.add(new Node(network, hub));
    return nodes.getLast();
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.network.close());
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void deliversInOrderBeforeAndAfterLossOfTheGateway() throws Exception {
    Node gateway = startNode("b", 0, "a");
    startNode("b", 1, "a");
    LinkHub hub = startNode("a", 0, "b").hub;
    for (String gatewayAddress : linkAddresses.get("b")) {
      await()
          .until(
              () ->
                  hub.getLink("b").isConnected()
                      && hub.getStatistics("b").gatewayAddress().equals(gatewayAddress));
      sendAndCheckPackets(hub.getLink("b"));
      gateway.network.close();
    }
  }

  private void sendAndCheckPackets(SiteLink link) throws InterruptedException {
    var random = new Random(1);
    List<Packet> packets = new ArrayList<>();
    for (int offset = 0; offset < 500; offset++) {
      byte[] control = new byte[offset == 250 ? 5 << 20 : random.nextInt(5000)];
      random.nextBytes(control);
      packets.add(new Packet(0, 7, offset, control, List.of()));
      link.send(packets.getLast(), Traffic.STREAM);
    }
    for (Packet expected : packets) {
      Packet actual = deliveries.poll(30, SECONDS);
      assertThat(actual).isNotNull();
      assertThat(actual.offset()).isEqualTo(expected.offset());
      assertThat(Arrays.mismatch(actual.control(), expected.control())).isNegative();
    }
  }
}
