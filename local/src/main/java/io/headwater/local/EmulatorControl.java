package io.headwater.local;

import io.headwater.local.emulator.LinkConditions;
import io.headwater.local.emulator.LinkEmulator;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/**
 * Both ends of the link emulator's control protocol, on loopback.
 *
 * <p>The control port takes no input. On each connection the emulator applies the link conditions
 * in its state file, replies with its byte counters as a JSON matrix indexed by sending and
 * receiving site, and closes. Only those who can write that file can change the link.
 */
final class EmulatorControl {
  /** Reads the link conditions from the state file. */
  interface ConditionsReader {
    LinkConditions readConditions() throws IOException;
  }

  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private EmulatorControl() {}

  /** Answers requests until the process ends. */
  static void serveRequests(ServerSocket server, LinkEmulator emulator, ConditionsReader reader)
      throws IOException {
    while (true) {
      Socket socket = server.accept();
      try (socket) {
        emulator.setConditions(reader.readConditions());
        Json.MAPPER.writeValue(socket.getOutputStream(), emulator.getDeliveredBytes());
      } catch (IOException e) {
        System.err.println("control request failed: " + e.getMessage());
      }
    }
  }

  /** Makes the emulator apply the saved link conditions, and returns its byte counters. */
  static long[][] synchronizeEmulator(int controlPort) throws IOException {
    try (var socket = new Socket(NetUtil.LOCALHOST4, controlPort)) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      return Json.MAPPER.readValue(socket.getInputStream(), long[][].class);
    } catch (IOException e) {
      throw new IOException(
          "the link emulator does not answer on port %d: %s".formatted(controlPort, e.getMessage()),
          e);
    }
  }
}
