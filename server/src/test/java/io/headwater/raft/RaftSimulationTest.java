package io.headwater.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random faults. Select other seeds with {@code -Draft.firstSeed=N -Draft.seedCount=M}. */
class RaftSimulationTest {
  @Test
  void keepsOneHistoryAndConvergesUnderRandomFaults() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    runSeeds(LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 300)));
  }

  @Test
  void keepsOneHistoryWhenNodesReturnToFormerHosts() {
    runSeeds(LongStream.range(0, 300).map(index -> RandomFaultRun.FIRST_HOST_CHANGE_SEED + index));
  }

  @Test
  void keepsOneHistoryWithJointConsensus() {
    runSeeds(LongStream.range(0, 300).map(index -> RandomFaultRun.FIRST_JOINT_SEED + index));
  }

  @Test
  void passesSeedsThatOnceFailed() {
    // A follower whose state machine was ahead of its log refused the entries that it waited for.
    runSeeds(LongStream.of(151, 365, 1247, 2156, 2703));
  }

  @Test
  void replaysSeedExactly() {
    assertEquals(new RandomFaultRun(7).run(), new RandomFaultRun(7).run());
  }

  private static void runSeeds(LongStream seeds) {
    List<AssertionError> failures =
        seeds.parallel().mapToObj(RaftSimulationTest::runSeed).filter(Objects::nonNull).toList();
    if (!failures.isEmpty()) {
      var summary = new AssertionError(failures.size() + " seeds failed", failures.getFirst());
      failures.stream().skip(1).limit(10).forEach(summary::addSuppressed);
      throw summary;
    }
  }

  private static AssertionError runSeed(long seed) {
    try {
      new RandomFaultRun(seed).run();
      return null;
    } catch (AssertionError | RuntimeException failure) {
      return new AssertionError(
          "replay with -Draft.firstSeed=%d -Draft.seedCount=1: %s"
              .formatted(seed, failure.getMessage()),
          failure);
    }
  }
}
