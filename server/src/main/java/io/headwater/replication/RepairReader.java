package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.codec.BlockSignatures;
import io.headwater.codec.Deltas;
import io.headwater.codec.Statement;
import io.headwater.hashtree.SetSketch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The storage reads of fullsync. They run in the background, on snapshots. */
final class RepairReader {
  /** Below this size, a record costs no more than its signatures and a delta. */
  private static final int MIN_SIGNED_RECORD_BYTES = 96;

  /**
   * Records may be far larger than when their keys were listed. The keys past this size are left
   * out, and the next comparison finds them again.
   */
  private static final int MAX_REPAIR_BYTES = 4 << 20;

  /** The statements for the keys at the indexes {@code repairedKeys}. */
  record Repairs(BitSet repairedKeys, List<Statement> statements) {}

  private RepairReader() {}

  /**
   * Returns the records and tombstones in {@code leaves} whose version is above {@code complete}.
   */
  static List<RepairSender.Candidate> listCandidates(
      PartitionView view, @Nullable PartitionView retained, BitSet leaves, Version complete) {
    List<RepairSender.Candidate> candidates = new ArrayList<>();
    for (LeafRange range : LeafRange.findRanges(leaves)) {
      Set<Key> retainedKeys = new HashSet<>();
      if (retained != null) {
        retained.scanMetadata(
            range,
            (key, metadata) -> {
              if (!metadata.isTombstone() && !metadata.version().isAfter(complete)) {
                retainedKeys.add(key);
              }
              return true;
            });
      }
      view.scanMetadata(
          range,
          (key, metadata) -> {
            if (metadata.version().isAfter(complete)) {
              // The sink needs no signatures for a key that is deleted.
              candidates.add(
                  new RepairSender.Candidate(
                      key,
                      metadata.version(),
                      metadata.recordBytes(),
                      metadata.isTombstone() || retainedKeys.contains(key)));
            }
            return true;
          });
    }
    return candidates;
  }

  /**
   * Returns the keys of {@code range} by the low half of their record hash, after checking them
   * against the tree.
   */
  static Long2ObjectMap<Key> indexRecords(
      PartitionView view, LeafRange range, RecordHash treeHash) {
    Long2ObjectMap<Key> keysByHash = new Long2ObjectOpenHashMap<>();
    RecordHash[] sum = {RecordHash.ZERO};
    view.scanMetadata(
        range,
        (key, metadata) -> {
          if (!metadata.isTombstone()) {
            keysByHash.put(metadata.hash().low(), key);
            sum[0] = sum[0].add(metadata.hash());
          }
          return true;
        });
    if (!sum[0].equals(treeHash)) {
      throw new DamagedDataException("the keys of " + range + " do not add up to the hash tree");
    }
    return keysByHash;
  }

  /** At a sink, answers {@code sketch}, whose range has {@code treeHash} here. */
  static Reply compareSketch(PartitionView view, SourceMessage.Sketch sketch, RecordHash treeHash) {
    Long2ObjectMap<Key> keysByHash = indexRecords(view, sketch.range(), treeHash);
    long[] difference =
        SetSketch.decodeDifference(sketch.cells(), keysByHash.keySet().toLongArray());
    if (difference == null) {
      return new Reply(new SinkMessage.SketchReply(sketch.requestId(), null), List.of());
    }
    List<Long> missingHashes =
        Arrays.stream(difference).filter(hash -> !keysByHash.containsKey(hash)).boxed().toList();
    List<Key> extraKeys =
        Arrays.stream(difference)
            .filter(keysByHash::containsKey)
            .mapToObj(keysByHash::get)
            .toList();
    return new Reply(
        new SinkMessage.SketchReply(sketch.requestId(), missingHashes),
        Statements.createNames(extraKeys));
  }

