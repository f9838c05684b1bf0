package io.headwater.simulation.sites;

import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A put or delete that a source has committed. The writes of a key form a tree, whose root is the
 * key's initial absence. A state of the key reflects one write and all its ancestors.
 */
final class SourceWrite {
  /** Null for the root. */
  final Site site;

  /** The write that this one has replaced at its source; null for the root. */
  final SourceWrite parent;

  final Version version;
  final KeyHistory key;

  /** Null for a delete. */
  final byte[] record;

  final long committedNanos;
  long acknowledgedNanos = Long.MAX_VALUE;

  /** Whether the site had a fault between the submission of the write and its acknowledgement. */
  boolean replyDelayed;

  /** The lost writes of which {@code lost-writes apply} has repeated one with this write. */
  List<SourceWrite> repeatedWrites = List.of();

  /** Whether a client changed only the expiry time. */
  boolean expiryOnly;

  /** Whether it deletes a record whose expiry time may have passed on its source's clock. */
  boolean mayBeExpiry;

  private final int depth;

  /** By site index, when the site's state last began to reflect this write, or -1. */
  private final long[] receivedNanos = new long[RunParameters.MAX_SITE_COUNT];

  /** Creates the initial absence of {@code key}. */
  SourceWrite(KeyHistory key) {
    this(null, null, Version.ZERO, key, null, 0);
  }

  SourceWrite(
      Site site,
      SourceWrite parent,
      Version version,
      KeyHistory key,
      byte[] record,
      long committedNanos) {
    this.site = site;
    this.parent = parent;
    this.version = version;
    this.key = key;
    this.record = record;
    this.committedNanos = committedNanos;
    depth = parent == null ? 0 : parent.depth + 1;
    Arrays.fill(receivedNanos, -1);
  }

  /** Returns whether {@code other} is this write or one of its ancestors. */
  boolean reflectsWrite(SourceWrite other) {
    return findAncestor(other.depth).equals(other);
  }

  SourceWrite findCommonAncestor(SourceWrite other) {
    SourceWrite first = findAncestor(other.depth);
    SourceWrite second = other.findAncestor(depth);
    while (!first.equals(second)) {
      first = first.parent;
      second = second.parent;
    }
    return first;
  }

  private SourceWrite findAncestor(int maxDepth) {
    SourceWrite ancestor = this;
    while (ancestor.depth > maxDepth) {
      ancestor = ancestor.parent;
    }
    return ancestor;
  }

  /** Returns the writes from {@code ancestor} through this one, both included. */
  List<SourceWrite> listPathFrom(SourceWrite ancestor) {
    List<SourceWrite> path = new ArrayList<>(List.of(this));
    while (!path.getLast().equals(ancestor)) {
      path.add(path.getLast().parent);
    }
    return path.reversed();
  }

  /**
   * Returns whether the branch of this write has had the record of {@code other} since the two
   * branches separated. No client can tell the two branches apart by that key then.
   */
  boolean continuesRecordOf(SourceWrite other) {
    return listPathFrom(findCommonAncestor(other)).stream()
        .anyMatch(write -> Arrays.equals(write.record, other.record));
  }

  /** Returns the write that has produced the payload, or the absence, of this one. */
  SourceWrite findPayloadWrite() {
    SourceWrite write = this;
    while (write.expiryOnly) {
      write = write.parent;
    }
    return write;
  }

  /** Returns this write or its last ancestor that was acknowledged before {@code timeNanos}. */
  SourceWrite findAcknowledgedWrite(long timeNanos) {
    SourceWrite write = this;
    while (write != null && write.acknowledgedNanos >= timeNanos) {
      write = write.parent;
    }
    return write;
  }

  /** Returns whether the disks of {@link #site} were rolled back after this write. */
  boolean precedesRollback() {
    return committedNanos <= site.rollbackNanos;
  }

  boolean isRepetition() {
    return !repeatedWrites.isEmpty();
  }

  void recordReceipt(Site receiver, long nowNanos) {
    receivedNanos[receiver.index] = nowNanos;
  }

  /** Returns whether {@code log} has reflected this write since it last lost its disks. */
  boolean isReceivedBy(PartitionLog log) {
    return receivedNanos[log.site.index] > log.dataLossNanos;
  }

  /**
   * Returns the time that the end of a loss window must not precede. A paused or cut-off leader can
   * reply at any time after its successor was fenced, so the commit stands for such a reply.
   */
  long getWindowEndBoundNanos() {
    return replyDelayed ? committedNanos : acknowledgedNanos;
  }

  @Override
  public String toString() {
    return parent == null
        ? "the initial absence of " + key
        : "%s of %s at version=%s by %s"
            .formatted(Values.describeRecord(record), key, version, site);
  }
}
