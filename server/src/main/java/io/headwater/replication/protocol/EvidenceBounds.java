package io.headwater.replication.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a site's tables of adoption evidence omit. Immutable.
 *
 * @param purgedKeysStart the tables name every key whose tombstone from after this version may be
 *     missing; null while they are not kept
 * @param unrecordedWriteEpoch the last epoch in which a replayable write of an absent key got no
 *     row
 * @param discardedWriteEpoch the last epoch in which rows of replayable writes were deleted or not
 *     kept, because no sink was awaited
 * @param removedSinks for each sink that was removed before its offer was adopted, a tombstone
 *     horizon for the deletes that no row names, or {@link #DISCARDED}
 */
@JsonInclude(JsonInclude.Include.ALWAYS) // The body of an admin request may omit no field.
public record EvidenceBounds(
    @Nullable Version purgedKeysStart,
    long unrecordedWriteEpoch,
    long discardedWriteEpoch,
    SortedMap<String, Version> removedSinks) {
  public static final EvidenceBounds NONE =
      new EvidenceBounds(null, Epochs.NONE, Epochs.NONE, Collections.emptySortedMap());

  private static final Version DISCARDED = new Version(Long.MAX_VALUE, 0);

  public static EvidenceBounds readFrom(ByteReader reader) {
    SortedMap<String, Version> removedSinks = new TreeMap<>();
    reader
        .readList(input -> Map.entry(input.readString(), Version.readFrom(input)))
        .forEach(sink -> removedSinks.put(sink.getKey(), sink.getValue()));
    return new EvidenceBounds(
        reader.readNullable(Version::readFrom),
        reader.readVarint(),
        reader.readVarint(),
        removedSinks);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(
        removedSinks.entrySet(),
        (sink, output) -> sink.getValue().writeTo(output.writeString(sink.getKey())));
    writer.writeNullable(purgedKeysStart, Version::writeTo).writeVarint(unrecordedWriteEpoch);
    writer.writeVarint(discardedWriteEpoch);
  }

  public boolean isRecording() {
    return purgedKeysStart != null;
  }

  /** Returns whether the tables are kept for the return of a removed sink. */
  public boolean isAwaitingRemovedSink() {
    return !removedSinks.values().stream().allMatch(DISCARDED::equals);
  }

  /** Returns whether the tables were emptied although {@code sinkName} had made no offer. */
  public boolean isDiscardedFor(String sinkName) {
    return DISCARDED.equals(removedSinks.get(sinkName));
  }

  /** Returns these bounds once the tables are no longer kept. */
  public EvidenceBounds endRecording() {
    SortedMap<String, Version> sinks = new TreeMap<>(removedSinks);
    sinks.replaceAll((_, _) -> DISCARDED);
    return new EvidenceBounds(null, Epochs.NONE, discardedWriteEpoch, sinks);
  }

  public EvidenceBounds withPurgedKeysStart(Version start) {
    return new EvidenceBounds(start, unrecordedWriteEpoch, discardedWriteEpoch, removedSinks);
  }

  /** Returns these bounds if any tombstone through {@code horizon} may be missing without a row. */
  public EvidenceBounds raiseHorizon(Version horizon) {
    return purgedKeysStart == null
        ? this
        : withPurgedKeysStart(Version.max(purgedKeysStart, horizon));
  }

  public EvidenceBounds withUnrecordedWrite(long epoch) {
    return new EvidenceBounds(purgedKeysStart, epoch, discardedWriteEpoch, removedSinks);
  }

  public EvidenceBounds withDiscardedWrite(long epoch) {
    return new EvidenceBounds(purgedKeysStart, unrecordedWriteEpoch, epoch, removedSinks);
  }

  /** A null {@code horizon} removes {@code sinkName} from {@link #removedSinks}. */
  public EvidenceBounds withRemovedSink(String sinkName, @Nullable Version horizon) {
    SortedMap<String, Version> sinks = new TreeMap<>(removedSinks);
    sinks.compute(sinkName, (_, _) -> horizon);
    return new EvidenceBounds(purgedKeysStart, unrecordedWriteEpoch, discardedWriteEpoch, sinks);
  }
}
