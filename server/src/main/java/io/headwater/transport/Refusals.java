package io.headwater.transport;

import io.headwater.runtime.Release;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns the refusal of a peer or link handshake into a message for operators. */
public final class Refusals {
  /** The error of {@code ByteReader.readFormatVersion}, which release 0.1.0 sends unchanged. */
  private static final Pattern VERSION_MISMATCH =
      Pattern.compile("(?:peer|link) \\w+ has format version (\\d+); expected (\\d+)");

  private Refusals() {}

  /** Escapes {@code refusal} and, if it is about the handshake's version, names both releases. */
  public static String explainRefusal(String refusal) {
    Matcher mismatch = VERSION_MISMATCH.matcher(refusal);
    if (!mismatch.matches()) {
      return LogText.escape(refusal);
    }
    return "incompatible releases: a node of %s cannot connect to a node of %s; see docs/operating/upgrade.md"
        .formatted(describeRelease(mismatch.group(1)), describeRelease(mismatch.group(2)));
  }

  private static String describeRelease(String handshakeVersion) {
    return switch (handshakeVersion) {
      case "1", "2" -> "Headwater 0.1.0";
      case "3" -> "Headwater 0.2.0";
      case "4" -> "Headwater 0.3.0";
      case "5" -> "Headwater " + Release.VERSION;
      default -> "a release with handshake version " + handshakeVersion;
    };
  }
}
