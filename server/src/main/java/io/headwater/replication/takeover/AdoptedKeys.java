package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes and lists adopted changes. A row of {@link Table#ADOPTED_KEYS} has the adopting epoch and
 * the key as its key, and the origin as its value.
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
    ReplicationState state = context.state();
    // The transaction of the change may have deleted a key for which neither site has a tombstone.
    state.takeover.offerHorizons.merge(
        rule.sinkName(), rule.basis().tombstoneHorizon(), Version::max);
    context.leader().writeRecord(change.key(), change.record(), origin, transactional);
    ByteWriter rowKey = new ByteWriter().writeLong(state.epoch).writeBytes(change.key().getBytes());
    ByteWriter value = new ByteWriter();
    origin.writeTo(value);
    context.leader().changeRow(Table.ADOPTED_KEYS, rowKey.toByteArray(), value.toByteArray());
    state.takeover.adoptedKeyCount++;
    state.takeover.lastForeignPosition = context.leader().getState().position();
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
}
