package io.headwater.command;

import java.util.List;

/** One call of {@code SCAN}. Its cursor is {@code partition << 32 | cursor in that partition}. */
public final class KeyScan {
  private final long cursor;
  private final ScanOptions options;

  public KeyScan(Arguments arguments) {
    cursor = ScanOptions.parseCursor(arguments, 1);
    options = new ScanOptions(arguments, 2, null);
  }

  public int getPartition() {
    return (int) (cursor >>> Integer.SIZE);
  }

  /** Returns the scan of {@code partition}, which is {@link #getPartition} or a later one. */
  public PartitionScan createPartitionScan(int partition) {
    return new PartitionScan(
        partition == getPartition() ? Integer.toUnsignedLong((int) cursor) : 0,
        options.count,
        options.patternBytes,
        options.keyTypeCode);
  }

  /** Writes {@code keys} and the cursor for {@code partitionCursor} in {@code partition}. */
  public static void writeReply(
      ReplyWriter reply, List<byte[]> keys, int partition, long partitionCursor) {
    reply.writeArrayHeader(2);
    reply.writeBulk(Long.toString((long) partition << Integer.SIZE | partitionCursor));
    writeKeys(reply, keys);
  }

  public static void writeKeys(ReplyWriter reply, List<byte[]> keys) {
    reply.writeArrayHeader(keys.size());
    keys.forEach(reply::writeBulk);
  }
}
