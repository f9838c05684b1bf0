package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.collection.PagedHeader;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link Table#UNRESOLVED_WRITES}. Under every {@link Incident.Grouping}, a group is
 * the rows with one prefix.
 *
 * <pre>
 * key    kind (1) | epoch (8) | slot (2) | unmarked (1) | group identifier (8) | version (16) | key
 * value  format version (1) | optional record | superseded (1) | optional replacing version |
 *        quarantined (1) | uncertain (1) | optional fork; version 2 lacks this line
 * </pre>
 */
public final class UnresolvedWriteTable {
  private static final int FORMAT_VERSION = 3;
  private static final int SLOT_PREFIX_BYTES = 1 + Long.BYTES + Short.BYTES;
  private static final int GROUP_PREFIX_BYTES = SLOT_PREFIX_BYTES + 1 + Long.BYTES;

  /**
   * The content of a row.
   *
   * @param marked whether the key may be part of a transaction
   * @param replacedBy for a lost write, the version of the source's record when this site rejoined;
   *     null if it had none
   * @param quarantined whether the key is released together with this row. At most one row of a key
   *     has it.
   * @param uncertain see {@link UnresolvedWrite}
   * @param fork the last position of the key's slot group that both histories contain; null in a
   *     row of an earlier release, which has {@link Incident#fork}
   */
  public record Content(
      Key key,
      Version version,
      byte @Nullable [] record,
      boolean marked,
      long groupId,
      boolean superseded,
      @Nullable Version replacedBy,
      boolean quarantined,
      boolean uncertain,
      @Nullable Version fork) {
    /** Returns the size of the key and the value. */
    public long getByteCount() {
      PagedHeader header = LostCollections.findHeader(this);
      return key.getBytes().length
          + (header != null ? header.byteCount() : record == null ? 0 : record.length);
    }
  }

  /** A stored row, and the prefix that it shares with the other rows of its group. */
  public record Row(byte[] rowKey, byte[] groupPrefix, long epoch, Content content) {
    /** The incident's {@code epoch} can be later than that in which the write was made. */
    boolean precedesEpoch(long otherEpoch) {
      return Math.min(epoch, content.version.epoch()) < otherEpoch;
    }

    Row withRecord(byte @Nullable [] record) {
      return new Row(
          rowKey,
          groupPrefix,
          epoch,
          new Content(
              content.key,
              content.version,
              record,
              content.marked,
              content.groupId,
              content.superseded,
              content.replacedBy,
              content.quarantined,
              content.uncertain,
              content.fork));
    }

    /** {@code record} is the value, or a part of it; see {@link LostCollections}. */
    public UnresolvedWrite describeWrite(byte @Nullable [] record, boolean continuation) {
      byte[] key = content.key.getBytes();
      int epochNumber = Epochs.getNumber(epoch);
      String group =
          epochNumber
              + "-"
              + Slots.computeSlot(key)
              + (groupPrefix.length == GROUP_PREFIX_BYTES ? "-" + content.groupId : "");
      return new UnresolvedWrite(
          key,
          content.version,
          record,
          continuation,
          content.superseded,
          content.quarantined,
          content.uncertain,
          epochNumber,
          group);
    }
  }

  /** Consecutive groups of one incident. Immutable, so background reads can use it. */
  public record Groups(
      UnresolvedWrite.Kind kind,
      long epoch,
      Incident.Grouping grouping,
      boolean hasQuarantinedKeys,
      RowRange range) {
    public static Groups selectAll(Incident incident) {
      byte[] prefix = startKey(incident.kind, incident.epoch).toByteArray();
      return new Groups(
          incident.kind,
          incident.epoch,
          incident.grouping,
          incident.hasQuarantinedKeys,
          RowRange.matchPrefix(prefix));
    }

    public Groups withRange(RowRange newRange) {
      return new Groups(kind, epoch, grouping, hasQuarantinedKeys, newRange);
    }

    public void scanRows(PartitionView view, Predicate<Row> visitor) {
      range.scanRows(
          view,
          Table.UNRESOLVED_WRITES,
          (rowKey, value) -> visitor.test(decodeRow(this, rowKey, value)));
    }
  }

  private UnresolvedWriteTable() {}

