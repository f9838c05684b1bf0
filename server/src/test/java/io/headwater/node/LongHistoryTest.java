package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The history of a partition is never pruned. */
class LongHistoryTest {
  private static final int EPOCH_COUNT = 1000;

  /** Fills several log segments, because the written bytes include the zeros of each new one. */
  private static final int WRITE_COUNT = 600;

  private final TakeoverScript sites =
      new TakeoverScript(new CoreDeployment(1, List.of("a", "b"), 1, 1));

  @Test
  void logEntriesOfASinkDoNotGrowWithTheNumberOfEpochs() {
    sites.writeKeys("a", "first=1");
    long initialBytes = measureSinkLogBytes();

    // The sink misses most epochs, because each session sends the whole history.
    sites.cutSites("b");
    for (int number = 1; number < EPOCH_COUNT - 2; number++) {
      sites.deployment.awaitResult(
          sites
              .deployment
              .getOperations("a-1")
              .promoteSite(/* dryRun= */ false, /* aboveEpoch= */ number));
    }
    sites.healLinks("a");
    switchSource("a", "b");
    switchSource("b", "a");

    assertThat(sites.deployment.getStatus("a-1").epoch()).isEqualTo(EPOCH_COUNT);
    assertThat(measureSinkLogBytes()).isBetween(initialBytes / 2, initialBytes * 3 / 2);
    sites.restartSite("b");
    sites.writeKeys("a", "last=2");
    sites.waitUntilStreaming("a");
    assertThat(sites.readKeys("b", "first", "last")).containsExactly("1", "2");
  }

  private void switchSource(String source, String target) {
    sites.deployment.awaitResult(
        sites
            .deployment
            .getOperations(TakeoverScript.getNode(source))
            .switchSource(target, Duration.ofSeconds(15)));
  }

  /** Returns by how much the sink's log grows with writes that arrive one by one. */
  private long measureSinkLogBytes() {
    sites.runForSeconds(10);
    var disk = sites.deployment.hosts.get("b-1").disk;
    long startBytes = disk.getWrittenBytes();
    for (int count = 0; count < WRITE_COUNT; count++) {
      sites.writeKeys("a", "key=" + count);
      sites.runForSeconds(1);
    }
    return disk.getWrittenBytes() - startBytes;
  }
}
