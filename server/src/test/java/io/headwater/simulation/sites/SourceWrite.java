package io.headwater.simulation.sites;

import io.headwater.record.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A put or delete that a source committed for a client. Adopted changes refer to one. */
final class SourceWrite {
  final Site site;
  final Version version;
  final KeyHistory key;

  /** Null for a delete. */
  final byte[] record;

  final long committedNanos;
  long acknowledgedNanos = Long.MAX_VALUE;

  /** Whether the site had a fault between the submission of the write and its acknowledgement. */
  boolean replyDelayed;

  /** Whether {@code lost-writes apply} made this write. */
  boolean repeated;

  /** Whether an adoption made this write, from a sink's state and a client's expiry time. */
  boolean replayed;

  /** Whether a client changed only the expiry time. */
  boolean expiryOnly;

  /** The writes of the key's bank that {@link #site} held when it made this one. */
  private final List<SourceWrite> baseWrites;

  /** When each site first held this write. */
  private final Map<Site, Long> receivedNanos = new HashMap<>();

  SourceWrite(Site site, Version version, KeyHistory key, byte[] record, long committedNanos) {
    this.committedNanos = committedNanos;
    this.site = site;
    this.version = version;
    this.key = key;
    this.record = record;
    baseWrites = key.bank == null ? List.of() : key.bank.listCurrentWrites(site);
  }

  /** Returns {@code writes} and all writes of their bank on which they are based, transitively. */
  static Set<SourceWrite> collectAncestors(List<SourceWrite> writes) {
    Set<SourceWrite> ancestors = new HashSet<>(writes);
    Deque<SourceWrite> pending = new ArrayDeque<>(writes);
    while (!pending.isEmpty()) {
      pending.remove().baseWrites.stream().filter(ancestors::add).forEach(pending::add);
    }
    return ancestors;
  }

  void recordReceipt(Site receiver, long nowNanos) {
    receivedNanos.putIfAbsent(receiver, nowNanos);
  }

  /** Returns {@link Long#MAX_VALUE} if {@code receiver} has never held this write. */
  long getReceivedNanos(Site receiver) {
    return receivedNanos.getOrDefault(receiver, Long.MAX_VALUE);
  }

  boolean isReplicated() {
    return receivedNanos.size() > 1;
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
    return "%s of %s at version=%s by %s"
        .formatted(Values.describeRecord(record), key, version, site);
  }
}
