package io.headwater.local.emulator;

import io.headwater.local.PortReservation;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Three sites of one listening socket each, and an emulator between them. */
final class EmulatedSites implements AutoCloseable {
  /** Both ends of a connection through the emulator. */
  record Connection(Socket client, Socket target) {
    Duration measureRoundTrip() throws IOException {
      long startNanos = System.nanoTime();
      client.getOutputStream().write(1);
      target.getOutputStream().write(target.getInputStream().read());
      if (client.getInputStream().read() != 1) {
        throw new IOException("the probe byte did not return");
      }
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  private static final int SITE_COUNT = 3;

  private final PortReservation ports = PortReservation.reservePorts(SITE_COUNT * SITE_COUNT);
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final LinkEmulator emulator;

  EmulatedSites(LinkConditions conditions) throws IOException {
    List<Route> routes = new ArrayList<>();
    for (int toSite = 0; toSite < SITE_COUNT; toSite++) {
      listeners.add(new ServerSocket(getPort(toSite, toSite), 0, NetUtil.LOCALHOST4));
      for (int fromSite = 0; fromSite < SITE_COUNT; fromSite++) {
        if (fromSite != toSite) {
          routes.add(
              new Route(fromSite, toSite, getPort(fromSite, toSite), getPort(toSite, toSite)));
        }
      }
    }
    emulator = new LinkEmulator(SITE_COUNT, routes, conditions);
  }

  void setConditions(LinkConditions conditions) {
    emulator.setConditions(conditions);
  }

  long[][] getDeliveredBytes() {
    return emulator.getDeliveredBytes();
  }

  Connection openConnection(int fromSite, int toSite) throws IOException {
    return new Connection(connect(fromSite, toSite), accept(toSite, 0));
  }

  Socket connect(int fromSite, int toSite) throws IOException {
    return registerSocket(new Socket(NetUtil.LOCALHOST4, getPort(fromSite, toSite)));
  }

  /** Accepts a connection at {@code site}; a {@code timeoutMillis} of 0 means no timeout. */
  Socket accept(int site, int timeoutMillis) throws IOException {
    listeners.get(site).setSoTimeout(timeoutMillis);
    return registerSocket(listeners.get(site).accept());
  }

  void stopListening(int site) throws IOException {
    listeners.get(site).close();
  }

  @Override
  public void close() throws IOException {
    emulator.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    ports.close();
  }

  private Socket registerSocket(Socket socket) throws IOException {
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private int getPort(int fromSite, int toSite) {
    return ports.getBasePort() + fromSite * SITE_COUNT + toSite;
  }
}
