package io.headwater.checker.faults;

import io.headwater.checker.load.Site;
import io.headwater.checker.load.Workload;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What all faults act on.
 *
 * @param faultDuration the mean time for which a fault lasts
 * @param smallBounds whether a queue may overflow without a fault
 */
public record FaultContext(
    LocalDeployment deployment,
    Operator operator,
    Workload workload,
    Duration faultDuration,
    boolean smallBounds,
    Duration failoverTimeout) {
  /** The link's normal cap, and one that makes a catch-up last for several seconds. */
  public static final double LINK_MBPS = 1000;

  static final double SLOW_LINK_MBPS = 1;

  /** Sleeps for 0.5 to 1.5 times {@code scale} times the fault duration. */
  void sleepRandomly(double scale) throws InterruptedException {
    Thread.sleep(
        (long) (faultDuration.toMillis() * scale * operator.random().nextDouble(0.5, 1.5)));
  }

  /** Returns the sites other than {@code source} in random order. */
  List<Site> shuffleSinks(Site source) {
    return operator.shuffleList(
        operator.sites().stream().filter(site -> !site.equals(source)).toList());
  }

  List<Path> listLogFiles() throws IOException {
    List<Path> logFiles = new ArrayList<>();
    for (Site site : operator.sites()) {
      deployment.getNodes(site.name()).forEach(node -> logFiles.add(node.getLogFile()));
    }
    return logFiles;
  }

  List<String> listNodeNames(Site site) throws IOException {
    return deployment.getNodes(site.name()).stream().map(LocalNode::name).toList();
  }
}
