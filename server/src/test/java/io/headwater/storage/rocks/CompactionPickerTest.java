package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.CompactionModel.KEYS_PER_GROUP;
import static io.headwater.storage.rocks.CompactionModel.ROW_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.storage.rocks.CompactionModel.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the jobs of {@link CompactionPicker} on a {@link CompactionModel}. */
class CompactionPickerTest {
  private static final int GROUP_COUNT = 64;
  private static final int MAX_DRAIN_JOB_COUNT = 5000;

  private final CompactionModel model = new CompactionModel();
  private final Map<Integer, Row> expectedRows = new HashMap<>();
  private final List<CompactionJob> runningJobs = new ArrayList<>();
  private FamilyCompactor compactor;
  private int version;
  private long maxJobBytes;

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheNewestVersionOnTopAndNeverRunsOutOfLevels(int seed) {
    var random = new Random(seed);
    var policy =
        new CompactionPolicy(
            random.nextInt(2, 10),
            random.nextInt(2, 25),
            random.nextInt(10, 200) * (long) ROW_BYTES,
            random.nextDouble(0.1, 3),
            seed);
    compactor = new FamilyCompactor(policy);
    int groupCount = random.nextInt(1, 12);
    int keyCount = random.nextInt(10, 200);
    if (random.nextBoolean()) {
      model.ingestRows(writeRows(random, 300, groupCount, keyCount, 0));
    }
    for (int phase = 0; phase < 8; phase++) {
      // With few groups the others stay in their levels, and with many flushes the jobs lag.
      int activeGroupCount = random.nextInt(1, groupCount + 1);
      double deletionShare = random.nextInt(4) == 0 ? 0.95 : 0.1;
      int flushPercent = random.nextInt(5, 60);
      for (int step = 0; step < 250; step++) {
        if (random.nextInt(100) < flushPercent) {
          int rowCount = random.nextInt(1, 120);
          model.flushRows(writeRows(random, rowCount, activeGroupCount, keyCount, deletionShare));
          // The plan may not know the newest files.
          if (random.nextBoolean()) {
            compactor.updatePlan(model.listFiles());
          }
        } else if (random.nextInt(100) == 0) {
          runningJobs.clear();
          model.cancelJobs();
          compactor = new FamilyCompactor(policy);
          compactor.updatePlan(model.listFiles());
        } else if (random.nextInt(200) == 0 && !compactor.hasRequest()) {
          compactor.requestFullMerge();
          compactor.updatePlan(model.listFiles());
        } else if ((runningJobs.size() == 4 || !tryStartJob()) && !runningJobs.isEmpty()) {
          finishJob(random.nextInt(runningJobs.size()));
          assertThat(model.readRows().equals(expectedRows)).as("step %d", step).isTrue();
        }
      }
      if (random.nextBoolean()) {
        runAllJobs();
        assertThat(compactor.hasRequest()).isFalse();
        assertThat(model.listFiles()).noneMatch(file -> file.level() == 1);
        assertThat(listLevel0Files()).hasSizeLessThan(Math.max(3, policy.level0RunLimit() + 1));
      }
    }
    runAllJobs();
    compactor.requestFullMerge();
    runAllJobs();
    assertThat(model.readRows()).isEqualTo(expectedRows);
    assertThat(countEntries()).isEqualTo(expectedRows.size());
  }

  @Test
  void boundsTheJobsTheSpaceAndTheRewritesOfALargeFamily() {
    int flushRowCount = 200;
    long level0ByteLimit = 16L * flushRowCount * ROW_BYTES;
    compactor = new FamilyCompactor(new CompactionPolicy(8, 6, level0ByteLimit, 0.5, 1));
    var random = new Random(1);
    int keysPerGroup = 1200;
    int flushCount = 1200;
    long maxEntryCount = 0;
    for (int flush = 0; flush < flushCount; flush++) {
      model.flushRows(writeRows(random, flushRowCount, GROUP_COUNT, keysPerGroup, 0));
      runAllJobs();
      maxEntryCount = Math.max(maxEntryCount, countEntries());
      assertThat(compactor.getBacklog().pressure()).isLessThan(0.5);
    }

    assertThat(model.readRows()).isEqualTo(expectedRows);
    assertThat(maxJobBytes).isLessThan(level0ByteLimit * 5 / 4);
    assertThat(maxEntryCount).isLessThan(3L * GROUP_COUNT * keysPerGroup / 2);
    assertThat(model.getWrittenBytes()).isLessThan(7L * flushCount * flushRowCount * ROW_BYTES);
  }

  @Test
  void level0DoesNotRewriteItsNewestRunForEachFlush() {
    int flushRowCount = 20;
    int flushCount = 250;
    compactor = new FamilyCompactor(new CompactionPolicy(12, 6, 100_000L * ROW_BYTES, 0.5, 1));
    var random = new Random(1);
    model.flushRows(writeRows(random, 20_000, GROUP_COUNT, 100_000, 0));
    long initialBytes = model.getWrittenBytes();

    for (int flush = 0; flush < flushCount; flush++) {
      model.flushRows(writeRows(random, flushRowCount, GROUP_COUNT, 100_000, 0));
      runAllJobs();
    }

    assertThat(model.getWrittenBytes() - initialBytes)
        .isLessThan(3L * flushCount * flushRowCount * ROW_BYTES);
  }

  @Test
  void aSmallFamilyStaysInLevel0HoweverOftenItIsRewritten() {
    compactor = new FamilyCompactor(new CompactionPolicy(16, 6, 1000L * ROW_BYTES, 0.5, 1));
    var random = new Random(1);
    for (int flush = 0; flush < 200; flush++) {
      model.flushRows(writeRows(random, 400, GROUP_COUNT, 7, 0));
      runAllJobs();
      assertThat(model.listFiles()).allMatch(file -> file.level() == 0);
      assertThat(countEntries()).isLessThan(1000);
    }
  }

