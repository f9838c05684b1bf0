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
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One key's row of {@link ReplayableWrites}. Immutable.
 *
 * @param start the position of the first of the writes
 * @param end the position of the last one
 * @param spans in ascending order; not empty
 */
record ReplayableRow(Version start, Version end, List<Span> spans) {
  static final int MAX_SPAN_COUNT = 8;

  /**
   * Positions of one epoch at which no client wrote the key's value. A range over several epochs
   * would also contain the versions of abandoned branches.
   *
   * @param base the key's metadata without the replayable writes; see {@link #createBase}
   * @param write the writes at these positions
   */
  record Span(Version first, Version last, @Nullable KeyMetadata base, ReplayableWrite write) {
    /** Creates the span of an adoption. */
    Span(Version position, @Nullable KeyMetadata base) {
      this(position, position, base, ReplayableWrite.NONE);
    }

    Span withWrite(ReplayableWrite newWrite) {
      return new Span(first, last, base, newWrite);
    }

    private static Span readFrom(ByteReader reader, long epoch) {
      Version first = Version.readRelative(reader, epoch);
      return new Span(
          first,
          new Version(first.epoch(), first.sequence() + reader.readVarint()),
          reader.readNullable(ReplayableRow::readBase),
          reader.readBoolean() ? ReplayableWrite.readFrom(reader) : ReplayableWrite.NONE);
    }

