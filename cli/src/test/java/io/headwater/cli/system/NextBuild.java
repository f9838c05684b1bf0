package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.transport.ClusterVersionRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  private final TestDeployment deployment;
  private final Path directory;

  NextBuild(TestDeployment deployment) throws IOException {
    this.deployment = deployment;
    directory = Files.createDirectory(deployment.getScratchDirectory().resolve("next-build"));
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
  }

  /** Starts the stopped nodes {@code names} with this build. */
  void startNodes(List<String> names) throws Exception {
    var arguments =
        new ArrayList<>(
            List.of(
                "-cp",
                directory + File.pathSeparator + BASE_CLASS_PATH,
                "io.headwater.cli.Main",
                "local",
                "node",
                "start",
                "--dir=" + deployment.getLocalDeployment().getDirectory()));
    arguments.addAll(names);
    new ExternalProgram(Path.of(System.getProperty("java.home"), "bin", "java"), directory)
        .runProgram(arguments.toArray(String[]::new));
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
