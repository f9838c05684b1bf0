package io.headwater.storage.rocks;

import io.headwater.runtime.DurableFiles;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.RowKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the partitions of a format 1 store, one database in the store's own directory, into the
 * current format. A partition is copied and flushed, and only then removed from the old database,
 * whose files are freed as the migration proceeds. After a crash, it starts again with the
 * partitions that the old database still has.
 */
final class RocksMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksMigration.class);

  /** The partitions of one round are on the disk twice. */
  private static final int MIN_ROUND_COUNT = 8;

  private static final int MAX_PARTITIONS_PER_ROUND = 4;

  private static final Pattern DATABASE_FILE =
      Pattern.compile(
          "\\d+\\.(sst|log|dbtmp)(\\.trash)?|(MANIFEST-|OPTIONS-|LOG).*|CURRENT|OBSOLETE|IDENTITY|LOCK|DAMAGED|COMPACTION_FAILED");

  private final RocksEngineProvider provider;
  private final IntFunction<PartitionStore> targetStores;
  private final Path directory;

  RocksMigration(RocksEngineProvider provider, IntFunction<PartitionStore> targetStores) {
    this.provider = provider;
    this.targetStores = targetStores;
    directory = provider.getConfig().directory();
  }

  /** Copies one partition, if an old database has it, and leaves that database unchanged. */
  void copyPartitionEarly(int groupId) {
    try {
      if (RocksFiles.containsDatabase(directory)) {
        try (RocksDatabase source = provider.openDatabase(directory, RocksOptions.Mode.READ_ONLY)) {
          if (source.getValue(Family.STATE, Format1Partition.getStateKey(groupId)) != null) {
            copyPartition(source, groupId);
          }
        }
      }
    } catch (DamagedDataException damage) {
      // migrateStore meets the same damage, and handles it.
    }
  }

  /** Returns once no old database remains. */
  void migrateStore() {
    try {
      if (RocksFiles.containsDatabase(directory)) {
        try (RocksDatabase source =
            provider.openDatabase(directory, RocksOptions.Mode.NO_COMPACTION)) {
          migratePartitions(source);
        }
      }
    } catch (DamagedDataException damage) {
      provider.requireOtherReplicas(damage);
      Path quarantine = directory.resolve(RocksDirectory.DAMAGED_NAME);
      RocksFiles.runOnDirectory(directory, () -> quarantineFiles(quarantine));
      LOGGER.error(
          "The store of format 1 is damaged; it was moved to {} and will be refilled from other nodes: {}",
          quarantine,
          damage.getMessage());
    }
    RocksFiles.runOnDirectory(
        directory,
        () -> {
          RocksFiles.markObsolete(directory);
          RocksFiles.deleteFiles(directory, listDatabaseFiles());
        });
  }

  private void migratePartitions(RocksDatabase source) {
    List<Integer> groupIds = Format1Partition.listGroupIds(source);
    LOGGER.info(
        "Migrating {} partitions in {} to store format {}",
        groupIds.size(),
        directory,
        RowKeys.FORMAT_VERSION);
    if (!provider.isReplicated()) {
      // Damage must stop the migration while the previous release can still open the only copy.
      groupIds.forEach(groupId -> new Format1Partition(source, groupId).verifyRows());
    }
    int roundSize = Math.clamp(groupIds.size() / MIN_ROUND_COUNT, 1, MAX_PARTITIONS_PER_ROUND);
    for (int start = 0; start < groupIds.size(); start += roundSize) {
      List<Integer> round = groupIds.subList(start, Math.min(groupIds.size(), start + roundSize));
      RocksEngineProvider.runInParallel(round, groupId -> copyPartition(source, groupId));
      removePartitions(source, round);
      LOGGER.info("Migrated {} of {} partitions", start + round.size(), groupIds.size());
    }
  }

  private void copyPartition(RocksDatabase source, int groupId) {
    PartitionStore store = targetStores.apply(groupId);
    store.clear();
    try {
      new Format1Partition(source, groupId).copyRows(store);
    } catch (DamagedDataException damage) {
      if (!provider.isReplicated()) {
        throw damage;
      }
      LOGGER.error(
          "partition={} is damaged and will be refilled from other nodes: {}",
          groupId,
          damage.getMessage());
      store.clear();
    }
    var flushed = new CompletableFuture<Boolean>();
    store.flush(() -> flushed.complete(true));
    flushed.join();
  }

  /** The batch also raises the format version, so release 0.1.0 refuses the incomplete database. */
  private static void removePartitions(RocksDatabase source, List<Integer> groupIds) {
    List<Mutation> deletions =
        groupIds.stream()
            .<Mutation>map(
                groupId -> new Mutation.Delete(Family.STATE, Format1Partition.getStateKey(groupId)))
            .toList();
    try (WriteBatch batch = RocksRedoLog.encodeBatch(deletions).nativeBatch()) {
      if (!source.tryWrite(batch)) {
        throw new IllegalStateException("a database without compactions refused a write");
      }
    }
    source.flushMemtables();
    // Deleting files of STATE could revive an earlier version of a deleted state row.
    for (Family family : EnumSet.complementOf(EnumSet.of(Family.STATE))) {
      source.deleteFilesBefore(family, new RowKeys(groupIds.getLast()).getPartitionEnd());
    }
  }

  private void quarantineFiles(Path quarantine) throws IOException {
    DurableFiles.createDirectories(quarantine);
    for (String name : listDatabaseFiles()) {
      Files.move(directory.resolve(name), quarantine.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
    DurableFiles.syncDirectory(directory);
  }

  private List<String> listDatabaseFiles() {
    return RocksFiles.listNames(directory).stream()
        .filter(DATABASE_FILE.asMatchPredicate())
        .toList();
  }
}
