package io.headwater.partition.repair;

import io.headwater.binary.ByteWriter;
import io.headwater.partition.leader.EntryBuilder;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.partition.log.DivergedKey;
import io.headwater.partition.log.DivergenceHook;
import io.headwater.partition.log.DivergenceState;
import io.headwater.partition.log.GroupCounts;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import io.headwater.record.Slots;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a site refuses, because their records may precede what it has served. Each has a
 * row of {@link Table#QUARANTINED_KEYS}, whose key is the slot group (1 byte), the slot divided by
 * 64 (1 byte) and the key's bytes, and whose value is empty. Between its publication and its
 * listing, a key has a {@link DivergedKey} row instead. No method reads the store for a slot group
 * without such rows.
 */
public final class Quarantine {
  private static final byte[] NO_BYTES = {};

  private Quarantine() {}

  /** Returns whether {@code key} is quarantined in the evaluated state. */
  public static boolean containsKey(PartitionLeader leader, Key key) {
    PendingState pending = leader.getPendingState();
    return containsKey(pending::findRow, pending.getState(), key);
  }

  /** Returns whether {@code key} is quarantined in {@code view}, which has {@code state}. */
  public static boolean containsKey(PartitionView view, PartitionState state, Key key) {
    return containsKey(view::findRow, state, key);
  }

  /**
   * Returns whether any key in the slot of {@code key} is quarantined in {@code view}, which has
   * {@code state}. While quarantined keys of its slot group are being listed, the result is true.
   */
  public static boolean containsSlot(PartitionView view, PartitionState state, Key key) {
    DivergenceState divergence = state.divergence();
    boolean[] found = {SlotGroups.containsKey(divergence.getPendingQuarantineGroups(), key)};
    if (!found[0] && SlotGroups.containsKey(divergence.getQuarantineGroups(), key)) {
      byte[] prefix = Arrays.copyOf(encodeRowKey(key), Short.BYTES);
      view.scanTable(
          Table.QUARANTINED_KEYS,
          prefix,
          (rowKey, _) -> {
            found[0] = Arrays.equals(rowKey, 0, prefix.length, prefix, 0, prefix.length);
            return false;
          });
    }
    return found[0];
  }

  /** Ends the quarantine of the listed {@code key}, if it has one, with the leader's entry. */
  public static void releaseKey(PartitionLeader leader, Key key) {
    PendingState pending = leader.getPendingState();
    if (hasRow(pending::findRow, pending.getState(), key)) {
      changeRow(leader, key, null);
    }
  }

  /** Ends every quarantine with the leader's entry, and lists no further key of past repairs. */
  public static void releaseAllKeys(PartitionLeader leader) {
    PendingState pending = leader.getPendingState();
    EntryBuilder entry = leader.getEntryBuilder();
    DivergenceState divergence = pending.getState().divergence();
    HashOrderedRows.deleteGroups(leader, Table.DIVERGED_KEYS, divergence.listingGroups());
    if (divergence.quarantinedKeyCounts().getNonzeroGroups() != SlotGroups.NONE) {
      entry.deleteRows(Table.QUARANTINED_KEYS, NO_BYTES, new byte[] {-1});
    }
    entry.setState(
        pending
            .getState()
            .withDivergence(
                divergence
                    .removeGroups(divergence.listingGroups())
                    .withQuarantinedKeyCounts(GroupCounts.ZERO)));
  }

  /** Returns false if {@code key} is quarantined already. */
  static boolean addKey(PartitionLeader leader, Key key) {
    PendingState pending = leader.getPendingState();
    boolean added = !hasRow(pending::findRow, pending.getState(), key);
    if (added) {
      changeRow(leader, key, NO_BYTES);
    }
    return added;
  }

  private static boolean containsKey(
      BiFunction<Table, byte[], byte @Nullable []> rows, PartitionState state, Key key) {
    byte[] pendingRow =
        SlotGroups.containsKey(state.divergence().getPendingQuarantineGroups(), key)
            ? rows.apply(Table.DIVERGED_KEYS, HashOrderedRows.encodeRowKey(key))
            : null;
    return hasRow(rows, state, key)
        || (pendingRow != null
            && DivergedKey.decodeVerdict(pendingRow) == DivergenceHook.Verdict.QUARANTINE);
  }

  private static boolean hasRow(
      BiFunction<Table, byte[], byte @Nullable []> rows, PartitionState state, Key key) {
    return SlotGroups.containsKey(state.divergence().quarantinedKeyCounts().getNonzeroGroups(), key)
        && rows.apply(Table.QUARANTINED_KEYS, encodeRowKey(key)) != null;
  }

  private static void changeRow(PartitionLeader leader, Key key, byte @Nullable [] value) {
    PendingState pending = leader.getPendingState();
    EntryBuilder entry = leader.getEntryBuilder();
    entry.changeRow(Table.QUARANTINED_KEYS, encodeRowKey(key), value);
    DivergenceState divergence = pending.getState().divergence();
    GroupCounts counts =
        divergence.quarantinedKeyCounts().addCount(key.getSlotGroup(), value == null ? -1 : 1);
    entry.setState(pending.getState().withDivergence(divergence.withQuarantinedKeyCounts(counts)));
  }

  private static byte[] encodeRowKey(Key key) {
    int slot = Slots.computeSlot(key.getBytes());
    return new ByteWriter(Short.BYTES + key.getBytes().length)
        .writeByte(key.getSlotGroup())
        .writeByte(slot / Key.SLOT_GROUP_COUNT)
        .writeBytes(key.getBytes())
        .getBuffer();
  }
}
