package io.headwater.simulation.sites;

import io.headwater.record.Key;
import io.headwater.replication.state.UnresolvedWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A transaction is atomic at every site: each readable state of a {@link Bank}, and each read of
 * one, has the sum 0. Only a source can create another sum, in two ways: by {@code lost-writes
 * apply --overwrite}, and by adopting a write that is concurrent with one that it holds or that was
 * adopted in a conflict before, which it must report as a conflict. A sink in a state that it
 * reports as streaming also equals the source at its position.
 */
final class AtomicTransactions {
  /** An adoption of {@code keys} at {@code site} that changed the sum of their bank. */
  private record Conflict(Site site, List<KeyHistory> keys, String description) {}

  private final CommitHistory history;
  private final List<Conflict> unreportedConflicts = new ArrayList<>();

  /** The adopted writes of all conflicts so far. */
  private final Set<SourceWrite> conflictingWrites = new HashSet<>();

  /** Reads of entries that no replica had applied, so that their sums were not known yet. */
  private final List<ClientOperation> earlyReads = new ArrayList<>();

  AtomicTransactions(CommitHistory history) {
    this.history = history;
  }

  void checkStreamingSink(PartitionLog log, List<KeyHistory> keys) {
    if (!log.isStreaming()) {
      return;
    }
    EpochHistory epoch = history.partitions.get(log.partition).epochs.get(log.position.epoch());
    for (KeyHistory key : keys) {
      byte[] expected = epoch.findRecord(key, log.position);
      if (!Arrays.equals(expected, key.getRecord(log.site))) {
        reportViolation(
            "%s streams at position=%s with %s of %s; expected %s"
                .formatted(
                    log,
                    log.position,
                    Values.describeRecord(key.getRecord(log.site)),
                    key,
                    Values.describeRecord(expected)));
      }
    }
  }

  /**
   * The current states of {@code keys} have become readable in {@code log}, by a batch that adopted
   * {@code adoptedWrites}.
   */
  void checkShownKeys(PartitionLog log, List<KeyHistory> keys, List<SourceWrite> adoptedWrites) {
    keys.stream()
        .map(key -> key.bank)
        .filter(Objects::nonNull)
        .distinct()
        .filter(bank -> !bank.validSums.contains(bank.computeSum(log.site)))
        .forEach(
            bank ->
                checkNewSum(
                    log,
                    bank,
                    adoptedWrites.stream().filter(write -> bank.equals(write.key.bank)).toList()));
  }

  /**
   * Call this before {@code write} replaces its key's record. With {@code --overwrite}, a lost
   * write of one key changes the sum, and fullsync may show it before earlier transactions on other
   * keys.
   */
  void recordSingleKeyWrite(SourceWrite write) {
    if (write.repeated && history.lostWrites.overwriteRequested) {
      Set<Long> sums = write.key.bank.validSums;
      long change =
          Values.getBalance(write.record) - Values.getBalance(write.key.getRecord(write.site));
      sums.addAll(sums.stream().map(sum -> sum + change).toList());
    }
  }

  private void checkNewSum(PartitionLog log, Bank bank, List<SourceWrite> adoptedWrites) {
    long sum = bank.computeSum(log.site);
    String description =
        "%s has sum=%d in %s; expected one of %s"
            .formatted(log, sum, bank.describeAccounts(log.site), bank.validSums);
    List<SourceWrite> repeatedWrites =
        bank.writes.stream()
            .filter(write -> write.repeated && write.committedNanos == history.log.getNanoTime())
            .toList();
    if (adoptedWrites.stream().anyMatch(adopted -> hasConcurrentWrite(log, bank, adopted))
        || (!adoptedWrites.isEmpty() && inheritsConflict(log, bank, adoptedWrites))) {
      conflictingWrites.addAll(adoptedWrites);
      history.log.countEvent("adoptions with a conflict");
      unreportedConflicts.add(
          new Conflict(
              log.site,
              adoptedWrites.stream().map(write -> write.key).toList(),
              "after an adoption at %.3f s, %s"
                  .formatted(history.log.getNanoTime() / 1e9, description)));
    } else if (repeatedWrites.isEmpty() || !history.lostWrites.overwriteRequested) {
      String cause =
          !adoptedWrites.isEmpty()
              ? "an adoption without a concurrent write"
              : repeatedWrites.isEmpty() ? "replication" : "lost-writes apply";
      reportViolation("after " + cause + ", " + description);
    }
    bank.validSums.add(sum);
  }

