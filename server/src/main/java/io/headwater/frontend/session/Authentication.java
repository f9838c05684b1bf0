package io.headwater.frontend.session;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.frontend.connection.Connection;
import io.headwater.security.NodeSecurity;
import io.headwater.security.Role;
import io.headwater.security.User;
import io.headwater.security.Users;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The user of one connection, and the checks of what it may do. Without {@link NodeSecurity} every
 * connection is the default user, who has no password.
 */
public final class Authentication {
  /** Bounds the reply memory and the password attempts of a connection without a user. */
  static final int MAX_UNAUTHENTICATED_REQUESTS = 32;

  /** The category of the commands that need the role {@code admin}. */
  public static final String ADMIN_CATEGORY = "admin";

  private static final String DEFAULT_USER = "default";
  private static final String REQUIRED_ERROR = "NOAUTH Authentication required.";
  private static final String WRONG_PASSWORD_ERROR =
      "WRONGPASS invalid username-password pair or user is disabled.";
  private static final List<String> PUBLIC_COMMANDS = List.of("auth", "hello", "quit", "reset");

  private final Connection connection;
  private final @Nullable NodeSecurity security;

  /** Volatile because CLIENT LIST reads it from other event loops. */
  private volatile @Nullable User user;

  /** The version of the users in which {@link #user} was last found. */
  private @Nullable Users checkedUsers;

  private int unauthenticatedRequestCount;

  public Authentication(Connection connection, @Nullable NodeSecurity security) {
    this.connection = connection;
    this.security = security;
  }

  public boolean isAuthenticated() {
    return security == null || user != null;
  }

  /** Returns whether the connection's user has been changed or removed. */
  public boolean isRevoked() {
    User current = user;
    return security != null && current != null && !security.getUsers().containsUser(current);
  }

  public String getUserName() {
    User current = user;
    return current == null ? DEFAULT_USER : current.name();
  }

  /**
   * Changes the user, or throws {@link CommandException} and keeps it.
   *
   * @param userName null for the form of {@code AUTH} that has only a password
   */
  public void authenticateUser(@Nullable String userName, byte[] password) {
    if (security != null) {
      String name = userName == null ? DEFAULT_USER : userName;
      User authenticated = security.authenticateUser(name, password, /* clientPort= */ true);
      if (authenticated == null) {
        throw new CommandException(WRONG_PASSWORD_ERROR);
      }
      user = authenticated;
      checkedUsers = null;
      unauthenticatedRequestCount = 0;
    } else if (userName == null) {
      throw new CommandException(
          "ERR AUTH <password> called without any password configured for the default user. Are"
              + " you sure your configuration is correct?");
    } else if (!userName.equals(DEFAULT_USER)) {
      throw new CommandException(WRONG_PASSWORD_ERROR);
    }
  }

  public void clearUser() {
    user = null;
  }

  /** Throws {@link CommandException} if the request needs a user and there is no valid one. */
  public void admitRequest(Arguments arguments) {
    if (security == null) {
      return;
    }
    User current = user;
    if (current == null) {
      if (++unauthenticatedRequestCount >= MAX_UNAUTHENTICATED_REQUESTS) {
        connection.closeAfterReplies();
      }
      if (PUBLIC_COMMANDS.stream().noneMatch(name -> arguments.isKeyword(0, name))) {
        throw new CommandException(REQUIRED_ERROR);
      }
      return;
    }
    Users users = security.getUsers();
    if (!users.equals(checkedUsers)) {
      if (!users.containsUser(current)) {
        connection.closeAfterReplies();
        throw new CommandException("NOAUTH User " + current.name() + " was changed or removed.");
      }
      checkedUsers = users;
    }
  }

  /** Throws {@link CommandException} if the user's role does not permit {@code command}. */
  public void authorizeCommand(Command command) {
    User current = user;
    if (current != null && !isPermitted(current.role(), command)) {
      throw new CommandException(
          "NOPERM User %s has no permissions to run the '%s' command"
              .formatted(current.name(), command.name()));
    }
  }

  private static boolean isPermitted(Role role, Command command) {
    return role == Role.ADMIN
        || (!command.category().equals(ADMIN_CATEGORY)
            && (role == Role.READ_WRITE || command.access() != Command.Access.WRITE));
  }
}
