package io.headwater.replication.fullsync;

import io.headwater.delta.BlockSignatures;
import io.headwater.link.Statement;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SinkMessage.SinkKeyVersion;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.stream.RepairTarget;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** At a sink, reads the answer to a {@code VersionRequest}, in the background. */
final class SinkVersionReader {
  /** Below this size, a record costs no more than its signatures and a delta. */
  private static final int MIN_SIGNED_RECORD_BYTES = 96;

  /** A larger record has so many blocks that its signatures give a good delta. */
  private static final int MAX_SENT_RECORD_BYTES = 16 << 10;

  /**
   * The source sizes a request by its own records, whose signatures stay below this. The sink's may
   * be far larger, and the rest of such a request is repaired without a base.
   */
  private static final int MAX_ANSWER_SIGNATURE_BYTES = 32 << 10;

  private static final int MAX_ANSWER_RECORD_BYTES = 256 << 10;
  private static final int MAX_PREFETCHED_BYTES = 1 << 20;

  /** The version and signatures of each key, and the records that may replace signatures. */
  record Answer(List<SinkKeyVersion> keyVersions, List<Statement> records) {
    /** Returns the reply with either the records or their signatures. */
    Reply createReply(long requestId, long commonEpoch, boolean sendsRecords) {
      List<Statement> sentRecords = sendsRecords ? records : List.of();
      List<SinkKeyVersion> sentVersions = new ArrayList<>(keyVersions);
      for (Statement record : sentRecords) {
        int index = (int) record.version().sequence();
        sentVersions.set(
            index,
            new SinkKeyVersion(
                keyVersions.get(index).version(), SinkKeyVersion.NOTHING.signatures()));
      }
      return new Reply(
          new SinkMessage.VersionReply(requestId, commonEpoch, sentVersions), sentRecords);
    }
  }

  /** By slot group: see {@link RepairTarget#getCommonPosition}. */
  private final Map<Integer, Version> commonPositions = new HashMap<>();

  /** Creates a reader of {@code keys}, on the partition's scheduler. */
  SinkVersionReader(List<Key> keys, Function<Integer, Version> commonPositionReader) {
    keys.forEach(key -> commonPositions.computeIfAbsent(key.getSlotGroup(), commonPositionReader));
  }

  Answer readAnswer(PartitionView view, List<Key> keys, BitSet unsignedKeys) {
    List<@Nullable KeyMetadata> allMetadata = view.getAllMetadata(keys);
    // Few of these records are cached, so they are read in parallel.
    Map<Key, @Nullable KeyState> states = new HashMap<>();
    view.loadStates(
        IntStream.range(0, keys.size())
            .filter(
                index ->
                    needsRecord(keys.get(index), allMetadata.get(index), unsignedKeys.get(index)))
            .mapToObj(keys::get)
            .toList(),
        states,
        MAX_PREFETCHED_BYTES);
    var answer = new Answer(new ArrayList<>(keys.size()), new ArrayList<>());
    long signatureBytes = 0;
    long recordBytes = 0;
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      KeyMetadata metadata = allMetadata.get(index);
      if (metadata == null) {
        answer.keyVersions.add(SinkKeyVersion.NOTHING);
        continue;
      }
      Version version = metadata.version();
      byte[] record = null;
      if (signatureBytes <= MAX_ANSWER_SIGNATURE_BYTES
          && needsRecord(key, metadata, unsignedKeys.get(index))) {
        KeyState state = states.get(key);
        record = state != null ? state.record() : view.getRecord(key);
      }
      byte[] signatures =
          record == null
              ? SinkKeyVersion.NOTHING.signatures()
              : BlockSignatures.computeSignatures(record);
      signatureBytes += signatures.length;
      if (record != null
          && record.length <= MAX_SENT_RECORD_BYTES
          && recordBytes < MAX_ANSWER_RECORD_BYTES) {
        recordBytes += record.length;
        var reference = new Version(Epochs.NONE, index);
        answer.records.add(
            Statements.createWhole(null, reference, null, OptionalInt.empty(), record));
      }
      answer.keyVersions.add(new SinkKeyVersion(version, signatures));
    }
    return answer;
  }

  private boolean needsRecord(Key key, @Nullable KeyMetadata metadata, boolean unsigned) {
    if (metadata == null || metadata.recordBytes() < MIN_SIGNED_RECORD_BYTES) {
      return false;
    }
    Version commonPosition = commonPositions.getOrDefault(key.getSlotGroup(), Version.ZERO);
    return !unsigned || metadata.version().isAfter(commonPosition);
  }
}
