package io.headwater.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushRotationTest {
  private record Flush(int step, int groupId) {}

  private static final LogConfig CONFIG = new LogConfig(8 << 10, 256 << 10, 1024, Duration.ZERO);
  private static final int GROUP_COUNT = 8;
  private static final int STEP_COUNT = 1000;

  @Test
  void flushesOneGroupAtATimeAndLeavesNoFlushToTheCompactor() {
    var node = new Node(0);
    node.runSteps(100, 1);

    // About 1 MB was written, 4 times the limit.
    assertThat(node.flushes).hasSizeBetween(4 * GROUP_COUNT, 6 * GROUP_COUNT);
    assertThat(node.flushes).extracting(Flush::step).doesNotHaveDuplicates();
    for (int index = 0; index < node.flushes.size(); index++) {
      assertThat(node.flushes.get(index).groupId).isEqualTo(index % GROUP_COUNT);
    }
    assertThat(node.disk.getUsedBytes()).isLessThan(CONFIG.maxLogBytes() * 9 / 8);
  }

  @Test
  void manyKeyChangesEndARotationBeforeItsBytesDo() {
    var node = new Node(0);
    node.runSteps(1, FlushRotation.CHANGES_PER_ROTATION / 100);

    int rotationCount = STEP_COUNT / 100;
    assertThat(node.flushes)
        .hasSizeBetween(rotationCount * GROUP_COUNT - 1, rotationCount * GROUP_COUNT);
  }

  @Test
  void nodesWithEqualLogsFlushOtherGroupsAtOtherTimes() {
    List<Node> nodes = IntStream.range(0, 5).mapToObj(Node::new).toList();
    nodes.forEach(node -> node.runSteps(100, 1));

    assertThat(nodes).map(node -> node.flushes.getFirst().groupId).doesNotHaveDuplicates();
    assertThat(nodes.stream().flatMap(node -> node.flushes.stream()))
        .extracting(Flush::step)
        .doesNotHaveDuplicates();
  }

  @Test
  void theCompactorFlushesOnlyTheGroupsThatBlockItsSegment() {
    var node = new Node(0);
    node.appendEntry(0, 100);
    while (node.flushes.isEmpty()) {
      node.appendEntry(1, 1000);
      node.log.openGroup(1).markFlushed(node.log.openGroup(1).getLastIndex());
      if (node.log.getLogBytes() > CONFIG.maxLogBytes() / 2) {
        node.appendEntry(2, 100);
      }
      node.log.compactLog();
    }

    assertThat(node.flushes).extracting(Flush::groupId).containsExactly(0);
  }

  private static final class Node {
    private final Simulator simulator = new Simulator(1);
    private final SimulatedDisk disk = new SimulatedDisk();
    private final List<Flush> flushes = new ArrayList<>();
    private final WriteAheadLog log;
    private final FlushRotation rotation;
    private int step;

    Node(int nodeId) {
      var process = new SimulatedProcess(simulator, "node");
      var environment =
          new LogEnvironment(
              disk,
              new SimulatedHighWaterMark(),
              process.getClock(),
              process.createScheduler(),
              process.createScheduler(),
              process.createExecutor());
      log = new WriteAheadLog(CONFIG, environment, 1);
      rotation = new FlushRotation(log, CONFIG, nodeId);
      for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
        GroupLog group = log.openGroup(groupId);
        group.setFlushRequester(
            () -> {
              flushes.add(new Flush(step, group.getGroupId()));
              group.markFlushed(group.getLastIndex());
            });
      }
    }

    /** Each step appends one entry to every group. */
    void runSteps(int payloadBytes, long changesPerStep) {
      for (step = 1; step <= STEP_COUNT; step++) {
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
          appendEntry(groupId, payloadBytes);
        }
        rotation.flushDueGroups(step * changesPerStep);
        log.compactLog();
      }
    }

    void appendEntry(int groupId, int payloadBytes) {
      GroupLog group = log.openGroup(groupId);
      group.appendEntry(new LogEntry(1, group.getLastIndex() + 1, false, new byte[payloadBytes]));
      var durable = new AtomicBoolean();
      log.runWhenDurable(() -> durable.set(true));
      log.submitWrites();
      simulator.runUntil(durable::get, Duration.ofSeconds(10));
      group.markApplied(group.getLastIndex());
    }
  }
}
