package io.headwater.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** A blocking client that keeps the RESP type of everything it receives. */
public final class WireClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 30_000;

  final Socket socket;
  private final InputStream input;

  /** A reply: {@code text} for scalars, and {@code elements} for aggregates, maps flattened. */
  record Reply(char type, String text, List<Reply> elements) {
    Reply getElement(int index) {
      return elements.get(index);
    }

    List<String> getTexts() {
      return elements.stream().map(Reply::text).toList();
    }

    /** Returns the type byte and the content, such as {@code *[$a, :1]}; a RESP2 null is "$-1". */
    @Override
    public String toString() {
      return type + (text.isEmpty() && "*%~>".indexOf(type) >= 0 ? elements.toString() : text);
    }
  }

  WireClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
  }

  public static String encodeRequest(List<String> arguments) {
    StringBuilder request = new StringBuilder("*" + arguments.size() + "\r\n");
    arguments.forEach(
        text ->
            request.append('$').append(text.length()).append("\r\n").append(text).append("\r\n"));
    return request.toString();
  }

  void sendBytes(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  /** Sends {@code commands}, whose arguments are separated by spaces, in one write. */
  void sendCommands(String... commands) throws IOException {
    sendBytes(
        Arrays.stream(commands)
            .map(command -> encodeRequest(List.of(command.split(" "))))
            .collect(Collectors.joining()));
  }

  Reply callCommand(String command) throws IOException {
    sendCommands(command);
    return readReply();
  }

  /**
   * Sends one command whose {@code arguments} may contain spaces, and returns the reply as text.
   */
  String callWithArguments(String... arguments) throws IOException {
    sendBytes(encodeRequest(List.of(arguments)));
    return readReply().toString();
  }

  /** Pipelines {@code commands} and returns the replies as text. */
  List<String> callCommands(String... commands) throws IOException {
    sendCommands(commands);
    return readReplies(commands.length);
  }

  List<String> readReplies(int count) throws IOException {
    List<String> replies = new ArrayList<>();
    while (replies.size() < count) {
      replies.add(readReply().toString());
    }
    return replies;
  }

  Reply readReply() throws IOException {
    char type = (char) readByte();
    StringBuilder line = new StringBuilder();
    for (int next = readByte(); next != '\r'; next = readByte()) {
      line.append((char) next);
    }
    assertThat(readByte()).isEqualTo('\n');
    if ("$=*%~>".indexOf(type) < 0 || line.toString().equals("-1")) {
      return new Reply(type, line.toString(), List.of());
    }
    int length = Integer.parseInt(line.toString());
    if (type == '$' || type == '=') {
      String text = new String(input.readNBytes(length), ISO_8859_1);
      assertThat(input.readNBytes(2)).containsExactly('\r', '\n');
      return new Reply(type, text, List.of());
    }
    List<Reply> elements = new ArrayList<>();
    while (elements.size() < (type == '%' ? 2 * length : length)) {
      elements.add(readReply());
    }
    return new Reply(type, "", elements);
  }

  boolean isClosedByServer() throws IOException {
    return input.read() < 0;
  }

  private int readByte() throws IOException {
    int next = input.read();
    if (next < 0) {
      throw new EOFException("the server closed the connection");
    }
    return next;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
