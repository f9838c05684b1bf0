package io.headwater.simulation.sites;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Accounts of one slot. Every write keeps the sum of their balances at 0; an absent key has 0. */
final class Bank {
  final List<KeyHistory> accounts;

  /** What all sources have written to {@link #accounts}. */
  final List<SourceWrite> writes = new ArrayList<>();

  /** 0, and each sum that a conflict has left at a source. */
  final Set<Long> validSums = new TreeSet<>(List.of(0L));

  Bank(List<KeyHistory> accounts) {
    this.accounts = accounts;
  }

  long computeSum(Site site) {
    return accounts.stream().mapToLong(key -> Values.getBalance(key.getRecord(site))).sum();
  }

  /** Returns the write behind each account's state at {@code site}, except for unknown deletes. */
  List<SourceWrite> listCurrentWrites(Site site) {
    return accounts.stream()
        .map(key -> key.getTimeline(site).currentWrite)
        .filter(Objects::nonNull)
        .toList();
  }

  String describeAccounts(Site site) {
    return accounts.stream()
        .map(key -> key + ": " + Values.describeRecord(key.getRecord(site)))
        .toList()
        .toString();
  }
}
