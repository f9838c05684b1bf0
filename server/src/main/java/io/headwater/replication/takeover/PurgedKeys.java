package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.TombstonePurger;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers whose tombstones a site purges while its source awaits a sink's offer, so that adoption
 * can tell a key that the source has deleted from one that it never had.
 *
 * <pre>
 * key    low bits of the key hash (2)
 * value  version of the last evicted purge | list of: key hash (8) | version | own delete (1)
 * </pre>
 *
 * <p>A row of {@link Table.PURGED_KEYS} evicts its oldest purge when it is full, which bounds the
 * table. For any key that the row does not list, the evicted version is a tombstone horizon.
 */
public final class PurgedKeys {
  private static final int MAX_PURGES_PER_ROW = 16;

  /**
   * A purged tombstone, or an upper bound for one.
   *
   * @param ownDelete whether the source of {@code version} deleted the key then, and did not adopt
   *     that delete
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

  private record Row(Version evictedThrough, List<Purge> purges) {
    static final Row EMPTY = new Row(Version.ZERO, List.of());

    static Row readFrom(ByteReader reader) {
      return new Row(Version.readFrom(reader), reader.readList(Purge::readFrom));
    }

    byte[] encodeRow() {
      var writer = new ByteWriter();
      evictedThrough.writeTo(writer);
      writer.writeList(purges, Purge::writeTo);
      return writer.toByteArray();
    }
  }

  private PurgedKeys() {}

  /** Returns a purger that keeps the table complete, or deletes it once no offer needs it. */
  public static TombstonePurger createPurger(LeaderContext context) {
    return new TombstonePurger(
        context.leader(),
        () -> context.getConfig().tombstoneMaxBytes(),
        (key, tombstone) -> recordPurge(context, key, tombstone));
  }

  /** Returns a purge at or after the last one of {@code key} that the table has recorded. */
  static Purge findLastPurge(LeaderContext context, Key key) {
    Row row =
        context.state().evidence.bounds.isRecording()
            ? readRow(context, encodeKey(key))
            : Row.EMPTY;
    return row.purges.stream()
        .filter(purge -> purge.keyHash == key.getHash())
        .findFirst()
        .orElse(new Purge(key.getHash(), row.evictedThrough, false));
  }

  /** Returns the version through which a tombstone of {@code key} may be missing at this site. */
  static Version getHorizon(LeaderContext context, Key key) {
    return Version.max(
        AdoptionEvidence.getUnlistedHorizon(context), findLastPurge(context, key).version);
  }

  /** Adds the purges of the source's row to those of this sink. */
  static void mergeRow(LeaderContext context, byte[] rowKey, byte[] value) {
    addPurges(context, rowKey, Row.readFrom(new ByteReader(value)));
  }

  private static void recordPurge(LeaderContext context, Key key, KeyMetadata tombstone) {
    if (!AdoptionEvidence.updateRecording(context)) {
      return;
    }
    ReplayableWrites.deleteOutdatedRow(context, key, tombstone);
    if (tombstone.origin().equals(Version.ZERO)) {
      // Without an origin, it stands for no delete or for one that the source's evidence covers.
      return;
    }
    ReplicationState state = context.state();
    if (state.evidence.bounds.isAwaitingRemovedSink()
        && context.getStore().getTombstoneBytes() <= context.getConfig().tombstoneMaxBytes()) {
      // Every current sink has this delete, and a removed one may never return.
      AdoptionEvidence.setBounds(context, state.evidence.bounds.raiseHorizon(tombstone.version()));
    } else {
      KeyMetadata delete = ReplayableWrites.findRenewedDelete(context, key, tombstone);
      var purge =
          new Purge(key.getHash(), delete.version(), delete.origin().equals(delete.version()));
      addPurges(context, encodeKey(key), new Row(Version.ZERO, List.of(purge)));
    }
  }

  private static void addPurges(LeaderContext context, byte[] rowKey, Row added) {
    Row row = readRow(context, rowKey);
    List<Purge> candidates = new ArrayList<>(row.purges);
    candidates.addAll(added.purges);
    candidates.sort(Comparator.comparing(Purge::version).reversed());
    Version evictedThrough = Version.max(row.evictedThrough, added.evictedThrough);
    Map<Long, Purge> newestPurges = new LinkedHashMap<>();
    for (Purge purge : candidates) {
      if (newestPurges.size() < MAX_PURGES_PER_ROW) {
        newestPurges.putIfAbsent(purge.keyHash, purge);
      } else if (!newestPurges.containsKey(purge.keyHash)) {
        evictedThrough = Version.max(evictedThrough, purge.version);
      }
    }
    var merged = new Row(evictedThrough, List.copyOf(newestPurges.values()));
    AdoptionEvidence.putRow(context, Table.PURGED_KEYS, rowKey, merged.encodeRow());
  }

  private static Row readRow(LeaderContext context, byte[] rowKey) {
    ByteReader reader = AdoptionEvidence.findRow(context, Table.PURGED_KEYS, rowKey);
    return reader == null ? Row.EMPTY : Row.readFrom(reader);
  }

  private static byte[] encodeKey(Key key) {
    return new byte[] {(byte) (key.getHash() >>> Byte.SIZE), (byte) key.getHash()};
  }
}
