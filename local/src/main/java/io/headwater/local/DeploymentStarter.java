package io.headwater.local;

import io.headwater.client.AdminClient;
import io.headwater.config.NodeConfig;
import io.headwater.local.emulator.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One execution of {@code local up} or {@code local node start}. If a process cannot start, it
 * undoes its own work, so that the command can be repeated with corrected options.
 */
final class DeploymentStarter {
  private static final Duration NODE_START_TIMEOUT = Duration.ofMinutes(5);

  private final Path directory;
  private final boolean detached;
  private final List<ManagedProcess> startedProcesses = new ArrayList<>();
  private final List<Path> createdDataDirectories = new ArrayList<>();
  private @Nullable DeploymentSettings previousSettings;
  private boolean settingsSaved;

  DeploymentStarter(Path directory, boolean detached) {
    this.detached = detached;
    this.directory = directory;
  }

  void startDeployment(DeploymentOptions options) throws IOException {
    Files.createDirectories(directory);
    boolean ready;
    ReadinessCheck check;
    long startNanos = System.nanoTime();
    try {
      StateFiles.runLocked(directory, () -> launchDeployment(options));
      Duration timeout = options.getTimeout(DeploymentSettings.load(directory).layout());
      check = new ReadinessCheck(directory, previousSettings == null, System::nanoTime);
      options.getProgressListener().accept("Waiting for partition leaders and replication");
      ready =
          waitUntil(timeout, () -> check.findUnmetCondition().isEmpty() || check.isStalled())
              && !check.isStalled();
    } catch (IOException | RuntimeException e) {
      undoStart();
      throw e;
    }
    Optional<String> condition = ready ? Optional.empty() : check.findUnmetCondition();
    if (condition.isPresent()) {
      // The processes keep running: they may be recovering, and the operator may need their status.
      throw new IOException(
          "the deployment is not ready after %d s: %s; its processes are still running, see %s"
              .formatted(
                  Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
                  condition.get(),
                  directory));
    }
  }

  /** Starts those of {@code nodes} that are not running and waits until they accept requests. */
  void startNodes(List<LocalNode> nodes) throws IOException {
    List<LocalNode> stoppedNodes = new ArrayList<>();
    StateFiles.runLocked(
        directory,
        () -> {
          stoppedNodes.addAll(selectStoppedNodes(nodes));
          for (LocalNode node : stoppedNodes) {
            launchNode(node);
          }
        });
    for (LocalNode node : stoppedNodes) {
      if (!waitUntil(NODE_START_TIMEOUT, () -> isHealthy(node))) {
        throw new IOException(
            "%s does not answer after %d s; see %s"
                .formatted(node.name(), NODE_START_TIMEOUT.toSeconds(), node.getLogFile()));
      }
    }
  }

  private void launchDeployment(DeploymentOptions options) throws IOException {
    if (Files.exists(DeploymentSettings.getFile(directory))) {
      previousSettings = DeploymentSettings.load(directory);
    }
    DeploymentSettings settings = options.resolveSettings(previousSettings);
    DeploymentLayout layout = settings.layout();
    List<LocalNode> nodes = layout.getNodes(directory);
    Map<LocalNode, String> configs = createConfigs(settings);
    List<LocalNode> stoppedNodes = selectStoppedNodes(nodes);
    var emulator = new EmulatorProcess(directory, layout);
    boolean emulatorAlive = emulator.getProcess().isAlive();
    if (!emulatorAlive) {
      checkPortFree(emulator.getProcess(), layout.getControlPort());
      for (Route route : layout.getRoutes(directory)) {
        checkPortFree(emulator.getProcess(), route.listenPort());
      }
    }
    if (previousSettings != null
        && stoppedNodes.size() < nodes.size()
        && !previousSettings.configOverrides().equals(settings.configOverrides())) {
      options
          .getProgressListener()
          .accept("Running nodes keep their configuration until they restart");
    }

    settingsSaved = true;
    saveSettings(settings, configs);
    options
        .getProgressListener()
        .accept(
            "Starting %d of %d nodes in %s"
                .formatted(stoppedNodes.size(), nodes.size(), directory));
    if (emulatorAlive) {
      emulator.synchronize();
    } else {
      startedProcesses.add(emulator.getProcess());
      emulator.start(detached);
    }
    for (LocalNode node : stoppedNodes) {
      if (previousSettings == null && !Files.exists(node.getDataDirectory())) {
        createdDataDirectories.add(node.getDataDirectory());
      }
      launchNode(node);
    }
    emulator.awaitListening();
  }

