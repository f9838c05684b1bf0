package io.headwater.cli.backup;

import static io.headwater.cli.backup.ChunkReader.CHUNK_BYTES;
import static io.headwater.cli.backup.ChunkReader.MAX_CHUNK_COUNT;
import static io.headwater.cli.backup.TransactionClient.createCommand;
import static io.headwater.client.ClusterClient.encodeCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.cli.backup.RedisReader.Entry;
import io.headwater.client.Reply;
import io.headwater.record.Slots;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a collection that exceeds one write. It fills a temporary key in the same slot chunk by
 * chunk, and renames it only if it is complete, so no client sees a part of the collection under
 * its name, even if a failover of the target has lost chunks.
 */
final class CollectionCopier {
  interface Writer {
    /** Runs a transaction until it succeeds. Returns its reply, or null if the key was skipped. */
    @Nullable Reply writeCommands(List<byte[][]> commands) throws IOException, InterruptedException;
  }

  enum Result {
    COPIED,
    /** The report has the key as skipped or vanished. */
    REPORTED,
    /** The temporary key was incomplete, or was renamed by an attempt whose reply was lost. */
    UNCONFIRMED
  }

  /** The temporary key of an interrupted import expires. */
  private static final Duration TEMPORARY_LIFETIME = Duration.ofHours(1);

  /** Keeps a temporary list a prefix of the original, so that its length proves its contents. */
  private static final String PREFIX_SCRIPT =
      """
      if redis.call('LLEN', KEYS[1]) ~= tonumber(ARGV[1]) then redis.call('DEL', KEYS[1]) end
      """;

  /** ARGV: the length command, the expected length, and the expiry time, negative for none. */
  private static final String RENAME_SCRIPT =
      """
      if redis.call(ARGV[1], KEYS[1]) ~= tonumber(ARGV[2]) then return 0 end
      redis.call('PERSIST', KEYS[1])
      redis.call('RENAME', KEYS[1], KEYS[2])
      if tonumber(ARGV[3]) >= 0 then redis.call('PEXPIREAT', KEYS[2], ARGV[3]) end
      return 1
      """;

  private final ChunkReader reader;
  private final Entry entry;
  private final Writer writer;

  /** Unique, so that it has no element of another copy. */
  private final byte[] temporaryKey;

  private long writtenCount;
  private long writtenBytes;

  CollectionCopier(ChunkReader reader, Entry entry, Writer writer) {
    this.reader = reader;
    this.entry = entry;
    this.writer = writer;
    int slot = Slots.computeSlot(entry.key);
    temporaryKey =
        IntStream.iterate(0, tag -> tag + 1)
            .filter(tag -> Slots.computeSlot(Integer.toString(tag).getBytes(US_ASCII)) == slot)
            .mapToObj(tag -> "{%d}headwater-import:%s".formatted(tag, UUID.randomUUID()))
            .findFirst()
            .orElseThrow()
            .getBytes(US_ASCII);
  }

  Result copyCollection() throws IOException, InterruptedException {
    Result result =
        reader.watchKey() && copyChunks() && reader.finishChunks()
            ? renameTemporaryKey()
            : Result.REPORTED;
    if (result != Result.COPIED) {
      reader.unwatchKey();
      var _ = writer.writeCommands(List.<byte[][]>of(createCommand("DEL", temporaryKey)));
    }
    return result;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  private boolean copyChunks() throws IOException, InterruptedException {
    do {
      if (!reader.readChunk() || !writeChunk()) {
        return false;
      }
    } while (!reader.isAtEnd());
    return true;
  }

  private Result renameTemporaryKey() throws IOException, InterruptedException {
    byte[][] rename =
        encodeCommand(
            "EVAL",
            RENAME_SCRIPT,
            "2",
            "",
            "",
            entry.type.getLengthCommandName(),
            Long.toString(entry.length),
            Long.toString(entry.expiryMillis));
    rename[3] = temporaryKey;
    rename[4] = entry.key;
    // The first command's key selects the node.
    Reply reply = writer.writeCommands(List.of(createCommand("EXISTS", temporaryKey), rename));
    if (reply == null) {
      return Result.REPORTED;
    }
    return Long.valueOf(1).equals(reply.getList().getLast()) ? Result.COPIED : Result.UNCONFIRMED;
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

  /** The transaction may be repeated, and may find that earlier ones were lost. */
  private boolean writeElements(List<byte[]> elements) throws IOException, InterruptedException {
    List<byte[][]> commands = new ArrayList<>();
    if (entry.type == RedisType.LIST) {
      commands.add(
          writtenCount == 0
              ? createCommand("DEL", temporaryKey)
              : createCommand("LTRIM", temporaryKey, "0", Long.toString(writtenCount - 1)));
    }
    commands.add(entry.type.createWriteCommand(temporaryKey, elements));
    writtenCount += elements.size() / entry.type.getEntryWidth();
    writtenBytes += entry.type.computeValueBytes(elements);
    if (entry.type == RedisType.LIST) {
      byte[][] check = encodeCommand("EVAL", PREFIX_SCRIPT, "1", "", Long.toString(writtenCount));
      check[3] = temporaryKey;
      commands.add(check);
    }
    commands.add(
        createCommand("EXPIRE", temporaryKey, Long.toString(TEMPORARY_LIFETIME.toSeconds())));
    return writer.writeCommands(commands) != null;
  }
}
