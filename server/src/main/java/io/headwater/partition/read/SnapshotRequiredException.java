package io.headwater.partition.read;

/**
 * Abandons a read without a snapshot, whose pages may not belong to the header that it has read.
 */
final class SnapshotRequiredException extends RuntimeException {
  SnapshotRequiredException() {
    super(null, null, false, false);
  }
}
