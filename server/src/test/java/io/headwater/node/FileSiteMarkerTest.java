package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.NodeConfig;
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
}
