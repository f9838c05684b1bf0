package io.headwater.resp;

import io.headwater.command.CommandException;
import org.jspecify.annotations.Nullable;

/** The one place that checks credentials. Only the default user exists, without a password. */
final class Authentication {
  private Authentication() {}

  /**
   * Authenticates a connection, or throws {@link CommandException}.
   *
   * @param userName null for the form of {@code AUTH} that has only a password
   */
  static void authenticateUser(@Nullable String userName) {
    if (userName == null) {
      throw new CommandException(
          "ERR AUTH <password> called without any password configured for the default user. Are"
              + " you sure your configuration is correct?");
    }
    if (!userName.equals("default")) {
      throw new CommandException("WRONGPASS invalid username-password pair or user is disabled.");
    }
  }
}
