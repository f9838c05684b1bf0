package io.headwater.link.gateway;

import io.headwater.link.Statement;
import io.headwater.record.Key;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The statements that most recently crossed a connection, numbered consecutively. Both ends add the
 * same statements in the same order, so they evict the same ones; the charged sizes are therefore
 * part of the link format. Not thread-safe.
 */
final class StatementCache {
  static final long NOT_FOUND = -1;

  /** About two seconds of catch-up at a node's share of a gigabit link. */
  static final int MAX_BYTES = 32 << 20;

  /** The heap that a statement's objects and index entry take. */
  private static final int ENTRY_OVERHEAD_BYTES = 224;

  /** Above the number of entries that fit in {@link #MAX_BYTES}. */
  private static final int SLOT_COUNT = 1 << 18;

  private final @Nullable Statement[] statements = new Statement[SLOT_COUNT];

  /** Only the encoder searches, so a decoder leaves these empty. */
  private final long[] fingerprints;

  private final Long2LongMap numbersByFingerprint = new Long2LongOpenHashMap();
  private int maxBytes;
  private long firstNumber;
  private long endNumber;
  private long totalBytes;

  private StatementCache(boolean searchable) {
    fingerprints = new long[searchable ? SLOT_COUNT : 0];
    numbersByFingerprint.defaultReturnValue(NOT_FOUND);
  }

  /**
   * Returns {@code cache}, or a new one if it is null, with the limit {@code maxBytes}. Returns
   * null for a limit of 0.
   */
  static @Nullable StatementCache resizeCache(
      @Nullable StatementCache cache, int maxBytes, boolean searchable) {
    if (maxBytes == 0) {
      return null;
    }
    StatementCache resized = cache == null ? new StatementCache(searchable) : cache;
    resized.maxBytes = maxBytes;
    return resized;
  }

  /**
   * Returns the number of a statement that probably has the payload of {@code statement}, or {@link
   * #NOT_FOUND}.
   */
  long findCandidate(int partition, Statement statement) {
    return numbersByFingerprint.get(computeFingerprint(partition, statement));
  }

  /** Returns the statement with {@code number}, or null if it is evicted or not yet added. */
  @Nullable Statement getStatement(long number) {
    return number >= firstNumber && number < endNumber ? statements[getSlot(number)] : null;
  }

  void addStatement(int partition, Statement statement) {
    if (fingerprints.length > 0) {
      long fingerprint = computeFingerprint(partition, statement);
      fingerprints[getSlot(endNumber)] = fingerprint;
      numbersByFingerprint.put(fingerprint, endNumber);
    }
    statements[getSlot(endNumber++)] = statement;
    totalBytes += getChargedBytes(statement);
    while (totalBytes > maxBytes) {
      int slot = getSlot(firstNumber);
      totalBytes -= getChargedBytes(statements[slot]);
      statements[slot] = null;
      if (fingerprints.length > 0) {
        numbersByFingerprint.remove(fingerprints[slot], firstNumber);
      }
      firstNumber++;
    }
  }

  private static int getSlot(long number) {
    return (int) (number % SLOT_COUNT);
  }

  private static long getChargedBytes(@Nullable Statement statement) {
    return statement == null ? 0 : (long) ENTRY_OVERHEAD_BYTES + statement.estimateBytes();
  }

  /** Omits the fields that differ between two sessions that send the same change. */
  private static long computeFingerprint(int partition, Statement statement) {
    Key key = statement.key();
    if (key != null && statement.kind() == Statement.Kind.NAME) {
      return key.getHash();
    }
    long sequenceHash = statement.version().sequence() * 0x9E3779B97F4A7C15L;
    return sequenceHash + ((long) partition << Integer.SIZE) + statement.payload().length;
  }
}
