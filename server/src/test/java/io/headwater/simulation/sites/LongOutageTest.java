package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns after its peers have dropped the log entries that it missed. */
final class LongOutageTest {
  private static final int KEY_COUNT = 400;

  /** A multiple of three selects nodes without a log archive. */
  private static final long SEED = 3;

  private final AtomicLong transferredBytes = new AtomicLong();
  private final ScriptedSites sites =
      new ScriptedSites(
          SEED,
          new RunParameters(
              List.of(3, 3, 1),
              1,
              KEY_COUNT,
              500,
              RunParameters.LARGE_BOUND,
              RunParameters.LARGE_BOUND,
              Duration.ofDays(1),
              /* tinyLog= */ true));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void receivesFarLessThanAnEmptyNode(int siteIndex) {
    sites.deployment.storeDecorator = this::countTransferredBytes;
    sites.startNodes();
    sites.deployment.clients.submitBurst(sites.siteA, 0, KEY_COUNT, false);
    sites.runForSeconds(3);
    SiteNode node = sites.deployment.sites.get(siteIndex).nodes.getLast();
    overflowLog();
    node.losePower();
    sites.deleteKey(sites.siteA, sites.getKey(1));
    overflowLog();

    long outdatedNodeBytes = measureRecoveryBytes(node);
    sites.checkConvergence();
    node.killProcess();
    node.wipeData();
    long emptyNodeBytes = measureRecoveryBytes(node);

    assertThat(outdatedNodeBytes).isBetween(1L, emptyNodeBytes / 10);
  }

  private void overflowLog() {
    for (int count = 0; count < 400; count++) {
      sites.writeKey(sites.siteA, sites.getKey(0));
      sites.runForSeconds(0.03);
    }
  }

  private long measureRecoveryBytes(SiteNode node) {
    transferredBytes.set(0);
    node.startProcess();
    sites.waitUntil(
        () ->
            node.core.findPartition(0) != null
                && node.core.findPartition(0).getReplica().getRaftGroup().getStatus().current());
    return transferredBytes.get();
  }

  private PartitionStore countTransferredBytes(PartitionStore store) {
    return ObservedStores.decorate(
        PartitionStore.class,
        store,
        (methodName, arguments, proceed) -> {
          if (methodName.equals("importChunk")) {
            transferredBytes.addAndGet(((byte[]) arguments[0]).length);
          }
          return proceed.get();
        });
  }
}
