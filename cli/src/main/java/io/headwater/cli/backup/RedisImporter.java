package io.headwater.cli.backup;

import static io.headwater.cli.backup.TransactionClient.createCommand;
import static io.headwater.client.ClusterClient.encodeCommand;

import io.headwater.cli.backup.RedisReader.Entry;
import io.headwater.client.Reply;
import io.headwater.record.Key;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Copies the keys of a Redis or Valkey server or cluster to a source site. Each key is replaced by
 * one transaction, the last one of a {@link CollectionCopier}, so a retry or a second import gives
 * the same result.
 */
public final class RedisImporter {
  /** Longer than an election or a restart of a node. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_COPY_ATTEMPTS = 3;
  private static final List<String> PERMANENT_ERRORS = List.of("READONLY", "NOAUTH", "NOPERM");

  /** In {@code CLUSTER NODES}, such as {@code [77->-NODE]} or {@code [77-<-NODE]}. */
  private static final Pattern MIGRATING_SLOT = Pattern.compile("\\[(\\d+)-[<>]-");

  private static final Pattern EPOCH_FIELD = Pattern.compile("(?m)^epoch:(\\d+)");

  private final TransactionClient redis;
  private final TransactionClient target;
  private final ImportReport report;

  public RedisImporter(TransactionClient redis, TransactionClient target, ImportReport report) {
    this.redis = redis;
    this.target = target;
    this.report = report;
  }

  /** Unless {@code overwrite} is set, it refuses a target that has keys. */
  public void importKeys(boolean overwrite) throws IOException, InterruptedException {
    List<InetSocketAddress> targetNodes = target.listPrimaries();
    long initialEpoch = readTargetEpoch(targetNodes);
    for (InetSocketAddress node : targetNodes) {
      if (!overwrite && target.runCommand(node, "DBSIZE").getLong() > 0) {
        throw new IOException(
            "the target site has keys, and an import replaces those of the same name; confirm with --overwrite");
      }
    }
    List<InetSocketAddress> primaries = redis.listPrimaries();
    List<RedisReader> readers = new ArrayList<>();
    for (InetSocketAddress node : primaries) {
      readers.add(new RedisReader(redis, node, report));
    }
    List<String> ownership = readSlotOwnership(primaries);
    for (RedisReader reader : readers) {
      reader.readAllKeys(entries -> importEntries(reader, entries));
    }
    if (!readSlotOwnership(primaries).equals(ownership)) {
      report.addWarning(
          "slots moved during the import, so the scan may have missed keys; repeat the import");
    }
    long finalEpoch = readTargetEpoch(targetNodes);
    if (finalEpoch != initialEpoch) {
      report.addWarning(
          "the target's epoch changed from %d to %d during the import, and a failover can lose imported keys; repeat the import with --overwrite at the source"
              .formatted(initialEpoch, finalEpoch));
    }
  }

  /** Returns the highest epoch that one of the reachable {@code nodes} knows. */
  private long readTargetEpoch(List<InetSocketAddress> nodes) throws IOException {
    var replies =
        nodes.stream()
            .map(node -> target.sendCommand(node, encodeCommand("INFO", "replication")))
            .toList();
    return replies.stream()
        .map(CompletableFuture::join)
        .filter(Reply::isSuccess)
        .flatMap(reply -> EPOCH_FIELD.matcher(String.valueOf(reply.getText())).results())
        .map(match -> Long.valueOf(match.group(1)))
        .max(Long::compare)
        .orElseThrow(() -> new IOException("no node of the target site reports its epoch"));
  }

  /**
   * Returns each node's own slots; none without a cluster. Fails if a slot is in migration, because
   * its keys are then split between two nodes, and move between their scans.
   */
  private List<String> readSlotOwnership(List<InetSocketAddress> primaries) throws IOException {
    List<String> ownership = new ArrayList<>();
    for (InetSocketAddress node : primaries) {
      if (redis.readInfo(node, "cluster").contains("cluster_enabled:1")) {
        String.valueOf(redis.runCommand(node, "CLUSTER", "NODES").getText())
            .lines()
            .filter(line -> line.contains("myself"))
            .forEach(line -> ownership.add(line.replaceFirst(".*connected", "")));
      }
    }
    List<String> migratingSlots =
        MIGRATING_SLOT
            .matcher(String.join(" ", ownership))
            .results()
            .map(match -> match.group(1))
            .distinct()
            .toList();
    if (!migratingSlots.isEmpty()) {
      throw new IOException(
          "slot %s%s of the origin is being migrated; finish the migration, for example with `valkey-cli --cluster fix`, and then repeat the import"
              .formatted(
                  migratingSlots.getFirst(),
                  migratingSlots.size() == 1
                      ? ""
                      : " (and %d more)".formatted(migratingSlots.size() - 1)));
    }
    return ownership;
  }

