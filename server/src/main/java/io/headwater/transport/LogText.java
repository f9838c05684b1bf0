package io.headwater.transport;

/** Makes text from a connection safe to log. */
public final class LogText {
  private static final int MAX_LENGTH = 300;

  private LogText() {}

  /** Returns a bounded prefix of {@code text}, with {@code ?} for each control character. */
  public static String escape(String text) {
    return text.substring(0, Math.min(text.length(), MAX_LENGTH)).replaceAll("\\p{Cc}", "?");
  }
}
