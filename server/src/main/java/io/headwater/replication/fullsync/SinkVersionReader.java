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
import io.headwater.replication.protocol.SourceMessage.VersionRequest;
import io.headwater.replication.stream.RepairTarget;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** At a sink, reads the answer to a {@code VersionRequest}, in the background. */
final class SinkVersionReader {
  /** Below this size, a record costs no more than its signatures and a delta. */
  static final int MIN_SIGNED_RECORD_BYTES = 96;

  /** A larger record has so many blocks that its signatures give a good delta. */
  private static final int MAX_SENT_RECORD_BYTES = 16 << 10;

  /**
   * The source sizes a request by its own records, whose signatures stay below this. The sink's may
   * be far larger, and the rest of such a request is repaired without a base.
   */
  private static final int MAX_ANSWER_SIGNATURE_BYTES = 32 << 10;

  private static final int MAX_ANSWER_RECORD_BYTES = 256 << 10;
  private static final int MAX_ANSWER_PATCH_BYTES = 128 << 10;
  private static final int MAX_PREFETCHED_BYTES = 1 << 20;

  /**
   * The version and signatures of each key.
   *
   * @param patches are sent for keys without signatures
   * @param records may replace signatures
   */
  record Answer(
      List<SinkKeyVersion> keyVersions, List<Statement> patches, List<Statement> records) {
    /** Returns the reply with either the records or their signatures. */
    Reply createReply(long requestId, long commonEpoch, boolean sendsRecords) {
      List<Statement> statements = new ArrayList<>(patches);
      List<SinkKeyVersion> sentVersions = new ArrayList<>(keyVersions);
      if (sendsRecords) {
        statements.addAll(records);
        for (Statement record : records) {
          int index = (int) record.version().sequence();
          sentVersions.set(index, keyVersions.get(index).withoutSignatures());
        }
      }
      return new Reply(
          new SinkMessage.VersionReply(requestId, commonEpoch, sentVersions), statements);
    }
  }

  /** By slot group: see {@link RepairTarget#getCommonPosition}. */
  private final Map<Integer, Version> commonPositions = new HashMap<>();

  /** Creates a reader of {@code keys}, on the partition's scheduler. */
  SinkVersionReader(List<Key> keys, Function<Integer, Version> commonPositionReader) {
    keys.forEach(key -> commonPositions.computeIfAbsent(key.getSlotGroup(), commonPositionReader));
  }

  Answer readAnswer(PartitionView view, List<Key> keys, VersionRequest request) {
    List<@Nullable MetadataRow> rows = view.mapMetadataRows(keys, row -> row);
    var answer = new Answer(new ArrayList<>(keys.size()), new ArrayList<>(), new ArrayList<>());
    List<Integer> signedIndexes = new ArrayList<>();
    long patchBytes = 0;
    for (int index = 0; index < keys.size(); index++) {
      MetadataRow row = rows.get(index);
      if (row == null) {
        answer.keyVersions.add(SinkKeyVersion.NOTHING);
        continue;
      }
      KeyMetadata metadata = row.metadata();
      answer.keyVersions.add(
          new SinkKeyVersion(
              metadata.version(),
              metadata.hash().getChecksum(),
              SinkKeyVersion.NOTHING.signatures()));
      if (!needsBase(keys.get(index), metadata, request.unsignedKeys().get(index))) {
        continue;
      }
      if (patchBytes < MAX_ANSWER_PATCH_BYTES && hasBase(row, request.baseTags().get(index))) {
        byte[] patch = row.getBasePatch().bytes();
        patchBytes += patch.length;
        answer.patches.add(createBase(Statement.Kind.DELTA, index, patch));
      } else {
        signedIndexes.add(index);
      }
    }
    addSignatures(view, keys, signedIndexes, answer);
    return answer;
  }

  private static void addSignatures(
      PartitionView view, List<Key> keys, List<Integer> indexes, Answer answer) {
    // Few of these records are cached, so they are read in parallel.
    Map<Key, @Nullable KeyState> states = new HashMap<>();
    view.loadStates(indexes.stream().map(keys::get).toList(), states, MAX_PREFETCHED_BYTES);
    long signatureBytes = 0;
    long recordBytes = 0;
    for (int index : indexes) {
      if (signatureBytes > MAX_ANSWER_SIGNATURE_BYTES) {
        return;
      }
      KeyState state = states.get(keys.get(index));
      byte[] record =
          Objects.requireNonNull(state != null ? state.record() : view.getRecord(keys.get(index)));
      byte[] signatures = BlockSignatures.computeSignatures(record);
      signatureBytes += signatures.length;
      SinkKeyVersion held = answer.keyVersions.get(index);
      answer.keyVersions.set(
          index, new SinkKeyVersion(held.version(), held.checksum(), signatures));
      if (record.length <= MAX_SENT_RECORD_BYTES && recordBytes < MAX_ANSWER_RECORD_BYTES) {
        recordBytes += record.length;
        answer.records.add(createBase(Statement.Kind.PUT, index, record));
      }
    }
  }

  private static boolean hasBase(MetadataRow row, @Nullable Byte baseTag) {
    return baseTag != null
        && MetadataRow.hasRecordRow(row.metadata())
        && baseTag == VersionRequest.computeBaseTag(row.baseId());
  }

  private static Statement createBase(Statement.Kind kind, int index, byte[] payload) {
    return new Statement(
        kind, null, new Version(Epochs.NONE, index), null, OptionalInt.empty(), payload);
  }

  private boolean needsBase(Key key, KeyMetadata metadata, boolean unsigned) {
    Version commonPosition = commonPositions.getOrDefault(key.getSlotGroup(), Version.ZERO);
    return metadata.recordBytes() >= MIN_SIGNED_RECORD_BYTES
        && (!unsigned || metadata.version().isAfter(commonPosition));
  }
}
