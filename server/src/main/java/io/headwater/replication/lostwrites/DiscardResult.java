package io.headwater.replication.lostwrites;

/**
 * The keys that a discard has removed from a site's list.
 *
 * @param lostWriteCount lost writes that no source has applied
 * @param unknownOutcomeCount lost writes that an interrupted apply had sent, and that may be at the
 *     source
 */
public record DiscardResult(long lostWriteCount, long conflictCount, long unknownOutcomeCount) {
  public DiscardResult addResult(DiscardResult other) {
    return new DiscardResult(
        lostWriteCount + other.lostWriteCount,
        conflictCount + other.conflictCount,
        unknownOutcomeCount + other.unknownOutcomeCount);
  }
}
