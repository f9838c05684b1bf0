package io.headwater.simulation.sites;

import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The keys of one partition, what its sources have written, and what each site has applied. */
final class PartitionHistory {
  final List<KeyHistory> keys = new ArrayList<>();

  /** The slot groups that have a key. */
  final SortedMap<Integer, List<KeyHistory>> keysByGroup = new TreeMap<>();

  /** The newest branch of each epoch that has forked. */
  final NavigableMap<Long, EpochHistory> epochs = new TreeMap<>();

  /** By site index. */
  final List<PartitionLog> logs = new ArrayList<>();

  PartitionHistory(int partition, RunParameters parameters, List<Site> sites) {
    sites.forEach(site -> logs.add(new PartitionLog(site, partition)));
    for (int keyIndex = 0; keyIndex < parameters.keyCount(); keyIndex++) {
      Key key = KeyLayout.createKey(partition, parameters.partitionCount(), keyIndex);
      keys.add(new KeyHistory(partition, key));
      keysByGroup.computeIfAbsent(key.getSlotGroup(), _ -> new ArrayList<>()).add(keys.getLast());
    }
    for (int start = 0; start < keys.size() - 1; start += KeyLayout.PERIOD) {
      var bank = new Bank(keys.subList(start, Math.min(start + KeyLayout.BANK_SIZE, keys.size())));
      bank.accounts.forEach(account -> account.bank = bank);
    }
  }

  /**
   * Returns the state of {@code group} at {@code version}, or null if no source had its epoch. If a
   * source on older disks has used the version twice, the records of {@code reader} decide.
   */
  EpochHistory.Position findPosition(
      int group, Version version, Function<KeyHistory, byte[]> reader) {
    EpochHistory newest = epochs.get(version.epoch());
    if (newest == null) {
      return null;
    }
    for (EpochHistory branch = newest;
        branch != null && newest.rolledBackBranch != null;
        branch = branch.rolledBackBranch) {
      var position = new EpochHistory.Position(branch, version.sequence());
      if (keysByGroup.get(group).stream()
          .allMatch(key -> Arrays.equals(position.findWrite(key).record, reader.apply(key)))) {
        return position;
      }
    }
    return new EpochHistory.Position(newest, version.sequence());
  }

  /**
   * Returns the size of the clock jumps that can affect a time that {@code reporter} reports about
   * {@code epoch}: its own, and those of earlier sources, whose marks it falls back to when the
   * epoch changes.
   */
  long getClockToleranceNanos(Site reporter, long epoch) {
    return Stream.concat(
            Stream.of(reporter),
            epochs.headMap(epoch).values().stream().map(earlier -> earlier.source.site))
        .distinct()
        .mapToLong(Site::getClockSpreadNanos)
        .sum();
  }
}
