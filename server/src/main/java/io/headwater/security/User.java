package io.headwater.security;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * One user.
 *
 * @param passwordHash the SHA-256 of the password, in lower-case hexadecimal. Generated passwords
 *     have 192 random bits, so neither a salt nor a slow hash adds protection.
 */
public record User(String name, Role role, String passwordHash) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

  public User {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name must be 1 to 63 letters, digits, '-', '_' or '.'");
    }
    if (!HASH.matcher(passwordHash).matches()) {
      throw new IllegalArgumentException(
          "password_sha256 must be 64 lower-case hexadecimal digits");
    }
  }

  public static String hashPassword(byte[] password) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(password));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK provides SHA-256", e);
    }
  }

  /** Omits the hash. */
  @Override
  public String toString() {
    return name + " (" + role + ")";
  }
}
