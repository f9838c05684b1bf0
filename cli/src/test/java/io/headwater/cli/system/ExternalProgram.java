package io.headwater.cli.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** A program that is not part of the build, such as {@code valkey-cli} or {@code node}. */
record ExternalProgram(Path executable, Path scratchDirectory) {
  static final Path NODE_PROJECT = Path.of("src/test/node");

  /** Finds {@code node}, and requires the packages of {@link #NODE_PROJECT}. */
  static ExternalProgram findNodeJs(Path scratchDirectory) {
    requireInstalled(
        Files.isDirectory(NODE_PROJECT.resolve("node_modules")),
        "the Node.js clients are missing; run: npm ci --prefix cli/src/test/node");
    return findProgram("node", scratchDirectory);
  }

  /** Finds {@code python3}, and requires redis-py. */
  static ExternalProgram findRedisPy(Path scratchDirectory)
      throws IOException, InterruptedException {
    ExternalProgram python = findProgram("python3", scratchDirectory);
    String module =
        python.runProgram("-c", "import importlib.util; print(importlib.util.find_spec('redis'))");
    requireInstalled(!module.startsWith("None"), "python3 lacks redis-py");
    return python;
  }

  /** Looks {@code name} up in $VALKEY_BIN and on $PATH; see {@link #requireInstalled}. */
  static ExternalProgram findProgram(String name, Path scratchDirectory) {
    Optional<Path> executable =
        Stream.of("VALKEY_BIN", "PATH")
            .map(System::getenv)
            .filter(Objects::nonNull)
            .flatMap(Pattern.compile(File.pathSeparator)::splitAsStream)
            .map(entry -> Path.of(entry, name))
            .filter(Files::isExecutable)
            .findFirst();
    requireInstalled(executable.isPresent(), name + " is neither in $VALKEY_BIN nor on $PATH");
    return new ExternalProgram(executable.orElseThrow(), scratchDirectory);
  }

  /**
   * Skips the calling test with {@code reason} unless {@code installed}; fails it if CI is true.
   */
  static void requireInstalled(boolean installed, String reason) {
    assertThat(installed || !"true".equals(System.getenv("CI"))).as(reason).isTrue();
    Assumptions.assumeTrue(installed, reason);
  }

  /** Runs the program, asserts that it succeeds, and returns its standard output and error. */
  String runProgram(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(executable.toString()));
    command.addAll(List.of(arguments));
    Path outputFile = Files.createTempFile(scratchDirectory, "program-", ".txt");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      boolean exited = process.waitFor(TestDeployment.TIMEOUT);
      String output = Files.readString(outputFile, ISO_8859_1);
      assertThat(exited && process.exitValue() == 0).as("%s printed: %s", command, output).isTrue();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
