package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Writes a new key every 20 ms through the running nodes of a site, and remembers the outcomes. */
final class BackgroundWrites {
  private final CoreDeployment deployment;
  private final String site;
  private final Map<String, CompletableFuture<Failure>> writes = new LinkedHashMap<>();
  private boolean stopped;

  BackgroundWrites(CoreDeployment deployment, String site) {
    this.deployment = deployment;
    this.site = site;
    writeNextKey();
  }

  long countFailures(Failure failure) {
    return writes.values().stream()
        .filter(write -> write.isDone() && write.join() == failure)
        .count();
  }

  /** Stops writing, and asserts that the sites of {@code nodes} have every acknowledged write. */
  void assertAllKept(String... nodes) {
    stopped = true;
    deployment.simulator.runFor(Duration.ofSeconds(3));
    deployment.waitUntilStreaming(nodes[0]);
    List<String> keys =
        writes.keySet().stream()
            .filter(key -> writes.get(key).isDone() && writes.get(key).join() == null)
            .toList();
    for (String node : nodes) {
      assertThat(keys).isNotEmpty().allMatch(key -> deployment.hasKey(node, key));
    }
  }

  private void writeNextKey() {
    if (stopped) {
      return;
    }
    List<String> nodes =
        deployment.hosts.keySet().stream()
            .filter(
                name ->
                    name.startsWith(site + "-") && !deployment.hosts.get(name).process.isCrashed())
            .toList();
    if (!nodes.isEmpty()) {
      String key = "key:" + writes.size();
      writes.put(key, deployment.submitWrite(nodes.get(writes.size() % nodes.size()), key));
    }
    deployment.simulator.schedule(Duration.ofMillis(20), this::writeNextKey);
  }
}
