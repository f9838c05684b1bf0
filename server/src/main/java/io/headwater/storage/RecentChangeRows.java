package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.storage.recent.ChangedKeyLog;
import io.headwater.storage.recent.RecentChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link RecentChanges} of {@code view} in {@link Table#RECENT_CHANGES}. */
record RecentChangeRows(EngineView view) implements RecentChanges.RowReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecentChangeRows.class);
  private static final Section SECTION = Table.RECENT_CHANGES.getSection();

  @Override
  public byte @Nullable [] findRow(byte[] key) {
    byte[] rowKey = SECTION.encodeRowKey(key);
    byte[] row = view.getValue(Family.STATE, rowKey);
    ByteReader content = row == null ? null : RowChecksums.verifyChecksum(rowKey, row);
    return content == null ? null : content.readBytes(content.getRemaining());
  }

  /** See {@link PartitionView#scanChangedKeys}. */
  boolean scanKeys(int slotGroup, Version start, Version end, Consumer<Key> visitor) {
    List<ChangedKeyLog> logs = new ArrayList<>();
    for (EngineView layer = view; layer instanceof BufferedView upper; layer = upper.stored()) {
      logs.add(upper.changes().changedKeys());
    }
    return new RecentChanges(this).scanKeys(logs, slotGroup, start, end, visitor);
  }

  /** Returns what the checkpoint of {@code log} adds, after the other changes of {@code view}. */
  List<Mutation> createMutations(ChangedKeyLog log, TreeSummary contents) {
    List<Mutation> mutations = new ArrayList<>();
    var writer =
        new RecentChanges.RowWriter() {
          @Override
          public void putRow(byte[] key, byte[] value) {
            var content = new ByteWriter(value.length + Integer.BYTES).writeBytes(value);
            mutations.add(RowChecksums.createPut(Family.STATE, SECTION.encodeRowKey(key), content));
          }

          @Override
          public void deleteRows(byte[] firstKey, byte[] endKey) {
            mutations.add(
                new Mutation.DeleteRange(
                    Family.STATE, SECTION.encodeRowKey(firstKey), SECTION.encodeRowKey(endKey)));
          }
        };
    try {
      new RecentChanges(this).writeCheckpoint(log, contents, writer);
    } catch (DamagedDataException exception) {
      LOGGER.error("The index of recent changes starts again: {}", exception.getMessage());
      mutations.add(
          new Mutation.DeleteRange(Family.STATE, SECTION.getStartKey(), SECTION.getEndKey()));
      new RecentChanges(_ -> null).writeCheckpoint(log, contents, writer);
    }
    return mutations;
  }
}
