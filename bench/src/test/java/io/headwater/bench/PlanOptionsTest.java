package io.headwater.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.RunRecording.SearchStep;
import io.headwater.runtime.CpuAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class PlanOptionsTest {
  private static final Machine LARGE_MACHINE = new Machine(32, 128L << 30);
  private static final Machine SMALL_MACHINE = new Machine(2, 8L << 30);

  @Test
  void fullProfileIsOneTwentiethOfTheTargetScale() {
    BenchmarkPlan plan = createPlan(LARGE_MACHINE, "--profile=full");
    assertThat(plan.load().writesPerSecond()).isEqualTo(15_000);
    assertThat(plan.load().readsPerSecond()).isEqualTo(75_000);
    assertThat(plan.cluster().linkMbps()).isCloseTo(47, within(0.1));
    assertThat(plan.workload().concurrentPlayerCount()).isEqualTo(150_000);
    assertThat(plan.workload().meanWritesPerSession()).isEqualTo(15_000 * 1800 / 150_000.0);
    assertThat(plan.countWorkloadKeys()).isEqualTo(2_000_000);
    assertThat(plan.schedule().cutSeconds()).isEqualTo(1200);
  }

  @Test
  void sliceProfileIsOneNodeOfFortyWithAFifthOfItsDataAsMemory() {
    BenchmarkPlan plan = createPlan(LARGE_MACHINE, "--profile=slice");
    assertThat(plan.cluster().nodeCount()).isOne();
    assertThat(plan.load().writesPerSecond()).isEqualTo(7500);
    assertThat(plan.cluster().linkMbps()).isCloseTo(23.5, within(0.1));
    assertThat(plan.workload().concurrentPlayerCount()).isEqualTo(75_000);
    assertThat(plan.countWorkloadKeys() + plan.fillerKeyCount()).isEqualTo(50_000_000);
    assertThat(plan.cluster().pageCacheLimited()).isTrue();
    assertThat(plan.cluster().nodeMemoryBytes()).isBetween(2L << 30, plan.estimateDataBytes() / 5);
  }

  @Test
  void copySetProfileGivesFiveNodesTheTargetLoadPerNode() {
    BenchmarkPlan plan = createPlan(new Machine(256, 1L << 40), "--profile=copy-set");
    assertThat(plan.profile()).isEqualTo("copy-set");
    assertThat(plan.cluster().nodeCount()).isEqualTo(5);
    assertThat(plan.load().writesPerSecond()).isEqualTo(37_500);
    assertThat(plan.load().readsPerSecond()).isEqualTo(187_500);
    assertThat(plan.cluster().linkMbps()).isCloseTo(118, within(0.5));
    assertThat(plan.workload().concurrentPlayerCount()).isEqualTo(375_000);
    assertThat(plan.countWorkloadKeys()).isEqualTo(8_000_000);
    assertThat(plan.cluster().queueMaxBytes()).isEqualTo(10L << 30);
    assertThat(plan.cluster().pageCacheLimited()).isTrue();
    assertThat(plan.cluster().nodeMemoryBytes()).isBetween(2L << 30, plan.estimateDataBytes() / 5);
  }

  @Test
  void sparseWorkloadHasFourTimesThePlayersAndTheSamePlayTime() {
    BenchmarkPlan plan = createPlan(LARGE_MACHINE, "--profile=full --workload=sparse");
    assertThat(plan.workload().concurrentPlayerCount()).isEqualTo(600_000);
    assertThat(plan.workload().meanWritesPerSession()).isEqualTo(15_000 * 1800 / 600_000.0);
    assertThat(plan.workload().playerCount()).isEqualTo(3 * 600_000);
  }

  @Test
  void quickProfileScalesTheLinkAndTheSessionsWithTheMachine() {
    BenchmarkPlan plan = createPlan(SMALL_MACHINE, "--profile=quick");
    assertThat(plan.load().writesPerSecond()).isEqualTo(600);
    assertThat(plan.cluster().linkMbps()).isCloseTo(941 / 500.0, within(0.001));
    assertThat(plan.workload().concurrentPlayerCount()).isEqualTo(600);
    assertThat(9 * plan.cluster().nodeMemoryBytes()).isLessThan(SMALL_MACHINE.memoryBytes());
  }

  @Test
  void overflowRecoveryBoundsTheQueueUnlessItIsSet() {
    BenchmarkPlan plan = createPlan(LARGE_MACHINE, "--recovery=overflow");
    assertThat(plan.cluster().queueMaxBytes()).isLessThan(15_000L * 120 * 170 / 20);
    assertThat(plan.schedule().restartDuringCut()).isTrue();
    plan = createPlan(LARGE_MACHINE, "--recovery=overflow --set=replication.queue_max_bytes=1MiB");
    assertThat(plan.cluster().queueMaxBytes()).isEqualTo(1 << 20);
  }

  @ParameterizedTest
  @CsvSource({
    "--write-rate=0,--write-rate is 0",
    "--cut=20,--cut",
    "--filler-keys=-1,--filler-keys is -1",
    "--keys=1000,--players",
    "--workload=sparse --keys=400000,--players",
    "--sites=1,--sites is 1",
    "--outage=paused-sink --sites=2,--sites (with --outage paused-sink) is 2",
    "--outage=second-cut --mode=steady,--outage requires --mode cut",
    "--outage=second-cut --recovery=overflow,--no-restarts",
    "--fault=kill,--fault requires --mode steady",
    "--hot-key=30 --threads=4,--hot-key",
    "--slot-ranges=3 --threads=6,--slot-ranges is 3",
    "--slot-ranges=4 --threads=6,divides the 6 generator threads",
    "--link-mbps=-1,--link-mbps",
    "--mode=search --processes=2,--processes is 2"
  })
  void rejectsInvalidOptions(String arguments, String expectedMessage) {
    assertThatThrownBy(() -> createPlan(LARGE_MACHINE, arguments))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 15_000, 70_000})
  void searchConvergesOnTheCapacity(int capacity) {
    List<SearchStep> steps = new ArrayList<>();
    int highestRate = 0;
    for (OptionalInt next = RateSearch.selectNextRate(15_000, steps);
        next.isPresent();
        next = RateSearch.selectNextRate(15_000, steps)) {
      int rate = next.getAsInt();
      steps.add(new SearchStep(rate, new Interval(0, 1), 0, 0, rate > capacity ? "lag" : null));
      highestRate = rate > capacity ? highestRate : Math.max(highestRate, rate);
    }
    assertThat(highestRate).isBetween((int) (capacity / 1.1), capacity);
  }

  @Test
  void pinsNodesOnlyWhereTheyFit() {
    BenchmarkPlan plan = createPlan(LARGE_MACHINE, "--profile=full");
    List<Integer> cpus = IntStream.range(100, 132).boxed().toList();
    CpuLayout layout = CpuLayout.createLayout(plan, 4, cpus);

    assertThat(layout.nodes()).hasSize(9);
    assertThat(layout.nodes().get(2))
        .isEqualTo(new CpuAssignment(List.of(108), List.of(109, 110, 111)));
    assertThat(layout.nodes().get(8))
        .isEqualTo(new CpuAssignment(List.of(117), cpus.subList(21, 31)));
    assertThat(layout.generator().requestCpus()).containsExactly(118, 119, 120);
    assertThat(CpuLayout.createLayout(plan, 0, cpus)).isNull();
    assertThat(layout.createSettings(3)).containsEntry("site-c-3:node.request_cpus", "[117]");
    assertThatThrownBy(() -> CpuLayout.createLayout(plan, 6, cpus))
        .hasMessageContaining("--source-cpus is 6")
        .hasMessageContaining("the 5 that fit");
  }

  private static BenchmarkPlan createPlan(Machine machine, String arguments) {
    var options = new PlanOptions();
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(arguments.split(" ", -1));
    return options.createPlan(options.getProfileName(), machine);
  }
}
