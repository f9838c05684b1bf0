package io.headwater.storage.rocks;

import io.headwater.record.Key;
import io.headwater.storage.rocks.CompactionJob.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Chooses the compactions of a tiered family as a pure function of its live files, so a restart
 * needs no state (journal/decisions/tiered-compaction.md).
 *
 * <p>Level 0 is a stack of sorted runs, one file each. When it is large enough, its oldest files
 * move to the level above all others, where RocksDB writes a separate file per slot group. So each
 * slot group has a stack of its own, with one run per level, and no job grows with the family.
 *
 * <p>A job merges adjacent runs of one stack, and its output stays above all older runs. So the
 * first version of a row that a lookup finds is the newest.
 */
final class CompactionPicker {
  /**
   * The due jobs of a family, at most one per scope.
   *
   * @param pressure see {@link CompactionBacklog#pressure}
   */
  record Plan(List<CompactionJob> jobs, double pressure) {
    static final Plan EMPTY = new Plan(List.of(), 0);
  }

  /** The sorted runs of one scope, from newest to oldest. */
  private record RunStack(Scope scope, List<List<TableFile>> runs) {
    List<TableFile> listFiles(int runCount) {
      return runs.stream().limit(runCount).flatMap(List::stream).toList();
    }

    long[] getRunSizes() {
      return runs.stream().mapToLong(TableFile::sumBytes).toArray();
    }

    /** Returns {@link #LEVEL_COUNT} if {@code runIndex} follows the oldest run. */
    int getLevel(int runIndex) {
      return runIndex < runs.size() ? runs.get(runIndex).getFirst().level() : LEVEL_COUNT;
    }
  }

  static final int LEVEL_COUNT = 32;

  /** The number of files in level 0 at which the pressure is 1. */
  static final int THROTTLE_LEVEL0_RUN_COUNT = 36;

  /** With more files in level 0, the scheduler adds threads. */
  private static final int ROUTINE_LEVEL0_RUN_COUNT = 13;

  /** The number of a slot group's runs at which the pressure is 1. */
  private static final int THROTTLE_GROUP_RUN_COUNT = 12;

  /** The multiple of {@link CompactionPolicy#level0ByteLimit} at which the pressure is 1. */
  private static final int THROTTLE_LEVEL0_SIZE_FACTOR = 3;

  /** Once level 1 is in use, all levels above this one are emptied. */
  private static final int RESET_LEVEL = LEVEL_COUNT / 2;

  /** A request means that disk space is low, so its jobs must not take all threads. */
  private static final double REQUESTED_PRIORITY = CompactionScheduler.ROUTINE_PRIORITY;

  /** From this fraction of its limit, level 0 is fully merged as soon as its space requires it. */
  private static final int EAGER_MERGE_SIZE_DIVISOR = 32;

  private static final long MIN_DELETIONS_PER_FILE = 100;

  /** Bounds the rows that are rewritten per deletion. */
  private static final int MAX_ENTRIES_PER_DELETION = 4;

  private final CompactionPolicy policy;
  private final List<TableFile> files;
  private final Predicate<Scope> isRequested;
  private final List<TableFile> level0Files;
  private final long groupBytes;
  private final List<RunStack> groupStacks;

  /** The first level below 0 that has a file, or {@link #LEVEL_COUNT}. */
  private final int topLevel;

  private CompactionPicker(
      CompactionPolicy policy, List<TableFile> files, Predicate<Scope> isRequested) {
    this.policy = policy;
    this.files = files;
    this.isRequested = isRequested;
    level0Files = files.stream().filter(file -> file.level() == 0).toList();
    List<TableFile> groupFiles = files.subList(level0Files.size(), files.size());
    groupBytes = TableFile.sumBytes(groupFiles);
    groupStacks = buildGroupStacks(groupFiles);
    topLevel = groupFiles.isEmpty() ? LEVEL_COUNT : groupFiles.getFirst().level();
  }

  /**
   * Returns the due jobs. Each stays valid while jobs of other scopes run or complete, and while
   * flushes add files.
   *
   * @param files in the order of {@link TableFile#listFiles}
   * @param isRequested selects the scopes that need a {@link CompactionJob#full} job in any case
   */
  static Plan pickJobs(
      CompactionPolicy policy, List<TableFile> files, Predicate<Scope> isRequested) {
    return new CompactionPicker(policy, files, isRequested).createPlan();
  }

