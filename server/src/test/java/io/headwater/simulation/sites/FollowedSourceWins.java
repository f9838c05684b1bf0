package io.headwater.simulation.sites;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Two promotions that chose the same epoch number have no order. Once the source of one reports a
 * streaming sink, and no site has accepted the other, neither that source nor its sink changes to
 * the other. {@link MonotonicSinkReads} cannot see this fault: it orders writes by epoch, so it
 * accepts whichever promotion wins.
 */
final class FollowedSourceWins {
  /** An epoch, and the epochs with its identifier to which its source has raised it. */
  private static final class Promotion {
    final long firstEpoch;
    final Set<Site> acceptingSites = new HashSet<>();

    /** The source, and the sinks that have started a stream from it. */
    final Set<Site> streamingSites = new HashSet<>();

    /** The promotions that two sites had accepted when this one first reported a streaming sink. */
    List<Promotion> acceptedRivals;

    Promotion(long firstEpoch) {
      this.firstEpoch = firstEpoch;
    }

    /** A fourth site can follow this promotion without knowing that {@code rival} has a sink. */
    boolean hasIndependentSink(Promotion rival) {
      return acceptingSites.stream().filter(site -> !rival.streamingSites.contains(site)).count()
          > 1;
    }
  }

  private final CommitHistory history;
  private final List<Promotion> promotions = new ArrayList<>();

  FollowedSourceWins(CommitHistory history) {
    this.history = history;
  }

  void recordStatus(SiteStatus status) {
    if (status.sinks().stream()
        .noneMatch(sink -> sink.progress().state() == ReplicationStatus.State.STREAMING)) {
      return;
    }
    for (Promotion promotion : promotions) {
      if (promotion.acceptedRivals == null
          && Epochs.formatEpoch(promotion.firstEpoch).equals(status.epochId())) {
        promotion.acceptedRivals =
            new ArrayList<>(
                promotions.stream().filter(rival -> rival.acceptingSites.size() > 1).toList());
      }
    }
  }

  void recordPosition(PartitionLog log) {
    getPromotion(log.position.epoch()).streamingSites.add(log.site);
  }

  /** {@code log} is about to accept {@code epoch} in place of its current one. */
  void checkEpochChange(PartitionLog log, long epoch, String sourceSite) {
    Promotion previous = getPromotion(log.replication.epoch());
    Promotion next = getPromotion(epoch);
    next.acceptingSites.add(log.site);
    if (sourceSite.equals(log.replication.sourceSite())
        || Epochs.getNumber(previous.firstEpoch) != Epochs.getNumber(next.firstEpoch)) {
      return;
    }
    history.log.countEvent("changes between unordered promotions");
    if (previous.acceptedRivals != null
        && Epochs.hasSameIdentifier(log.position.epoch(), previous.firstEpoch)
        && !previous.acceptedRivals.contains(next)
        && !next.hasIndependentSink(previous)) {
      history.log.reportViolation(
          FollowedSourceWins.class,
          "%s left epoch=%s, which had a streaming sink, for epoch=%s, which no sink had accepted"
              .formatted(
                  log, Epochs.formatEpoch(log.replication.epoch()), Epochs.formatEpoch(epoch)));
    }
  }

  private Promotion getPromotion(long epoch) {
    for (Promotion promotion : promotions) {
      if (Epochs.hasSameIdentifier(promotion.firstEpoch, epoch)) {
        return promotion;
      }
    }
    promotions.add(new Promotion(epoch));
    return promotions.getLast();
  }
}
