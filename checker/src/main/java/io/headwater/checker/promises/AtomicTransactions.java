package io.headwater.checker.promises;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;

/**
 * No read at any site sees part of a transaction: the keys of a pair are equal, and the amounts of
 * each transfer in a bank add up to 0.
 */
final class AtomicTransactions implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (KeyHistory key : history.keys()) {
      if (key.getKind() != KeyKind.PAIR && key.getKind() != KeyKind.BANK) {
        continue;
      }
      for (Operation read : key.listSuccessfulReads()) {
        findings.checkCondition(
            !read.result().contains(Operation.PARTIAL_SEPARATOR),
            "%s sees part of a transaction ",
            read);
      }
    }
  }
}
