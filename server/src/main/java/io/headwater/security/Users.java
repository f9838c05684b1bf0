package io.headwater.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The users of a node. Immutable. Their TOML file has one table for each:
 *
 * <pre>
 * [[users]]
 * name = "writer"
 * role = "read-write"
 * password_sha256 = "9f86d081..."
 * </pre>
 */
public final class Users {
  private static final int KEY_COUNT = 3;

  private final Map<String, User> usersByName = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if a name occurs twice. */
  public Users(Collection<User> users) {
    for (User user : users) {
      if (usersByName.put(user.name(), user) != null) {
        throw new IllegalArgumentException("user " + user.name() + " is defined twice");
      }
    }
  }

  /** Reads {@code file}, or throws {@link SecurityFileException}. */
  public static Users loadUsers(Path file) {
    String text = new String(PemFiles.readPrivateFile(file), UTF_8).replaceFirst("^\uFEFF", "");
    JsonNode root;
    try {
      root = new TomlMapper().readTree(text);
    } catch (JsonProcessingException e) {
      int lineNumber = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new SecurityFileException(file, "invalid TOML at or before line " + lineNumber);
    }
    JsonNode tables = root.path("users");
    if (root.size() != 1 || !tables.isArray() || tables.isEmpty()) {
      throw new SecurityFileException(
          file, "expected one or more [[users]] tables and no other key");
    }
    try {
      return new Users(tables.valueStream().map(Users::parseUser).toList());
    } catch (IllegalArgumentException e) {
      throw new SecurityFileException(file, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the user if the password is theirs. The time does not depend on which is wrong. */
  public @Nullable User authenticateUser(String name, byte[] password) {
    String offeredHash = User.hashPassword(password);
    User user = usersByName.get(name);
    String expectedHash = user == null ? offeredHash : user.passwordHash();
    return MessageDigest.isEqual(offeredHash.getBytes(US_ASCII), expectedHash.getBytes(US_ASCII))
        ? user
        : null;
  }

  /** Returns whether {@code user} exists with the same role and password. */
  public boolean containsUser(User user) {
    return user.equals(usersByName.get(user.name()));
  }

  public Collection<User> getUsers() {
    return Collections.unmodifiableCollection(usersByName.values());
  }

  /** Returns the text that {@link #loadUsers} reads. */
  public String formatToml() {
    return usersByName.values().stream()
        .map(
            user ->
                "[[users]]\nname = \"%s\"\nrole = \"%s\"\npassword_sha256 = \"%s\"\n"
                    .formatted(user.name(), user.role(), user.passwordHash()))
        .collect(Collectors.joining("\n"));
  }

  private static User parseUser(JsonNode table) {
    if (table.size() != KEY_COUNT || !table.valueStream().allMatch(JsonNode::isTextual)) {
      throw new IllegalArgumentException(
          "each [[users]] table must have exactly the strings name, role and password_sha256");
    }
    return new User(
        table.path("name").asText(),
        Role.parseRole(table.path("role").asText()),
        table.path("password_sha256").asText());
  }
}
