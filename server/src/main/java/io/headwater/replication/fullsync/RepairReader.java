package io.headwater.replication.fullsync;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.BlockSignatures;
import io.headwater.delta.Deltas;
import io.headwater.delta.InflatedDeltas;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.RepairSender.Method;
import io.headwater.replication.protocol.SinkMessage.SinkKeyVersion;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.RepairCache;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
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
 */
record RepairReader(
    PartitionView view,
    @Nullable PartitionView retained,
    RepairCache cache,
    IntFunction<Version> horizons,
    Method method,
    boolean inflatedDeltasAllowed,
    Predicate<KeyMetadata> transactional) {

  /**
   * Records may be far larger than when their keys were listed. The keys past this size are left
   * out, and the next comparison finds them again.
   */
  private static final int MAX_REPAIR_BYTES = 4 << 20;

  /**
   * The {@code statements} by the index of their key, and the size of the records that they
   * produce.
   */
  record Repairs(SortedMap<Integer, Statement> statements, long recordBytes) {}

  /** Returns the repairs of {@code keys} for a sink that holds {@code keyVersions}. */
  Repairs readRepairs(List<Key> keys, List<SinkKeyVersion> keyVersions) {
    Map<Key, @Nullable KeyState> states = new HashMap<>();
    view.loadStates(
        keys.stream().filter(key -> !hasCachedDelta(key)).toList(), states, MAX_REPAIR_BYTES);
    Map<Key, @Nullable KeyState> retainedStates = loadRetainedStates(keys, keyVersions, states);
    SortedMap<Integer, Statement> repairs = new TreeMap<>();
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
        repairs.put(
            index,
            createStatement(key, metadata, state, held, retainedStates)
                .withTransactional(transactional.test(metadata)));
      }
    }
    return new Repairs(repairs, recordBytes);
  }

  /** Reads the probable bases of {@code states} in parallel, since few of them are cached. */
  private Map<Key, @Nullable KeyState> loadRetainedStates(
      List<Key> keys, List<SinkKeyVersion> keyVersions, Map<Key, @Nullable KeyState> states) {
    Map<Key, @Nullable KeyState> retainedStates = new HashMap<>();
    if (retained != null && method != Method.WHOLE) {
      List<Key> overwrittenKeys = new ArrayList<>();
      for (int index = 0; index < keys.size(); index++) {
        KeyState state = states.get(keys.get(index));
        if (state != null
            && state.record() != null
            && !keyVersions.get(index).version().equals(Version.ZERO)) {
          overwrittenKeys.add(keys.get(index));
        }
      }
      retained.loadStates(overwrittenKeys, retainedStates, MAX_REPAIR_BYTES);
    }
    return retainedStates;
  }

  private boolean hasCachedDelta(Key key) {
    RepairCache.Entry cached = cache.findEntry(key);
    return cached != null && cached.delta() != null;
  }

  /** {@code state} is null if the key's record has not been read. */
  private Statement createStatement(
      Key key,
      KeyMetadata metadata,
      @Nullable KeyState state,
      SinkKeyVersion held,
      Map<Key, @Nullable KeyState> retainedStates) {
    RepairCache.Entry cached = cache.findEntry(key);
    if (cached != null && !cached.baseVersion().equals(held.version())) {
      cached = null;
    }
    if (method == Method.DELTA_IF_CHANGED
        && cached != null
        && cached.delta() != null
        && cached.version().equals(metadata.version())
        && (inflatedDeltasAllowed || !InflatedDeltas.hasMarker(cached.delta()))) {
      return createDeltaStatement(metadata, cached.delta());
    }
    byte[] record = state != null ? state.record() : view.getRecord(key);
    byte[] sentBase = cached == null ? null : cached.base();
    byte[] delta =
        record == null || method == Method.WHOLE
            ? null
            : encodeDelta(
                held,
                sentBase != null
                    ? sentBase
                    : readRetainedRecord(key, held.version(), retainedStates),
                record);
    if (delta == null || delta.length >= metadata.recordBytes()) {
      return Statements.createWhole(
          null, metadata.version(), null, OptionalInt.of(metadata.hash().getChecksum()), record);
    }
    cache.putEntry(new RepairCache.Entry(key, held.version(), sentBase, metadata.version(), delta));
    return createDeltaStatement(metadata, delta);
  }

  /** A delta's base is the version that the sink reported, so the statement does not repeat it. */
  private static Statement createDeltaStatement(KeyMetadata metadata, byte[] delta) {
    return new Statement(
        Statement.Kind.DELTA,
        null,
        metadata.version(),
        null,
        OptionalInt.of(metadata.hash().getChecksum()),
        delta);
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

  private byte @Nullable [] readRetainedRecord(
      Key key, Version version, Map<Key, @Nullable KeyState> retainedStates) {
    if (retained == null || version.equals(Version.ZERO)) {
      return null;
    }
    KeyState base =
        retainedStates.containsKey(key) ? retainedStates.get(key) : retained.getState(key);
    return base != null && base.metadata().version().equals(version) ? base.record() : null;
  }
}
