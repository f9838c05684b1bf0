package io.headwater.cli.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.client.Credentials;
import io.headwater.config.Address;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** A blocking TLS connection that sends inline commands and reads reply lines. */
final class TlsClient implements AutoCloseable {
  private final Socket transport;
  private final SSLSocket socket;
  private final BufferedReader input;

  TlsClient(Address address, Path authorityFile) throws IOException {
    transport = new Socket(address.host(), address.port());
    socket =
        (SSLSocket)
            createContext(authorityFile)
                .getSocketFactory()
                .createSocket(transport, address.host(), address.port(), /* autoClose= */ false);
    socket.setSoTimeout((int) TestDeployment.TIMEOUT.toMillis());
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
  }

  static SSLContext createContext(Path authorityFile) throws IOException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.trustManager(authorityFile.toFile()).build()).context();
  }

  static String formatAuth(Credentials credentials) {
    return "AUTH " + credentials.userName() + " " + credentials.password();
  }

  Certificate getServerCertificate() throws IOException {
    socket.startHandshake();
    return socket.getSession().getPeerCertificates()[0];
  }

  /** Sends {@code commands} in one write, and returns one line for each; null after the close. */
  List<String> callCommands(String... commands) throws IOException {
    socket.getOutputStream().write((String.join("\r\n", commands) + "\r\n").getBytes(ISO_8859_1));
    List<String> lines = new ArrayList<>();
    while (lines.size() < commands.length) {
      lines.add(readLine());
    }
    return lines;
  }

  String callCommand(String command) throws IOException {
    return callCommands(command).getFirst();
  }

  String readLine() throws IOException {
    return input.readLine();
  }

  /** Sends {@code command} and close_notify, and waits until the node closes the TCP connection. */
  void sendLastCommand(String command) throws IOException {
    socket.getOutputStream().write((command + "\r\n").getBytes(ISO_8859_1));
    socket.shutdownOutput();
    transport.getInputStream().readAllBytes();
  }

  @Override
  public void close() throws IOException {
    try (transport) {
      socket.close();
    }
  }
}
