package io.headwater.raft;

/**
 * Admits the snapshots that a node receives. A replica keeps its old files until the new ones are
 * complete, so parallel transfers must fit into half of the free space together; their compactions
 * may need the rest. One transfer is always admitted, because it may need less than its size.
 * Confined to the consensus scheduler.
 */
final class IncomingSnapshots {
  private int transferCount;
  private long reservedBytes;

  boolean tryAcquirePermit(long byteCount, long availableBytes) {
    if (transferCount > 0
        && (transferCount == HostContext.MAX_SNAPSHOT_TRANSFERS
            || reservedBytes + byteCount > availableBytes / 2)) {
      return false;
    }
    transferCount++;
    reservedBytes += byteCount;
    return true;
  }

  void releasePermit(long byteCount) {
    transferCount--;
    reservedBytes -= byteCount;
  }
}
