package io.headwater.local;

import io.headwater.local.DeploymentStatus.LinkStatus;
import io.headwater.local.DeploymentStatus.NodeStatus;
import io.headwater.local.DeploymentStatus.ProcessState;
import io.headwater.local.DeploymentStatus.SiteStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Collects a {@link DeploymentStatus} from the operating system and the link emulator. */
final class StatusReader {
  private StatusReader() {}

  static DeploymentStatus readStatus(Path directory) throws IOException {
    DeploymentSettings settings = DeploymentSettings.load(directory);
    var emulator = new EmulatorProcess(directory, settings.layout());
    long[][] deliveredBytes = emulator.synchronize();
    List<SiteStatus> sites = new ArrayList<>();
    for (int site = 0; site < settings.layout().siteCount(); site++) {
      sites.add(readSiteStatus(directory, settings, site, deliveredBytes));
    }
    Optional<ProcessInfo> process = emulator.getProcess().findProcess();
    var link =
        new LinkStatus(
            getState(process),
            process.map(ProcessInfo::pid).orElse(null),
            settings.link().mbps(),
            settings.link().rttMillis());
    return new DeploymentStatus(directory.toString(), link, sites);
  }

  private static SiteStatus readSiteStatus(
      Path directory, DeploymentSettings settings, int site, long[][] deliveredBytes)
      throws IOException {
    List<String> siteNames = settings.layout().getSiteNames();
    Map<String, Long> bytesSentTo = new TreeMap<>();
    for (int otherSite = 0; otherSite < siteNames.size(); otherSite++) {
      if (otherSite != site) {
        bytesSentTo.put(siteNames.get(otherSite), deliveredBytes[site][otherSite]);
      }
    }
    Map<String, String> cutTo = new TreeMap<>();
    settings.link().pathCuts().stream()
        .filter(path -> path.fromSite() == site)
        .forEach(
            path ->
                cutTo.put(
                    siteNames.get(path.toSite()), path.cut().name().toLowerCase(Locale.ROOT)));
    List<NodeStatus> nodes = new ArrayList<>();
    for (LocalNode node : settings.layout().getNodes(directory)) {
      if (node.site().equals(siteNames.get(site))) {
        nodes.add(readNodeStatus(node));
      }
    }
    return new SiteStatus(
        siteNames.get(site),
        settings.link().getCut(site).name().toLowerCase(Locale.ROOT),
        cutTo,
        Arrays.stream(deliveredBytes[site]).sum(),
        Arrays.stream(deliveredBytes).mapToLong(row -> row[site]).sum(),
        bytesSentTo,
        nodes);
  }

  private static NodeStatus readNodeStatus(LocalNode node) throws IOException {
    Optional<ProcessInfo> process = node.getProcess().findProcess();
    return new NodeStatus(
        node.name(),
        getState(process),
        process.map(ProcessInfo::pid).orElse(null),
        node.getIsolationFlag().isIsolated(),
        node.getClientAddress(),
        node.getAdminAddress(),
        node.getDataDirectory().toString(),
        node.getConfigFile().toString(),
        node.getLogFile().toString());
  }

  private static ProcessState getState(Optional<ProcessInfo> process) {
    return process
        .map(info -> info.paused() ? ProcessState.PAUSED : ProcessState.RUNNING)
        .orElse(ProcessState.STOPPED);
  }
}
