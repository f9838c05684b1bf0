package io.headwater.replication.fullsync;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.BlockSignatures;
import io.headwater.delta.Deltas;
import io.headwater.delta.InflatedDeltas;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.RepairSender.Method;
import io.headwater.replication.protocol.SinkMessage.SinkKeyVersion;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.RepairCache;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the repairs of one chunk of keys, in the background.
 *
 * @param horizons by slot group, a position since which each key without a tombstone has been
 *     absent
 * @param retained the retained snapshot, if there is one
 * @param transactional tells whether a key has changed in a transaction that the sink may lack
 * @param repeatableKeys the indexes of the keys that can be requested again for a missing base
 */
record RepairReader(
    PartitionView view,
    @Nullable PartitionView retained,
    RepairCache cache,
    IntFunction<Version> horizons,
    Method method,
    boolean inflatedDeltasAllowed,
    Predicate<KeyMetadata> transactional,
    BitSet repeatableKeys) {

  /**
   * Records may be far larger than when their keys were listed. The keys past this size are left
   * out, and the next comparison finds them again.
   */
  private static final int MAX_REPAIR_BYTES = 4 << 20;

  /**
   * The {@code statements} by the index of their key, and the size of the records that they
   * produce.
   *
   * @param missingBases by index, the metadata of the {@link #repeatableKeys} that have no
   *     statement because neither the sink's record nor its signatures are known
   */
  record Repairs(
      SortedMap<Integer, Statement> statements,
      long recordBytes,
      SortedMap<Integer, KeyMetadata> missingBases) {}

  /** Returns the repairs of {@code keys} for a sink that holds {@code keyVersions}. */
  Repairs readRepairs(List<Key> keys, List<SinkKeyVersion> keyVersions) {
    var sinkRecords = new SinkRecords(view, retained);
    Map<Key, @Nullable KeyState> states = loadStates(keys, keyVersions, sinkRecords);
    SortedMap<Integer, Statement> repairs = new TreeMap<>();
    SortedMap<Integer, KeyMetadata> missingBases = new TreeMap<>();
    long recordBytes = 0;
    for (int index = 0; index < keys.size() && recordBytes < MAX_REPAIR_BYTES; index++) {
      Key key = keys.get(index);
      SinkKeyVersion held = keyVersions.get(index);
      KeyState state =
          states.containsKey(key) || hasCachedDelta(key) ? states.get(key) : view.getState(key);
      KeyMetadata metadata = state != null ? state.metadata() : view.getMetadata(key);
      if (metadata == null) {
        repairs.put(
            index,
            Statements.createWhole(
                    null, horizons.apply(key.getSlotGroup()), null, OptionalInt.empty(), null)
                .withTransactional(true));
      } else if (method != Method.DELTA_IF_CHANGED || !metadata.version().equals(held.version())) {
        recordBytes += metadata.recordBytes();
        Statement repair =
            createStatement(key, metadata, state, held, sinkRecords, repeatableKeys.get(index));
        if (repair == null) {
          missingBases.put(index, metadata);
        } else {
          repairs.put(index, repair.withTransactional(transactional.test(metadata)));
        }
      }
    }
    return new Repairs(repairs, recordBytes, missingBases);
  }

  /** Reads the states of the keys without a cached delta, and what {@code sinkRecords} needs. */
  private Map<Key, @Nullable KeyState> loadStates(
      List<Key> keys, List<SinkKeyVersion> keyVersions, SinkRecords sinkRecords) {
    List<Key> unreadKeys = new ArrayList<>();
    List<Key> patchedKeys = new ArrayList<>();
    List<Key> retainedKeys = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      if (hasCachedDelta(key)) {
        continue;
      }
      unreadKeys.add(key);
      RepairCache.Entry cached = findCachedEntry(key, keyVersions.get(index));
      if (cached != null && SinkRecords.isPatch(cached.base())) {
        patchedKeys.add(key);
      } else if (cached == null && !keyVersions.get(index).version().equals(Version.ZERO)) {
        retainedKeys.add(key);
      }
    }
    Map<Key, @Nullable KeyState> states = new HashMap<>();
    sinkRecords.loadBaseRecords(patchedKeys, states);
    unreadKeys.removeIf(states::containsKey);
    view.loadStates(unreadKeys, states, MAX_REPAIR_BYTES);
    if (method != Method.WHOLE) {
      retainedKeys.removeIf(
          key -> {
            KeyState state = states.get(key);
            return state == null || state.record() == null;
          });
      sinkRecords.loadRetainedRecords(retainedKeys, MAX_REPAIR_BYTES);
    }
    return states;
  }

  private boolean hasCachedDelta(Key key) {
    RepairCache.Entry cached = cache.findEntry(key);
    return cached != null && cached.repair() != null;
  }

  private RepairCache.@Nullable Entry findCachedEntry(Key key, SinkKeyVersion held) {
    RepairCache.Entry cached = cache.findEntry(key);
    return cached != null && cached.describesRecord(held) ? cached : null;
  }

  /**
   * Returns null if the key is {@code repeatable} and lacks its base. {@code state} is null if the
   * key's record has not been read.
   */
  private @Nullable Statement createStatement(
      Key key,
      KeyMetadata metadata,
      @Nullable KeyState state,
      SinkKeyVersion held,
      SinkRecords sinkRecords,
      boolean repeatable) {
    RepairCache.Entry cached = findCachedEntry(key, held);
    Statement repair = cached == null ? null : cached.repair();
    if (method == Method.DELTA_IF_CHANGED
        && repair != null
        && repair.version().equals(metadata.version())
        && (inflatedDeltasAllowed || !InflatedDeltas.hasMarker(repair.payload()))) {
      return repair;
    }
    byte[] record = state != null ? state.record() : view.getRecord(key);
    if (record != null && method != Method.WHOLE) {
      Statement sentBase = cached == null ? null : cached.base();
      byte[] base = sinkRecords.findRecord(key, held, sentBase);
      byte[] delta = encodeDelta(held, base, record);
      if (delta == null
          && repeatable
          && held.checksum() != RecordHash.ZERO.getChecksum()
          && record.length >= SinkVersionReader.MIN_SIGNED_RECORD_BYTES) {
        return null;
      }
      if (delta != null && delta.length < metadata.recordBytes()) {
        // The base is the version that the sink reported, so the statement does not repeat it.
        repair =
            new Statement(
                Statement.Kind.DELTA,
                null,
                metadata.version(),
                null,
                selectChecksum(metadata, base != null && !InflatedDeltas.hasMarker(delta)),
                delta);
        cache.putEntry(
            new RepairCache.Entry(
                key, held.withoutSignatures(), metadata.version(), sentBase, repair));
        return repair;
      }
    }
    return Statements.createWhole(
        null, metadata.version(), null, selectChecksum(metadata, /* exact= */ true), record);
  }

  /**
   * A statement is {@code exact} if its result cannot depend on a collision of signatures or on the
   * sink's deflater. The hash of the slot group verifies it before it is published.
   */
  private OptionalInt selectChecksum(KeyMetadata metadata, boolean exact) {
    return exact && method == Method.DELTA_IF_CHANGED
        ? OptionalInt.empty()
        : OptionalInt.of(metadata.hash().getChecksum());
  }

  private byte @Nullable [] encodeDelta(
      SinkKeyVersion held, byte @Nullable [] base, byte[] record) {
    if (base != null) {
      byte[] delta = Deltas.encodeDelta(base, record);
      return inflatedDeltasAllowed
          ? Objects.requireNonNullElse(
              InflatedDeltas.encodeDelta(base, record, delta.length), delta)
          : delta;
    }
    try {
      return held.signatures().length == 0
          ? null
          : BlockSignatures.encodeDelta(held.signatures(), record);
    } catch (MalformedDataException unusable) {
      return null;
    }
  }
}
