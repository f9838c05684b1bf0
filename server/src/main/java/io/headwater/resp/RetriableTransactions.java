package io.headwater.resp;

import io.headwater.record.Key;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A connection's transactions that watched keys and got an error that libraries retry. The retry
 * lacks the {@code WATCH}, and other transactions can precede it, so it is recognized by a
 * fingerprint of its keys. The other arguments can change, as from {@code EVAL} to {@code EVALSHA}.
 */
final class RetriableTransactions {
  private static final int MAX_TRANSACTION_COUNT = 256;

  private final ArrayDeque<Long> fingerprints = new ArrayDeque<>(0);

  /** Returns {@code fingerprint} extended by a command on {@code keys}. */
  static long extendFingerprint(long fingerprint, List<Key> keys) {
    long result = fingerprint;
    for (Key key : keys) {
      result = 31 * result + key.getHash();
    }
    return result;
  }

  void addTransaction(long fingerprint) {
    if (fingerprints.size() == MAX_TRANSACTION_COUNT) {
      fingerprints.removeFirst();
    }
    fingerprints.add(fingerprint);
  }

  /** Returns whether a transaction with {@code fingerprint} was present. */
  boolean removeTransaction(long fingerprint) {
    return fingerprints.remove(fingerprint);
  }
}
