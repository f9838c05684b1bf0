package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.NodeConfig;
import io.headwater.record.Version;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.wal.HighWaterMark;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSiteMarkerTest {
  @Test
  void outlastsTheProcess(@TempDir Path directory) {
    var port = new AtomicInteger();
    var configs = new TestConfigs(List.of("a"), 1, 1, _ -> "127.0.0.1:" + port.incrementAndGet());
    var config = NodeConfig.parse(configs.formatConfig("a", "a-1"), directory.resolve("node.toml"));
    var marker = new FileSiteMarker(directory, config);
    assertThat(marker.isPresent()).isFalse();

    marker.createMarker();

    await().until(() -> new FileSiteMarker(directory, config).isPresent());
    assertThat(directory.resolve("a.a-1.joined")).isEmptyFile();

    marker.getServedIncarnations().recordIncarnation(3, 70_000, 9);
    marker.getServedIncarnations().recordIncarnation(3, 5, 7);
    marker.getServedIncarnations().recordIncarnation(3, 5, 6);

    await()
        .untilAsserted(
            () ->
                assertThat(
                        new FileSiteMarker(directory, config)
                            .getServedIncarnations()
                            .getIncarnations(3))
                    .containsExactly(70_000, 5));
    assertThat(new FileSiteMarker(directory, config).getServedIncarnations().getEpoch(3))
        .isEqualTo(7);

    marker.setRemoteSites(List.of("b", "c"));

    await()
        .until(
            () -> new FileSiteMarker(directory, config).getRemoteSites().equals(List.of("b", "c")));
  }

  @Test
  void storesTheLastPositionAndALowerBoundOfTheLog(@TempDir Path directory) {
    var port = new AtomicInteger();
    var configs = new TestConfigs(List.of("a"), 1, 1, _ -> "127.0.0.1:" + port.incrementAndGet());
    var config = NodeConfig.parse(configs.formatConfig("a", "a-1"), directory.resolve("node.toml"));
    var marker = new FileSiteMarker(directory, config);
    DurableHighWaterMark mark = marker.openLowerBound(new SimulatedHighWaterMark());
    marker.getServedIncarnations().recordPosition(3, new Version(7, 1), 0);
    marker.getServedIncarnations().recordPosition(3, new Version(7, 2), 1);
    marker.getServedIncarnations().recordRollbackGeneration(3, 8);
    for (int location = 98; location <= 100; location++) {
      mark.storeMark(new HighWaterMark.Mark(5, location));
      assertThat(marker.openLowerBound(new SimulatedHighWaterMark()).loadMark())
          .as("the stored bound when storeMark returns")
          .isEqualTo(new HighWaterMark.Mark(5, location, /* lowerBound= */ true));
    }
    assertThat(mark.loadMark()).isEqualTo(new HighWaterMark.Mark(5, 100));

    mark.closeFile();
    marker.closeFiles();

    var rebooted = new FileSiteMarker(directory, config);
    assertThat(rebooted.getServedIncarnations().getPosition(3)).isEqualTo(new Version(7, 2));
    assertThat(rebooted.getServedIncarnations().hasServedBeforeRollback(3, 8)).isFalse();
    assertThat(rebooted.getServedIncarnations().hasServedBeforeRollback(3, 9)).isTrue();
    assertThat(rebooted.openLowerBound(new SimulatedHighWaterMark()).loadMark())
        .isEqualTo(new HighWaterMark.Mark(5, 100, /* lowerBound= */ true));
  }
}
