package io.headwater.storage.rocks;

import io.headwater.record.Slots;
import io.headwater.runtime.DurableFiles;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.migration.Format1Converter;
import io.headwater.storage.migration.GrowthEstimator;
import io.headwater.storage.migration.LegacyPartition;
import io.headwater.storage.migration.LegacyRowKeys;
import io.headwater.storage.migration.LegacyView.LegacyFamily;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the partitions of a format 1 store, one database in the store's own directory, into the
 * current format. A partition is copied and flushed, and only then removed from the old database,
 * whose files are freed as the migration proceeds. After a crash, it starts again with the
 * partitions that the old database still has.
 */
final class RocksFormat1Migration {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksFormat1Migration.class);

  /** The partitions, the metadata group and the node's stored metadata. */
  private static final int GROUP_COUNT = Slots.SLOT_COUNT + 2;

  /** The partitions of one round are on the disk twice. */
  private static final int MIN_ROUND_COUNT = 8;

  private static final int MAX_PARTITIONS_PER_ROUND = 4;

  private static final Pattern DATABASE_FILE =
      Pattern.compile(
          "\\d+\\.(sst|log|dbtmp)(\\.trash)?|(MANIFEST-|OPTIONS-|LOG).*|CURRENT|OBSOLETE|IDENTITY|LOCK|DAMAGED|COMPACTION_FAILED");

  private final RocksEngineProvider provider;
  private final IntFunction<PartitionStore> targetStores;
  private final Path directory;

  RocksFormat1Migration(RocksEngineProvider provider, IntFunction<PartitionStore> targetStores) {
    this.provider = provider;
    this.targetStores = targetStores;
    directory = provider.getConfig().directory();
  }

  /** Returns whether any file of the old database remains. */
  boolean hasFiles() {
    return !listDatabaseFiles().isEmpty();
  }

  /**
   * Returns the most extra disk space that {@link #migrateStore} needs, if rows grow by {@code
   * spaceFactor} in addition to what {@link GrowthEstimator} expects.
   */
  long estimateRequiredBytes(double spaceFactor) {
    long requiredBytes = 0;
    try {
      if (RocksFiles.containsDatabase(directory)) {
        try (var source = new LegacyDatabase(directory, false)) {
          long copiedBytes = 0;
          long freedBytes = 0;
          for (List<Integer> round : divideIntoRounds(listGroupIds(source))) {
            copiedBytes += (long) (spaceFactor * (double) source.estimateBytes(round));
            for (int groupId : round) {
              copiedBytes += GrowthEstimator.estimateGrowthBytes(source, groupId);
            }
            requiredBytes = Math.max(requiredBytes, copiedBytes - freedBytes);
            freedBytes = source.measureRemovableBytes(round.getLast());
          }
        }
      }
    } catch (DamagedDataException damage) {
      // migrateStore meets the same damage, and handles it.
    }
    return requiredBytes;
  }

  /** Changes nothing. Passes {@code progress} the share of the database that each step has read. */
  void verifyStore(DoubleConsumer progress) {
    if (RocksFiles.containsDatabase(directory)) {
      try (var source = new LegacyDatabase(directory, false)) {
        List<Integer> groupIds = listGroupIds(source);
        for (int groupId : groupIds) {
          LegacyPartition partition = LegacyPartition.openPartition(source, groupId);
          if (partition != null) {
            new Format1Converter(partition).verifyRows();
          }
          progress.accept(1.0 / groupIds.size());
        }
      }
    }
  }

  /** Returns once no old database remains. See {@link #verifyStore} for {@code progress}. */
  void migrateStore(DoubleConsumer progress) {
    try {
      if (RocksFiles.containsDatabase(directory)) {
        try (var source = new LegacyDatabase(directory, true)) {
          migratePartitions(source, progress);
        }
      }
    } catch (DamagedDataException damage) {
      provider.requireReplaceableDamage(damage, directory);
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

  private void migratePartitions(LegacyDatabase source, DoubleConsumer progress) {
    List<Integer> groupIds = listGroupIds(source);
    for (List<Integer> round : divideIntoRounds(groupIds)) {
      RocksEngineProvider.runInParallel(round, groupId -> copyPartition(source, groupId));
      source.removePartitions(round);
      progress.accept((double) round.size() / groupIds.size());
    }
  }

  private static List<List<Integer>> divideIntoRounds(List<Integer> groupIds) {
    int roundSize = Math.clamp(groupIds.size() / MIN_ROUND_COUNT, 1, MAX_PARTITIONS_PER_ROUND);
    return groupIds.stream().gather(Gatherers.windowFixed(roundSize)).toList();
  }

  /** Returns the groups that have a state row, in ascending order. */
  private static List<Integer> listGroupIds(LegacyDatabase source) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(
            groupId ->
                source.getValue(LegacyFamily.STATE, new LegacyRowKeys(groupId).getStateKey())
                    != null)
        .boxed()
        .toList();
  }

  private void copyPartition(LegacyDatabase source, int groupId) {
    PartitionStore store = targetStores.apply(groupId);
    store.clear();
    try {
      LegacyPartition partition = LegacyPartition.openPartition(source, groupId);
      if (partition != null) {
        new Format1Converter(partition).copyRows(store);
      }
    } catch (DamagedDataException damage) {
      if (!provider.isReplicated() || damage.isReadError()) {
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