    private void writeTo(ByteWriter writer, long epoch) {
      first.writeRelative(writer, epoch);
      writer
          .writeVarint(last.sequence() - first.sequence())
          .writeNullable(base, ReplayableRow::writeBase)
          .writeNullable(
              write.equals(ReplayableWrite.NONE) ? null : write, ReplayableWrite::writeTo);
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
    boolean hasBase(@Nullable KeyMetadata current) {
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
    return new ReplayableRow(start, end, spans);
  }

  byte[] encodeRow() {
    var writer = new ByteWriter();
    start.writeTo(writer);
    end.writeRelative(writer, start.epoch());
    writer.writeList(spans, (span, output) -> span.writeTo(output, end.epoch()));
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

  /** Returns the base of the last span if that is a delete that followed all the writes. */
  @Nullable KeyMetadata findLaterDelete() {
    KeyMetadata base = spans.getLast().base;
    return base != null
            && base.isTombstone()
            && base.origin().equals(base.version())
            && base.origin().isAfter(end)
        ? base
        : null;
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

  /** Returns the writes that a value from {@code origin} lacks. */
  ReplayableWrite getWritesAfter(Version origin) {
    return spans.stream()
        .filter(span -> span.first.isAfter(origin))
        .map(Span::write)
        .reduce(ReplayableWrite::appendWrite)
        .orElse(ReplayableWrite.NONE);
  }

  /** Returns whether the value from {@code origin} may have been written without an older write. */
  boolean hasConcurrentWrite(Version origin) {
    for (Span span : spans.reversed()) {
      if (!span.first.isAfter(origin) && !span.write.equals(ReplayableWrite.NONE)) {
        return span.first.epoch() != origin.epoch();
      }
    }
    return false;
  }

  /** Returns whether this row includes all changes of {@code other}. */
  boolean containsChanges(ReplayableRow other) {
    return other.spans.stream().allMatch(span -> containsRange(span.first, span.last));
  }

  boolean containsVersion(Version version) {
    return containsRange(version, version);
  }

  /** Returns the spans before the first whose epoch is {@code excluded}, if they have a write. */
  Optional<ReplayableRow> truncateAtEpoch(LongPredicate excluded) {
    List<Span> kept = spans.stream().takeWhile(span -> !excluded.test(span.first.epoch())).toList();
    return kept.reversed().stream()
        .filter(span -> !span.write.equals(ReplayableWrite.NONE))
        .findFirst()
        .map(span -> new ReplayableRow(Version.min(start, span.first), span.last, kept));
  }

  private boolean containsRange(Version first, Version last) {
    return spans.stream()
        .anyMatch(span -> span.containsVersion(first) && span.containsVersion(last));
  }

  /** Returns the writes of this row and of {@code other}, which is from another branch. */
  ReplayableRow mergeRow(ReplayableRow other, @Nullable KeyMetadata current) {
    return new ReplayableRow(
            Version.min(start, other.start), Version.max(end, other.end), other.spans)
        .addSpans(spans, current);
  }

  /** Returns this row with no write but {@code addedWrite}, which is in its last span. */
  ReplayableRow withOnlyWrite(ReplayableWrite addedWrite) {
    List<Span> result = new ArrayList<>(spans);
    result.replaceAll(
        span ->
            span.withWrite(span.last.equals(getLastChange()) ? addedWrite : ReplayableWrite.NONE));
    return new ReplayableRow(start, end, result);
  }

  /** Returns {@code newer}, with spans that also describe the versions of this row. */
  ReplayableRow replaceBy(ReplayableRow newer, @Nullable KeyMetadata current) {
    return newer.addSpans(withOnlyWrite(ReplayableWrite.NONE).prependWrites(newer).spans, current);
  }

  /**
   * Completes a result of {@link #withOnlyWrite} with a sink's {@code local} row. If that lacks
   * changes through {@code previousChange}, the write gets a span that does not cover them.
   */
  ReplayableRow appendToRow(
      @Nullable ReplayableRow local, Version previousChange, @Nullable KeyMetadata current) {
    Span last = spans.getLast();
    var added = new Span(last.last, last.last, last.base, last.write);
    if (local == null || !local.start.equals(start)) {
      return new ReplayableRow(start, end, List.of(added));
    }
    if (spans.stream()
        .allMatch(
            span ->
                span.first.isAfter(previousChange)
                    || local.containsRange(span.first, Version.min(span.last, previousChange)))) {
      return prependWrites(local);
    }
    Span localLast = local.spans.getLast();
    if (localLast.last.equals(previousChange) && last.containsVersion(previousChange)) {
      added =
          new Span(localLast.first, last.last, last.base, localLast.write.appendWrite(last.write));
    }
    return new ReplayableRow(start, end, local.spans).addSpans(List.of(added), current);
  }

  private ReplayableRow prependWrites(ReplayableRow previous) {
    List<Span> result = new ArrayList<>(spans);
    for (Span earlier : previous.spans) {
      result.replaceAll(
          span ->
              span.first.equals(earlier.first)
                  ? span.withWrite(earlier.write.appendWrite(span.write))
                  : span);
    }
    return new ReplayableRow(start, end, result);
  }

  /**
   * Adds or extends spans. Above the limit, drops the oldest that have not produced {@code
   * current}, and moves their writes to the next span. The limits on commands apply to all spans
   * together.
   */
  ReplayableRow addSpans(List<Span> added, @Nullable KeyMetadata current) {
    SortedMap<Version, Span> spansByFirst = new TreeMap<>();
    spans.forEach(span -> spansByFirst.put(span.first, span));
    for (Span span : added) {
      spansByFirst.merge(span.first, span, (own, _) -> own.last.isAfter(span.last) ? own : span);
    }
    List<Span> merged = new ArrayList<>();
    for (Span span : spansByFirst.values()) {
      if (merged.isEmpty() || span.last.isAfter(merged.getLast().last)) {
        merged.add(span);
      }
    }
    while (merged.size() > MAX_SPAN_COUNT) {
      int index = merged.getFirst().hasProduced(current) ? 1 : 0;
      ReplayableWrite dropped = merged.remove(index).write;
      merged.set(index, merged.get(index).withWrite(dropped.appendWrite(merged.get(index).write)));
    }
    ReplayableWrite later = merged.getLast().write;
    for (int index = merged.size() - 2; index >= 0; index--) {
      Span span = merged.get(index);
      if (span.write.countBytes() > 0) {
        merged.set(index, span.withWrite(span.write.trimCommands(later)));
      }
      later = span.write.appendWrite(later);
    }
    return new ReplayableRow(start, end, merged);
  }
}
