package io.headwater.simulation.sites;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.SiteMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides whether a forced command, a removal, a restore or a rollback explains why an epoch lacks
 * a state that a sink has served. An event explains only that for the epochs in which it acted, so
 * the rules are strict again once both branches continue a later epoch
 * (journal/decisions/checker-exemptions.md, rows 1 to 3).
 */
final class Overrides {
  /**
   * How the branch that a sink has served relates to a later one.
   *
   * @param common the last epoch of both, or null
   * @param exclusive the epochs of only one of them
   */
  private record Separation(EpochHistory common, List<EpochHistory> exclusive) {
    Stream<EpochHistory> listEpochs() {
      return Stream.concat(Stream.ofNullable(common), exclusive.stream());
    }
  }

  /** An event at {@code site}, which had promised {@code promise}. */
  private record Event(Site site, long promise, long nanos) {}

  /** A command can wait this long for its site's own promotion. */
  private static final Duration MAX_COMMAND_DELAY = Duration.ofSeconds(15);

  private final CommitHistory history;
  private final Set<Long> forcedEpochs = new HashSet<>();
  private final Set<Long> restoredEpochs = new HashSet<>();
  private final Set<Site> overridingRestoreSites = new HashSet<>();
  private final List<Event> forcedMembershipChanges = new ArrayList<>();
  private final List<Event> rollbacks = new ArrayList<>();

  Overrides(CommitHistory history) {
    this.history = history;
  }

  void recordDocument(Site site, SiteMetadata document) {
    Candidacy candidacy = document.epochs().candidacy();
    if (candidacy == null) {
      return;
    }
    boolean restored = candidacy.kind() == Candidacy.Kind.RESTORE;
    if (restored) {
      restoredEpochs.add(candidacy.getEpoch());
    }
    if (restored ? overridingRestoreSites.contains(site) : candidacy.kind().isForced()) {
      forcedEpochs.add(candidacy.getEpoch());
    }
  }

  /** A restore at {@code site} has begun anew, or is repeated without some sites. */
  void setRestoreOverriding(Site site, boolean overriding) {
    if (overriding) {
      history.quorumOverridden = true;
      overridingRestoreSites.add(site);
    } else {
      overridingRestoreSites.remove(site);
    }
  }

  /** {@code source} runs {@code sink add}, {@code remove} or {@code reset} with force. */
  void recordForcedMembershipChange(Site source) {
    history.quorumOverridden = true;
    forcedMembershipChanges.add(createEvent(source));
  }

  /** Call this before the checkers forget the state of {@code site}. */
  void recordRollback(Site site) {
    history.quorumOverridden = true;
    rollbacks.add(createEvent(site));
  }

  /**
   * Returns whether {@code later} may lack the state of {@code key} in {@code served}, which arose
   * at {@code stateNanos} and which {@code sink} has served.
   */
  boolean explainsLoss(
      Site sink, KeyHistory key, EpochHistory served, long stateNanos, EpochHistory later) {
    Separation separation = findSeparation(key, served, later);
    return separation.exclusive.stream().anyMatch(epoch -> isForced(epoch) || epoch.separateSource)
        || isExplainedByRestore(sink, stateNanos, separation)
        || isExplainedByMembership(sink, separation)
        || isExplainedByRollback(stateNanos, separation);
  }

  /** Returns whether {@code sink} may have been no member when its branch was left. */
  boolean wasRemovedAtSeparation(
      Site sink, KeyHistory key, EpochHistory served, EpochHistory later) {
    return sink.removalRequested
        && (sink.addingSource == null
            || findSeparation(key, served, later).exclusive.stream()
                .anyMatch(epoch -> epoch.forkNanos < sink.additionNanos)
            || (served.source.site != sink.addingSource && served.forkNanos < sink.additionNanos));
  }

  private boolean isForced(EpochHistory epoch) {
    return history.quorumOverridden && forcedEpochs.contains(epoch.epoch);
  }

  /** A restore asks the members that it or an answering site knows, but not their former disks. */
  private boolean isExplainedByRestore(Site sink, long stateNanos, Separation separation) {
    return history.sourceRestored
        && (sink.membershipChanged || stateNanos <= sink.dataLossNanos)
        && separation.exclusive.stream().anyMatch(epoch -> restoredEpochs.contains(epoch.epoch));
  }

  /** After a forced change, a majority of other members need not include the changed ones. */
  private boolean isExplainedByMembership(Site sink, Separation separation) {
    return Stream.concat(
                Stream.of(sink), separation.exclusive.stream().map(epoch -> epoch.source.site))
            .anyMatch(site -> site.membershipChanged || site.dataLossNanos >= 0)
        && separation.listEpochs().anyMatch(this::hasForcedMembershipChange);
  }

  private boolean hasForcedMembershipChange(EpochHistory epoch) {
    return forcedMembershipChanges.stream()
        .anyMatch(
            change ->
                change.site.equals(epoch.source.site)
                    && epoch.epoch >= change.promise
                    && epoch.findTakeover().forkNanos
                        <= change.nanos + MAX_COMMAND_DELAY.toNanos());
  }

  /** The site has forgotten the states and the epochs that preceded its rollback. */
  private boolean isExplainedByRollback(long stateNanos, Separation separation) {
    return rollbacks.stream()
        .anyMatch(
            rollback ->
                (stateNanos <= rollback.nanos
                        && (separation.common == null
                            || separation.common.forkNanos <= rollback.nanos))
                    || separation.exclusive.stream()
                        .anyMatch(
                            epoch ->
                                epoch.forkNanos <= rollback.nanos
                                    || epoch.epoch <= rollback.promise));
  }

  private static Separation findSeparation(
      KeyHistory key, EpochHistory served, EpochHistory later) {
    List<EpochHistory> exclusive = new ArrayList<>();
    EpochHistory first = served;
    EpochHistory second = later;
    while (first != null || second != null) {
      if (first != null && second != null && first.epoch == second.epoch) {
        return new Separation(first, exclusive);
      }
      if (second == null || (first != null && first.epoch > second.epoch)) {
        exclusive.add(first);
        first = first.findParent(key);
      } else {
        exclusive.add(second);
        second = second.findParent(key);
      }
    }
    return new Separation(null, exclusive);
  }

  private Event createEvent(Site site) {
    long promise =
        history.listLogs(site).stream()
            .mapToLong(log -> log.state.getPromise())
            .max()
            .orElseThrow();
    return new Event(site, promise, history.log.getNanoTime());
  }
}
