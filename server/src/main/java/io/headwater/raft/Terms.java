package io.headwater.raft;

/**
 * The high bits of a term are its generation, which an operator's override raises. Absent replicas
 * may have used any term of a former generation, so the next one outranks all their entries and
 * never reuses one of their positions. A group whose logs were all replaced by older copies also
 * starts a generation, and marks its terms.
 */
public final class Terms {
  private static final int GENERATION_SHIFT = 24;
  private static final long ROLLBACK_BIT = 1L << (GENERATION_SHIFT - 1);

  private Terms() {}

  public static long getGeneration(long term) {
    return term >>> GENERATION_SHIFT;
  }

  /** Returns the generation of {@code term} if it has started from older copies, otherwise 0. */
  public static long getRollbackGeneration(long term) {
    return (term & ROLLBACK_BIT) == 0 ? 0 : getGeneration(term);
  }

  /** Returns a time after the start of {@code generation}, on the clock of its first candidate. */
  public static long getLatestStartMillis(long generation) {
    return (generation + 1) * 1000;
  }

  static long getRollbackGenerationStart(long term, long wallTimeMillis) {
    return getNextGenerationStart(term, wallTimeMillis) | ROLLBACK_BIT;
  }

  /** The wall time orders this override after an earlier one that an older disk has forgotten. */
  static long getNextGenerationStart(long term, long wallTimeMillis) {
    return Math.max(getGeneration(term) + 1, wallTimeMillis / 1000) << GENERATION_SHIFT;
  }
}
