package io.headwater.local;

import io.headwater.local.emulator.LinkEmulator;
import io.headwater.runtime.ProcessLocale;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The link emulator's process in a local deployment. Its state file is {@code deployment.json}. */
final class EmulatorProcess {
  private final Path directory;
  private final DeploymentLayout layout;

  EmulatorProcess(Path directory, DeploymentLayout layout) {
    this.directory = directory;
    this.layout = layout;
  }

  /** Runs the emulator of the deployment whose directory is the only argument. */
  public static void main(String[] arguments) {
    ProcessLocale.setRootLocale();
    try {
      runEmulator(Path.of(arguments[0]));
    } catch (IOException | RuntimeException e) {
      ManagedProcess.exitWithError(e);
    }
  }

  ManagedProcess getProcess() {
    return new ManagedProcess("link-emulator", directory.resolve("link-emulator"));
  }

  void start(boolean detached) throws IOException {
    List<String> options = new ArrayList<>(NodeJvmOptions.COMMON_OPTIONS);
    // Payload is in direct buffers, so the heap stays small and its collections short.
    options.addAll(List.of("-Xmx128m", "-Xmn8m", "-XX:+UseSerialGC", "-XX:MaxDirectMemorySize=4g"));
    getProcess()
        .start(detached, Map.of(), options, EmulatorProcess.class.getName(), directory.toString());
  }

  /** Makes a running emulator apply the saved link conditions, and returns its byte counters. */
  long[][] synchronize() throws IOException {
    if (!getProcess().isAlive()) {
      return new long[layout.siteCount()][layout.siteCount()];
    }
    return EmulatorControl.synchronizeEmulator(layout.getControlPort());
  }

  /** Waits until the emulator has bound its ports, or throws its error. */
  void awaitListening() throws IOException {
    Polling.Condition listening =
        () -> {
          getProcess().checkAlive();
          try {
            new Socket(NetUtil.LOCALHOST4, layout.getControlPort()).close();
            return true;
          } catch (IOException _) {
            return false;
          }
        };
    if (!Polling.waitUntil(EmulatorControl.TIMEOUT, listening)) {
      throw new IOException("the link emulator did not start; see " + getProcess().getLogFile());
    }
  }

  private static void runEmulator(Path directory) throws IOException {
    DeploymentSettings settings = DeploymentSettings.load(directory);
    DeploymentLayout layout = settings.layout();
    try (var emulator =
            new LinkEmulator(layout.siteCount(), layout.getRoutes(directory), settings.link());
        var server = new ServerSocket(layout.getControlPort(), 0, NetUtil.LOCALHOST4)) {
      EmulatorControl.serveRequests(
          server, emulator, () -> DeploymentSettings.load(directory).link());
    }
  }
}