  private boolean hasConcurrentWrite(PartitionLog log, Bank bank, SourceWrite adopted) {
    // The site that wrote `adopted` may have received one of these and rolled it back by a rejoin.
    List<SourceWrite> heldWrites = log.writesBeforeAdoption.get(bank);
    return bank.writes.stream()
        .anyMatch(
            write ->
                write.version.epoch() != adopted.version.epoch()
                    && write.getReceivedNanos(log.site) != Long.MAX_VALUE
                    && (write.getReceivedNanos(adopted.site) > adopted.committedNanos
                        || (heldWrites.contains(write)
                            && !isBasedOn(adopted, write)
                            && !isBasedOn(write, adopted))));
  }

  private static boolean isBasedOn(SourceWrite write, SourceWrite ancestor) {
    return SourceWrite.collectAncestors(List.of(write)).contains(ancestor);
  }

  /**
   * Returns whether {@code adoptedWrites} bring the result of another site's conflict to this site.
   * Its sum can differ here, because this site may have other writes of that conflict.
   */
  private boolean inheritsConflict(PartitionLog log, Bank bank, List<SourceWrite> adoptedWrites) {
    Set<SourceWrite> newWrites = SourceWrite.collectAncestors(adoptedWrites);
    newWrites.removeAll(SourceWrite.collectAncestors(log.writesBeforeAdoption.get(bank)));
    return newWrites.stream().anyMatch(conflictingWrites::contains);
  }

  void checkRead(ClientOperation operation) {
    if (operation.readUnappliedEntry || operation.kind != ClientOperation.Kind.READ) {
      earlyReads.add(operation);
    } else {
      checkReadSum(operation);
    }
  }

  private void checkReadSum(ClientOperation operation) {
    Bank bank = operation.keys.getFirst().bank;
    if (bank == null || !operation.keys.equals(bank.accounts)) {
      return;
    }
    history.log.countEvent("sums read");
    long sum = Arrays.stream(operation.readRecords).mapToLong(Values::getBalance).sum();
    if (!bank.validSums.contains(sum)) {
      reportViolation(
          "%s saw sum=%d; expected one of %s".formatted(operation, sum, bank.validSums));
    }
  }

  /** A conflict is reported if one group of {@code reported} has all its adopted keys. */
  void recordReportedConflicts(Site site, List<UnresolvedWrite> reported) {
    Map<String, Set<Key>> groups = new HashMap<>();
    reported.forEach(
        write ->
            groups.computeIfAbsent(write.group(), _ -> new HashSet<>()).add(new Key(write.key())));
    for (Set<Key> group : groups.values()) {
      unreportedConflicts.removeIf(
          conflict ->
              conflict.site.equals(site)
                  && conflict.keys.stream().allMatch(key -> group.contains(key.key)));
    }
  }

  /** The reports of {@code site} were on the disks that it has lost. */
  void recordDataLoss(Site site) {
    unreportedConflicts.removeIf(conflict -> conflict.site.equals(site));
  }

  /** Call this once every committed entry is applied and every site has listed its conflicts. */
  void checkFinalState() {
    earlyReads.forEach(this::checkReadSum);
    for (Conflict conflict : unreportedConflicts) {
      reportViolation("no conflict was reported although, " + conflict.description);
    }
  }

  private void reportViolation(String description) {
    history.log.reportViolation(AtomicTransactions.class, description);
  }
}
