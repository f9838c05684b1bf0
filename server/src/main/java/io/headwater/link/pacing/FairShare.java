package io.headwater.link.pacing;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Shares capacity among senders that poll for it, whatever the order of their polls. A sender must
 * wait while another that has been charged less is waiting. One that is not waiting delays no
 * other. Not thread-safe.
 */
final class FairShare<K> {
  /** A refused sender counts as waiting for two poll periods. */
  private static final long WAITING_NANOS = 50_000_000;

  private static final class Account {
    long chargedBytes;
    boolean refused;
    long pollNanos;
  }

  private final Map<K, Account> accounts = new LinkedHashMap<>();
  private long maxChargedBytes;

  /**
   * Returns whether {@code sender} may send now.
   *
   * @param hasCapacity whether anyone may
   * @param slackBytes how far it may be ahead of a waiting sender
   */
  boolean admitSender(K sender, boolean hasCapacity, long slackBytes, long nowNanos) {
    Account own = getAccount(sender);
    own.refused = !hasCapacity;
    own.pollNanos = nowNanos;
    for (Account other : accounts.values()) {
      own.refused |=
          other.refused
              && nowNanos - other.pollNanos < WAITING_NANOS
              && other.chargedBytes + slackBytes < own.chargedBytes;
    }
    return !own.refused;
  }

  /** Charges {@code sender}. No other is left more than {@code maxCreditBytes} behind its start. */
  void chargeBytes(K sender, long byteCount, long maxCreditBytes) {
    Account own = getAccount(sender);
    for (Account other : accounts.values()) {
      other.chargedBytes = Math.max(other.chargedBytes, own.chargedBytes - maxCreditBytes);
    }
    own.chargedBytes += byteCount;
    maxChargedBytes = Math.max(maxChargedBytes, own.chargedBytes);
  }

  private Account getAccount(K sender) {
    return accounts.computeIfAbsent(
        sender,
        _ -> {
          var account = new Account();
          account.chargedBytes = maxChargedBytes;
          return account;
        });
  }
}