  /** Returns each node's configuration text, after checking it with the node's own parser. */
  private Map<LocalNode, String> createConfigs(DeploymentSettings settings) {
    var writer = new NodeConfigWriter(directory, settings);
    Map<LocalNode, String> configs = new LinkedHashMap<>();
    for (LocalNode node : settings.layout().getNodes(directory)) {
      String text = writer.formatConfig(node);
      var _ = NodeConfig.parse(text, node.getConfigFile());
      configs.put(node, text);
    }
    return configs;
  }

  /** Saves {@code settings} and rewrites the configuration files. The caller holds the lock. */
  void saveSettings(DeploymentSettings settings) throws IOException {
    saveSettings(settings, createConfigs(settings));
  }

  private void saveSettings(DeploymentSettings settings, Map<LocalNode, String> configs)
      throws IOException {
    settings.save(directory);
    for (Map.Entry<LocalNode, String> entry : configs.entrySet()) {
      Files.createDirectories(entry.getKey().directory());
      StateFiles.replaceFile(entry.getKey().getConfigFile(), entry.getValue());
    }
  }

  /**
   * Returns the nodes that are not running, after checking that their ports are free. Without that
   * check, another deployment's node on the same port could answer the readiness requests.
   */
  static List<LocalNode> selectStoppedNodes(List<LocalNode> nodes) throws IOException {
    List<LocalNode> stoppedNodes = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (!node.getProcess().isAlive()) {
        for (int offset = 0; offset < LocalNode.PORT_COUNT; offset++) {
          checkPortFree(node.getProcess(), node.clientPort() + offset);
        }
        stoppedNodes.add(node);
      }
    }
    return stoppedNodes;
  }

  private static void checkPortFree(ManagedProcess process, int port) throws IOException {
    if (!PortReservation.isPortFree(port)) {
      throw new IOException(
          "%s cannot listen on %s: the port is in use or reserved; free it, or create the deployment with another --base-port"
              .formatted(process.name(), LocalNode.formatAddress(port)));
    }
  }

  private void launchNode(LocalNode node) throws IOException {
    NodeConfig config = NodeConfig.load(node.getConfigFile());
    startedProcesses.add(node.getProcess());
    node.getProcess()
        .start(
            detached,
            NodeJvmOptions.createEnvironment(config),
            NodeJvmOptions.createOptions(config),
            NodeProcess.class.getName(),
            node.getConfigFile().toString(),
            node.getIsolationFlag().file().toString());
  }

  /** Polls {@code condition}, and fails as soon as a started process has exited. */
  private boolean waitUntil(Duration timeout, Polling.Condition condition) throws IOException {
    return Polling.waitUntil(
        timeout,
        () -> {
          for (ManagedProcess process : startedProcesses) {
            process.checkAlive();
          }
          return condition.isSatisfied();
        });
  }

  private static boolean isHealthy(LocalNode node) {
    try {
      // A node that migrates its store answers too, but accepts no other request yet.
      return new AdminClient(node.getAdminAddress()).getText("/healthz").equals("ok\n");
    } catch (IOException _) {
      return false;
    }
  }

  /** Keeps the logs, and every data directory that existed before this execution. */
  private void undoStart() throws IOException {
    if (!settingsSaved) {
      return;
    }
    boolean interrupted = Thread.interrupted(); // File locks fail in an interrupted thread.
    StateFiles.runLocked(
        directory,
        () -> {
          ManagedProcess.killAll(startedProcesses);
          if (previousSettings != null) {
            saveSettings(previousSettings);
            new EmulatorProcess(directory, previousSettings.layout()).synchronize();
          } else {
            for (Path dataDirectory : createdDataDirectories) {
              StateFiles.deleteRecursively(dataDirectory);
            }
            Files.deleteIfExists(DeploymentSettings.getFile(directory));
          }
        });
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
