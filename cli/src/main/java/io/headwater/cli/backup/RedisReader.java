package io.headwater.cli.backup;

import static io.headwater.cli.backup.TransactionClient.createCommand;
import static io.headwater.cli.backup.TransactionClient.requireSuccess;
import static io.headwater.client.ClusterClient.encodeCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.client.Reply;
import io.headwater.command.DumpCommands;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of database 0 of one Redis or Valkey server, and changes nothing there. Each page
 * of the scan takes three pipelined rounds: types, sizes, and values with their expiry times.
 */
final class RedisReader {
  /** A value as its type's read command returns it. {@code expiryMillis} is negative for none. */
  static final class Entry {
    final byte[] key;
    final RedisType type;
    long estimatedBytes;

    /** What the reply can have beyond {@link #estimatedBytes}, if the value is compressed. */
    long maxExpansionBytes;

    /** An upper bound of a reply with all elements. */
    long maxWholeReplyBytes;

    List<byte[]> elements = List.of();
    long expiryMillis;

    /** Whether {@link #expiryMillis} may belong to another value than {@link #elements}. */
    boolean expiryChanged;

    /** The number of entries, or of a string's bytes. */
    long length;

    /** Whether the value must be read with a {@link ChunkReader}. */
    boolean chunked;

    Entry(byte[] key, RedisType type) {
      this.key = key;
      this.type = type;
    }

    /** Returns an entry for the same key, without sizes or a value. */
    Entry copyKey() {
      return new Entry(key, type);
    }
  }

  /** Receives the values of about {@link #MAX_BATCH_BYTES}, or one larger value. */
  interface BatchHandler {
    void handleBatch(List<Entry> entries) throws IOException, InterruptedException;
  }

  /** The reply to {@code PTTL} and {@code PEXPIRETIME} for a key that does not exist. */
  private static final long ABSENT_KEY_EXPIRY = -2;

  /** A larger estimate would block the server for too long. */
  private static final long MAX_WHOLE_REPLY_BYTES = 512 << 20;

  private static final int MAX_PAGE_SIZE = 2000;
  private static final long MAX_BATCH_BYTES = 8 << 20;

  /** Replies of this size fit the buffer that every connection has. */
  private static final long MIN_BATCH_BYTES = 16 << 10;

  /** The server's memory for the requests and replies of one key, without its value. */
  private static final long KEY_OVERHEAD_BYTES = 1024;

  /** Replies count toward {@code maxmemory}, so a batch uses only this part of the free memory. */
  private static final int FREE_MEMORY_DIVISOR = 4;

  /** An upper bound of Redis's memory per element beyond twice the element's bytes. */
  private static final long ELEMENT_OVERHEAD_BYTES = 256;

  /** What an entry adds in a reply: its framing, and the digits of numbers stored in binary. */
  private static final long REPLY_BYTES_PER_ENTRY = 40;

  /** The estimate for a server that does not permit {@code MEMORY USAGE}. */
  private static final long DEFAULT_ELEMENT_BYTES = 1024;

  /** LZF, which {@code list-compress-depth} uses, encodes up to 264 bytes in 3. */
  private static final int MAX_COMPRESSION_RATIO = 88;

  /** Returns the bytes of a range of elements, and holds only one of them at a time. */
  private static final String LIST_SIZE_SCRIPT =
      """
      local byte_count = 0
      for index = tonumber(ARGV[1]), tonumber(ARGV[2]) do
        byte_count = byte_count + #(redis.call('LINDEX', KEYS[1], index) or '')
      end
      return byte_count
      """;

  /** Limits the time for which {@link #LIST_SIZE_SCRIPT} blocks the server. */
  private static final int ELEMENTS_PER_SCRIPT = 500;

  private static final Pattern DATABASE_LINE = Pattern.compile("db(\\d+):keys=(\\d+)");
  private static final Pattern FIELD_EXPIRY_COUNT =
      Pattern.compile("(subexpiry|keys_with_volatile_items)=[1-9]");

  private final TransactionClient client;
  private final InetSocketAddress node;
  private final ImportReport report;
  private final boolean hasFieldExpiry;

  /** Redis has {@code PEXPIRETIME} from version 7. */
  private final boolean hasExpiryTime;

