package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceMonitorTest {
  @TempDir private Path directory;
  private double containerLoad;

  @ParameterizedTest
  @CsvSource({
    "3, 60, 0, false",
    "3, 70, 0, true",
    "3, 50, 20, true",
    "32, 80, 0, false",
    "32, 90, 0, true"
  })
  void judgesOnlyTheRecentTimeOfItsOwnCpus(
      int cpuCount, int userTicks, int stealTicks, boolean expectedSaturated) throws IOException {
    ResourceMonitor monitor = createMonitor(cpuCount);
    writeCpuFile(9000, 0, 0);
    assertThat(monitor.sampleSaturation()).isTrue();

    writeCpuFile(9000 + userTicks, 100 - userTicks - stealTicks, stealTicks);

    assertThat(monitor.sampleSaturation()).isEqualTo(expectedSaturated);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "1000, 1500, false", "1000, 2500, true"})
  void judgesTheMeanDurationOfRecentDiskReads(int readCount, int millis, boolean expectedSaturated)
      throws IOException {
    ResourceMonitor monitor = createMonitor(8);
    writeDiskFile(50, 5000);
    assertThat(monitor.sampleSaturation()).isTrue();

    writeDiskFile(50 + readCount, 5000 + millis);

    assertThat(monitor.sampleSaturation()).isEqualTo(expectedSaturated);
  }

  @Test
  void usesOnlyTheContainerLoadWithoutFiles() {
    ResourceMonitor monitor = createMonitor(8);
    assertThat(monitor.sampleSaturation()).isFalse();

    containerLoad = 0.95;

    assertThat(monitor.sampleSaturation()).isTrue();
  }

  private ResourceMonitor createMonitor(int cpuCount) {
    return new ResourceMonitor(
        List.of(1),
        cpuCount,
        directory.resolve("cpu"),
        directory.resolve("disk"),
        () -> containerLoad);
  }

  private void writeCpuFile(int userTicks, int idleTicks, int stealTicks) throws IOException {
    Files.writeString(
        directory.resolve("cpu"),
        """
        cpu  1 0 0 %1$d00 0 0 0 0 0 0
        cpu0 1 0 0 %1$d00 0 0 0 0 0 0
        cpu1 %1$d 0 0 %2$d 0 0 0 %3$d 0 0
        ctxt 12345
        """
            .formatted(userTicks, idleTicks, stealTicks));
  }

  private void writeDiskFile(int readCount, int readMillis) throws IOException {
    Files.writeString(
        directory.resolve("disk"),
        "  %d    7 119 %d 26 15 13 99999        0  13  44\n".formatted(readCount, readMillis));
  }
}
