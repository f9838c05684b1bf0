package io.headwater.local;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A range of free loopback ports that no other reservation, in any process, overlaps.
 *
 * <p>Ranges consist of aligned blocks. Each block has a guard port on which its owner listens, so
 * the kernel releases the block if that process dies. The ports are below the ephemeral range, so
 * no outgoing connection takes one while its node is down.
 */
public final class PortReservation implements AutoCloseable {
  private static final int FIRST_GUARD_PORT = 26000;
  private static final int FIRST_PORT = 26100;
  private static final int BLOCK_SIZE = 20;
  private static final int BLOCK_COUNT = 95;

  private final List<ServerSocket> guardSockets = new ArrayList<>();
  private final int basePort;

  private PortReservation(int basePort) {
    this.basePort = basePort;
  }

  /** Reserves the ports of a deployment with {@code nodeCount} nodes per site. */
  public static PortReservation reserveForDeployment(int siteCount, int nodeCount)
      throws IOException {
    return reservePorts(DeploymentLayout.countPorts(siteCount, nodeCount));
  }

  /** Like {@link #reserveForDeployment}, with room for {@code addedNodeCount} further nodes. */
  public static PortReservation reserveForGrowth(int siteCount, int nodeCount, int addedNodeCount)
      throws IOException {
    return reservePorts(
        DeploymentLayout.countPorts(siteCount, nodeCount) + addedNodeCount * LocalNode.PORT_COUNT);
  }

  /** Reserves {@code portCount} consecutive ports. */
  public static PortReservation reservePorts(int portCount) throws IOException {
    int blockCount = Math.ceilDiv(portCount, BLOCK_SIZE);
    for (int firstBlock = 0; firstBlock + blockCount <= BLOCK_COUNT; firstBlock++) {
      var reservation = new PortReservation(FIRST_PORT + firstBlock * BLOCK_SIZE);
      if (reservation.acquireBlocks(firstBlock, blockCount)
          && IntStream.range(0, portCount).allMatch(i -> isPortFree(reservation.basePort + i))) {
        return reservation;
      }
      reservation.close();
    }
    throw new IOException(
        "there are no %d consecutive free ports from %d to %d"
            .formatted(portCount, FIRST_PORT, FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE - 1));
  }

  public int getBasePort() {
    return basePort;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket socket : guardSockets) {
      socket.close();
    }
  }

  static boolean isPortFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(NetUtil.LOCALHOST4, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean acquireBlocks(int firstBlock, int blockCount) {
    try {
      for (int block = firstBlock; block < firstBlock + blockCount; block++) {
        guardSockets.add(new ServerSocket(FIRST_GUARD_PORT + block, 1, NetUtil.LOCALHOST4));
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
