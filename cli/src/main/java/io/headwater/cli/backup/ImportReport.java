package io.headwater.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cluster.model.Json;
import io.headwater.record.Key;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The counts of an import, and the keys that it could not take. */
public final class ImportReport {
  /** {@code key} is printable ASCII, with other bytes as {@code \xNN}. */
  record ListedKey(String key, String cause) {}

  record Summary(
      long importedCount,
      long skippedCount,
      long vanishedCount,
      long withoutCommandsCount,
      long bytes,
      double durationSeconds,
      List<ListedKey> skippedKeys,
      List<ListedKey> keysWithoutCommands,
      List<String> warnings) {}

  private static final int MAX_LISTED_KEYS = 1000;

  private final PrintWriter log;
  private final ProgressReporter progress;
  private final List<ListedKey> skippedKeys = new ArrayList<>();
  private final List<ListedKey> keysWithoutCommands = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private long expectedCount;
  private long importedCount;
  private long skippedCount;
  private long vanishedCount;
  private long withoutCommandsCount;
  private long bytes;

  /** Prints progress and every skipped key to {@code log}. */
  public ImportReport(PrintWriter log) {
    this.log = log;
    this.progress = new ProgressReporter(log);
  }

  /** Returns whether the target has every key that the source held throughout the import. */
  public boolean isComplete() {
    return skippedCount == 0 && warnings.isEmpty();
  }

  public JsonNode toJson() {
    return Json.MAPPER.valueToTree(
        new Summary(
            importedCount,
            skippedCount,
            vanishedCount,
            withoutCommandsCount,
            bytes,
            progress.getElapsedSeconds(),
            skippedKeys,
            keysWithoutCommands,
            warnings));
  }

  void addExpectedKeys(long count) {
    expectedCount += count;
  }

  void countImportedKey(long valueBytes) {
    importedCount++;
    bytes += valueBytes;
    progress.reportProgress(
        () ->
            String.format(
                Locale.ROOT,
                "importing: %,d of about %,d keys, %,.1f MiB, %,d skipped",
                importedCount,
                expectedCount,
                bytes / (double) (1 << 20),
                skippedCount));
  }

  /** Counts a key that was deleted or expired between the scan and its read. */
  void countVanishedKey() {
    vanishedCount++;
  }

  void skipKey(byte[] key, String cause) {
    var skipped = new ListedKey(new Key(key).toString(), cause);
    if (skippedCount++ < MAX_LISTED_KEYS) {
      skippedKeys.add(skipped);
    }
    printLine("skipped " + skipped.key() + ": " + cause);
  }

  /** Names an imported key on which an application's commands will fail. */
  void addKeyWithoutCommands(byte[] key, String cause) {
    var listed = new ListedKey(new Key(key).toString(), cause);
    if (withoutCommandsCount++ < MAX_LISTED_KEYS) {
      keysWithoutCommands.add(listed);
    }
    printLine("imported " + listed.key() + ", but " + cause);
  }

  void addWarning(String warning) {
    warnings.add(warning);
    printLine("warning: " + warning);
  }

  private void printLine(String line) {
    log.println(line);
    log.flush();
  }
}