  private void importEntries(RedisReader reader, List<Entry> entries)
      throws IOException, InterruptedException {
    writeEntries(
            entries.stream().filter(entry -> !entry.chunked).toList(),
            RedisImporter::createCommands)
        .keySet()
        .forEach(entry -> reportImportedKey(entry, entry.type.computeValueBytes(entry.elements)));
    for (Entry entry : entries.stream().filter(candidate -> candidate.chunked).toList()) {
      importCollection(reader, entry);
    }
  }

  private void importCollection(RedisReader reader, Entry entry)
      throws IOException, InterruptedException {
    for (int attempt = 0; attempt < MAX_COPY_ATTEMPTS; attempt++) {
      var copier =
          new CollectionCopier(
              reader.createChunkReader(entry),
              entry,
              commands -> writeEntries(List.of(entry), _ -> commands).get(entry));
      CollectionCopier.Result result = copier.copyCollection();
      if (result == CollectionCopier.Result.COPIED) {
        reportImportedKey(entry, copier.getWrittenBytes());
      }
      if (result != CollectionCopier.Result.UNCONFIRMED) {
        return;
      }
    }
    throw new IOException(
        "writing key %s failed: the target had an incomplete copy after each of %d attempts"
            .formatted(new Key(entry.key), MAX_COPY_ATTEMPTS));
  }

  /**
   * Runs a transaction for each of {@code entries}, and returns the replies of those not skipped.
   */
  private Map<Entry, Reply> writeEntries(
      List<Entry> entries, Function<Entry, List<byte[][]>> commands)
      throws IOException, InterruptedException {
    Map<Entry, Reply> written = new LinkedHashMap<>();
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    List<Entry> remaining = entries;
    while (!remaining.isEmpty()) {
      var replies =
          remaining.stream()
              .map(entry -> target.sendTransaction(null, commands.apply(entry)))
              .toList();
      List<Entry> failed = new ArrayList<>();
      for (int index = 0; index < remaining.size(); index++) {
        Entry entry = remaining.get(index);
        Reply reply = replies.get(index).join();
        if (reply.isSuccess()) {
          written.put(entry, reply);
        } else if (reply.error().contains("exceeds the limit")) {
          report.skipKey(entry.key, "too large: " + reply.error());
        } else if (System.nanoTime() - deadlineNanos > 0
            || PERMANENT_ERRORS.stream().anyMatch(reply.error()::startsWith)) {
          throw new IOException(
              "writing key %s failed: %s".formatted(new Key(entry.key), reply.error()));
        } else {
          failed.add(entry);
        }
      }
      remaining = failed;
      if (!remaining.isEmpty()) {
        Thread.sleep(RETRY_DELAY);
        target.refreshSlots();
      }
    }
    return written;
  }

  private void reportImportedKey(Entry entry, long valueBytes) {
    report.countImportedKey(valueBytes);
    String missingCommands = EmbeddedFormats.findMissingCommands(entry.type, entry.elements);
    if (missingCommands != null) {
      report.addKeyWithoutCommands(entry.key, missingCommands);
    }
  }

  private static List<byte[][]> createCommands(Entry entry) {
    List<byte[][]> commands = new ArrayList<>();
    if (entry.type != RedisType.STRING) {
      commands.add(createCommand("DEL", entry.key));
    }
    commands.add(entry.type.createWriteCommand(entry.key, entry.elements));
    if (entry.expiryMillis >= 0) {
      commands.add(createCommand("PEXPIREAT", entry.key, Long.toString(entry.expiryMillis)));
    }
    return commands;
  }
}
