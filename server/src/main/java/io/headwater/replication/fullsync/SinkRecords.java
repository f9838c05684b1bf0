package io.headwater.replication.fullsync;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Deltas;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage.SinkKeyVersion;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.PartitionView;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * At the source, reconstructs the records that a sink holds for one chunk. Each is a record that a
 * sink has sent, a sink's patch applied to the source's base record, or a record of the retained
 * snapshot (journal/decisions/repair-bases.md).
 */
final class SinkRecords {
  /** The bases of larger records are read one at a time. */
  private static final int MAX_PREFETCHED_RECORD_BYTES = 16 << 10;

  private final PartitionView view;
  private final @Nullable PartitionView retained;
  private final Map<Key, byte @Nullable []> baseRecords = new HashMap<>();
  private final Map<Key, @Nullable KeyState> retainedStates = new HashMap<>();

  SinkRecords(PartitionView view, @Nullable PartitionView retained) {
    this.view = view;
    this.retained = retained;
  }

  /**
   * Reads the base records of {@code keys} in parallel, except for large ones, and puts the current
   * states that they yield into {@code states}.
   */
  void loadBaseRecords(List<Key> keys, Map<Key, @Nullable KeyState> states) {
    Iterator<@Nullable MetadataRow> allRows = view.mapMetadataRows(keys, row -> row).iterator();
    Map<Key, MetadataRow> rows = new LinkedHashMap<>();
    for (Key key : keys) {
      MetadataRow row = allRows.next();
      if (row != null
          && row.hasPatch()
          && row.metadata().recordBytes() <= MAX_PREFETCHED_RECORD_BYTES) {
        rows.put(key, row);
      }
    }
    Iterator<byte @Nullable []> bases = view.getBaseRecords(List.copyOf(rows.keySet())).iterator();
    rows.forEach(
        (key, row) -> {
          byte[] base = bases.next();
          baseRecords.put(key, base);
          states.put(key, row.assembleState(key, base));
        });
  }

  /** Reads {@code keys} from the retained snapshot in parallel, since few of them are cached. */
  void loadRetainedRecords(List<Key> keys, long maxBytes) {
    if (retained != null) {
      retained.loadStates(keys, retainedStates, maxBytes);
    }
  }

  /**
   * Returns the record of {@code key} that has the version and checksum of {@code held}, or null.
   */
  byte @Nullable [] findRecord(Key key, SinkKeyVersion held, @Nullable Statement sentBase) {
    if (sentBase == null) {
      return findRetainedRecord(key, held);
    }
    byte[] record = isPatch(sentBase) ? applyPatch(key, sentBase.payload()) : sentBase.payload();
    return record != null
            && RecordHash.computeHash(key, held.version(), record).getChecksum() == held.checksum()
        ? record
        : null;
  }

  static boolean isPatch(@Nullable Statement sentBase) {
    return sentBase != null && sentBase.kind() == Statement.Kind.DELTA;
  }

  private byte @Nullable [] applyPatch(Key key, byte[] patch) {
    byte[] base =
        baseRecords.containsKey(key)
            ? baseRecords.get(key)
            : view.getBaseRecords(List.of(key)).getFirst();
    try {
      return base == null || patch.length == 0 ? base : Deltas.applyDelta(base, patch);
    } catch (MalformedDataException otherBase) {
      return null;
    }
  }

  private byte @Nullable [] findRetainedRecord(Key key, SinkKeyVersion held) {
    if (retained == null || held.version().equals(Version.ZERO)) {
      return null;
    }
    KeyState state =
        retainedStates.containsKey(key) ? retainedStates.get(key) : retained.getState(key);
    return state != null
            && state.metadata().version().equals(held.version())
            && state.metadata().hash().getChecksum() == held.checksum()
        ? state.record()
        : null;
  }
}
