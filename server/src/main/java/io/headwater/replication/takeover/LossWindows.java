package io.headwater.replication.takeover;

import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import io.headwater.replication.state.Watermark;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Maintains and reports the loss window of a partition. Any site that the source has not reached in
 * its epoch may have been promoted too, at the earliest at {@link
 * ReplicationState#agreementMillis}. The window includes that period until the site has answered
 * that it was not, and for good if the site may have forgotten it.
 *
 * <p>A window stays provisional if such a site is removed, and so covers all its later writes.
 * Later takeovers report a separate window for that site until it is added again, so that a site
 * which is lost for good does not widen theirs.
 */
public final class LossWindows {
  private LossWindows() {}

  static void openWindow(
      ReplicationState state, String previousSource, long startMillis, long endMillis) {
    state.takeover.previousSource = previousSource;
    state.takeover.lossStartMillis = startMillis;
    state.takeover.lossEndMillis = Math.max(startMillis, endMillis);
  }

  /** {@code site} has accepted this source's epoch, so it acknowledges no further write. */
  public static void recordHello(LeaderContext context, String site, SinkMessage.Hello hello) {
    ReplicationState state = context.state();
    boolean unfenced = state.takeover.unfencedSources.remove(site);
    boolean unreached = state.takeover.unreachedSites.remove(site);
    if (unfenced || unreached || state.source.isAdding(site)) {
      inheritRemovedSites(
          context, hello, unfenced || unreached ? state.takeover.earliestRivalMillis : 0);
    }
    boolean unknownEpoch = !state.history.containsEpoch(hello.history().getLastEpoch());
    boolean mayHaveHadUnknownEpoch = unreached && (!hello.continuous() || unknownEpoch);
    // An unfenced site other than the predecessor belongs to a window that never became final.
    if (mayHaveHadUnknownEpoch || (unreached && unfenced)) {
      state.takeover.lossStartMillis = getWidestStartMillis(state);
    }
    Long sinceMillis = state.takeover.unfencedSinceMillis.remove(site);
    // Nothing is known of what an added site did before.
    boolean added =
        (!unreached || unknownEpoch) && state.source.isAdding(site) && !hello.history().isEmpty();
    if ((sinceMillis != null || added)
        && !unfenced
        && !state.history.containsVersion(hello.position())) {
      state.takeover.lossStartMillis =
          Math.min(state.takeover.lossStartMillis, sinceMillis == null ? 0 : sinceMillis);
      unfenced = true;
    }
    if (unfenced || mayHaveHadUnknownEpoch) {
      state.takeover.lossEndMillis =
          Math.max(state.takeover.lossEndMillis, context.getClock().getWallTimeMillis());
      state.takeover.handedOver &=
          !mayHaveHadUnknownEpoch && state.history.containsVersion(hello.position());
    }
  }

  /**
   * Records the unfenced removed sites of {@code hello} that this source has not heard of, as after
   * a restore of an older backup.
   */
  private static void inheritRemovedSites(
      LeaderContext context, SinkMessage.Hello hello, long sinceMillis) {
    ReplicationState state = context.state();
    for (String site : hello.unfencedSites()) {
      // The sender may have missed that the predecessor has answered this source.
      boolean tracked = site.equals(state.takeover.previousSource);
      // A site that has confirmed this epoch was fenced after every epoch that the sender missed.
      if (!tracked
          && !state.source.wasRemovedAfterConfirming(site, state.epoch)
          && !site.equals(context.getConfig().siteName())
          && !state.source.sinks.containsKey(site)) {
        state.takeover.unfencedSinceMillis.putIfAbsent(site, sinceMillis);
      }
    }
  }

  private static long getWidestStartMillis(ReplicationState state) {
    return Math.min(state.takeover.lossStartMillis, state.takeover.earliestRivalMillis);
  }

  /** Returns the earliest time of a write at an unfenced site for which {@code awaited} holds. */
  private static long getInheritedStartMillis(ReplicationState state, Predicate<String> awaited) {
    return state.takeover.unfencedSinceMillis.entrySet().stream()
        .filter(site -> awaited.test(site.getKey()))
        .mapToLong(Map.Entry::getValue)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns whether every site that may have been a source has accepted this source's epoch. */
  public static boolean hasFencedAllSites(ReplicationState state) {
    return state.takeover.unreachedSites.isEmpty() && state.takeover.unfencedSources.isEmpty();
  }

  public static @Nullable Promotion describePromotion(ReplicationState state) {
    if (state.takeover.previousSource.isEmpty()) {
      return null;
    }
    boolean lossless =
        state.takeover.handedOver
            && !state.takeover.unfencedSources.contains(state.takeover.previousSource);
    // The stored window already covers the unfenced sources.
    long inheritedMillis =
        getInheritedStartMillis(
            state,
            site ->
                !state.takeover.unfencedSources.contains(site)
                    && (state.source.sinks.containsKey(site)
                        || state.takeover.unreachedSites.contains(site)));
    Map<String, Long> removedSites = new TreeMap<>(state.takeover.unfencedSinceMillis);
    removedSites.keySet().removeIf(state.source.sinks::containsKey);
    return new Promotion(
        state.takeover.previousSource,
        state.takeover.lossStartMillis,
        Math.min(
            inheritedMillis,
            state.takeover.unreachedSites.isEmpty()
                ? state.takeover.lossStartMillis
                : getWidestStartMillis(state)),
        state.takeover.lossEndMillis,
        hasFencedAllSites(state) && inheritedMillis == Long.MAX_VALUE,
        lossless,
        removedSites);
  }

  /**
   * Returns the window of a promotion that starts now and reaches no other site. This leader would
   * take it from its evaluated state, and its successor from {@code durable}.
   *
   * @param clockStepMillis see {@link Watermark#getBackwardStepMillis}
   */
  public static Promotion forecastPromotion(
      LeaderContext context, ReplicationState durable, long clockStepMillis) {
    ReplicationState state = context.state();
    long nowMillis = context.getClock().getWallTimeMillis();
    long unstoredStepMillis =
        state.clockOffset.backwardStepMillis() - durable.clockOffset.backwardStepMillis();
    long completeThroughMillis =
        context.isSourceSite()
            ? nowMillis
            : Math.min(
                state.sink.completeThroughMillis,
                Watermark.subtractClockStep(
                    durable.sink.completeThroughMillis, unstoredStepMillis));
    boolean coversAllSites =
        context.isSourceSite()
            || (state.sink.coversAllSites(context.getDirective())
                && durable.sink.coversAllSites(context.getDirective()));
    long agreementMillis =
        coversAllSites
            ? Math.min(
                state.agreementMillis,
                Watermark.subtractClockStep(durable.agreementMillis, unstoredStepMillis))
            : 0;
    Predicate<String> isMember = site -> context.getDirective().findRemoteSite(site) != null;
    long inheritedMillis =
        Math.min(
            getInheritedStartMillis(state, isMember),
            Watermark.subtractClockStep(
                getInheritedStartMillis(durable, isMember), unstoredStepMillis));
    long startMillis = Math.min(completeThroughMillis, Math.min(agreementMillis, inheritedMillis));
    Map<String, Long> removedSites = new TreeMap<>(state.takeover.unfencedSinceMillis);
    durable.takeover.unfencedSinceMillis.forEach(
        (site, sinceMillis) ->
            removedSites.merge(
                site, Watermark.subtractClockStep(sinceMillis, unstoredStepMillis), Math::min));
    removedSites.keySet().removeIf(isMember);
    return new Promotion(
        state.sourceSite,
        completeThroughMillis,
        startMillis,
        Math.max(completeThroughMillis, nowMillis + clockStepMillis),
        /* sourceFenced= */ false,
        /* lossless= */ false,
        removedSites);
  }
}
