package io.headwater.raft;

/**
 * The high bits of a term are its generation, which an operator's override raises. Absent replicas
 * may have used any term of a former generation, so the next one outranks all their entries and
 * never reuses one of their positions.
 */
public final class Terms {
  private static final int GENERATION_SHIFT = 24;

  private Terms() {}

  public static long getGeneration(long term) {
    return term >>> GENERATION_SHIFT;
  }

  /** The wall time orders this override after an earlier one that an older disk has forgotten. */
  static long getNextGenerationStart(long term, long wallTimeMillis) {
    return Math.max(getGeneration(term) + 1, wallTimeMillis / 1000) << GENERATION_SHIFT;
  }
}
