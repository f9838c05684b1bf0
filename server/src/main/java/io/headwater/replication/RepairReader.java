package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.codec.BlockSignatures;
import io.headwater.codec.Deltas;
import io.headwater.codec.Statement;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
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
   * At a sink, answers {@code request} about {@code keys}, given the sink's {@code coverage} at
   * {@code position}.
   */
  static List<SinkMessage.SinkKeyVersion> readKeyVersions(
      PartitionView view,
      List<Key> keys,
      SourceMessage.VersionRequest request,
      Coverage coverage,
      Version position) {
    List<SinkMessage.SinkKeyVersion> keyVersions = new ArrayList<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      KeyMetadata metadata = view.getMetadata(key);
      if (metadata == null) {
        keyVersions.add(SinkMessage.SinkKeyVersion.NOTHING);
        continue;
      }
      boolean sourceHasRecord =
          request.unsignedKeys().get(index)
              && !metadata.version().isAfter(coverage.getCompletePosition(key.getLeaf(), position));
      byte[] record =
          sourceHasRecord || metadata.recordBytes() < MIN_SIGNED_RECORD_BYTES
              ? null
              : view.getRecord(key);
      keyVersions.add(
          new SinkMessage.SinkKeyVersion(
              metadata.version(),
              record == null
                  ? SinkMessage.SinkKeyVersion.NOTHING.signatures()
                  : BlockSignatures.computeSignatures(record)));
    }
    return keyVersions;
  }

  /**
   * Returns the state of {@code keys} in {@code view}, which is at {@code position}, for a sink
   * with {@code keyVersions}.
   */
  static Repairs readRepairs(
      PartitionView view,
      @Nullable PartitionView retained,
      Version position,
      List<Key> keys,
      List<SinkMessage.SinkKeyVersion> keyVersions,
      RepairSender.Method method,
      Predicate<KeyMetadata> transactional) {
    Repairs repairs = new Repairs(new BitSet(), new ArrayList<>());
    Map<Key, @Nullable KeyState> states = new HashMap<>();
    view.loadStates(keys, states, MAX_REPAIR_BYTES);
    long recordBytes = 0;
    for (int index = 0; index < keys.size() && recordBytes < MAX_REPAIR_BYTES; index++) {
      Key key = keys.get(index);
      KeyState state = states.containsKey(key) ? states.get(key) : view.getState(key);
      SinkMessage.SinkKeyVersion keyVersion = keyVersions.get(index);
      if (state == null) {
        repairs.statements.add(
            Statements.createWhole(null, position, Version.ZERO, null, OptionalInt.empty(), null)
                .withTransactional(true));
      } else if (method != RepairSender.Method.DELTA_IF_CHANGED
          || !state.metadata().version().equals(keyVersion.version())) {
        byte[] record = state.record();
        byte[] delta =
            record == null || method == RepairSender.Method.WHOLE
                ? null
                : encodeDelta(retained, key, keyVersion, record);
        recordBytes += state.metadata().recordBytes();
        repairs.statements.add(
            createStatement(state, delta).withTransactional(transactional.test(state.metadata())));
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
      @Nullable PartitionView retained,
      Key key,
      SinkMessage.SinkKeyVersion keyVersion,
      byte[] record) {
    KeyState base =
        retained == null || keyVersion.version().equals(Version.ZERO)
            ? null
            : retained.getState(key);
    if (base != null
        && base.record() != null
        && base.metadata().version().equals(keyVersion.version())) {
      return Deltas.encodeDelta(base.record(), record);
    }
    try {
      return keyVersion.signatures().length == 0
          ? null
          : BlockSignatures.encodeDelta(keyVersion.signatures(), record);
    } catch (MalformedDataException unusable) {
      return null;
    }
  }
}
