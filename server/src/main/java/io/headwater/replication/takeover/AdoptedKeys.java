package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes and lists adopted changes. A row of {@link Table#ADOPTED_KEYS} has the adopting epoch and
 * the key as its key, and as its value the origin and the change's version at the sink, which rows
 * of 0.2.0 lack.
 */
public final class AdoptedKeys {
  private AdoptedKeys() {}

  /** The caller commits the replication state. */
  static void writeChange(
      LeaderContext context,
      AdoptionRule rule,
      OfferedChange change,
      Version origin,
      boolean transactional) {

    rule.deferPurgedDeletes(context, change);
    var conflicts = new AdoptionConflicts(context, rule);
    conflicts.addIfOverwritten(change, origin);
    if (ReplayableWrites.writeAdoptedRecord(context, change, origin, transactional)) {
      conflicts.addSupersededChange(change);
    }

    addKey(context, change.key(), origin, change.version());
  }

  /** Notes that the last written change, that of {@code key}, is adopted from {@code origin}. */
  static void addKey(LeaderContext context, Key key, Version origin, Version sinkVersion) {
    ReplicationState state = context.state();
    ByteWriter value = new ByteWriter();
    origin.writeTo(value);
    sinkVersion.writeTo(value);
    context
        .leader()
        .changeRow(Table.ADOPTED_KEYS, encodeKey(state.epoch, key), value.toByteArray());
    state.takeover.adoptedKeyCount++;
    state.takeover.lastForeignPosition = context.leader().getState().position();
  }

  /** Returns whether this source has adopted {@code change}, or a later one of the same epoch. */
  static boolean containsChange(LeaderContext context, OfferedChange change) {
    for (long epoch : context.state().takeover.ownEpochs) {
      byte[] value = context.leader().findRow(Table.ADOPTED_KEYS, encodeKey(epoch, change.key()));
      Version origin = value == null ? Version.ZERO : Version.readFrom(new ByteReader(value));
      if (origin.epoch() == change.origin().epoch() && !change.origin().isAfter(origin)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the version that {@code local} had at the sink that this site adopted it from, or else
   * its origin.
   */
  static Version findSinkVersion(LeaderContext context, Key key, KeyMetadata local) {
    byte[] value =
        local.origin().equals(local.version())
            ? null
            : context.leader().findRow(Table.ADOPTED_KEYS, encodeKey(local.version().epoch(), key));
    if (value != null) {
      var reader = new ByteReader(value);
      if (Version.readFrom(reader).equals(local.origin()) && reader.getRemaining() > 0) {
        return Version.readFrom(reader);
      }
    }
    return local.origin();
  }

  public static List<AdoptedKey> listAdoptedKeys(LeaderContext context, int limit) {
    List<AdoptedKey> keys = new ArrayList<>();
    if (!context.state().takeover.ownEpochs.isEmpty()) {
      context
          .getStore()
          .scanTable(
              Table.ADOPTED_KEYS,
              new ByteWriter()
                  .writeLong(context.state().takeover.ownEpochs.getFirst())
                  .toByteArray(),
              (rowKey, value) ->
                  keys.size() < limit
                      && keys.add(
                          new AdoptedKey(
                              Arrays.copyOfRange(rowKey, Long.BYTES, rowKey.length),
                              Version.readFrom(new ByteReader(value)))));
    }
    return keys;
  }

  private static byte[] encodeKey(long epoch, Key key) {
    return new ByteWriter().writeLong(epoch).writeBytes(key.getBytes()).toByteArray();
  }
}
