package io.headwater.simulation.sites;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Accounts of one slot. Every write keeps the sum of their balances at 0; an absent key has 0. */
final class Bank {
  final List<KeyHistory> accounts;

  /** 0, and each sum that {@code lost-writes apply --overwrite} has left at a source. */
  final Set<Long> validSums = new TreeSet<>(List.of(0L));

  Bank(List<KeyHistory> accounts) {
    this.accounts = accounts;
  }

  long computeSum(Function<KeyHistory, SourceWrite> state) {
    return accounts.stream().mapToLong(key -> Values.getBalance(state.apply(key).record)).sum();
  }
}