  /** Adds a row to {@code incident}. The caller commits the replication state. */
  public static void addRow(LeaderContext context, Incident incident, Content content) {
    byte[] rowKey =
        startSlotKey(incident.kind, incident.epoch, Slots.computeSlot(content.key.getBytes()))
            .writeBoolean(!content.marked)
            .writeLong(content.groupId)
            .writeBytes(content.version.encodeSortable())
            .writeBytes(content.key.getBytes())
            .toByteArray();
    // A later source can bring a lost write back, and its successor can lose it again.
    byte[] earlierValue = context.getPendingState().findRow(Table.UNRESOLVED_WRITES, rowKey);
    if (earlierValue == null) {
      incident.writeCount++;
    }
    boolean quarantined =
        content.quarantined
            || (earlierValue != null
                && decodeRow(Groups.selectAll(incident), rowKey, earlierValue).content.quarantined);
    incident.hasQuarantinedKeys |= quarantined;
    ByteWriter value =
        new ByteWriter().writeByte(FORMAT_VERSION).writeNullableBytes(content.record);
    value.writeBoolean(content.superseded).writeNullable(content.replacedBy, Version::writeTo);
    value.writeBoolean(quarantined).writeBoolean(content.uncertain);
    value.writeNullable(content.fork, Version::writeTo);
    context.getEntryBuilder().changeRow(Table.UNRESOLVED_WRITES, rowKey, value.toByteArray());
  }

  /**
   * Runs {@code reader} in the background on the groups of {@code incidents} that have a key of
   * {@code selection}.
   */
  public static <T> void readGroups(
      LeaderContext context,
      List<Groups> incidents,
      WriteSelection selection,
      BiFunction<PartitionView, List<Groups>, T> reader,
      Consumer<T> continuation) {
    if (incidents.isEmpty()) {
      continuation.accept(reader.apply(context.getStore(), incidents));
    } else {
      context
          .getScheduler()
          .readInBackground(
              0,
              view -> reader.apply(view, selectGroups(view, incidents, selection.keys())),
              continuation);
    }
  }

  /**
   * Returns, in row order, the groups of {@code incidents} that contain one of {@code keys}, or all
   * if {@code keys} is empty.
   */
  private static List<Groups> selectGroups(
      PartitionView view, List<Groups> incidents, List<byte[]> keys) {
    SortedMap<byte[], Groups> selected = new TreeMap<>(Arrays::compareUnsigned);
    Set<Key> keySet = keys.stream().map(Key::new).collect(Collectors.toSet());
    for (Groups incident : incidents) {
      if (keys.isEmpty()) {
        selected.put(incident.range.firstKey(), incident);
      }
      for (int slot : keys.stream().mapToInt(Slots::computeSlot).distinct().toArray()) {
        byte[] slotPrefix = startSlotKey(incident.kind, incident.epoch, slot).toByteArray();
        Groups slotGroups = incident.withRange(RowRange.matchPrefix(slotPrefix));
        slotGroups.scanRows(
            view,
            row -> {
              if (keySet.contains(row.content.key)) {
                selected.put(
                    row.groupPrefix, incident.withRange(RowRange.matchPrefix(row.groupPrefix)));
              }
              return true;
            });
      }
    }
    return List.copyOf(selected.values());
  }

  private static ByteWriter startKey(UnresolvedWrite.Kind kind, long epoch) {
    return new ByteWriter().writeEnum(kind).writeLong(epoch);
  }

  private static ByteWriter startSlotKey(UnresolvedWrite.Kind kind, long epoch, int slot) {
    return startKey(kind, epoch).writeByte(slot >>> Byte.SIZE).writeByte(slot);
  }

  private static Row decodeRow(Groups groups, byte[] rowKey, byte[] value) {
    var keyReader = new ByteReader(rowKey, SLOT_PREFIX_BYTES, rowKey.length - SLOT_PREFIX_BYTES);
    boolean marked = !keyReader.readBoolean();
    long groupId = keyReader.readLong();
    var version = new Version(keyReader.readLong(), keyReader.readLong());
    var key = new Key(keyReader.readBytes(keyReader.getRemaining()));
    var reader = new ByteReader(value);
    boolean current = reader.readFormatVersion("unresolved write", 2, FORMAT_VERSION) > 2;
    var content =
        new Content(
            key,
            version,
            reader.readNullable(ByteReader::readSizedBytes),
            marked,
            groupId,
            reader.readBoolean(),
            reader.readNullable(Version::readFrom),
            current && reader.readBoolean() && groups.hasQuarantinedKeys,
            current && reader.readBoolean(),
            current ? reader.readNullable(Version::readFrom) : null);
    int prefixBytes =
        switch (groups.grouping) {
          case TRANSACTIONS -> GROUP_PREFIX_BYTES;
          case MARKED_KEYS -> marked ? SLOT_PREFIX_BYTES + 1 : GROUP_PREFIX_BYTES;
          case INCOMPLETE_SLOTS -> SLOT_PREFIX_BYTES;
        };
    return new Row(rowKey, Arrays.copyOf(rowKey, prefixBytes), groups.epoch, content);
  }
}
