package io.headwater.simulation.sites;

import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Under automatic failover, no site acknowledges a write that was submitted after another site had
 * acknowledged one of a later epoch, in any partition, unless that site has lost its disks and so
 * no longer writes. That holds from when a source stores the automatic mode until one stores the
 * manual mode, and for every site whose own mode is automatic, but not after a forced command.
 */
final class ExclusiveWriters {
  private record FirstWrite(Site site, long completedNanos) {}

  private final CommitHistory history;
  private final SortedMap<Long, FirstWrite> firstWritesByEpoch = new TreeMap<>();
  private Version automaticRevision = Version.ZERO;
  private boolean disabled;

  ExclusiveWriters(CommitHistory history) {
    this.history = history;
  }

  boolean isActive() {
    return automaticRevision.epoch() != Epochs.NONE && !disabled;
  }

  void recordDocument(SiteMetadata document) {
    FailoverState failover = document.membership().failover();
    if (failover.mode() == FailoverState.Mode.AUTOMATIC
        && automaticRevision.epoch() == Epochs.NONE) {
      automaticRevision = failover.changeRevision();
    }
    disabled |=
        isActive()
            && !failover.requiresLease()
            && failover.changeRevision().isAfter(automaticRevision);
  }

  void checkAcknowledgedWrite(ClientOperation write) {
    Site site = write.partitionLog.site;
    firstWritesByEpoch.putIfAbsent(write.executedEpoch, new FirstWrite(site, write.completedNanos));
    boolean exclusive =
        (isActive() && write.executedEpoch >= automaticRevision.epoch())
            || write.submittedNanos > site.automaticSinceNanos;
    if (!exclusive || history.quorumOverridden) {
      return;
    }
    history.log.countEvent("writes under a lease");
    firstWritesByEpoch
        .tailMap(write.executedEpoch + 1)
        .forEach(
            (epoch, first) -> {
              if (!first.site.equals(site)
                  && first.completedNanos < write.submittedNanos
                  && first.site.dataLossNanos < first.completedNanos) {
                history.log.reportViolation(
                    ExclusiveWriters.class,
                    "%s has acknowledged a write of %.3f s in epoch=%s, but %s has had writes in epoch=%s since %.3f s"
                        .formatted(
                            site,
                            write.submittedNanos / 1e9,
                            Epochs.formatEpoch(write.executedEpoch),
                            first.site,
                            Epochs.formatEpoch(epoch),
                            first.completedNanos / 1e9));
              }
            });
  }
}