  @Test
  void aBulkLoadLeavesNoFullMergeForLaterFlushesToStart() {
    var policy = new CompactionPolicy(12, 6, 20_000L * ROW_BYTES, 0.5, 1);
    compactor = new FamilyCompactor(policy);
    var random = new Random(1);
    for (int flushCount = 1; flushCount < 60; flushCount++) {
      model.flushRows(writeRows(random, 100, GROUP_COUNT, 100_000, 0));
      runAllJobs();

      List<TableFile> files = model.listFiles();
      if (flushCount >= 10) {
        assertThat((double) TableFile.sumBytes(files.subList(0, files.size() - 1)))
            .as("the bytes of the newer runs after flushCount=%d", flushCount)
            .isLessThanOrEqualTo(policy.getSpaceRatio(-1) * files.getLast().byteCount());
      }
    }
  }

  @Test
  void aMassDeletionFreesItsSpaceWithoutFurtherFlushes() {
    compactor = new FamilyCompactor(new CompactionPolicy(16, 6, 1000L * ROW_BYTES, 0.5, 1));
    for (int seed = 0; seed < 10; seed++) {
      model.flushRows(writeRows(new Random(seed), 1000, GROUP_COUNT, 100, 0));
      runAllJobs();
    }
    for (int seed = 0; seed < 10; seed++) {
      model.flushRows(writeRows(new Random(seed), 1000, GROUP_COUNT, 100, 1));
    }
    runAllJobs();

    assertThat(model.listFiles()).isEmpty();
  }

  @Test
  void fullMergesOfEqualGroupsAndReplicasAreNotDueTogether() {
    List<TableFile> files = new ArrayList<>();
    for (int level = 30; level <= 31; level++) {
      for (int group = 0; group < GROUP_COUNT; group++) {
        long byteCount = level == 30 ? 500 : 1000;
        files.add(new TableFile(level + "-" + group, level, group, group, byteCount, 1, 0));
      }
    }

    var dueScopes =
        IntStream.of(1, 1000)
            .mapToObj(seed -> new CompactionPolicy(16, 6, 1000, 0.5, seed))
            .map(policy -> CompactionPicker.pickJobs(policy, files, _ -> false))
            .map(plan -> plan.jobs().stream().map(CompactionJob::scope).toList())
            .toList();

    assertThat(dueScopes)
        .doesNotHaveDuplicates()
        .allSatisfy(scopes -> assertThat(scopes).hasSizeBetween(16, 48));
  }

  @Test
  void movesOfEqualPartitionsAndReplicasAreNotDueTogether() {
    List<TableFile> files =
        List.of(
            new TableFile("new", 0, 0, GROUP_COUNT - 1, 800, 1, 0),
            new TableFile("old", 31, 0, 0, 100_000, 1, 0));

    long dueCount =
        IntStream.range(0, 100)
            .mapToObj(seed -> new CompactionPolicy(16, 6, 1000, 0.5, seed))
            .filter(
                policy -> !CompactionPicker.pickJobs(policy, files, _ -> false).jobs().isEmpty())
            .count();

    assertThat(dueCount).isBetween(25L, 75L);
  }

  @Test
  void aBacklogInLevel0GetsAllThreadsLongBeforeWritesAreThrottled() {
    List<TableFile> files =
        IntStream.range(0, 21)
            .mapToObj(index -> new TableFile("file-" + index, 0, 0, GROUP_COUNT - 1, 10, 1, 0))
            .toList();

    var plan =
        CompactionPicker.pickJobs(new CompactionPolicy(12, 6, 10_000, 0.5, 1), files, _ -> false);

    assertThat(plan.pressure()).isLessThan(0.6);
    assertThat(plan.jobs().getFirst().priority()).isGreaterThan(0.8);
  }

  private Map<Integer, Row> writeRows(
      Random random, int rowCount, int groupCount, int keysPerGroup, double deletionShare) {
    Map<Integer, Row> rows = new HashMap<>();
    for (int index = 0; index < rowCount; index++) {
      int key = random.nextInt(groupCount) * KEYS_PER_GROUP + random.nextInt(keysPerGroup);
      var row = new Row(++version, random.nextDouble() < deletionShare);
      rows.put(key, row);
      expectedRows.compute(key, (_, _) -> row.deleted() ? null : row);
    }
    return rows;
  }

  private boolean tryStartJob() {
    CompactionJob job = compactor.findNextJob(_ -> true);
    if (job != null) {
      compactor.startJob(job);
      model.startJob(job);
      runningJobs.add(job);
      maxJobBytes = Math.max(maxJobBytes, job.getInputBytes());
    }
    return job != null;
  }

  private void finishJob(int jobIndex) {
    CompactionJob job = runningJobs.remove(jobIndex);
    model.finishJob(job);
    compactor.finishJob(job);
    compactor.updatePlan(model.listFiles());
  }

  private void runAllJobs() {
    compactor.updatePlan(model.listFiles());
    for (int jobCount = 0; tryStartJob() || !runningJobs.isEmpty(); jobCount++) {
      assertThat(jobCount).as("jobs without a flush").isLessThan(MAX_DRAIN_JOB_COUNT);
      finishJob(0);
    }
  }

  private List<TableFile> listLevel0Files() {
    return model.listFiles().stream().filter(file -> file.level() == 0).toList();
  }

  private long countEntries() {
    return model.listFiles().stream().mapToLong(TableFile::entryCount).sum();
  }
}
