package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The file that exists while {@link SuspendedSegments} do. It is one frame of {@link
 * SegmentFormat}:
 *
 * <pre>
 * format version (1) | varint first active segment | nullable (run identifier (8) | location (8))
 * </pre>
 *
 * @param firstActiveSegment all lower segments are suspended
 * @param mark the high-water mark of the suspended segments
 */
record SuspensionFile(int firstActiveSegment, HighWaterMark.@Nullable Mark mark) {
  private static final String FILE_NAME = "suspended";
  private static final String TEMPORARY_NAME = FILE_NAME + ".tmp";
  private static final int FORMAT_VERSION = 1;

  /** Returns null if the file is absent, or corrupt, which leaves the replicas to be refilled. */
  static @Nullable SuspensionFile readFile(Disk disk) {
    if (!disk.listFiles().contains(FILE_NAME)) {
      return null;
    }
    try (Disk.File file = disk.openFile(FILE_NAME)) {
      byte[] data = new byte[Math.toIntExact(file.getSize())];
      ByteReader body = file.read(0, data) ? SegmentFormat.readFrame(data, 0, 0, 0) : null;
      if (body == null) {
        return null;
      }
      body.readFormatVersion("the log's file " + FILE_NAME, FORMAT_VERSION);
      return new SuspensionFile(
          body.readVarintAsInt(),
          body.readBoolean() ? new HighWaterMark.Mark(body.readLong(), body.readLong()) : null);
    }
  }

  static void deleteFile(Disk disk) {
    disk.deleteFile(FILE_NAME);
    disk.syncDirectory();
  }

  /** Writes the file atomically and durably. */
  void writeFile(Disk disk) {
    var body = new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(firstActiveSegment);
    body.writeBoolean(mark != null);
    if (mark != null) {
      body.writeLong(mark.runId()).writeLong(mark.location());
    }
    var frame = new ByteWriter();
    SegmentFormat.writeFrame(frame, 0, 0, new Frame(0, body.toByteArray(), new byte[0]));
    disk.deleteFile(TEMPORARY_NAME);
    try (Disk.File file = disk.openOrCreateFile(TEMPORARY_NAME)) {
      file.write(0, frame.getBuffer(), frame.getLength());
      file.sync();
    }
    disk.renameFile(TEMPORARY_NAME, FILE_NAME);
    disk.syncDirectory();
  }
}
