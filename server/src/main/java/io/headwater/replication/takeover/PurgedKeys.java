package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.TombstonePurger;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.TakeoverState;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers whose tombstones a source purges while it awaits a sink's offer, so that adoption can
 * tell a key that the source has deleted from one that it never had.
 *
 * <pre>
 * key    0 (1) | low bits of the key hash (2)
 * value  version of the last evicted purge | list of: key hash (8) | version | own delete (1)
 * </pre>
 *
 * <p>A row of {@link Table.PURGED_KEYS} evicts its oldest purge when it is full, which bounds the
 * table. For any key that the row does not list, the evicted version is a tombstone horizon.
 */
public final class PurgedKeys {
  private static final int MAX_PURGES_PER_ROW = 16;
  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});

  /**
   * A purged tombstone, or an upper bound for one.
   *
   * @param ownDelete whether this source certainly deleted the key at {@code version}, and did not
   *     receive or adopt that delete
   */
  record Purge(long keyHash, Version version, boolean ownDelete) {
    private static Purge readFrom(ByteReader reader) {
      return new Purge(reader.readLong(), Version.readFrom(reader), reader.readBoolean());
    }

    private void writeTo(ByteWriter writer) {
      version.writeTo(writer.writeLong(keyHash));
      writer.writeBoolean(ownDelete);
    }
  }

  private record Row(Version evictedThrough, List<Purge> purges) {}

  private PurgedKeys() {}

  /** Returns a purger that keeps the table complete, or deletes it once no offer needs it. */
  public static TombstonePurger createPurger(LeaderContext context) {
    return new TombstonePurger(
        context.leader(),
        () -> context.getConfig().tombstoneMaxBytes(),
        (key, tombstone) -> recordPurge(context, key, tombstone));
  }

  /** Returns a purge at or after the last one of {@code key} at this site. */
  static Purge findLastPurge(LeaderContext context, Key key) {
    Version start = context.state().takeover.purgedKeysStart;
    if (start == null) {
      return new Purge(key.getHash(), context.leader().getState().purgedThrough(), false);
    }
    Row row = readRow(context, key);
    return row.purges.stream()
        .filter(purge -> purge.keyHash == key.getHash())
        .findFirst()
        .orElse(new Purge(key.getHash(), Version.max(start, row.evictedThrough), false));
  }

  /**
   * Returns whether an offer may need this table and that of {@link ReplayableWrites}. Empties both
   * whenever that changes.
   */
  static boolean updateRecording(LeaderContext context) {
    TakeoverState takeover = context.state().takeover;
    boolean recording = context.state().isAwaitingOffer();
    if (recording != (takeover.purgedKeysStart != null)) {
      takeover.purgedKeysStart = recording ? context.leader().getState().purgedThrough() : null;
      ALL_ROWS.deleteRows(context.leader(), Table.PURGED_KEYS);
      ReplayableWrites.deleteAllRows(context);
      context.addStateToEntry();
    }
    return recording;
  }

  private static void recordPurge(LeaderContext context, Key key, KeyMetadata tombstone) {
    if (!updateRecording(context)) {
      return;
    }
    ReplayableWrites.deleteRow(context, key);
    boolean ownDelete =
        tombstone.origin().equals(tombstone.version())
            && context.state().takeover.isOwnEpoch(tombstone.origin().epoch());
    Row row = readRow(context, key);
    List<Purge> purges = new ArrayList<>(row.purges);
    purges.removeIf(purge -> purge.keyHash == key.getHash());
    purges.add(new Purge(key.getHash(), tombstone.version(), ownDelete));
    Version evictedThrough =
        purges.size() > MAX_PURGES_PER_ROW
            ? Version.max(row.evictedThrough, purges.removeFirst().version)
            : row.evictedThrough;
    var value = new ByteWriter();
    evictedThrough.writeTo(value);
    value.writeList(purges, Purge::writeTo);
    context.leader().changeRow(Table.PURGED_KEYS, encodeKey(key), value.toByteArray());
  }

  private static Row readRow(LeaderContext context, Key key) {
    byte[] value = context.leader().findRow(Table.PURGED_KEYS, encodeKey(key));
    if (value == null) {
      return new Row(Version.ZERO, List.of());
    }
    var reader = new ByteReader(value);
    return new Row(Version.readFrom(reader), reader.readList(Purge::readFrom));
  }

  private static byte[] encodeKey(Key key) {
    return new byte[] {0, (byte) (key.getHash() >>> Byte.SIZE), (byte) key.getHash()};
  }
}
