package io.headwater.wal;

import io.headwater.binary.ByteReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads synced entries from their segments. Blocks, and may race with a segment's deletion. */
final class EntryReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryReader.class);

  record Address(long index, long location, int frameSize) {}

  private EntryReader() {}

  /** Returns the entries at {@code addresses}, up to the first that cannot be read. */
  static List<LogEntry> readEntries(Disk disk, List<Address> addresses) {
    List<LogEntry> entries = new ArrayList<>(addresses.size());
    try {
      boolean valid = true;
      while (valid && entries.size() < addresses.size()) {
        valid = readFromSegment(disk, addresses.subList(entries.size(), addresses.size()), entries);
      }
    } catch (UncheckedIOException exception) {
      LOGGER.info("Cannot read a log segment: {}", exception.getMessage());
    }
    return entries;
  }

  /** Reads the leading addresses that share a segment; returns false at an invalid frame. */
  private static boolean readFromSegment(
      Disk disk, List<Address> addresses, List<LogEntry> entries) {
    int segment = SegmentFormat.getSegment(addresses.getFirst().location());
    try (Disk.File file = disk.openFile(SegmentFormat.toFileName(segment))) {
      byte[] headerBytes = new byte[SegmentFormat.SEGMENT_HEADER_BYTES];
      SegmentFormat.Header header =
          file.read(0, headerBytes) ? SegmentFormat.readHeader(headerBytes, segment) : null;
      if (header == null) {
        return false;
      }
      for (Address address : addresses) {
        if (SegmentFormat.getSegment(address.location()) != segment) {
          break;
        }
        byte[] frame = new byte[address.frameSize()];
        ByteReader body =
            file.read(SegmentFormat.getOffset(address.location()), frame)
                ? SegmentFormat.readFrame(frame, 0, header.runId(), address.location())
                : null;
        if (body == null) {
          return false;
        }
        entries.add(LogRecords.decodeEntry(body));
      }
      return true;
    }
  }
}
