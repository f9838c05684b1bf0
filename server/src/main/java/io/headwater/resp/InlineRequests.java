package io.headwater.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.binary.ByteWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Splits an inline request into arguments, with the quoting rules of {@code valkey-cli}. */
final class InlineRequests {
  private static final Pattern HTTP_LINE =
      Pattern.compile(
          "(?is)(GET|HEAD|PUT|DELETE|CONNECT|OPTIONS|TRACE|PATCH|PRI) \\S++ HTTP/\\d\\.\\d\\s*+"
              + "|(POST|Host:)(\\s.*)?");

  private final byte[] line;
  private int offset;

  private InlineRequests(byte[] line) {
    this.line = line;
  }

  /** Returns the arguments in {@code line}; none if it is blank. */
  static byte[][] splitLine(byte[] line) {
    // A web page can make a browser send an HTTP body, which must not run as commands.
    if (HTTP_LINE.matcher(new String(line, ISO_8859_1)).matches()) {
      throw new ProtocolException("HTTP request on the client port");
    }
    InlineRequests parser = new InlineRequests(line);
    List<byte[]> arguments = new ArrayList<>();
    while (parser.offset < line.length) {
      if (parser.isAtSeparator()) {
        parser.offset++;
      } else {
        arguments.add(parser.readArgument());
      }
    }
    return arguments.toArray(byte[][]::new);
  }

  private boolean isAtSeparator() {
    return offset == line.length
        || line[offset] == ' '
        || (line[offset] >= '\t' && line[offset] <= '\r');
  }

  private byte[] readArgument() {
    ByteWriter argument = new ByteWriter();
    while (!isAtSeparator()) {
      byte next = line[offset++];
      if (next == '"' || next == '\'') {
        readQuoted(next, argument);
      } else {
        argument.writeByte(next);
      }
    }
    return argument.toByteArray();
  }

  private void readQuoted(byte quote, ByteWriter argument) {
    while (offset < line.length) {
      byte next = line[offset++];
      if (next == quote) {
        return;
      }
      boolean escapes =
          next == '\\' && offset < line.length && (quote == '"' || line[offset] == quote);
      argument.writeByte(escapes ? readEscape() : next);
    }
    throw new ProtocolException("unbalanced quotes in request");
  }

  private int readEscape() {
    byte next = line[offset++];
    if (next == 'x'
        && offset + 1 < line.length
        && HexFormat.isHexDigit(line[offset])
        && HexFormat.isHexDigit(line[offset + 1])) {
      return HexFormat.fromHexDigit(line[offset++]) << 4 | HexFormat.fromHexDigit(line[offset++]);
    }
    return switch (next) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'b' -> '\b';
      case 'a' -> 0x07;
      default -> next;
    };
  }
}
