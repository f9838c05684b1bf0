package io.headwater.checker.promises;

import io.headwater.checker.history.Operation;

/**
 * No read at the source, the final ones included, misses a write acknowledged before the read
 * began.
 */
final class Durability implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    for (KeyHistory key : history.listOrderedKeys()) {
      for (Operation read : key.listSuccessfulReads()) {
        int segment = history.timeline().findSourceSegment(read);
        if (segment >= 0) {
          Operation missed = key.findMissedWrite(read, segment, read.startMicros());
          findings.checkCondition(missed == null, "%s misses the acknowledged %s", read, missed);
        }
      }
    }
  }
}
