package io.headwater.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.config.NodeConfig;
import io.headwater.local.emulator.Route;
import io.headwater.runtime.CpuAssignment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentConfigTest {
  private static final Path DIRECTORY = Path.of("/deployments/with \"quotes\" and spaces");

  @Test
  void assignsDistinctPortsWithinTheRangeToThreeSitesOfFortyNodes() {
    var layout = new DeploymentLayout(3, 40, 7000);
    List<Integer> ports = new ArrayList<>(List.of(layout.getControlPort()));
    layout.getRoutes(DIRECTORY).stream().map(Route::listenPort).forEach(ports::add);
    for (LocalNode node : layout.getNodes(DIRECTORY)) {
      IntStream.rangeClosed(node.clientPort(), node.getLinkPort()).forEach(ports::add);
    }

    assertThat(ports).hasSize(721).doesNotHaveDuplicates().allMatch(p -> p >= 7000 && p < 8000);
    assertThatThrownBy(() -> new DeploymentLayout(3, 56, 7000)).hasMessageContaining("nodes=56");
    assertThatThrownBy(() -> new DeploymentLayout(3, 3, 65500)).hasMessageContaining("base-port");
  }

  @Test
  void loadsTheSettingsThatAnEarlierReleaseSaved(@TempDir Path directory) throws IOException {
    try (var file = getClass().getResourceAsStream("deployment-0.3.0.json")) {
      Files.copy(file, DeploymentSettings.getFile(directory));
    }

    assertThat(DeploymentSettings.load(directory).layout())
        .isEqualTo(new DeploymentLayout(1, 1, 22800));
  }

  @Test
  void leavesStorageNoMemoryThatTheHeapMayNeed() {
    NodeConfig config = createConfig(new DeploymentOptions(), 30, 2);

    long runtimeBytes = (320L << 20) + config.node().memoryBytes() / 16;
    assertThat(config.computeStorageBytes() + config.computeHeapLimitBytes() + runtimeBytes)
        .isEqualTo(config.node().memoryBytes());
  }

  @Test
  void boundsTheFreeMemoryOfAllAllocatorArenas() {
    for (String memory : List.of("4GiB", "9GiB", "64GiB")) {
      NodeConfig config = createConfig(new DeploymentOptions().setNodeMemory(memory), 512, 32);

      Map<String, Long> tunables =
          Arrays.stream(NodeJvmOptions.createEnvironment(config).get("GLIBC_TUNABLES").split(":"))
              .map(tunable -> tunable.replace("glibc.malloc.", "").split("="))
              .collect(Collectors.toMap(pair -> pair[0], pair -> Long.parseLong(pair[1])));

      assertThat(tunables).containsKey("arena_max");
      assertThat(tunables.get("top_pad")).isLessThan(tunables.get("trim_threshold"));
      assertThat(tunables.get("arena_max") * tunables.get("trim_threshold"))
          .isBetween(1L, config.node().memoryBytes() / 32);
    }
  }

  @Test
  void givesANodeOfALargeSiteTheHeapOfItsCopySet() {
    var options = new DeploymentOptions().setNodeCount(40).setNodeMemory("3GiB");
    NodeConfig config = createConfig(options, 512, 32);

    assertThat(config.computeHeapLimitBytes()).isEqualTo(1280L << 20);
    assertThat(config.computeStorageBytes()).isEqualTo(1280L << 20);
  }

  @Test
  void givesTheCollectorTheHeapsWholeShareUpToTwoGiB() {
    NodeConfig smallConfig = createConfig(new DeploymentOptions().setNodeMemory("3GiB"), 512, 32);
    NodeConfig largeConfig = createConfig(new DeploymentOptions().setNodeMemory("40GiB"), 512, 32);

    assertThat(NodeJvmOptions.createOptions(smallConfig))
        .contains("-Xmx1024m", "-Xms1024m", "-XX:SoftMaxHeapSize=1024m");
    assertThat(NodeJvmOptions.createOptions(largeConfig))
        .contains("-Xmx13653m", "-Xms2048m", "-XX:SoftMaxHeapSize=8192m");
  }

  @Test
  void sizesNineNodesForTwoCoresAnd24GiB() {
    NodeConfig config = createConfig(new DeploymentOptions(), 24, 2);

    assertThat(config.node().memoryBytes()).isEqualTo(1365L << 20);
    assertThat(config.node().dataDirectory()).isEqualTo(DIRECTORY.resolve("site-a-1/data"));
    assertThat(config.cluster().partitionCount()).isEqualTo(24);
    assertThat(NodeJvmOptions.createOptions(config))
        .contains("-Xmx832m", "-XX:SoftMaxHeapSize=273m", "-XX:ActiveProcessorCount=1");
  }

  @Test
  void givesEachNodeItsRequiredMemoryOnASmallMachine() {
    NodeConfig config = createConfig(new DeploymentOptions(), 6, 2);

    assertThat(config.node().memoryBytes()).isEqualTo(576L << 20);
  }

  @Test
  void limitsPartitionsAndRefusesMoreNodesThanFitInMemory() {
    var options = new DeploymentOptions().setNodeCount(40);

    assertThat(createConfig(options, 128, 32).cluster().partitionCount()).isEqualTo(256);
    assertThatThrownBy(() -> createConfig(options, 24, 2)).hasMessageContaining("120 nodes");
  }

  @Test
  void infersTheTypeOfOverrides() {
    var options =
        new DeploymentOptions()
            .setNodeMemory("3GiB")
            .setConfig("cluster.partition_count", "5")
            .setConfig("replication.link_max_mbps", "0.5")
            .setConfig("replication.fullsync_interval", "\"2s\"");

    NodeConfig config = createConfig(options, 24, 2);

    assertThat(config.node().memoryBytes()).isEqualTo(3L << 30);
    assertThat(config.cluster().partitionCount()).isEqualTo(5);
    assertThat(config.replication().linkMaxMbps()).isEqualTo(0.5);
    assertThat(config.replication().fullsyncInterval()).isEqualTo(Duration.ofSeconds(2));
    assertThatThrownBy(() -> createConfig(options.setConfig("node.name", "x"), 24, 2))
        .hasMessageContaining("node.name");
  }

  @Test
  void keepsSavedSettingsThatOptionsDoNotOverride(@TempDir Path directory) throws IOException {
    DeploymentSettings saved =
        new DeploymentOptions()
            .setBasePort(9000)
            .setLinkMbps(47.0)
            .setLinkCut(true)
            .setNodeMemory("1GiB")
            .resolveSettings(null);
    saved.save(directory);

    assertThat(new DeploymentOptions().resolveSettings(DeploymentSettings.load(directory)))
        .isEqualTo(saved);
    assertThatThrownBy(() -> new DeploymentOptions().setNodeCount(5).resolveSettings(saved))
        .hasMessageContaining("--nodes 3");
  }

  @Test
  void reservesDisjointPortRanges() throws IOException {
    try (var first = PortReservation.reservePorts(55);
        var second = PortReservation.reservePorts(55)) {
      assertThat(Math.abs(first.getBasePort() - second.getBasePort())).isGreaterThanOrEqualTo(55);
    }
  }

  @Test
  void appliesAnOverrideOnlyToTheNodeThatItNames() {
    var options =
        new DeploymentOptions().setConfig("node.cores", "5").setConfig("site-a-2:node.cores", "6");
    assertThat(createConfig(options, 24, 2).node().cores()).isEqualTo(5);
    options.setConfig("site-a-1:node.cores", "7");
    assertThat(createConfig(options, 24, 2).node().cores()).isEqualTo(7);
    options.setConfig("site-x-1:node.cores", "7");
    assertThatThrownBy(() -> createConfig(options, 24, 2))
        .hasMessageContaining("site-x-1:node.cores");
  }

  @Test
  void requiresBothCpuListsOrNeither() {
    var cpus = new CpuAssignment(List.of(3), List.of(0, 1));
    assertThat(createConfig(new DeploymentOptions(), 24, 2).node().cpus()).isNull();
    var pinned =
        new DeploymentOptions()
            .setConfig("node.request_cpus", "[3]")
            .setConfig("node.worker_cpus", "[0, 1]");
    assertThat(createConfig(pinned, 24, 2).node().cpus()).isEqualTo(cpus);
    var options = new DeploymentOptions().setConfig("node.request_cpus", "[0]");
    assertThatThrownBy(() -> createConfig(options, 24, 2))
        .hasMessageContaining("node.worker_cpus is missing");
    options.setConfig("node.worker_cpus", "[1, -1]");
    assertThatThrownBy(() -> createConfig(options, 24, 2))
        .hasMessageContaining("node.worker_cpus = [1,-1]");
  }

  private static NodeConfig createConfig(DeploymentOptions options, long memoryGiB, int cores) {
    DeploymentSettings settings = options.resolveSettings(null);
    LocalNode node = settings.layout().getNodes(DIRECTORY).getFirst();
    var writer = new NodeConfigWriter(DIRECTORY, settings, memoryGiB << 30, cores);
    return NodeConfig.parse(writer.formatConfig(node), node.getConfigFile());
  }
}
