package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.KeyMetadata;
import io.headwater.record.RecordHash;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One key's row of {@link ReplayableWrites}. Immutable.
 *
 * @param start the position of the first of the writes
 * @param end the position of the last one
 * @param spans in ascending order; not empty
 */
record ReplayableRow(Version start, Version end, List<Span> spans, ReplayableWrite write) {
  private static final int MAX_SPAN_COUNT = 8;

  /**
   * Positions of one epoch at which no client wrote the key's value. A range over several epochs
   * would also contain the versions of abandoned branches.
   *
   * @param base the key's metadata without the replayable writes; see {@link #createBase}
   */
  record Span(Version first, Version last, @Nullable KeyMetadata base) {
    private static Span readFrom(ByteReader reader, long epoch) {
      Version first = Version.readRelative(reader, epoch);
      return new Span(
          first,
          new Version(first.epoch(), first.sequence() + reader.readVarint()),
          reader.readNullable(ReplayableRow::readBase));
    }

    private void writeTo(ByteWriter writer, long epoch) {
      first.writeRelative(writer, epoch);
      writer
          .writeVarint(last.sequence() - first.sequence())
          .writeNullable(base, ReplayableRow::writeBase);
    }

    boolean containsVersion(Version version) {
      return !first.isAfter(version) && !version.isAfter(last);
    }

    /** Returns whether {@code current} results from replayable writes on {@link #base}. */
    boolean hasProduced(@Nullable KeyMetadata current) {
      return base != null
          && current != null
          && !current.origin().equals(Version.ZERO)
          && containsVersion(current.version());
    }

    /** Returns whether {@code current} is still the state {@link #base}. */
    private boolean hasBase(@Nullable KeyMetadata current) {
      if (current != null && !current.isTombstone()) {
        return base != null && base.version().equals(current.version());
      }
      // Sites can hold different tombstones of one absent key, or none.
      return isAbsent(base)
          && (current == null
              || current.origin().equals(Version.ZERO)
              || !current.version().isAfter(last));
    }
  }

  static boolean isAbsent(@Nullable KeyMetadata metadata) {
    return metadata == null || metadata.isTombstone();
  }

  /** Returns metadata with only the fields that {@link AdoptionRule} compares. */
  static KeyMetadata createBase(
      Version version, Version origin, Version lastTransaction, boolean tombstone) {
    return new KeyMetadata(
        version, origin, lastTransaction, RecordHash.ZERO, tombstone ? 0 : 1, Records.NO_EXPIRY);
  }

  private static KeyMetadata readBase(ByteReader reader) {
    Version version = Version.readFrom(reader);
    return createBase(
        version,
        reader.readBoolean() ? Version.readFrom(reader) : version,
        Version.readRelative(reader, version.epoch()),
        reader.readBoolean());
  }

  private static void writeBase(KeyMetadata base, ByteWriter writer) {
    base.version().writeTo(writer);
    writer.writeNullable(
        base.origin().equals(base.version()) ? null : base.origin(), Version::writeTo);
    base.lastTransaction().writeRelative(writer, base.version().epoch());
    writer.writeBoolean(base.isTombstone());
  }

  static ReplayableRow readFrom(ByteReader reader) {
    Version start = Version.readFrom(reader);
    Version end = Version.readRelative(reader, start.epoch());
    List<Span> spans = reader.readList(input -> Span.readFrom(input, end.epoch()));
    if (spans.isEmpty()) {
      throw new MalformedDataException(
          "the replayable writes from start=" + start + " lack a span");
    }
    return new ReplayableRow(start, end, spans, ReplayableWrite.readFrom(reader));
  }

  byte[] encodeRow() {
    var writer = new ByteWriter();
    start.writeTo(writer);
    end.writeRelative(writer, start.epoch());
    write.writeTo(writer.writeList(spans, (span, output) -> span.writeTo(output, end.epoch())));
    return writer.toByteArray();
  }

  /** Returns the position of the last write or adoption. */
  Version getLastChange() {
    return spans.getLast().last;
  }

  /**
   * Returns whether no other write has followed, if the key has {@code current}. Ignores the writes
   * that {@code history} has lost, unless they have produced {@code current}.
   */
  boolean isCurrent(@Nullable KeyMetadata current, History history) {
    if (spans.stream().anyMatch(span -> span.hasProduced(current))) {
      return true;
    }
    for (Span span : spans.reversed()) {
      if (history.containsVersion(span.first)) {
        return span.hasBase(current);
      }
    }
    return false;
  }

  /** Returns {@code current} without the writes. */
  @Nullable KeyMetadata findBase(@Nullable KeyMetadata current) {
    for (Span span : spans) {
      if (span.hasProduced(current)) {
        return span.base;
      }
    }
    return current;
  }

  /** Returns {@code change} without the writes, or null if it does not result from them. */
  @Nullable KeyMetadata findOfferedBase(OfferedChange change) {
    for (Span span : spans) {
      if (change.record() != null && span.containsVersion(change.origin())) {
        return span.base;
      }
    }
    return null;
  }

  /** Returns whether the change from {@code origin} is older than all of the writes. */
  boolean followsChange(Version origin) {
    return origin.epoch() < start.epoch();
  }

  /** Returns whether this row includes the last change of {@code other}. */
  boolean containsChanges(ReplayableRow other) {
    return spans.stream().anyMatch(span -> span.containsVersion(other.getLastChange()));
  }

  /** Returns the writes of this row and of {@code other}, which is from another branch. */
  ReplayableRow mergeRow(ReplayableRow other, @Nullable KeyMetadata current) {
    ReplayableRow older = end.isAfter(other.end) ? other : this;
    ReplayableRow newer = end.isAfter(other.end) ? this : other;
    return new ReplayableRow(
            Version.min(start, other.start),
            newer.end,
            spans,
            newer.containsChanges(older) ? newer.write : older.write.appendWrite(newer.write))
        .addSpans(other.spans, current);
  }

  ReplayableRow withWrite(ReplayableWrite newWrite) {
    return new ReplayableRow(start, end, spans, newWrite);
  }

  /**
   * Adds or extends spans. Above the limit, drops the oldest that have not produced {@code
   * current}.
   */
  ReplayableRow addSpans(List<Span> added, @Nullable KeyMetadata current) {
    SortedMap<Version, Span> spansByFirst = new TreeMap<>();
    spans.forEach(span -> spansByFirst.put(span.first, span));
    for (Span span : added) {
      spansByFirst.merge(span.first, span, (own, _) -> own.last.isAfter(span.last) ? own : span);
    }
    List<Span> merged = new ArrayList<>(spansByFirst.values());
    while (merged.size() > MAX_SPAN_COUNT) {
      merged.remove(merged.getFirst().hasProduced(current) ? 1 : 0);
    }
    return new ReplayableRow(start, end, merged, write);
  }
}
