package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The files of one family, in memory. It runs exactly the job that it is given: unlike RocksDB, it
 * adds no overlapping file to the inputs, and it drops deletions wherever the job claims to be
 * bottommost.
 */
final class CompactionModel {
  /** {@code version} ascends with each write. */
  record Row(int version, boolean deleted) {}

  private record ModelFile(TableFile file, TreeMap<Integer, Row> rows) {}

  static final int KEYS_PER_GROUP = 1 << 20;
  static final int ROW_BYTES = 100;

  /** By ascending level; level 0 from newest to oldest. */
  private final List<ModelFile> files = new ArrayList<>();

  private final Set<String> compactingNames = new HashSet<>();
  private int fileNumber;
  private long writtenBytes;

  List<TableFile> listFiles() {
    return files.stream().map(ModelFile::file).toList();
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  void flushRows(Map<Integer, Row> rows) {
    files.addFirst(createFile(0, rows));
  }

  /** Requires an empty model. The file spans all slot groups of {@code rows}. */
  void ingestRows(Map<Integer, Row> rows) {
    files.add(createFile(CompactionPicker.LEVEL_COUNT - 1, rows));
  }

  void startJob(CompactionJob job) {
    assertThat(listFiles()).as("the live files").containsAll(job.inputs());
    assertThat(job.outputLevel())
        .isBetween(job.inputs().getLast().level(), CompactionPicker.LEVEL_COUNT - 1);
    for (TableFile input : job.inputs()) {
      assertThat(compactingNames.add(input.name())).as("%s is in one job", input).isTrue();
    }
  }

  void cancelJobs() {
    compactingNames.clear();
  }

  void finishJob(CompactionJob job) {
    Set<TableFile> inputs = Set.copyOf(job.inputs());
    int firstIndex = listFiles().indexOf(job.inputs().getFirst());
    var merged = new TreeMap<Integer, Row>();
    files.stream()
        .filter(file -> inputs.contains(file.file))
        .forEach(file -> file.rows.forEach(merged::putIfAbsent));
    if (job.bottommost()) {
      merged.values().removeIf(Row::deleted);
    }
    files.removeIf(file -> inputs.contains(file.file));
    inputs.forEach(input -> compactingNames.remove(input.name()));
    if (job.outputLevel() == 0) {
      if (!merged.isEmpty()) {
        files.add(firstIndex, createFile(0, merged));
      }
      return;
    }
    merged.entrySet().stream()
        .collect(
            Collectors.groupingBy(
                entry -> entry.getKey() / KEYS_PER_GROUP,
                TreeMap::new,
                Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
        .values()
        .forEach(rows -> addGroupFile(createFile(job.outputLevel(), rows)));
    files.sort(Comparator.comparingInt(file -> file.file.level()));
  }

  /** Returns the version that a lookup finds first, for each key that is not deleted. */
  Map<Integer, Row> readRows() {
    var rows = new TreeMap<Integer, Row>();
    files.forEach(file -> file.rows.forEach(rows::putIfAbsent));
    rows.values().removeIf(Row::deleted);
    return rows;
  }

  private void addGroupFile(ModelFile added) {
    assertThat(listFiles())
        .as("the files that overlap %s", added.file)
        .noneMatch(
            file ->
                file.level() == added.file.level()
                    && file.firstGroup() <= added.file.firstGroup()
                    && added.file.firstGroup() <= file.lastGroup());
    files.add(added);
  }

  private ModelFile createFile(int level, Map<Integer, Row> rows) {
    var sortedRows = new TreeMap<>(rows);
    long deletionCount = rows.values().stream().filter(Row::deleted).count();
    long byteCount = (rows.size() - deletionCount) * ROW_BYTES + deletionCount * ROW_BYTES / 10;
    writtenBytes += byteCount;
    return new ModelFile(
        new TableFile(
            Integer.toString(++fileNumber),
            level,
            sortedRows.firstKey() / KEYS_PER_GROUP,
            sortedRows.lastKey() / KEYS_PER_GROUP,
            byteCount,
            rows.size(),
            deletionCount),
        sortedRows);
  }
}
