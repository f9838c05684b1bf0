package io.headwater.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A TCP address.
 *
 * @param host a host name or an IP address, without brackets
 */
public record Address(String host, int port) {
  private static final Pattern FORMAT =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):([0-9]{1,5})");

  /**
   * Parses {@code host:port} or {@code [ipv6]:port}.
   *
   * @throws IllegalArgumentException if {@code text} has another format
   */
  public static Address parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > 65535) {
      throw new IllegalArgumentException(
          "address \"%s\" is not host:port with a port from 1 to 65535".formatted(text));
    }
    return new Address(matcher.group(matcher.group(1) != null ? 1 : 2), port);
  }

  /** Returns the text that {@link #parse} accepts. */
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
