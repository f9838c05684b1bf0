package io.headwater.client;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a command.
 *
 * @param value if the command succeeded: a {@code byte[]} (bulk string), {@code String} (simple
 *     string), {@code Long}, null, or a {@code List} of those and of {@link ServerError}s
 * @param error the server's error, or the cause of a failure without a reply; empty on success
 */
public record Reply(Outcome outcome, @Nullable Object value, String error) {
  /** What the client knows about the effect of a command. */
  public enum Outcome {
    SUCCEEDED,
    /**
     * The command did not and will not take effect: it was never sent, or the reply was {@code
     * MOVED}, {@code TRYAGAIN}, {@code CLUSTERDOWN}, {@code LOADING} or {@code READONLY}.
     */
    NOT_APPLIED,
    /** A timeout, a lost connection or any other error reply. A write may still take effect. */
    UNKNOWN
  }

  /** An error reply, such as one element of the result of {@code EXEC}. */
  public record ServerError(String message) {}

  public boolean isSuccess() {
    return outcome == Outcome.SUCCEEDED;
  }

  /** Returns a bulk string, or null for a missing key. Throws if the command failed. */
  public byte @Nullable [] getBytes() {
    return isSuccess() && value == null ? null : castValue(byte[].class);
  }

  /** Returns a simple or bulk string, or null for a missing key. Throws if the command failed. */
  public @Nullable String getText() {
    if (value instanceof String text) {
      return text;
    }
    byte[] bytes = getBytes();
    return bytes == null ? null : new String(bytes, StandardCharsets.UTF_8);
  }

  /** Returns an integer reply. Throws if the command failed. */
  public long getLong() {
    return castValue(Long.class);
  }

  /** Returns an array reply. Throws if the command failed. */
  public List<?> getList() {
    return castValue(List.class);
  }

  private <T> T castValue(Class<T> type) {
    if (value == null || !type.isInstance(value)) {
      throw new IllegalStateException(
          "expected a reply of type %s, got %s".formatted(type.getSimpleName(), this));
    }
    return type.cast(value);
  }
}
