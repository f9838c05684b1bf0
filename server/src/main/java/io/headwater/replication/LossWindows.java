package io.headwater.replication;

import io.headwater.replication.ReplicationStatus.Promotion;
import io.headwater.replication.protocol.SinkMessage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maintains and reports the loss window of a partition. Any site that the source has not reached in
 * its epoch may have been promoted too, at the earliest at {@link
 * ReplicationState#agreementMillis}. The window includes that period until the site has answered.
 */
final class LossWindows {
  private LossWindows() {}

  static void openWindow(
      ReplicationState state, String previousSource, long startMillis, long endMillis) {
    state.previousSource = previousSource;
    state.lossStartMillis = startMillis;
    state.lossEndMillis = Math.max(startMillis, endMillis);
  }

  /** {@code site} has accepted this source's epoch, so it acknowledges no further write. */
  static void recordHello(LeaderContext context, String site, SinkMessage.Hello hello) {
    ReplicationState state = context.state();
    boolean hadUnknownEpoch =
        state.unreachedSites.remove(site)
            && !state.history.containsEpoch(hello.history().getLastEpoch());
    if (hadUnknownEpoch) {
      state.lossStartMillis = Math.min(state.lossStartMillis, state.agreementMillis);
    }
    if (state.unfencedSources.remove(site) || hadUnknownEpoch) {
      state.lossEndMillis = Math.max(state.lossEndMillis, context.getClock().getWallTimeMillis());
      state.handedOver &= state.history.containsVersion(hello.position());
    }
  }

  static @Nullable Promotion describePromotion(ReplicationState state) {
    if (state.previousSource.isEmpty()) {
      return null;
    }
    boolean allReached = state.unreachedSites.stream().noneMatch(state.sinks::containsKey);
    boolean fenced = allReached && state.unfencedSources.isEmpty();
    boolean lossless = state.handedOver && !state.unfencedSources.contains(state.previousSource);
    return new Promotion(
        state.previousSource,
        state.lossStartMillis,
        allReached ? state.lossStartMillis : Math.min(state.lossStartMillis, state.agreementMillis),
        state.lossEndMillis,
        fenced,
        lossless,
        state.adoptedKeyCount,
        state.sinks.entrySet().stream()
            .filter(sink -> sink.getValue().awaitingAdoption)
            .map(Map.Entry::getKey)
            .toList());
  }

  /**
   * Returns the window of a promotion that starts now and reaches no other site. This leader would
   * take it from its evaluated state, and its successor from {@code durable}.
   *
   * @param clockStepMillis see {@link Watermark#getBackwardStepMillis}
   */
  static Promotion forecastPromotion(
      LeaderContext context, ReplicationState durable, long clockStepMillis) {
    ReplicationState state = context.state();
    long nowMillis = context.getClock().getWallTimeMillis();
    long completeThroughMillis =
        context.isSourceSite()
            ? nowMillis
            : Math.min(state.completeThroughMillis, durable.completeThroughMillis);
    long startMillis =
        Math.min(completeThroughMillis, Math.min(state.agreementMillis, durable.agreementMillis));
    return new Promotion(
        state.sourceSite,
        subtractClockStep(completeThroughMillis, clockStepMillis),
        subtractClockStep(startMillis, clockStepMillis),
        Math.max(completeThroughMillis, nowMillis + clockStepMillis),
        /* sourceFenced= */ false,
        /* lossless= */ false,
        0,
        List.of());
  }

  /** Converts {@code wallMillis} from before a backward step of the clock. 0 stays unknown. */
  static long subtractClockStep(long wallMillis, long clockStepMillis) {
    return Math.max(0, wallMillis - clockStepMillis);
  }
}
