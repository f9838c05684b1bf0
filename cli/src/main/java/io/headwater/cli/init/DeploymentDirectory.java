package io.headwater.cli.init;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.headwater.cli.init.CertificateAuthority.CertifiedKey;
import io.headwater.config.NodeConfig;
import io.headwater.security.PemFiles;
import io.headwater.security.Role;
import io.headwater.security.User;
import io.headwater.security.Users;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The output directory of {@code init}. Changes stay in memory until {@link #writeFiles}, so an
 * invalid option changes no file.
 *
 * <pre>
 * deployment.json                 the {@link Inventory}
 * users.toml                      the {@link Users}
 * authority.pem                   the trusted certificates; the first one signs
 * authority-key.pem               its key, which no node gets
 * credentials/USER.toml           one user's password, beside a copy of authority.pem
 * nodes/NODE/                     node.toml, authority.pem, certificate.pem, key.pem, users.toml
 * </pre>
 */
final class DeploymentDirectory {
  static final String AUTHORITY_FILE = "authority.pem";
  static final String CERTIFICATE_FILE = "certificate.pem";
  static final String KEY_FILE = "key.pem";
  static final String USERS_FILE = "users.toml";

  private static final String AUTHORITY_KEY_FILE = "authority-key.pem";
  private static final String INVENTORY_FILE = "deployment.json";
  private static final String CONFIG_FILE = "node.toml";
  private static final int PASSWORD_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  private final Path path;
  private final boolean existing;
  private final Inventory inventory;
  private final Map<String, User> users = new LinkedHashMap<>();
  private final Map<String, String> newPasswords = new LinkedHashMap<>();
  private final List<String> removedUserNames = new ArrayList<>();
  private final PrivateFiles files = new PrivateFiles();

  /** Reads the deployment in {@code path}, or starts one if it is missing or empty. */
  DeploymentDirectory(Path path) throws IOException {
    this.path = path;
    existing = Files.exists(path.resolve(INVENTORY_FILE));
    if (existing) {
      inventory = readInventory(path.resolve(INVENTORY_FILE));
      Users.loadUsers(path.resolve(USERS_FILE))
          .getUsers()
          .forEach(user -> users.put(user.name(), user));
    } else {
      requireEmptyDirectory(path);
      inventory = Inventory.createEmpty();
      addUser("admin", Role.ADMIN);
      addUser("monitor", Role.MONITOR);
      addUser("writer", Role.READ_WRITE);
      addUser("reader", Role.READ_ONLY);
    }
  }

  Inventory getInventory() {
    return inventory;
  }

  Path getNodeDirectory(Inventory.Node node) {
    return path.resolve("nodes").resolve(node.name());
  }

  Path getCredentialsDirectory() {
    return path.resolve("credentials");
  }

  /** Adds a user with a new password. An existing user keeps the password and gets {@code role}. */
  void addUser(String name, Role role) {
    User previous = users.get(name);
    if (previous != null) {
      users.put(name, new User(name, role, previous.passwordHash()));
      return;
    }
    byte[] randomBytes = new byte[PASSWORD_BYTES];
    RANDOM.nextBytes(randomBytes);
    String password = HexFormat.of().formatHex(randomBytes);
    users.put(name, new User(name, role, User.hashPassword(password.getBytes(UTF_8))));
    newPasswords.put(name, password);
  }

  void removeUser(String name) {
    if (users.remove(name) == null) {
      throw new IllegalArgumentException("user '" + name + "' is not one of " + users.keySet());
    }
    newPasswords.remove(name);
    removedUserNames.add(name);
  }

  /**
   * Throws {@link IllegalArgumentException} or {@code ConfigException} if a node could not start.
   */
  void validateChanges() {
    if (inventory.sites().isEmpty()) {
      throw new IllegalArgumentException(path + " holds no deployment, so --site is required");
    }
    if (users.values().stream().noneMatch(user -> user.role() == Role.ADMIN)) {
      throw new IllegalArgumentException("at least one user must have the role admin");
    }
    for (Inventory.Site site : inventory.sites()) {
      for (Inventory.Node node : site.nodes()) {
        UsableSettings.requireUsable(
            NodeConfig.parse(inventory.formatConfig(site, node), Path.of(CONFIG_FILE)));
      }
    }
  }

  /** Returns the files that changed. */
  List<Path> writeFiles(boolean renewCertificates) throws IOException, GeneralSecurityException {
    if (!existing) {
      files.writeCertifiedKey(
          path.resolve(AUTHORITY_FILE),
          path.resolve(AUTHORITY_KEY_FILE),
          CertificateAuthority.generateAuthority());
    }
    issueCertificates(renewCertificates);
    String authorities = Files.readString(path.resolve(AUTHORITY_FILE));
    String usersText = new Users(users.values()).formatToml();
    writeCredentials(authorities);
    files.writeFile(path.resolve(USERS_FILE), usersText);
    files.writeFile(path.resolve(INVENTORY_FILE), MAPPER.writeValueAsString(inventory) + "\n");
    for (Inventory.Site site : inventory.sites()) {
      for (Inventory.Node node : site.nodes()) {
        Path directory = getNodeDirectory(node);
        files.writeFile(directory.resolve(AUTHORITY_FILE), authorities);
        files.writeFile(directory.resolve(USERS_FILE), usersText);
        files.writeFile(directory.resolve(CONFIG_FILE), inventory.formatConfig(site, node));
      }
    }
    return files.getChangedFiles();
  }

  private void issueCertificates(boolean renew) throws IOException, GeneralSecurityException {
    for (Inventory.Site site : inventory.sites()) {
      for (Inventory.Node node : site.nodes()) {
        Path certificateFile = getNodeDirectory(node).resolve(CERTIFICATE_FILE);
        if (renew || !Files.exists(certificateFile)) {
          files.writeCertifiedKey(
              certificateFile,
              certificateFile.resolveSibling(KEY_FILE),
              readAuthority()
                  .issueCertificate(site.name(), node.name(), node.host().name(), Instant.now()));
        }
      }
    }
  }

  /** Only issuing needs the key, so an operator can keep it elsewhere in between. */
  private CertificateAuthority readAuthority() {
    X509Certificate certificate =
        PemFiles.readCertificates(path.resolve(AUTHORITY_FILE)).getFirst();
    return new CertificateAuthority(
        new CertifiedKey(
            certificate, PemFiles.readPrivateKey(path.resolve(AUTHORITY_KEY_FILE), certificate)));
  }

  private void writeCredentials(String authorities) throws IOException {
    Path directory = getCredentialsDirectory();
    files.writeFile(directory.resolve(AUTHORITY_FILE), authorities);
    for (String name : removedUserNames) {
      Files.deleteIfExists(directory.resolve(name + ".toml"));
    }
    for (Map.Entry<String, String> entry : newPasswords.entrySet()) {
      files.writeFile(
          directory.resolve(entry.getKey() + ".toml"),
          "user = \"%s\"\npassword = \"%s\"\nauthority_file = \"%s\"\n"
              .formatted(entry.getKey(), entry.getValue(), AUTHORITY_FILE));
    }
  }

  private static Inventory readInventory(Path file) throws IOException {
    try {
      Inventory inventory = MAPPER.readValue(Files.readAllBytes(file), Inventory.class);
      if (inventory.formatVersion() != Inventory.FORMAT_VERSION) {
        throw new IOException(
            "%s has format_version %d; expected %d"
                .formatted(file, inventory.formatVersion(), Inventory.FORMAT_VERSION));
      }
      return inventory;
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  private static void requireEmptyDirectory(Path path) throws IOException {
    if (Files.exists(path)) {
      try (Stream<Path> entries = Files.list(path)) {
        if (entries.findAny().isPresent()) {
          throw new IOException(
              path + " has no " + INVENTORY_FILE + " and is not empty; choose another --dir");
        }
      }
    }
  }
}
