package io.headwater.security;

import java.util.Arrays;
import java.util.Locale;

/** What a user may do. Each role is valid on either the client port or the admin port. */
public enum Role {
  /** Client commands that change no data. */
  READ_ONLY,
  /** All client commands. */
  READ_WRITE,
  /** Status, metrics and the dashboard. */
  MONITOR,
  /** The whole admin API. */
  ADMIN;

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static Role parseRole(String text) {
    return Arrays.stream(values())
        .filter(role -> role.toString().equals(text))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("role must be one of " + Arrays.toString(values())));
  }

  public boolean isClientRole() {
    return this == READ_ONLY || this == READ_WRITE;
  }

  /** Returns the name in files and options, such as {@code read-only}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