  private final OriginState initialState;
  private OriginState state;
  private boolean sawDisconnectedReplica;

  RedisReader(TransactionClient client, InetSocketAddress node, ImportReport report)
      throws IOException {
    this.client = client;
    this.node = node;
    this.report = report;
    initialState = readState();
    state = initialState;
    if (state.runId().isEmpty()) {
      report.addWarning(
          "INFO of %s has no run_id, so a restart, after which the scan misses keys, is not detected"
              .formatted(node));
    }
    String keyspace = client.readInfo(node, "keyspace");
    hasFieldExpiry = FIELD_EXPIRY_COUNT.matcher(keyspace).find();
    Reply probe = client.sendCommand(node, encodeCommand("PEXPIRETIME", "")).join();
    hasExpiryTime = probe.isSuccess() || probe.error().startsWith("MOVED ");
    for (MatchResult database : DATABASE_LINE.matcher(keyspace).results().toList()) {
      if (database.group(1).equals("0")) {
        report.addExpectedKeys(Long.parseLong(database.group(2)));
      } else {
        report.addWarning(
            "database %s of %s has %s keys, but only database 0 is imported"
                .formatted(database.group(1), node, database.group(2)));
      }
    }
  }

  void readAllKeys(BatchHandler handler) throws IOException, InterruptedException {
    String cursor = "0";
    refreshState();
    do {
      String pageSize =
          Long.toString(Math.min(MAX_PAGE_SIZE, getBatchLimit() / KEY_OVERHEAD_BYTES));
      List<?> page = client.runCommand(node, "SCAN", cursor, "COUNT", pageSize).getList();
      cursor = new String(convertElements(page.get(0)).getFirst(), US_ASCII);
      readEntries(readTypes(convertElements(page.get(1))), handler);
      refreshState();
    } while (!cursor.equals("0"));
    if (sawDisconnectedReplica) {
      report.addWarning(
          "%s is a replica whose master_link_status was not up, so it may lack writes of its primary; import from the primary"
              .formatted(node));
    }
    if (state.evictedKeyCount() != initialState.evictedKeyCount()) {
      report.addWarning(
          "evicted_keys of %s changed from %d to %d during the import, so the target may lack evicted keys"
              .formatted(node, initialState.evictedKeyCount(), state.evictedKeyCount()));
    }
  }

  ChunkReader createChunkReader(Entry entry) {
    return new ChunkReader(this, client, node, report, entry);
  }

