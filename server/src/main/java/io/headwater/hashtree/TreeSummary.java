package io.headwater.hashtree;

import io.headwater.record.RecordHash;
import io.headwater.record.Version;

/**
 * The totals of some hash tree leaves.
 *
 * @param hash the sum of the hashes of their records
 * @param keyCount the number of records, without tombstones and sub-rows
 * @param subRowCount the number of sub-rows, without tombstones
 * @param maxVersion at or above the version of each of their records and tombstones
 */
public record TreeSummary(
    RecordHash hash, long keyCount, long subRowCount, long recordBytes, Version maxVersion) {
  /** Returns the number of keys and sub-rows, without tombstones. */
  public long getRecordCount() {
    return keyCount + subRowCount;
  }
}
