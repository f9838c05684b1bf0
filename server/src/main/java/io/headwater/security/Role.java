package io.headwater.security;

import java.util.Arrays;
import java.util.Locale;

/** What a user may do. */
public enum Role {
  /** Client commands that change no data. */
  READ_ONLY,
  /** Client commands, except those that need {@link #ADMIN}. */
  READ_WRITE,
  /** Status, metrics and the dashboard. */
  MONITOR,
  /** The whole admin API, and all client commands. */
  ADMIN;

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static Role parseRole(String text) {
    return Arrays.stream(values())
        .filter(role -> role.toString().equals(text))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("role must be one of " + Arrays.toString(values())));
  }

  /** Returns whether the role is valid on the client port or, otherwise, on the admin port. */
  public boolean isValidOnPort(boolean clientPort) {
    return this == ADMIN || clientPort == (this != MONITOR);
  }

  /** Returns the name in files and options, such as {@code read-only}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
