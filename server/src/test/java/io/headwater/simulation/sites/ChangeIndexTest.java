package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fullsync finds the keys that changed in a cut without a scan of the stored ones. */
final class ChangeIndexTest {
  private int scanCount;
  private long indexRowCount;

  @Test
  void findsChangedKeysAfterAnOverflowAndARestartOfTheSource() {
    var sites =
        new ScriptedSites(
            1, RunParameters.createDefault(1, 1, 206).withBounds(1024, RunParameters.LARGE_BOUND));
    sites.deployment.storeDecorator = this::observeStore;
    sites.startNodes();
    IntStream.range(0, 150).forEach(index -> sites.writeKey(sites.siteA, sites.getKey(index)));
    sites.runForSeconds(5);
    sites.isolateSite(sites.siteB);
    IntStream.range(0, 20).forEach(index -> sites.deleteKey(sites.siteA, sites.getKey(index)));
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();
    IntStream.range(100, 200).forEach(index -> sites.writeKey(sites.siteA, sites.getKey(index)));
    assertThat(indexRowCount).isPositive();

    scanCount = 0;
    sites.deployment.reconnectSite(sites.siteB);
    sites.runForSeconds(10);

    assertThat(sites.getLog(sites.siteB).isStreaming()).isTrue();
    assertThat(scanCount).isZero();
    assertThat(indexRowCount).isZero();
    sites.checkConvergence();
  }

  private PartitionStore observeStore(PartitionStore store) {
    return ObservedStores.decorate(
        PartitionStore.class,
        store,
        (_, _, proceed) -> {
          Object result = proceed.get();
          if (result instanceof StoreBatch batch) {
            return ObservedStores.decorate(StoreBatch.class, batch, this::countCall);
          }
          return result instanceof PartitionSnapshot snapshot
              ? ObservedStores.decorate(PartitionSnapshot.class, snapshot, this::countCall)
              : result;
        });
  }

  private Object countCall(String methodName, Object[] arguments, Supplier<Object> proceed) {
    if (methodName.equals("scanMetadata")) {
      scanCount++;
    } else if (arguments != null
        && arguments[0] == Table.CHANGE_INDEX
        && !methodName.equals("scanTable")) {
      indexRowCount = methodName.equals("putRow") ? indexRowCount + 1 : 0;
    }
    return proceed.get();
  }
}