  /**
   * At a sink, answers {@code ask} about {@code keys}, given the sink's {@code coverage} at {@code
   * position}.
   */
  static List<SinkMessage.Holding> readHoldings(
      PartitionView view,
      List<Key> keys,
      SourceMessage.Ask ask,
      Coverage coverage,
      Version position) {
    List<SinkMessage.Holding> holdings = new ArrayList<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      KeyMetadata metadata = view.getMetadata(key);
      if (metadata == null) {
        holdings.add(SinkMessage.Holding.NOTHING);
        continue;
      }
      boolean sourceHasRecord =
          ask.retainedKeys().get(index)
              && !metadata.version().isAfter(coverage.getCompletePosition(key.getLeaf(), position));
      byte[] record =
          sourceHasRecord || metadata.recordBytes() < MIN_SIGNED_RECORD_BYTES
              ? null
              : view.getRecord(key);
      holdings.add(
          new SinkMessage.Holding(
              metadata.version(),
              record == null
                  ? SinkMessage.Holding.NOTHING.signatures()
                  : BlockSignatures.computeSignatures(record)));
    }
    return holdings;
  }

  /**
   * Returns the state of {@code keys} in {@code view}, which is at {@code position}, for a sink
   * with {@code holdings}.
   */
  static Repairs readRepairs(
      PartitionView view,
      @Nullable PartitionView retained,
      Version position,
      List<Key> keys,
      List<SinkMessage.Holding> holdings,
      RepairSender.Method method) {
    Repairs repairs = new Repairs(new BitSet(), new ArrayList<>());
    Map<Key, @Nullable KeyState> states = new HashMap<>();
    view.loadStates(keys, states, MAX_REPAIR_BYTES);
    long recordBytes = 0;
    for (int index = 0; index < keys.size() && recordBytes < MAX_REPAIR_BYTES; index++) {
      Key key = keys.get(index);
      KeyState state = states.containsKey(key) ? states.get(key) : view.getState(key);
      SinkMessage.Holding holding = holdings.get(index);
      if (state == null) {
        repairs.statements.add(
            Statements.createWhole(null, position, Version.ZERO, null, OptionalInt.empty(), null));
      } else if (method != RepairSender.Method.DELTA_IF_CHANGED
          || !state.metadata().version().equals(holding.version())) {
        byte[] record = state.record();
        byte[] delta =
            record == null || method == RepairSender.Method.WHOLE
                ? null
                : encodeDelta(retained, key, holding, record);
        recordBytes += state.metadata().recordBytes();
        repairs.statements.add(
            createStatement(state, delta)
                .withTransactional(!state.metadata().lastTransaction().equals(Version.ZERO)));
      } else {
        continue;
      }
      repairs.repairedKeys.set(index);
    }
    return repairs;
  }

  /** A delta's base is the version that the sink reported, so the statement does not repeat it. */
  private static Statement createStatement(KeyState state, byte @Nullable [] delta) {
    KeyMetadata metadata = state.metadata();
    OptionalInt checksum = OptionalInt.of(metadata.hash().getChecksum());
    return delta != null && delta.length < metadata.recordBytes()
        ? new Statement(
            Statement.Kind.DELTA,
            null,
            metadata.version(),
            metadata.origin(),
            null,
            checksum,
            delta)
        : Statements.createWhole(
            null, metadata.version(), metadata.origin(), null, checksum, state.record());
  }

  private static byte @Nullable [] encodeDelta(
      @Nullable PartitionView retained, Key key, SinkMessage.Holding holding, byte[] record) {
    KeyState base =
        retained == null || holding.version().equals(Version.ZERO) ? null : retained.getState(key);
    if (base != null
        && base.record() != null
        && base.metadata().version().equals(holding.version())) {
      return Deltas.encodeDelta(base.record(), record);
    }
    try {
      return holding.signatures().length == 0
          ? null
          : BlockSignatures.encodeDelta(holding.signatures(), record);
    } catch (MalformedDataException unusable) {
      return null;
    }
  }
}
