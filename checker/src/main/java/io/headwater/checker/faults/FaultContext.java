package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Polling;
import io.headwater.checker.load.Site;
import io.headwater.checker.load.StatusMonitor;
import io.headwater.checker.load.Workload;
import io.headwater.client.AdminClient;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * What all faults act on.
 *
 * @param faultDuration the mean time for which a fault lasts
 * @param timeout limits each recovery and operator command
 * @param resetPermitted whether the tombstone bound is small enough that a promotion may need a
 *     {@code sink reset}
 */
public record FaultContext(
    LocalDeployment deployment,
    List<Site> sites,
    Recorder recorder,
    Workload workload,
    StatusMonitor monitor,
    SplittableRandom random,
    Duration faultDuration,
    Duration timeout,
    boolean resetPermitted,
    Consumer<String> progressListener) {
  /** The link's normal cap, and one that makes a catch-up last for several seconds. */
  public static final double LINK_MBPS = 1000;

  static final double SLOW_LINK_MBPS = 1;

  /** Sleeps for 0.5 to 1.5 times {@code scale} times the fault duration. */
  void sleepRandomly(double scale) throws InterruptedException {
    Thread.sleep((long) (faultDuration.toMillis() * scale * random.nextDouble(0.5, 1.5)));
  }

  <T> List<T> shuffleList(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  /** Returns the sites other than {@code source} in random order. */
  List<Site> shuffleSinks(Site source) {
    return shuffleList(sites.stream().filter(site -> !site.equals(source)).toList());
  }

  List<String> listNodeNames(Site site) throws IOException {
    return deployment.getNodes(site.name()).stream().map(LocalNode::name).toList();
  }

  /** Runs an operator command at a random node of {@code site}, and repeats it while it fails. */
  JsonNode runCommand(Site site, String path, Map<String, Object> options)
      throws IOException, InterruptedException {
    var client = new AdminClient(shuffleList(site.adminAddresses()).getFirst());
    return Polling.retryUntilSuccess(
        path + " at " + site.name(), timeout, () -> client.postJson(path, options, timeout));
  }

  void awaitRecovery(Site source) throws IOException, InterruptedException {
    monitor.awaitRecovery(sites, source.name(), timeout);
  }

  void printProgress(String message) {
    progressListener.accept(message);
  }
}
