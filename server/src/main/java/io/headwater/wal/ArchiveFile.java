package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.wal.EntryReader.Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads and writes the files of the {@link LogArchive}. Methods block, and throw {@link
 * MalformedDataException} for damaged data.
 *
 * <pre>
 * file:  block frame... | table frame | size of the table frame (4)
 * block: list of entries
 * table: format version (1) | list of {@link Block}
 * </pre>
 *
 * Frames are those of {@link SegmentFormat}, with the file's number in place of the segment's.
 */
final class ArchiveFile {
  private static final int FORMAT_VERSION = 1;
  private static final String SUFFIX = ".archive";

  /** The entries of one group after {@code previousIndex}, all of one {@code term}. */
  record Range(int groupId, long previousTerm, long previousIndex, long term, long lastIndex) {}

  /** A range to archive, and where the segments hold its entries. */
  record PendingBlock(Range range, List<Address> addresses) {}

  /** An archived range, and the frame that holds it. */
  record Block(Range range, long location, int frameSize) {
    int getFileNumber() {
      return SegmentFormat.getSegment(location);
    }

    private void writeTo(ByteWriter writer) {
      writer
          .writeVarint(range.groupId)
          .writeVarint(range.previousTerm)
          .writeVarint(range.previousIndex);
      writer
          .writeVarint(range.term)
          .writeVarint(range.lastIndex)
          .writeLong(location)
          .writeVarint(frameSize);
    }

    private static Block readFrom(ByteReader reader) {
      return new Block(
          new Range(
              reader.readVarintAsInt(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readVarint()),
          reader.readLong(),
          reader.readVarintAsInt());
    }
  }

  private ArchiveFile() {}

  static String toFileName(int fileNumber) {
    return fileNumber + SUFFIX;
  }

  /** Returns the number in {@code fileName}, or -1 if it is not an archive file. */
  static int parseFileName(String fileName) {
    return fileName.matches("[0-9]{1,9}\\" + SUFFIX)
        ? Integer.parseInt(fileName.replace(SUFFIX, ""))
        : -1;
  }

  /** Copies entries from their segments into a new file, without syncing it. */
  static List<Block> writeFile(Disk disk, int fileNumber, List<PendingBlock> pendingBlocks) {
    List<Block> blocks = new ArrayList<>();
    try (Disk.File file = disk.openOrCreateFile(toFileName(fileNumber))) {
      long location = SegmentFormat.toLocation(fileNumber, 0);
      for (PendingBlock pending : pendingBlocks) {
        List<LogEntry> entries = EntryReader.readEntries(disk, pending.addresses());
        if (entries.size() < pending.addresses().size()) {
          throw new MalformedDataException("a log segment is corrupt in " + pending.range());
        }
        int byteCount = pending.addresses().stream().mapToInt(Address::frameSize).sum();
        int frameSize =
            writeFrame(
                file, location, new ByteWriter(byteCount).writeList(entries, LogEntry::writeTo));
        blocks.add(new Block(pending.range(), location, frameSize));
        location += frameSize;
      }
      int tableSize =
          writeFrame(
              file,
              location,
              new ByteWriter().writeByte(FORMAT_VERSION).writeList(blocks, Block::writeTo));
      file.write(
          SegmentFormat.getOffset(location + tableSize),
          ByteBuffer.allocate(Integer.BYTES).putInt(tableSize).array(),
          Integer.BYTES);
    }
    return blocks;
  }

  static List<Block> readTable(Disk disk, int fileNumber) {
    try (Disk.File file = disk.openFile(toFileName(fileNumber))) {
      long tableEnd = file.getSize() - Integer.BYTES;
      byte[] footer = new byte[Integer.BYTES];
      int tableSize =
          tableEnd > 0 && file.read(tableEnd, footer) ? ByteBuffer.wrap(footer).getInt() : 0;
      if (tableSize <= 0 || tableSize > tableEnd) {
        throw new MalformedDataException(
            "tableSize=%d; expected 1 to %d".formatted(tableSize, tableEnd));
      }
      ByteReader table =
          readFrame(
              file, SegmentFormat.toLocation(fileNumber, (int) (tableEnd - tableSize)), tableSize);
      table.readFormatVersion("log archive", FORMAT_VERSION);
      return table.readList(Block::readFrom);
    }
  }

  static List<LogEntry> readBlock(Disk disk, Block block) {
    try (Disk.File file = disk.openFile(toFileName(block.getFileNumber()))) {
      return readFrame(file, block.location(), block.frameSize()).readList(LogEntry::readFrom);
    }
  }

  private static int writeFrame(Disk.File file, long location, ByteWriter body) {
    var frame = new Frame(location, body.toByteArray(), new byte[0]);
    var output = new ByteWriter(frame.getSize());
    SegmentFormat.writeFrame(output, 0, 0, frame);
    file.write(SegmentFormat.getOffset(location), output.getBuffer(), frame.getSize());
    return frame.getSize();
  }

  private static ByteReader readFrame(Disk.File file, long location, int frameSize) {
    byte[] frame = new byte[frameSize];
    int offset = SegmentFormat.getOffset(location);
    ByteReader body =
        file.read(offset, frame) ? SegmentFormat.readFrame(frame, 0, 0, location) : null;
    if (body == null) {
      throw new MalformedDataException("the frame at offset=" + offset + " is corrupt");
    }
    return body;
  }
}
