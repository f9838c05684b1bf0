package io.headwater.node;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Initializes the classes of leaders and client connections before the node joins its site.
 * Otherwise its first clients wait for them, for more than 100 ms.
 */
final class ClassPreloader {
  private static final Pattern CLASS_FILE =
      Pattern.compile(
          "io/headwater/(codec|command|keyspace|link|partition|raft|replication|resp)/[^-]+\\.class");

  private ClassPreloader() {}

  /** Does nothing unless the node runs from a jar. */
  static void initializeClasses() {
    try {
      Path jarFile =
          Path.of(ClassPreloader.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (!Files.isRegularFile(jarFile)) {
        return;
      }
      try (var jar = new ZipFile(jarFile.toFile())) {
        for (String name :
            jar.stream().map(ZipEntry::getName).filter(CLASS_FILE.asMatchPredicate()).toList()) {
          Class.forName(name.substring(0, name.lastIndexOf('.')).replace('/', '.'));
        }
      }
    } catch (IOException | URISyntaxException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot read the node's own jar: " + e, e);
    }
  }
}
