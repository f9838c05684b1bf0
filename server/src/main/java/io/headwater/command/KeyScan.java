package io.headwater.command;

import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.List;

/** One call of {@code SCAN}. Its cursor is {@code partition << 32 | cursor in that partition}. */
public final class KeyScan {
  /** The largest {@code COUNT} that takes effect. */
  private static final int MAX_COUNT = 10_000;

  /** The number of keys between checks of the page's size in bytes. */
  private static final int STEP_KEY_COUNT = 256;

  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final long cursor;
  private final ScanOptions options;

  /**
   * The result for one partition.
   *
   * @param nextCursor within the partition, or 0 at its end
   */
  public record Page(List<Key> keys, long nextCursor) {}

  public KeyScan(Arguments arguments) {
    cursor = ScanOptions.parseCursor(arguments, 1);
    options = new ScanOptions(arguments, 2, null);
  }

  public int getPartition() {
    return (int) (cursor >>> Integer.SIZE);
  }

  /** Reads the next keys of {@code partition}, which is {@link #getPartition} or a later one. */
  public Page readPage(Keyspace keyspace, int partition) {
    long nextCursor = partition == getPartition() ? Integer.toUnsignedLong((int) cursor) : 0;
    List<Key> keys = new ArrayList<>();
    List<Key> visited = new ArrayList<>();
    int remainingCount = Math.min(options.count, MAX_COUNT);
    long pageBytes = 0;
    do {
      visited.clear();
      nextCursor =
          keyspace.scanKeys(nextCursor, Math.min(remainingCount, STEP_KEY_COUNT), visited::add);
      remainingCount -= Math.max(1, visited.size());
      for (Key key : visited) {
        if (options.matchesPattern(key.getBytes()) && matchesType(keyspace, key)) {
          keys.add(key);
          pageBytes += key.getBytes().length;
        }
      }
    } while (nextCursor != 0 && remainingCount > 0 && pageBytes < MAX_PAGE_BYTES);
    return new Page(keys, nextCursor);
  }

  /** Writes {@code keys} and the cursor for {@code partitionCursor} in {@code partition}. */
  public static void writeReply(
      ReplyWriter reply, List<Key> keys, int partition, long partitionCursor) {
    reply.writeArrayHeader(2);
    reply.writeBulk(Long.toString((long) partition << Integer.SIZE | partitionCursor));
    reply.writeArrayHeader(keys.size());
    keys.forEach(key -> reply.writeBulk(key.getBytes()));
  }

  private boolean matchesType(Keyspace keyspace, Key key) {
    if (options.keyType == null) {
      return true;
    }
    byte[] record = keyspace.getRecord(key);
    return record != null && Records.getType(record) == options.keyType.code;
  }
}
