package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.transport.ClusterVersionRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * A build that stands for the next release: this one's sources with one more {@code
 * cluster_version}, at which the metadata log has an entry format that this build cannot read.
 */
final class NextBuild {
  static final int CLUSTER_VERSION = ClusterVersionRange.SUPPORTED.highest() + 1;

  private static final Path SOURCE_DIRECTORY = Path.of("../server/src/main/java/io/headwater");
  private static final String BASE_CLASS_PATH = System.getProperty("java.class.path");

  private final Path directory;

  NextBuild(Path scratchDirectory) throws IOException {
    directory = Files.createDirectory(scratchDirectory.resolve("next-build"));
    compileEditedFile(
        "transport/ClusterVersionRange.java",
        Map.of(", %d);".formatted(CLUSTER_VERSION - 1), ", %d);".formatted(CLUSTER_VERSION)));
    compileEditedFile(
        "cluster/metadata/MetadataStateMachine.java",
        Map.of(
            "writeByte(FORMAT_VERSION).writeLong(proposalId)",
            "writeByte(FORMAT_VERSION + (candidate != null && candidate.clusterVersion() >= %d ? 1 : 0)).writeLong(proposalId)"
                .formatted(CLUSTER_VERSION),
            "reader.readFormatVersion(\"metadata entry\", OLDEST_VERSION, FORMAT_VERSION)",
            "Math.min(FORMAT_VERSION, reader.readFormatVersion(\"metadata entry\", OLDEST_VERSION, FORMAT_VERSION + 1))"));
    Files.writeString(
        getLauncher(),
        "#!/bin/sh\nexec '%s' -cp '%s' io.headwater.cli.Main \"$@\"\n"
            .formatted(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                directory + File.pathSeparator + BASE_CLASS_PATH));
    assertThat(getLauncher().toFile().setExecutable(true)).isTrue();
  }

  /** Returns the counterpart of {@code bin/headwater} for this build. */
  Path getLauncher() {
    return directory.resolve("headwater");
  }

  /** Starts the stopped node {@code name} with this build. */
  void startNode(TestDeployment deployment, String name) throws Exception {
    new ExternalProgram(getLauncher(), directory)
        .runProgram(
            "local",
            "node",
            "start",
            "--dir=" + deployment.getLocalDeployment().getDirectory(),
            name);
  }

  private void compileEditedFile(String name, Map<String, String> replacements) throws IOException {
    String source = Files.readString(SOURCE_DIRECTORY.resolve(name));
    for (Map.Entry<String, String> replacement : replacements.entrySet()) {
      assertThat(source).as(name).containsOnlyOnce(replacement.getKey());
      source = source.replace(replacement.getKey(), replacement.getValue());
    }
    Path file = Files.writeString(directory.resolve(Path.of(name).getFileName()), source);
    String[] arguments = {
      "-proc:none", "-cp", BASE_CLASS_PATH, "-d", directory.toString(), file.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
        .as("the compiler's exit code for %s", name)
        .isZero();
  }
}
