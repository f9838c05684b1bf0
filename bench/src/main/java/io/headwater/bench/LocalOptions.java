package io.headwater.bench;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where and with which build local sites run. */
final class LocalOptions {
  @Option(names = "--dir", paramLabel = "DIR", description = "Temporary data of the local sites.")
  @Nullable Path directory;

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: any free range.")
  @Nullable Integer basePort;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The bin/headwater of the build whose nodes are measured. Default: this build.")
  @Nullable Path launcher;

  @Option(
      names = "--preloaded",
      paramLabel = "DIR",
      description = "Keeps preloaded sites here, and starts later runs from a copy of them.")
  @Nullable Path preloadedDirectory;

  /** Throws {@link IllegalArgumentException} if the options do not fit together. */
  void validateOptions(boolean remote) {
    if (remote && (launcher != null || preloadedDirectory != null)) {
      throw new IllegalArgumentException(
          "--launcher and --preloaded cannot be combined with --site");
    }
    if (launcher != null && !(Files.isRegularFile(launcher) && Files.isExecutable(launcher))) {
      throw new IllegalArgumentException("--launcher " + launcher + " is not an executable file");
    }
    if (preloadedDirectory != null && basePort == null) {
      throw new IllegalArgumentException(
          "--preloaded requires --base-port, because nodes store their addresses");
    }
  }
}