  /** Values can grow while a batch is handled, so each later batch is measured again. */
  private void readEntries(List<Entry> entries, BatchHandler handler)
      throws IOException, InterruptedException {
    List<List<Entry>> batches = new ArrayList<>(List.of(new ArrayList<>()));
    long batchBytes = 0;
    long expansionBytes = 0;
    for (Entry entry : readSizes(entries.stream().map(Entry::copyKey).toList())) {
      if (!batches.getLast().isEmpty()
          && (batchBytes + entry.estimatedBytes > getBatchLimit()
              || expansionBytes + entry.maxExpansionBytes > getExpansionLimit())) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
        expansionBytes = 0;
      }
      batches.getLast().add(entry);
      batchBytes += entry.estimatedBytes;
      expansionBytes += entry.maxExpansionBytes;
    }
    handler.handleBatch(readValues(batches.removeFirst()));
    while (!batches.isEmpty()) {
      refreshState();
      readEntries(batches.removeFirst(), handler);
    }
  }

  private OriginState readState() throws IOException {
    return OriginState.parseInfo(client.readInfo(node, "default"));
  }

  void refreshState() throws IOException {
    state = readState();
    sawDisconnectedReplica |= state.isDisconnectedReplica();
    if (!state.runId().equals(initialState.runId())
        || !state.primaryId().equals(initialState.primaryId())) {
      throw new IOException(
          "%s restarted or failed over during the import, so the scan may have missed keys; repeat the import with --overwrite"
              .formatted(node));
    }
  }

  private List<Entry> readTypes(List<byte[]> keys) throws IOException {
    var replies =
        keys.stream().map(key -> client.sendCommand(node, createCommand("TYPE", key))).toList();
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      byte[] key = keys.get(index);
      Reply reply = replies.get(index).join();
      if (!checkReply(key, reply)) {
        continue;
      }
      String name = String.valueOf(reply.getText());
      RedisType type = RedisType.findType(name);
      if (name.equals("none")) {
        report.countVanishedKey();
      } else if (type == null) {
        report.skipKey(key, "unsupported type " + name);
      } else if (key.length > Key.MAX_BYTES) {
        report.skipKey(
            key,
            "too large: the key has %d bytes; the limit is %d"
                .formatted(key.length, Key.MAX_BYTES));
      } else {
        entries.add(new Entry(key, type));
      }
    }
    return entries;
  }

  /** Skips the values that are certainly too large, so that they are never transferred. */
  private List<Entry> readSizes(List<Entry> entries) throws IOException {
    var lengths =
        entries.stream()
            .map(entry -> client.sendCommand(node, entry.type.createLengthCommand(entry.key)))
            .toList();
    var usages = entries.stream().map(this::requestMemoryUsage).toList();
    List<Entry> accepted = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      Reply lengthReply = lengths.get(index).join();
      if (!checkReply(entry.key, lengthReply)) {
        continue;
      }
      long length = lengthReply.getLong();
      entry.length = length;
      long minBytes = length;
      entry.estimatedBytes =
          entry.type == RedisType.STRING ? length : length * DEFAULT_ELEMENT_BYTES;
      long usage = usages.get(index).join();
      if (usage > 0) {
        minBytes = Math.max(length, (usage - length * ELEMENT_OVERHEAD_BYTES) / 2);
        entry.estimatedBytes = usage + length * REPLY_BYTES_PER_ENTRY;
      } else if (usage < 0 && state.canEvict()) {
        report.skipKey(
            entry.key,
            "low memory: %s can evict keys and does not report the value's size; permit MEMORY USAGE or set maxmemory-policy noeviction"
                .formatted(node));
        continue;
      }
      if (entry.type == RedisType.LIST && minBytes <= Records.MAX_PAYLOAD_BYTES) {
        boundListReply(entry, length, usage);
      } else if (entry.type == RedisType.LIST) {
        entry.maxExpansionBytes = usage * MAX_COMPRESSION_RATIO;
      }
      entry.maxWholeReplyBytes = entry.estimatedBytes + entry.maxExpansionBytes;
      if (isDivisible(entry)
          && (minBytes > Records.MAX_PAYLOAD_BYTES
              || entry.estimatedBytes > MAX_WHOLE_REPLY_BYTES)) {
        entry.chunked = true;
        entry.estimatedBytes = 0;
        entry.maxExpansionBytes = 0;
      }
      if (entry.chunked || (checkSize(entry, minBytes) && checkFreeMemory(entry))) {
        accepted.add(entry);
      }
    }
    return accepted;
  }

  private static boolean isDivisible(Entry entry) {
    return entry.type != RedisType.STRING && entry.length > 1;
  }

  /** Reads the expiry time of {@code entry}. Returns false if it has vanished or was skipped. */
  boolean readExpiry(Entry entry) throws IOException {
    Reply expiry = client.sendCommand(node, createExpiryCommand(entry)).join();
    if (!checkReply(entry.key, expiry)) {
      return false;
    }
    if (expiry.getLong() == ABSENT_KEY_EXPIRY) {
      report.countVanishedKey();
      return false;
    }
    storeValue(entry, entry.elements, expiry.getLong());
    return true;
  }

  /** Returns the bytes that pipelined replies may have together. */
  long getBatchLimit() {
    return Math.clamp(state.freeBytes() / FREE_MEMORY_DIVISOR, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  private long getExpansionLimit() {
    return state.freeBytes() / FREE_MEMORY_DIVISOR;
  }

  /** No command tells whether a list is compressed, so it is measured if that case does not fit. */
  private void boundListReply(Entry entry, long length, long usage) {
    long maxBytes = usage * MAX_COMPRESSION_RATIO;
    if (maxBytes <= Math.max(MIN_BATCH_BYTES, getExpansionLimit())) {
      entry.maxExpansionBytes = maxBytes;
    } else if (entry.estimatedBytes <= getReplyLimit()) {
      // Any reply with an element could be too large, but DUMP leaves the nodes compressed.
      Reply dump = client.sendCommand(node, createCommand("DUMP", entry.key)).join();
      long listBytes =
          dump.value() instanceof byte[] payload
              ? DumpCommands.measureList(payload).orElse(maxBytes)
              : measureListByScript(entry.key, length).orElse(maxBytes);
      entry.estimatedBytes = Math.max(usage, listBytes) + length * REPLY_BYTES_PER_ENTRY;
    }
  }

  /**
   * Returns nothing if the server refuses the script, or no size would make the import skip the
   * list.
   */
  private OptionalLong measureListByScript(byte[] key, long length) {
    // Before Redis 7, which added PEXPIRETIME, LINDEX leaves a compressed list decompressed.
    if (!state.canEvict() || !hasExpiryTime) {
      return OptionalLong.empty();
    }
    long byteCount = 0;
    for (long start = 0;
        start < length && byteCount <= getReplyLimit();
        start += ELEMENTS_PER_SCRIPT) {
      long end = Math.min(length, start + ELEMENTS_PER_SCRIPT) - 1;
      byte[][] command =
          encodeCommand(
              "EVAL", LIST_SIZE_SCRIPT, "1", "", Long.toString(start), Long.toString(end));
      command[3] = key;
      if (!(client.sendCommand(node, command).join().value() instanceof Long rangeBytes)) {
        return OptionalLong.empty();
      }
      byteCount += rangeBytes;
    }
    return OptionalLong.of(byteCount);
  }

  /** Returns the size above which one reply could make the server evict keys. */
  long getReplyLimit() {
    return state.canEvict() ? Math.max(MIN_BATCH_BYTES, state.freeBytes() / 2) : Long.MAX_VALUE;
  }

  /**
   * Returns the memory use of a collection; 0 for a string or an absent key, and -1 if the server
   * refuses the command.
   */
  private CompletableFuture<Long> requestMemoryUsage(Entry entry) {
    if (entry.type == RedisType.STRING) {
      return CompletableFuture.completedFuture(0L);
    }
    byte[][] command = encodeCommand("MEMORY", "USAGE", "", "SAMPLES", "0");
    command[2] = entry.key;
    return client
        .sendCommand(node, command)
        .thenApply(
            reply -> reply.value() instanceof Long usage ? usage : reply.isSuccess() ? 0L : -1L);
  }

  private List<Entry> readValues(List<Entry> batch) throws IOException {
    List<Entry> entries = batch.stream().filter(entry -> !entry.chunked).toList();
    var replies = entries.stream().map(this::requestValue).toList();
    List<Entry> accepted = new ArrayList<>(batch.stream().filter(entry -> entry.chunked).toList());
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (!checkReply(entry.key, replies.get(index).join())) {
        continue;
      }
      if (entry.elements.isEmpty()) {
        report.countVanishedKey();
      } else if (entry.expiryChanged) {
        report.skipKey(
            entry.key, "it changed its expiry time during the import; repeat the import");
      } else if (isDivisible(entry)
          && entry.type.computeValueBytes(entry.elements) > Records.MAX_PAYLOAD_BYTES) {
        entry.chunked = true;
        accepted.add(entry);
      } else if (checkSize(entry, entry.type.computeValueBytes(entry.elements))
          && checkFieldExpiry(entry)) {
        accepted.add(entry);
      }
    }
    return accepted;
  }

  private CompletableFuture<Reply> requestValue(Entry entry) {
    return client
        .sendTransaction(
            node, List.of(entry.type.createReadCommand(entry.key), createExpiryCommand(entry)))
        .thenCompose(
            reply -> {
              if (reply.error().startsWith("OOM")) {
                return requestValueWithoutTransaction(entry);
              }
              if (reply.isSuccess()) {
                storeValue(entry, reply.getList().get(0), (Long) reply.getList().get(1));
              }
              return CompletableFuture.completedFuture(reply);
            });
  }

  /** Above {@code maxmemory}, Redis 6.2 queues no command of a transaction, not even a read. */
  private CompletableFuture<Reply> requestValueWithoutTransaction(Entry entry) {
    long startNanos = System.nanoTime();
    var requests =
        Stream.of(
                createExpiryCommand(entry),
                entry.type.createReadCommand(entry.key),
                createExpiryCommand(entry))
            .map(command -> client.sendCommand(node, command))
            .toList();
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              List<Reply> replies = requests.stream().map(CompletableFuture::join).toList();
              for (Reply reply : replies) {
                if (!reply.isSuccess()) {
                  return reply;
                }
              }
              long firstExpiry = replies.getFirst().getLong();
              long lastExpiry = replies.getLast().getLong();
              long maxDecreaseMillis =
                  hasExpiryTime || lastExpiry < 0
                      ? 0
                      : 1 + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
              entry.expiryChanged =
                  lastExpiry > firstExpiry || firstExpiry - lastExpiry > maxDecreaseMillis;
              storeValue(
                  entry,
                  lastExpiry == ABSENT_KEY_EXPIRY ? null : replies.get(1).value(),
                  lastExpiry);
              return replies.get(1);
            });
  }

  private byte[][] createExpiryCommand(Entry entry) {
    return createCommand(hasExpiryTime ? "PEXPIRETIME" : "PTTL", entry.key);
  }

  private void storeValue(Entry entry, @Nullable Object value, long expiry) {
    entry.elements = convertElements(value);
    entry.expiryMillis = expiry < 0 || hasExpiryTime ? expiry : System.currentTimeMillis() + expiry;
  }

  private boolean checkSize(Entry entry, long valueBytes) {
    boolean fits = valueBytes <= Records.MAX_PAYLOAD_BYTES;
    if (!fits) {
      report.skipKey(
          entry.key,
          "too large: the value has at least %d bytes; the limit is %d"
              .formatted(valueBytes, Records.MAX_PAYLOAD_BYTES));
    }
    return fits;
  }

  private boolean checkFreeMemory(Entry entry) {
    boolean fits = entry.estimatedBytes <= getReplyLimit();
    if (!fits) {
      skipForLowMemory(
          entry.key,
          entry.estimatedBytes,
          ". For a list, this is the worst case unless DUMP or, from Redis 7, EVAL is permitted");
    }
    return fits;
  }

  void skipForLowMemory(byte[] key, long replyBytes, String suffix) {
    report.skipKey(
        key,
        "low memory: reading about %d bytes could make %s evict keys; raise its maxmemory or set maxmemory-policy noeviction%s"
            .formatted(replyBytes, node, suffix));
  }

  /** Skips a hash with expiring fields, which would otherwise never expire. */
  boolean checkFieldExpiry(Entry entry) throws IOException {
    if (!hasFieldExpiry || entry.type != RedisType.HASH) {
      return true;
    }
    int fieldCount = entry.elements.size() / 2;
    byte[][] command =
        Arrays.copyOf(
            createCommand("HPTTL", entry.key, "FIELDS", Integer.toString(fieldCount)),
            4 + fieldCount);
    for (int field = 0; field < fieldCount; field++) {
      command[4 + field] = entry.elements.get(2 * field);
    }
    Reply reply = client.sendCommand(node, command).join();
    if (!checkReply(entry.key, reply)) {
      return false;
    }
    boolean persistent = reply.getList().stream().allMatch(Long.valueOf(-1)::equals);
    if (!persistent) {
      report.skipKey(entry.key, "unsupported: the hash has fields with expiry times");
    }
    return persistent;
  }

  /** Returns whether {@code reply} succeeded. An error that is not about this key is thrown. */
  boolean checkReply(byte[] key, Reply reply) throws IOException {
    if (Stream.of("WRONGTYPE", "MOVED ", "ASK ").anyMatch(reply.error()::startsWith)) {
      report.skipKey(key, "it changed its type or node during the import; repeat the import");
      return false;
    }
    requireSuccess(reply, "reading key " + new Key(key) + " at " + node);
    return true;
  }

  static List<byte[]> convertElements(@Nullable Object value) {
    return switch (value) {
      case null -> List.of();
      case List<?> elements -> elements.stream().map(byte[].class::cast).toList();
      default -> List.of((byte[]) value);
    };
  }
}
