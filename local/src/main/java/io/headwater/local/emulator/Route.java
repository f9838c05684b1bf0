package io.headwater.local.emulator;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/**
 * One proxy: nodes of {@code fromSite} connect to {@code listenAddress} to reach the node of {@code
 * toSite} that listens on {@code targetAddress}.
 */
public record Route(
    int fromSite, int toSite, InetSocketAddress listenAddress, InetSocketAddress targetAddress) {
  /** Creates a route between two ports on loopback. */
  public Route(int fromSite, int toSite, int listenPort, int targetPort) {
    this(
        fromSite,
        toSite,
        new InetSocketAddress(NetUtil.LOCALHOST4, listenPort),
        new InetSocketAddress(NetUtil.LOCALHOST4, targetPort));
  }

  public int listenPort() {
    return listenAddress.getPort();
  }
}