  private Plan createPlan() {
    List<CompactionJob> jobs = new ArrayList<>();
    double pressure = computeLevel0Pressure();
    if (!level0Files.isEmpty()) {
      addLevel0Job(jobs);
    }
    // Level 1 is emptied last, because it shows that the reset is unfinished.
    boolean resetsLevel1 =
        groupStacks.stream()
            .noneMatch(stack -> stack.getLevel(0) > 1 && stack.getLevel(0) < RESET_LEVEL);
    for (RunStack stack : groupStacks) {
      addGroupJob(jobs, stack, topLevel == 1 && (resetsLevel1 || stack.getLevel(0) > 1));
      pressure = Math.max(pressure, computeGroupPressure(stack));
    }
    return new Plan(jobs, pressure);
  }

  private void addLevel0Job(List<CompactionJob> jobs) {
    long[] runSizes = level0Files.stream().mapToLong(TableFile::byteCount).toArray();
    long level0Bytes = TableFile.sumBytes(level0Files);
    long byteLimit = policy.level0ByteLimit();
    boolean hasGroups = !groupStacks.isEmpty();
    // A move writes a file per slot group, which a few deletions in a shrunken family do not repay.
    int outputFileCount = hasGroups && groupBytes < byteLimit / 16 ? Key.SLOT_GROUP_COUNT : 1;
    boolean reclaimsSpace =
        isRequested.test(Scope.LEVEL_0)
            || (sumDeletions(level0Files) >= MIN_DELETIONS_PER_FILE * outputFileCount
                && isSparse(files));
    // Only the oldest run shows how much of level 0 is live.
    boolean isSmall = groupBytes + runSizes[runSizes.length - 1] < byteLimit / 2;
    // The ratios of the slot groups do not cover level 0, so it must be small beside them.
    long moveBytes =
        hasGroups
            ? Math.clamp(
                (long) (groupBytes * policy.meanSpaceRatio() / 2), byteLimit / 4, byteLimit)
            : byteLimit;
    boolean needsMove =
        (reclaimsSpace && hasGroups)
            || (!isSmall && level0Bytes >= policy.varyMoveBytes(moveBytes));
    if (needsMove && topLevel > 1) {
      int fileCount = countFilesUpToLimit(level0Files.reversed());
      List<TableFile> oldestFiles =
          level0Files.subList(runSizes.length - fileCount, runSizes.length);
      jobs.add(createLevel0Job(oldestFiles, topLevel - 1, /* bottommost= */ !hasGroups));
      return;
    }
    boolean hasRunLimit = runSizes.length >= policy.level0RunLimit();
    int maxRunCount = countFilesUpToLimit(level0Files);
    // If a large merge waited for the run limit, all partitions would start it in the first minute
    // of traffic after a bulk load.
    boolean checksSpace = hasRunLimit || level0Bytes >= byteLimit / EAGER_MERGE_SIZE_DIVISOR;
    int runCount = 0;
    if ((reclaimsSpace && !needsMove)
        || (isSmall && level0Bytes >= byteLimit)
        || (checksSpace && (isSmall || !hasGroups) && exceedsSpaceRatio(runSizes, Scope.LEVEL_0))) {
      runCount = runSizes.length;
    } else if (hasRunLimit && maxRunCount > 1) {
      runCount = findCheapestMerge(runSizes, maxRunCount);
    }
    if (runCount > 0) {
      boolean bottommost = !hasGroups && runCount == runSizes.length;
      jobs.add(createLevel0Job(level0Files.subList(0, runCount), 0, bottommost));
    }
  }

  private CompactionJob createLevel0Job(
      List<TableFile> inputs, int outputLevel, boolean bottommost) {
    boolean full = inputs.size() == level0Files.size() && (outputLevel > 0 || bottommost);
    double priority =
        Math.max(computeLevel0Priority(), isRequested.test(Scope.LEVEL_0) ? REQUESTED_PRIORITY : 0);
    return new CompactionJob(Scope.LEVEL_0, inputs, outputLevel, full, bottommost, priority);
  }

  private void addGroupJob(List<CompactionJob> jobs, RunStack stack, boolean resetsLevels) {
    long[] runSizes = stack.getRunSizes();
    double priority = computeGroupPressure(stack);
    int runCount = 0;
    if (isRequested.test(stack.scope)) {
      runCount = runSizes.length;
      priority = Math.max(priority, REQUESTED_PRIORITY);
    } else if (exceedsSpaceRatio(runSizes, stack.scope)
        || isSparse(stack.listFiles(runSizes.length))) {
      runCount = runSizes.length;
    } else if (runSizes.length >= policy.groupRunLimit()) {
      runCount = findCheapestMerge(runSizes, runSizes.length);
    }
    if (resetsLevels && stack.getLevel(0) < RESET_LEVEL) {
      while (stack.getLevel(runCount) <= RESET_LEVEL) {
        runCount++;
      }
      // Level 0 waits for this job.
      priority = Math.max(priority, computeLevel0Priority());
    }
    if (runCount > 0) {
      boolean full = runCount == runSizes.length;
      int outputLevel = stack.getLevel(runCount) - 1;
      jobs.add(
          new CompactionJob(
              stack.scope, stack.listFiles(runCount), outputLevel, full, full, priority));
    }
  }

