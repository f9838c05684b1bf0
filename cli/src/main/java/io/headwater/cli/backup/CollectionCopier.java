package io.headwater.cli.backup;

import static io.headwater.cli.backup.TransactionClient.createCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.cli.backup.RedisReader.Entry;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Copies a collection that exceeds one write. It fills a temporary key in the same slot chunk by
 * chunk, and then renames it, so no client sees a part of the collection under its name.
 */
final class CollectionCopier {
  /** Runs a transaction until it succeeds. Returns false if the key had to be skipped. */
  interface Writer {
    boolean writeCommands(List<byte[][]> commands) throws IOException, InterruptedException;
  }

  /** Each member of a sorted set can change two pages, and the pages above them. */
  private static final int MAX_CHUNK_COUNT = 2000;

  private static final long CHUNK_BYTES = 1 << 20;

  /** The temporary key of an interrupted import expires. */
  private static final Duration TEMPORARY_LIFETIME = Duration.ofHours(1);

  /** A retry after an unknown outcome finds the key renamed already. */
  private static final String RENAME_SCRIPT =
      """
      if redis.call('EXISTS', KEYS[1]) == 1 then redis.call('RENAME', KEYS[1], KEYS[2]) end
      """;

  private final RedisReader reader;
  private final Entry entry;
  private final Writer writer;
  private final byte[] temporaryKey;
  private long writtenCount;
  private long writtenBytes;

  CollectionCopier(RedisReader reader, Entry entry, Writer writer) {
    this.reader = reader;
    this.entry = entry;
    this.writer = writer;
    int slot = Slots.computeSlot(entry.key);
    temporaryKey =
        IntStream.iterate(0, tag -> tag + 1)
            .filter(tag -> Slots.computeSlot(Integer.toString(tag).getBytes(US_ASCII)) == slot)
            .mapToObj(tag -> "{%d}headwater-import:%x".formatted(tag, new Key(entry.key).getHash()))
            .findFirst()
            .orElseThrow()
            .getBytes(US_ASCII);
  }

  /** Returns the size of the copied value, or -1 if the key was reported as skipped or vanished. */
  long copyCollection() throws IOException, InterruptedException {
    if (!copyChunks() || !reader.finishChunks(entry, writtenCount)) {
      var _ = writer.writeCommands(List.<byte[][]>of(createCommand("DEL", temporaryKey)));
      return -1;
    }
    byte[][] rename = createCommand("EVAL", RENAME_SCRIPT.getBytes(US_ASCII), "2", "", "");
    rename[3] = temporaryKey;
    rename[4] = entry.key;
    byte[][] expiry =
        entry.expiryMillis < 0
            ? createCommand("PERSIST", entry.key)
            : createCommand("PEXPIREAT", entry.key, Long.toString(entry.expiryMillis));
    // The first command's key selects the node.
    return writer.writeCommands(List.of(createCommand("EXISTS", temporaryKey), rename, expiry))
        ? writtenBytes
        : -1;
  }

  private boolean copyChunks() throws IOException, InterruptedException {
    String cursor = "0";
    long chunkCount = 1;
    do {
      cursor = reader.readChunk(entry, cursor, chunkCount);
      if (cursor == null || !writeChunk()) {
        return false;
      }
      long fittingCount = CHUNK_BYTES * writtenCount / Math.max(1, writtenBytes);
      chunkCount = Math.clamp(Math.min(2 * chunkCount, fittingCount), 1, MAX_CHUNK_COUNT);
    } while (!cursor.equals("0"));
    return true;
  }

  /** A scan can return more than was requested, so a chunk may take several writes. */
  private boolean writeChunk() throws IOException, InterruptedException {
    int width = entry.type.getEntryWidth();
    int start = 0;
    long byteCount = 0;
    for (int end = width; end <= entry.elements.size(); end += width) {
      byteCount +=
          entry.elements.get(end - 1).length
              + (width == 2 ? entry.elements.get(end - 2).length : 0);
      if (end == entry.elements.size()
          || byteCount >= 2 * CHUNK_BYTES
          || end - start > 3 * MAX_CHUNK_COUNT / 2 * width) {
        if (!writeElements(entry.elements.subList(start, end))) {
          return false;
        }
        start = end;
        byteCount = 0;
      }
    }
    return true;
  }

  /** The transaction may be repeated. */
  private boolean writeElements(List<byte[]> elements) throws IOException, InterruptedException {
    List<byte[][]> commands = new ArrayList<>();
    if (writtenCount == 0) {
      commands.add(createCommand("DEL", temporaryKey));
    } else if (entry.type == RedisType.LIST) {
      commands.add(createCommand("LTRIM", temporaryKey, "0", Long.toString(writtenCount - 1)));
    }
    commands.add(entry.type.createWriteCommand(temporaryKey, elements));
    commands.add(
        createCommand("EXPIRE", temporaryKey, Long.toString(TEMPORARY_LIFETIME.toSeconds())));
    writtenCount += elements.size() / entry.type.getEntryWidth();
    writtenBytes += entry.type.computeValueBytes(elements);
    return writer.writeCommands(commands);
  }
}
