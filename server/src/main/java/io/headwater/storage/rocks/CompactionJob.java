package io.headwater.storage.rocks;

import java.util.List;

/**
 * One call of RocksDB's {@code compactFiles}.
 *
 * @param scope the part of the family that the job reads. Jobs with disjoint scopes can run
 *     concurrently.
 * @param full whether {@code inputs} has all files of {@code scope}
 * @param bottommost whether the family has no older version of any row of {@code inputs}
 * @param priority the job with the highest value runs first; see {@link CompactionScheduler}
 */
record CompactionJob(
    Scope scope,
    List<TableFile> inputs,
    int outputLevel,
    boolean full,
    boolean bottommost,
    double priority) {
  /** Level 0, or an inclusive range of slot groups in all other levels. */
  record Scope(int firstGroup, int lastGroup) {
    static final Scope LEVEL_0 = new Scope(-1, -1);

    boolean overlaps(Scope other) {
      return firstGroup <= other.lastGroup && other.firstGroup <= lastGroup;
    }
  }

  long getInputBytes() {
    return TableFile.sumBytes(inputs);
  }
}