  private double computeLevel0Pressure() {
    return Math.max(
        (double) level0Files.size() / THROTTLE_LEVEL0_RUN_COUNT,
        (double) TableFile.sumBytes(level0Files)
            / (THROTTLE_LEVEL0_SIZE_FACTOR * policy.level0ByteLimit()));
  }

  /** Each further file slows every uncached read, which then leaves less CPU time for its merge. */
  private double computeLevel0Priority() {
    return Math.max(
        computeLevel0Pressure(),
        CompactionScheduler.ROUTINE_PRIORITY * level0Files.size() / ROUTINE_LEVEL0_RUN_COUNT);
  }

  private static double computeGroupPressure(RunStack stack) {
    return (double) stack.runs.size() / THROTTLE_GROUP_RUN_COUNT;
  }

  /** Returns the length of the shortest prefix that reaches the limit of bytes, or that of all. */
  private int countFilesUpToLimit(List<TableFile> orderedFiles) {
    int fileCount = 0;
    for (long byteCount = 0;
        fileCount < orderedFiles.size() && byteCount < policy.level0ByteLimit();
        fileCount++) {
      byteCount += orderedFiles.get(fileCount).byteCount();
    }
    return fileCount;
  }

  private boolean exceedsSpaceRatio(long[] runSizes, Scope scope) {
    long newerBytes = 0;
    for (int index = 0; index < runSizes.length - 1; index++) {
      newerBytes += runSizes[index];
    }
    return newerBytes > policy.getSpaceRatio(scope.firstGroup()) * runSizes[runSizes.length - 1];
  }

  /**
   * Returns the number of newest runs whose merge writes the fewest bytes per later run that it
   * makes room for. Eliminating n runs admits about n * n / 2 before its output is rewritten.
   */
  private static int findCheapestMerge(long[] runSizes, int maxRunCount) {
    int bestRunCount = 0;
    double bestCost = Double.POSITIVE_INFINITY;
    long byteCount = runSizes[0];
    for (int runCount = 2; runCount <= maxRunCount; runCount++) {
      byteCount += runSizes[runCount - 1];
      double cost = (double) byteCount / ((runCount - 1) * (runCount - 1));
      if (cost <= bestCost) {
        bestCost = cost;
        bestRunCount = runCount;
      }
    }
    return bestRunCount;
  }

  /** The other rules wait for further flushes, which may never come after a mass deletion. */
  private static boolean isSparse(List<TableFile> files) {
    return MAX_ENTRIES_PER_DELETION * sumDeletions(files)
        > files.stream().mapToLong(TableFile::entryCount).sum();
  }

  private static long sumDeletions(List<TableFile> files) {
    return files.stream().mapToLong(TableFile::deletionCount).sum();
  }

  /** An ingested file can span slot groups, which then share a stack until its next full merge. */
  private static List<RunStack> buildGroupStacks(List<TableFile> groupFiles) {
    List<TableFile> sortedFiles =
        groupFiles.stream().sorted(Comparator.comparingInt(TableFile::firstGroup)).toList();
    List<RunStack> stacks = new ArrayList<>();
    for (int startIndex = 0, endIndex = 0; startIndex < sortedFiles.size(); startIndex = endIndex) {
      int firstGroup = sortedFiles.get(startIndex).firstGroup();
      int lastGroup = firstGroup;
      while (endIndex < sortedFiles.size() && sortedFiles.get(endIndex).firstGroup() <= lastGroup) {
        lastGroup = Math.max(lastGroup, sortedFiles.get(endIndex++).lastGroup());
      }
      var filesByLevel =
          sortedFiles.subList(startIndex, endIndex).stream()
              .collect(Collectors.groupingBy(TableFile::level, TreeMap::new, Collectors.toList()));
      stacks.add(
          new RunStack(new Scope(firstGroup, lastGroup), List.copyOf(filesByLevel.values())));
    }
    return stacks;
  }
}
