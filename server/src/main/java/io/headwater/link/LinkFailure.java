package io.headwater.link;

import java.util.regex.Pattern;

/** Why an attempt to connect to a gateway has failed. */
public record LinkFailure(Kind kind, String cause) {
  /** Ordered by how far the attempt got. */
  public enum Kind {
    /** Nothing answered, or the error does not tell what did. */
    UNREACHABLE,
    /** The host, or a proxy or firewall before it, refused or closed the connection. */
    CONNECTION_REFUSED,
    /** A node answered, and refused the handshake. */
    HANDSHAKE_REFUSED
  }

  /** The JDK reports the error number of a socket only as text. */
  private static final Pattern REFUSED_CONNECTION =
      Pattern.compile("refused|reset|Broken pipe|closed by the other end");

  public static LinkFailure classifyFailure(String cause, boolean handshakeRefused) {
    if (handshakeRefused) {
      return new LinkFailure(Kind.HANDSHAKE_REFUSED, cause);
    }
    return new LinkFailure(
        REFUSED_CONNECTION.matcher(cause).find() ? Kind.CONNECTION_REFUSED : Kind.UNREACHABLE,
        cause);
  }
}
