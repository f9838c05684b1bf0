package io.headwater.local;

import io.headwater.local.emulator.LinkConditions;
import io.headwater.local.emulator.LinkConditions.Cut;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deployment in one directory. This class holds no state and is thread-safe. Each method
 * returns after its effect has been applied.
 *
 * <p>An invalid argument, such as an unknown node name, causes an {@link IllegalArgumentException},
 * and a failed operation an {@link IOException}. The processes outlive this JVM, so a caller that
 * owns the deployment calls {@link #stop} or {@link #destroy}, also from a shutdown hook.
 */
public final class LocalDeployment {
  private final Path directory;

  private final boolean detached;

  /**
   * Processes start in this JVM's session. Linux shares the cores equally between sessions, so
   * thread priorities order the work of different nodes only inside one
   * (journal/decisions/node-cpu.md).
   */
  public LocalDeployment(Path directory) {
    this(directory, false);
  }

  /** If {@code detached}, each process gets its own session, and so no signal of the terminal. */
  LocalDeployment(Path directory, boolean detached) {
    this.detached = detached;
    this.directory = directory.toAbsolutePath().normalize();
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns whether a deployment has been created in the directory. */
  public boolean exists() {
    return Files.exists(DeploymentSettings.getFile(directory));
  }

  /**
   * Creates the deployment if necessary and starts the processes that are not running. Returns once
   * every partition serves requests and every sink that is not cut off streams or, in an existing
   * deployment, runs a fullsync. If a process exits, this method stops those that it started and
   * throws that process's error.
   */
  public void start(DeploymentOptions options) throws IOException {
    new DeploymentStarter(directory, detached).startDeployment(options);
  }

  /** Stops all processes, if any, and ends node isolations. Data, settings and link cuts remain. */
  public void stop() throws IOException {
    if (exists()) {
      StateFiles.runLocked(
          directory,
          () -> {
            ManagedProcess.stopAll(getProcesses());
            for (LocalNode node : getNodes()) {
              if (Files.exists(node.getIsolationFlag().file())) {
                node.getIsolationFlag().setIsolated(false);
              }
            }
          });
    }
  }

  /** Kills all processes and deletes the deployment's data, logs and settings, if it exists. */
  public void destroy() throws IOException {
    if (!exists()) {
      return;
    }
    StateFiles.runLocked(
        directory,
        () -> {
          List<ManagedProcess> processes = getProcesses();
          ManagedProcess.killAll(processes);
          for (ManagedProcess process : processes) {
            StateFiles.deleteRecursively(process.directory());
          }
          Files.delete(DeploymentSettings.getFile(directory));
        });
    StateFiles.deleteIfUnused(directory);
  }

  /** Returns the process states and the link's byte counters. */
  public DeploymentStatus getStatus() throws IOException {
    return StatusReader.readStatus(directory);
  }

  /** Returns "site-a", which is the initial source, "site-b", and so on. */
  public List<String> getSiteNames() throws IOException {
    return loadLayout().getSiteNames();
  }

  /** Returns the nodes of all sites. */
  public List<LocalNode> getNodes() throws IOException {
    return loadLayout().getNodes(directory);
  }

  /** Returns the nodes of {@code site}. */
  public List<LocalNode> getNodes(String site) throws IOException {
    var _ = loadLayout().findSiteIndex(site);
    return getNodes().stream().filter(node -> node.site().equals(site)).toList();
  }

  /** Returns the node named {@code name}, such as "site-a-1". */
  public LocalNode getNode(String name) throws IOException {
    List<LocalNode> nodes = getNodes();
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "unknown node '%s'; expected a name from %s to %s"
                        .formatted(name, nodes.getFirst().name(), nodes.getLast().name())));
  }

  /** Returns the "host:port" client addresses of the nodes of {@code site}. */
  public List<String> getClientAddresses(String site) throws IOException {
    return getNodes(site).stream().map(LocalNode::getClientAddress).toList();
  }

  /** Returns the "host:port" admin addresses of the nodes of {@code site}. */
  public List<String> getAdminAddresses(String site) throws IOException {
    return getNodes(site).stream().map(LocalNode::getAdminAddress).toList();
  }

  /** Cuts {@code site} off from the others: silently, or by resetting connections. */
  public void cutLink(String site, boolean reset) throws IOException {
    int siteIndex = loadLayout().findSiteIndex(site);
    updateLink(link -> link.withCut(siteIndex, reset ? Cut.RESET : Cut.SILENT));
  }

  /** Ends the cut of {@code site}, if any. */
  public void healLink(String site) throws IOException {
    int siteIndex = loadLayout().findSiteIndex(site);
    updateLink(link -> link.withCut(siteIndex, Cut.NONE));
  }

  /**
   * Cuts only the path between two sites; with {@code oneWay}, only what {@code fromSite} sends.
   */
  public void cutPath(String fromSite, String toSite, boolean oneWay, boolean reset)
      throws IOException {
    if (oneWay && reset) {
      throw new IllegalArgumentException(
          "--one-way excludes --reset, because a reset closes both directions");
    }
    Cut cut = reset ? Cut.RESET : Cut.SILENT;
    setPathCuts(fromSite, toSite, cut, oneWay ? Cut.NONE : cut);
  }

  /** Ends the cut of the path between two sites, if any. */
  public void healPath(String firstSite, String secondSite) throws IOException {
    setPathCuts(firstSite, secondSite, Cut.NONE, Cut.NONE);
  }

  private void setPathCuts(String fromSite, String toSite, Cut forwardCut, Cut reverseCut)
      throws IOException {
    int fromIndex = loadLayout().findSiteIndex(fromSite);
    int toIndex = loadLayout().findSiteIndex(toSite);
    if (fromIndex == toIndex) {
      throw new IllegalArgumentException(
          "the path starts and ends at " + toSite + "; expected two sites");
    }
    updateLink(
        link ->
            link.withPathCut(fromIndex, toIndex, forwardCut)
                .withPathCut(toIndex, fromIndex, reverseCut));
  }

  /** Ends all cuts. */
  public void healAllLinks() throws IOException {
    updateLink(link -> new LinkConditions(link.mbps(), link.rttMillis()));
  }

  /** Changes the cap and the round-trip times; null keeps the current value. */
  public void setLink(@Nullable Double linkMbps, @Nullable List<Double> rttMillis)
      throws IOException {
    updateLink(link -> link.withSpeed(linkMbps, rttMillis));
  }

  /** Sends SIGTERM to the nodes and waits until they have exited. */
  public void stopNodes(List<String> names) throws IOException {
    ManagedProcess.stopAll(findNodes(names).stream().map(LocalNode::getProcess).toList());
  }

  /** Sends SIGKILL to the node, if it is running. */
  public void killNode(String name) throws IOException {
    killNodes(List.of(name));
  }

  /** Sends SIGKILL to several nodes at the same time. */
  public void killNodes(List<String> names) throws IOException {
    ManagedProcess.killAll(findNodes(names).stream().map(LocalNode::getProcess).toList());
  }

  /**
   * Starts the node on its data directory, unless it is running. Returns once its ports are open,
   * which is before it has caught up.
   */
  public void startNode(String name) throws IOException {
    startNodes(List.of(name));
  }

  /** Like {@link #startNode}, for several nodes in parallel. */
  public void startNodes(List<String> names) throws IOException {
    new DeploymentStarter(directory, detached).startNodes(findNodes(names));
  }

  /** Adds and starts {@code count} nodes, and returns them once they have their replicas. */
  public List<LocalNode> addNodes(String site, int count) throws IOException {
    return new SiteResizer(directory, detached).addNodes(site, count, null);
  }

  /** Replaces the node {@code name}, running or not, and returns the new node. */
  public LocalNode replaceNode(String name) throws IOException {
    LocalNode replacement =
        new SiteResizer(directory, detached).addNodes(getNode(name).site(), 1, name).getFirst();
    removeNodes(List.of(name));
    return replacement;
  }

  /** Removes nodes, running or not, from their sites, and then deletes their files. */
  public void removeNodes(List<String> names) throws IOException {
    new SiteResizer(directory, detached).removeNodes(findNodes(names));
  }

  /** Sends SIGSTOP to the node. */
  public void pauseNode(String name) throws IOException {
    getNode(name).getProcess().setPaused(true);
  }

  /** Sends SIGCONT to the node. */
  public void resumeNode(String name) throws IOException {
    getNode(name).getProcess().setPaused(false);
  }

  /** Silently stalls the node's traffic with all other nodes, across restarts. Clients reach it. */
  public void isolateNode(String name) throws IOException {
    getNode(name).getIsolationFlag().setIsolated(true);
  }

  /** Stalls the node's traffic with all other nodes for 120 of every 150 ms. */
  public void slowNode(String name) throws IOException {
    getNode(name).getIsolationFlag().setSlow();
  }

  /** Ends the node's isolation or slow network, if any. */
  public void reconnectNode(String name) throws IOException {
    getNode(name).getIsolationFlag().setIsolated(false);
  }

  private DeploymentLayout loadLayout() throws IOException {
    return DeploymentSettings.load(directory).layout();
  }

  private List<LocalNode> findNodes(List<String> names) throws IOException {
    List<LocalNode> nodes = new ArrayList<>();
    for (String name : names.stream().distinct().toList()) {
      nodes.add(getNode(name));
    }
    return nodes;
  }

  private List<ManagedProcess> getProcesses() throws IOException {
    return Stream.concat(
            getNodes().stream().map(LocalNode::getProcess),
            Stream.of(new EmulatorProcess(directory, loadLayout()).getProcess()))
        .toList();
  }

  private void updateLink(Function<LinkConditions, LinkConditions> update) throws IOException {
    var emulator = new EmulatorProcess(directory, loadLayout());
    StateFiles.runLocked(
        directory,
        () -> {
          DeploymentSettings settings = DeploymentSettings.load(directory);
          settings.withLink(update.apply(settings.link())).save(directory);
          emulator.synchronize();
        });
  }
}
