package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Builds and extracts the release archive, and runs nodes of a deployment from it. */
final class ReleaseNodes implements AutoCloseable {
  /** The first build of a checkout downloads Maven plugins. */
  private static final Duration PROGRAM_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final GeneratedDeployment deployment;
  private final Path launcher;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final Thread shutdownHook = new Thread(this::killNodes);

  ReleaseNodes(Path directory, GeneratedDeployment deployment) throws Exception {
    this.directory = directory;
    this.deployment = deployment;
    CommandResult release =
        runProgram(List.of(Path.of("../scripts/release").toRealPath().toString(), "archive"));
    release.assertSuccess();
    runProgram(List.of("tar", "-xzf", release.output().strip(), "--strip-components=1"))
        .assertSuccess();
    launcher = directory.resolve("bin/headwater");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Runs the archive's {@code bin/headwater} to its end. */
  CommandResult runCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(arguments));
    return runProgram(command);
  }

  void startNode(String nodeName) throws IOException {
    String configFile = deployment.getNodeFile(nodeName, "node.toml").toString();
    processes.put(
        nodeName,
        new ProcessBuilder(launcher.toString(), "server", "--config", configFile)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(nodeName).toFile()))
            .start());
  }

  void createSite(String nodeName) {
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(() -> createAdminClient(nodeName, "admin").postJson("/v1/create", Map.of()));
  }

  void awaitReady(String nodeName) throws IOException {
    AdminClient client = createAdminClient(nodeName, "monitor");
    awaitCondition().until(() -> client.isReady() || !processes.get(nodeName).isAlive());
    assertThat(processes.get(nodeName).isAlive()).as(readLog(nodeName)).isTrue();
  }

  void stopNode(String nodeName) throws InterruptedException {
    Process process = processes.get(nodeName);
    process.destroy();
    assertThat(process.waitFor(TestDeployment.TIMEOUT)).isTrue();
    assertThat(process.exitValue()).isZero();
  }

  AdminClient createAdminClient(String nodeName, String userName) throws IOException {
    return new AdminClient(
        deployment.getAddresses(nodeName).admin().toString(),
        TestDeployment.TIMEOUT,
        deployment.loadCredentials(userName));
  }

  String readLog(String nodeName) throws IOException {
    return Files.readString(getLogFile(nodeName));
  }

  String getCommandLine(String nodeName) {
    return processes.get(nodeName).info().commandLine().orElseThrow();
  }

  @Override
  public void close() throws IOException {
    killNodes();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    for (String nodeName : processes.keySet()) {
      System.out.println("===== " + nodeName + "\n" + readLog(nodeName));
    }
  }

  private void killNodes() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Path getLogFile(String nodeName) {
    return directory.resolve(nodeName + ".log");
  }

  private CommandResult runProgram(List<String> command) throws Exception {
    Path outputFile = Files.createTempFile(directory, "output-", ".txt");
    Path errorFile = Files.createTempFile(directory, "errors-", ".txt");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(PROGRAM_TIMEOUT)).as("%s ended", command).isTrue();
      return new CommandResult(
          command, process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
    }
  }
}
