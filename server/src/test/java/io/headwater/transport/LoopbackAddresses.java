package io.headwater.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Addresses for tests on real sockets. */
public final class LoopbackAddresses {
  private LoopbackAddresses() {}

  /** Returns "127.0.0.1:port" with a port that was free during the call. */
  public static String findFreeAddress() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
