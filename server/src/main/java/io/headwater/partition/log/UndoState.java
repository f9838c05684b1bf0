package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/**
 * Which slot groups have unpublished changes. The encoding is the components in order.
 *
 * @param groups those whose reads return a key's {@link UndoRow}, if it has one
 * @param rollbackGroups those of {@code groups} whose records are being restored from their rows
 * @param firstVersion at or below the version of every unpublished change
 * @param addedKeyCounts the number of stored keys minus the number of published keys
 * @param table the table that holds the rows
 */
public record UndoState(
    long groups,
    long rollbackGroups,
    Version firstVersion,
    GroupCounts addedKeyCounts,
    UndoTable table) {
  static final UndoState EMPTY =
      new UndoState(
          SlotGroups.NONE,
          SlotGroups.NONE,
          new Version(Long.MAX_VALUE, 0),
          GroupCounts.ZERO,
          UndoTable.UNDO_ROWS);

  /**
   * Converts a publication of {@code leaves} that release 0.2.0 or 0.3.0 began. As in a rollback,
   * reads return the rows until those have replaced the records.
   */
  static UndoState convertPublication(LeafRange leaves) {
    long groups = leaves.getSlotGroups();
    return new UndoState(groups, groups, Version.ZERO, GroupCounts.ZERO, UndoTable.STAGED_CHANGES);
  }

  static UndoState readFrom(ByteReader reader) {
    return new UndoState(
        reader.readLong(),
        reader.readLong(),
        Version.readFrom(reader),
        GroupCounts.readFrom(reader),
        reader.readEnum(UndoTable.values()));
  }

  void writeTo(ByteWriter writer) {
    firstVersion.writeTo(writer.writeLong(groups).writeLong(rollbackGroups));
    addedKeyCounts.writeTo(writer);
    writer.writeEnum(table);
  }

  /** Returns this state after an unpublished change of {@code key} from {@code previous}. */
  public UndoState addChange(Key key, @Nullable KeyMetadata previous, KeyMetadata next) {
    return new UndoState(
        groups | SlotGroups.createMask(key.getSlotGroup()),
        rollbackGroups,
        Version.min(firstVersion, next.version()),
        addedKeyCounts.addCount(key.getSlotGroup(), countAddedKeys(key, previous, next)),
        table);
  }

  /** Returns this state after a rollback has replaced {@code current} with {@code restored}. */
  public UndoState restoreKey(
      Key key, @Nullable KeyMetadata current, @Nullable KeyMetadata restored) {
    return new UndoState(
        groups,
        rollbackGroups,
        firstVersion,
        addedKeyCounts.addCount(key.getSlotGroup(), countAddedKeys(key, current, restored)),
        table);
  }

  /** A rollback lowers versions, which then prove nothing about a record that was read earlier. */
  public UndoState beginRollback(long discardedGroups) {
    long addedGroups = groups & discardedGroups;
    return addedGroups == SlotGroups.NONE
        ? this
        : new UndoState(groups, rollbackGroups | addedGroups, Version.ZERO, addedKeyCounts, table);
  }

  /** Returns this state after the rows of {@code removedGroups} are deleted. */
  public UndoState removeGroups(long removedGroups) {
    return (groups & ~removedGroups) == SlotGroups.NONE
        ? EMPTY
        : new UndoState(
            groups & ~removedGroups,
            rollbackGroups & ~removedGroups,
            firstVersion,
            addedKeyCounts.clearGroups(removedGroups),
            table);
  }

  /** Returns by how much a change alters the key count, which omits sub-rows such as pages. */
  public static int countAddedKeys(
      Key key, @Nullable KeyMetadata previous, @Nullable KeyMetadata next) {
    return key.hasSuffix() ? 0 : countRecords(next) - countRecords(previous);
  }

  private static int countRecords(@Nullable KeyMetadata metadata) {
    return metadata == null || metadata.isTombstone() ? 0 : 1;
  }
}
