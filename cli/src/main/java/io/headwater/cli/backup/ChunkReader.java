package io.headwater.cli.backup;

import static io.headwater.cli.backup.RedisReader.convertElements;
import static io.headwater.cli.backup.TransactionClient.createCommand;
import static io.headwater.client.ClusterClient.encodeCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.cli.backup.RedisReader.Entry;
import io.headwater.client.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Reads one state of a collection in chunks. {@code WATCH} proves that the key did not change
 * meanwhile, and a script limits each reply to what the origin has memory for.
 */
final class ChunkReader {
  /** Each member of a sorted set can change two pages of the target, and the pages above them. */
  static final int MAX_CHUNK_COUNT = 2000;

  static final long CHUNK_BYTES = 1 << 20;

  /**
   * Returns the next cursor and up to {@code chunk_limit} bytes of elements. A larger first step is
   * returned alone, and above {@code reply_limit} only its size is. Small steps limit the memory
   * that the script holds, and a server evicts no keys while a script runs.
   */
  private static final String CHUNK_SCRIPT =
      """
      local command, cursor = ARGV[1], ARGV[2]
      local chunk_limit, reply_limit = tonumber(ARGV[3]), tonumber(ARGV[4])
      local chunk, chunk_bytes, count = {}, 0, 1
      for step_index = 1, 64 do
        local next_cursor, step
        if command == 'LRANGE' then
          step = redis.pcall(command, KEYS[1], cursor, string.format('%d', cursor + count - 1))
          next_cursor = #step < count and '0' or string.format('%d', cursor + count)
        else
          step = redis.pcall(command, KEYS[1], cursor, 'COUNT', count)
          if not step.err then next_cursor, step = step[1], step[2] end
        end
        if step.err then return step end
        local step_bytes = 1
        for index = 1, #step do step_bytes = step_bytes + #step[index] + 16 end
        if chunk_bytes + step_bytes > (step_index == 1 and reply_limit or chunk_limit) then
          step = nil
          if step_bytes > chunk_limit then collectgarbage() end
          if step_index == 1 then return step_bytes end
          break
        end
        for index = 1, #step do chunk[#chunk + 1] = step[index] end
        cursor, chunk_bytes = next_cursor, chunk_bytes + step_bytes
        if cursor == '0' or chunk_bytes >= chunk_limit then break end
        count = math.min(2 * count, 32, math.ceil(count * 16384 / step_bytes))
      end
      return {cursor, chunk}
      """;

  private final RedisReader reader;
  private final TransactionClient client;
  private final InetSocketAddress node;
  private final ImportReport report;
  private final Entry entry;
  private String cursor = "0";
  private long connectionCount;
  private boolean scriptRefused;
  private long requestedCount = 1;

  ChunkReader(
      RedisReader reader,
      TransactionClient client,
      InetSocketAddress node,
      ImportReport report,
      Entry entry) {
    this.reader = reader;
    this.client = client;
    this.node = node;
    this.report = report;
    this.entry = entry;
  }

  /** Precedes the first chunk. Returns false if the key was skipped. */
  boolean watchKey() throws IOException {
    // This also replaces a connection that the server has closed.
    reader.refreshState();
    connectionCount = client.getConnectionCount(node);
    Reply reply = sendCommand(createCommand("WATCH", entry.key));
    if (isRefusal(reply)) {
      report.skipKey(entry.key, "unsupported: a large collection needs WATCH: " + reply.error());
      return false;
    }
    return reader.checkReply(entry.key, reply);
  }

  /** Ends the watch of a copy that is abandoned before {@link #finishChunks} has succeeded. */
  void unwatchKey() {
    var _ = sendCommand(encodeCommand("UNWATCH"));
  }

  /** Replaces the entry's elements with the next chunk. Returns false if the key was skipped. */
  boolean readChunk() throws IOException {
    reader.refreshState();
    if (!scriptRefused) {
      // From Redis 7.4, the script's copy of the reply counts toward maxmemory too.
      long replyLimit = reader.getReplyLimit() / 2;
      byte[][] command =
          encodeCommand(
              "EVAL",
              CHUNK_SCRIPT,
              "1",
              "",
              entry.type.getChunkCommandName(),
              cursor,
              Long.toString(Math.min(CHUNK_BYTES, reader.getBatchLimit() / 2)),
              Long.toString(replyLimit));
      command[3] = entry.key;
      Reply reply = sendCommand(command);
      if (reply.value() instanceof Long stepBytes) {
        reader.skipForLowMemory(entry.key, stepBytes, "");
        return false;
      }
      if (!isRefusal(reply)) {
        return reader.checkReply(entry.key, reply) && storePage(reply.getList());
      }
      scriptRefused = true;
    }
    return readChunkWithoutScript();
  }

  /** Returns whether the last {@link #readChunk} reached the end of the collection. */
  boolean isAtEnd() {
    return cursor.equals("0");
  }

  /**
   * Reads the entry's length and expiry time. Returns false if the key has vanished, or was skipped
   * because the chunks may be from several states.
   */
  boolean finishChunks() throws IOException {
    Reply length = sendCommand(entry.type.createLengthCommand(entry.key));
    if (!reader.checkReply(entry.key, length) || !reader.readExpiry(entry)) {
      return false;
    }
    entry.length = length.getLong();
    // The transaction is empty, because Redis 6.2 queues no command above maxmemory.
    Reply transaction = client.sendTransaction(node, List.of()).join();
    if (!reader.checkReply(entry.key, transaction)) {
      return false;
    }
    if (client.getConnectionCount(node) != connectionCount) {
      report.skipKey(entry.key, "it changed its connection during the import; repeat the import");
      return false;
    }
    if (transaction.value() == null) {
      report.skipKey(
          entry.key,
          "it changed its value during the import; stop its writers and repeat the import");
      return false;
    }
    return true;
  }

  /** Only the size of the whole collection limits the size of such a reply. */
  private boolean readChunkWithoutScript() throws IOException {
    if (entry.maxWholeReplyBytes > reader.getReplyLimit()) {
      reader.skipForLowMemory(
          entry.key, entry.maxWholeReplyBytes, ". This is the worst case unless EVAL is permitted");
      return false;
    }
    long count = requestedCount;
    Reply reply = sendCommand(entry.type.createChunkCommand(entry.key, cursor, count));
    if (!reader.checkReply(entry.key, reply)) {
      return false;
    }
    if (entry.type == RedisType.LIST) {
      entry.elements = convertElements(reply.value());
      cursor = entry.elements.size() < count ? "0" : Long.toString(Long.parseLong(cursor) + count);
    } else if (!storePage(reply.getList())) {
      return false;
    }
    long fittingCount = CHUNK_BYTES * count / entry.type.computeValueBytes(entry.elements);
    requestedCount = Math.clamp(Math.min(2 * count, fittingCount), 1, MAX_CHUNK_COUNT);
    return true;
  }

  /** {@code page} is a cursor and elements. Returns false if the key was skipped. */
  private boolean storePage(List<?> page) throws IOException {
    cursor = new String(convertElements(page.get(0)).getFirst(), US_ASCII);
    entry.elements = convertElements(page.get(1));
    return entry.elements.isEmpty() || reader.checkFieldExpiry(entry);
  }

  /** Returns whether the server lacks the command, or does not permit it. */
  private static boolean isRefusal(Reply reply) {
    return reply.error().startsWith("NOPERM") || reply.error().startsWith("ERR ");
  }

  private Reply sendCommand(byte[][] command) {
    return client.sendCommand(node, command).join();
  }
}
