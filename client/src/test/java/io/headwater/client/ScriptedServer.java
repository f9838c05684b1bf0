package io.headwater.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;

/** A loopback RESP server that maps each command to raw reply bytes; null closes the connection. */
final class ScriptedServer implements AutoCloseable {
  /** The received commands other than {@code CLUSTER SLOTS}, with arguments joined by spaces. */
  final List<String> commands = new CopyOnWriteArrayList<>();

  volatile String slotsReply = "-ERR This instance has cluster support disabled\r\n";

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final UnaryOperator<String> script;

  ScriptedServer(UnaryOperator<String> script) throws IOException {
    this.script = script;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      for (String header = input.readLine(); header != null; header = input.readLine()) {
        List<String> arguments = new ArrayList<>();
        for (int count = Integer.parseInt(header.substring(1)); count > 0; count--) {
          input.readLine();
          arguments.add(input.readLine());
        }
        String command = String.join(" ", arguments);
        String reply = slotsReply;
        if (!command.equals("CLUSTER SLOTS")) {
          commands.add(command);
          reply = script.apply(command);
        }
        if (reply == null) {
          return;
        }
        socket.getOutputStream().write(reply.getBytes(ISO_8859_1));
      }
    } catch (IOException _) {
      // The client closed the connection.
    }
  }
}
