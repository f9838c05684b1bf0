package io.headwater.storage.recent;

import io.headwater.binary.ByteWriter;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and extends the index whose stored part is in {@code rows}. */
public record RecentChanges(RowReader rows) {
  /** Reads the table of the index, as of one batch. */
  public interface RowReader {
    byte @Nullable [] findRow(byte[] key);
  }

  /** Changes the table of the index, atomically with a checkpoint. */
  public interface RowWriter {
    void putRow(byte[] key, byte[] value);

    void deleteRows(byte[] firstKey, byte[] endKey);
  }

  /** A chunk ends with the entry that reaches this size. */
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** The row key, the checksum and the engine's framing. */
  private static final int ROW_OVERHEAD_BYTES = 24;

  /**
   * Visits at least the keys of {@code slotGroup} that have a stamp above {@code start} and up to
   * {@code end}, in any order and possibly repeatedly. Returns false if some may have been trimmed.
   *
   * @param logs the changes that follow the rows, newest first
   */
  public boolean scanKeys(
      List<ChangedKeyLog> logs, int slotGroup, Version start, Version end, Consumer<Key> visitor) {
    Version logStart = null;
    for (ChangedKeyLog log : logs) {
      log.scanChanges(
          slotGroup,
          start,
          (key, stamp) -> {
            if (!stamp.isAfter(end)) {
              visitor.accept(key);
            }
          });
      Version position = log.getStartPosition();
      logStart = position != null ? position : logStart;
      if (log.restartsIndex()) {
        break;
      }
    }
    byte[] headValue = rows.findRow(HeadRow.ROW_KEY);
    if (headValue == null) {
      return logStart != null && !logStart.isAfter(start);
    }
    HeadRow head = HeadRow.decodeRow(headValue);
    for (Link link = head.links().get(slotGroup); link.highestStamp().isAfter(start); ) {
      byte[] value =
          link.chunkNumber() < head.getFirstChunkNumber()
              ? null
              : rows.findRow(Chunk.encodeRowKey(link.chunkNumber(), slotGroup));
      if (value == null) {
        return false;
      }
      Chunk chunk = Chunk.decodeChunk(value);
      if (!chunk.lowestStamp().isAfter(end)) {
        Chunk.scanEntries(
            chunk.entries(), chunk.lowestStamp().epoch(), start, (key, _) -> visitor.accept(key));
      }
      link = chunk.previous();
    }
    return true;
  }

  /**
   * Returns a test, for the key and the value of a row, of whether a lagging sink may need it. The
   * rows that pass are an index too, with a later start.
   */
  public BiPredicate<byte[], byte[]> createNeededRowFilter() {
    byte[] headValue = rows.findRow(HeadRow.ROW_KEY);
    if (headValue == null) {
      return (_, _) -> false;
    }
    Version position = HeadRow.decodeRow(headValue).neededPosition();
    return (key, value) ->
        Arrays.equals(key, HeadRow.ROW_KEY) || Chunk.decodeChunk(value).hasChangesAfter(position);
  }

  /** Appends {@code log} to the rows, and trims them for a partition with {@code contents}. */
  public void writeCheckpoint(ChangedKeyLog log, TreeSummary contents, RowWriter writer) {
    Version logStart = log.getStartPosition();
    EntryContext lastEntry = log.getLastEntry();
    if (logStart == null || lastEntry == null) {
      return;
    }
    byte[] headValue = rows.findRow(HeadRow.ROW_KEY);
    HeadRow head = headValue == null ? HeadRow.createEmpty(logStart) : HeadRow.decodeRow(headValue);
    var chunks = new ChunkWriter(head, Math.max(0, lastEntry.timeMillis()), writer);
    for (int slotGroup = 0; slotGroup < Key.SLOT_GROUP_COUNT; slotGroup++) {
      chunks.writeGroup(log, slotGroup);
    }
    if (chunks.byteCount > 0) {
      var added =
          new Segment(
              head.nextChunkNumber(), chunks.timeMillis, chunks.byteCount, chunks.highestStamp);
      var retention = new Retention(contents, lastEntry.neededPosition());
      var next =
          new HeadRow(
              chunks.nextChunkNumber,
              lastEntry.neededPosition(),
              chunks.links,
              retention.appendSegment(head.segments(), added));
      if (next.getFirstChunkNumber() > head.getFirstChunkNumber()) {
        writer.deleteRows(
            Chunk.encodeRowKey(head.getFirstChunkNumber(), 0),
            Chunk.encodeRowKey(next.getFirstChunkNumber(), 0));
      }
      writer.putRow(HeadRow.ROW_KEY, next.encodeRow());
    } else if (headValue == null) {
      writer.putRow(HeadRow.ROW_KEY, head.encodeRow());
    }
  }

  /** Writes the chunks of one checkpoint. */
  private static final class ChunkWriter {
    private final List<Link> links;
    private final long timeMillis;
    private final RowWriter writer;
    private long nextChunkNumber;
    private long byteCount;
    private Version highestStamp = Version.ZERO;

    ChunkWriter(HeadRow head, long timeMillis, RowWriter writer) {
      this.links = new ArrayList<>(head.links());
      this.nextChunkNumber = head.nextChunkNumber();
      this.timeMillis = timeMillis;
      this.writer = writer;
    }

    void writeGroup(ChangedKeyLog log, int slotGroup) {
      Map<Key, Version> stamps = new LinkedHashMap<>();
      List<Version> allStamps = new ArrayList<>();
      log.scanChanges(
          slotGroup,
          Version.ZERO,
          (key, stamp) -> {
            stamps.merge(key, stamp, Version::max);
            allStamps.add(stamp);
          });
      if (stamps.isEmpty()) {
        return;
      }
      Version lowestStamp = Collections.min(allStamps);
      for (var entries = stamps.entrySet().iterator(); entries.hasNext(); ) {
        Version groupStamp = links.get(slotGroup).highestStamp();
        ByteWriter chunk = Chunk.beginChunk(lowestStamp, links.get(slotGroup), timeMillis);
        do {
          Map.Entry<Key, Version> entry = entries.next();
          Chunk.writeEntry(entry.getKey(), entry.getValue(), lowestStamp.epoch(), chunk);
          groupStamp = Version.max(groupStamp, entry.getValue());
        } while (entries.hasNext() && chunk.getLength() < MAX_CHUNK_BYTES);
        writer.putRow(Chunk.encodeRowKey(nextChunkNumber, slotGroup), chunk.toByteArray());
        links.set(slotGroup, new Link(nextChunkNumber++, groupStamp));
        byteCount += ROW_OVERHEAD_BYTES + chunk.getLength();
        highestStamp = Version.max(highestStamp, groupStamp);
      }
    }
  }
}
