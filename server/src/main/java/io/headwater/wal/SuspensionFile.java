package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that exists while {@link SuspendedSegments} do. It is one frame of {@link
 * SegmentFormat}, with the format version (1) and then, for each suspension:
 *
 * <pre>
 * varint first active segment | nullable (run identifier (8) | location (8))
 * </pre>
 *
 * <p>A file with one suspension has version 1.
 */
final class SuspensionFile {
  /**
   * The end of a log that was unreadable at a start.
   *
   * @param firstActiveSegment all lower segments are suspended
   * @param mark the high-water mark of the suspended segments
   */
  record Suspension(int firstActiveSegment, HighWaterMark.@Nullable Mark mark) {
    Suspension {
      // The file stores only an exact mark.
      mark = mark != null && mark.lowerBound() ? null : mark;
    }
  }

  private static final String FILE_NAME = "suspended";
  private static final String TEMPORARY_NAME = FILE_NAME + ".tmp";
  private static final int FORMAT_VERSION = 2;
  private static final int SINGLE_SUSPENSION_VERSION = 1;

  private SuspensionFile() {}

  /** Returns none if the file is absent, or corrupt, which leaves the replicas to be refilled. */
  static List<Suspension> readFile(Disk disk) {
    List<Suspension> suspensions = new ArrayList<>();
    if (!disk.listFiles().contains(FILE_NAME)) {
      return suspensions;
    }
    try (Disk.File file = disk.openFile(FILE_NAME)) {
      byte[] data = new byte[Math.toIntExact(file.getSize())];
      ByteReader body = file.read(0, data) ? SegmentFormat.readFrame(data, 0, 0, 0) : null;
      if (body == null) {
        return suspensions;
      }
      body.readFormatVersion(
          "the log's file " + FILE_NAME, SINGLE_SUSPENSION_VERSION, FORMAT_VERSION);
      while (body.getRemaining() > 0) {
        suspensions.add(
            new Suspension(
                body.readVarintAsInt(),
                body.readNullable(
                    reader -> new HighWaterMark.Mark(reader.readLong(), reader.readLong()))));
      }
      return suspensions;
    }
  }

  /** Replaces the file atomically and durably, or deletes it if there are no suspensions. */
  static void writeFile(Disk disk, List<Suspension> suspensions) {
    if (suspensions.isEmpty()) {
      disk.deleteFile(FILE_NAME);
      disk.syncDirectory();
      return;
    }
    var body =
        new ByteWriter()
            .writeByte(suspensions.size() == 1 ? SINGLE_SUSPENSION_VERSION : FORMAT_VERSION);
    for (Suspension suspension : suspensions) {
      body.writeVarint(suspension.firstActiveSegment)
          .writeNullable(
              suspension.mark,
              (mark, writer) -> writer.writeLong(mark.runId()).writeLong(mark.location()));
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
