package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a segment file, a sequence of frames with big-endian integers:
 *
 * <pre>
 * frame:  checksum (4) | body length (4) | synced offset (4) | body
 * header: format version (1) | run identifier (8) | initial file size (8)
 * </pre>
 *
 * The first body is the header, the second a checkpoint, and the rest are other {@link LogRecords}.
 * The checksum is the CRC-32C of the run identifier (0 for the header), the frame's location, and
 * the rest of the frame, so old frames in a recycled file are invalid. The synced offset is the
 * length of the segment that was durable when the frame was written. A location is the segment
 * number in the upper 32 bits and the offset in the lower.
 */
final class SegmentFormat {
  static final int FRAME_HEADER_BYTES = 12;
  static final int SEGMENT_HEADER_BYTES = FRAME_HEADER_BYTES + 17;
  private static final int FORMAT_VERSION = 2;
  private static final int LENGTH_OFFSET = 4;
  private static final int SYNCED_OFFSET = 8;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]{10}\\.log");

  record Header(long runId, long initialFileSize) {}

  private SegmentFormat() {}

  static long toLocation(int segment, int offset) {
    return (long) segment << 32 | offset;
  }

  static int getSegment(long location) {
    return (int) (location >>> 32);
  }

  static int getOffset(long location) {
    return (int) location;
  }

  static String toFileName(int segment) {
    String digits = Integer.toString(segment);
    return "0".repeat(10 - digits.length()) + digits + ".log";
  }

  /** Returns the segment number in {@code fileName}, or -1 if it is not a segment. */
  static int parseFileName(String fileName) {
    return FILE_NAME.matcher(fileName).matches() ? Integer.parseInt(fileName, 0, 10, 10) : -1;
  }

  static void writeHeader(ByteWriter output, int segment, Header header) {
    var body = new ByteWriter().writeByte(FORMAT_VERSION);
    body.writeLong(header.runId()).writeLong(header.initialFileSize());
    writeFrame(output, 0, 0, new Frame(toLocation(segment, 0), body.toByteArray(), new byte[0]));
  }

  /** Returns the header at the start of {@code data}, or null if it is corrupt. */
  static @Nullable Header readHeader(byte[] data, int segment) {
    ByteReader body = readFrame(data, 0, 0, toLocation(segment, 0));
    if (body == null) {
      return null;
    }
    // Version 2 only adds values and record types, so it needs no reader of its own.
    var _ = body.readFormatVersion("log segment " + toFileName(segment), 1, FORMAT_VERSION);
    return new Header(body.readLong(), body.readLong());
  }

  static void writeFrame(ByteWriter output, long runId, int syncedOffset, Frame frame) {
    int start = output.getLength();
    output.writeInt(0).writeInt(frame.getSize() - FRAME_HEADER_BYTES).writeInt(syncedOffset);
    output.writeBytes(frame.prefix()).writeBytes(frame.payload());
    byte[] data = output.getBuffer();
    ByteBuffer.wrap(data)
        .putInt(start, computeChecksum(data, start, frame.getSize(), runId, frame.location()));
  }

  /** Returns the body of the frame at {@code start}, or null if no valid frame is there. */
  static @Nullable ByteReader readFrame(byte[] data, int start, long runId, long location) {
    int maxLength = data.length - start - FRAME_HEADER_BYTES;
    if (maxLength <= 0) {
      return null;
    }
    ByteBuffer view = ByteBuffer.wrap(data);
    int length = view.getInt(start + LENGTH_OFFSET);
    boolean valid =
        length > 0
            && length <= maxLength
            && view.getInt(start)
                == computeChecksum(data, start, FRAME_HEADER_BYTES + length, runId, location);
    return valid ? new ByteReader(data, start + FRAME_HEADER_BYTES, length) : null;
  }

  static int readSyncedOffset(byte[] data, int frameStart) {
    return ByteBuffer.wrap(data).getInt(frameStart + SYNCED_OFFSET);
  }

  /** Returns whether a later frame proves that the byte at {@code offset} had been synced. */
  static boolean isProvenSynced(byte[] data, int segment, long runId, int offset) {
    ByteBuffer view = ByteBuffer.wrap(data);
    for (int start = offset + 1; start < data.length - FRAME_HEADER_BYTES; start++) {
      int syncedOffset = view.getInt(start + SYNCED_OFFSET);
      // Old payloads in a recycled file could make this scan quadratic without the length limit.
      if (syncedOffset > offset
          && syncedOffset <= start
          && view.getInt(start + LENGTH_OFFSET) <= 1 << 17
          && readFrame(data, start, runId, toLocation(segment, start)) != null) {
        return true;
      }
    }
    return false;
  }

  private static int computeChecksum(
      byte[] data, int start, int frameSize, long runId, long location) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(runId).putLong(location).array());
    checksum.update(data, start + LENGTH_OFFSET, frameSize - LENGTH_OFFSET);
    return (int) checksum.getValue();
  }
}
