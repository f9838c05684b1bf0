package io.headwater.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus.Diagnosis;
import io.headwater.cluster.model.SiteStatus.LagCause;
import io.headwater.cluster.status.LagForecaster.Backlog;
import io.headwater.cluster.status.LagForecaster.Links;
import io.headwater.cluster.status.LagForecaster.Observation;
import io.headwater.link.Bottleneck;
import io.headwater.link.LinkFailure;
import io.headwater.link.TrafficTotals;
import io.headwater.replication.state.ReplicationStatus.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link delivers 1 MB/s, and a streamed write costs 100 bytes. */
class LagForecasterTest {
  private final LagForecaster forecaster = new LagForecaster();
  private long nanoTime;
  private long writeCount;
  private TrafficTotals traffic = TrafficTotals.ZERO;
  private boolean isSource = true;
  private boolean connected = true;
  private long lagMillis = 60_000;
  private long writesPerSecond = 4000;
  private long streamedPerSecond = 10_000;
  private long bytesPerWrite = 100;
  private Bottleneck bottleneck = Bottleneck.LINK;

  @Test
  void extrapolatesReplay() {
    assertThat(observeSeconds(1, State.STREAMING, new Backlog(0, 612_000, true)))
        .isEqualTo(new Diagnosis(LagCause.LINK_FULL, null, null, null, null));
    assertThat(observeSeconds(2, State.STREAMING, new Backlog(0, 600_000, true)))
        .isEqualTo(new Diagnosis(LagCause.LINK_FULL, 100.0, 8.0, null, 100.0));
  }

  @Test
  void extrapolatesFullsyncWhileRepairedPartitionsAddPendingWrites() {
    streamedPerSecond = writesPerSecond;
    observeSeconds(1, State.FULLSYNC, new Backlog(0.9, 0, false));
    assertThat(observeSeconds(10, State.FULLSYNC, new Backlog(0.8, 500, true)).catchUpSeconds())
        .isEqualTo(80.0);
  }

  @Test
  void extrapolatesFullsyncAtBothEnds() {
    streamedPerSecond = writesPerSecond;
    observeSeconds(1, State.FULLSYNC, new Backlog(0.9, 0, false));
    assertThat(observeSeconds(10, State.FULLSYNC, new Backlog(0.8, 0, false)))
        .isEqualTo(new Diagnosis(LagCause.FULLSYNC, null, 8.0, null, 80.0));
    isSource = false;
    assertThat(observeSeconds(2, State.FULLSYNC, new Backlog(0.78, 0, false)))
        .isEqualTo(new Diagnosis(LagCause.FULLSYNC, null, 8.0, null, 78.0));
  }

  @Test
  void reportsRequiredBandwidthInsteadOfForecastWhenOverloaded() {
    writesPerSecond = 25_000;
    observeSeconds(1, State.FULLSYNC, new Backlog(1, 0, false));
    assertThat(observeSeconds(2, State.FULLSYNC, new Backlog(0.99, 0, false)))
        .isEqualTo(new Diagnosis(LagCause.LINK_FULL, 100.0, 8.0, 20.0, null));
  }

  @Test
  void requiredBandwidthDoesNotRiseWhenAnOverflowWithholdsTheCheapWrites() {
    writesPerSecond = 25_000;
    var backlog = new Backlog(0, 100_000, true);
    observeSeconds(1, State.STREAMING, backlog);
    assertThat(observeSeconds(2, State.STREAMING, backlog).requiredLinkMbps()).isEqualTo(20);

    streamedPerSecond = 5000;
    bytesPerWrite = 200;
    for (int count = 0; count < 10; count++) {
      assertThat(observeSeconds(5, State.FULLSYNC, new Backlog(1, 0, false)).requiredLinkMbps())
          .isEqualTo(20);
    }
  }

  @ParameterizedTest
  @CsvSource({"ENCODER, SOURCE_SLOW", "NONE, SINK_SLOW"})
  void blamesAMachineAfterAnOutageOnlyOnceTheLagStopsFalling(Bottleneck busy, LagCause expected) {
    bottleneck = busy;
    var backlog = new Backlog(0, 100, true);
    observeSeconds(1, State.DISCONNECTED, backlog);
    assertThat(observeSeconds(1, State.STREAMING, backlog).lagCause())
        .isEqualTo(LagCause.CATCHING_UP);
    lagMillis -= 10_000;
    assertThat(observeSeconds(20, State.STREAMING, backlog).lagCause())
        .isEqualTo(LagCause.CATCHING_UP);
    lagMillis += 1000;
    assertThat(observeSeconds(20, State.STREAMING, backlog).lagCause()).isEqualTo(expected);
  }

  @Test
  void reportsNoOverloadWhileRepairsGetMostOfTheLink() {
    writesPerSecond = 25_000;
    streamedPerSecond = 4000;
    observeSeconds(1, State.FULLSYNC, new Backlog(0.9, 0, false));
    assertThat(observeSeconds(10, State.FULLSYNC, new Backlog(0.8, 0, false)))
        .isEqualTo(new Diagnosis(LagCause.FULLSYNC, null, 8.0, null, 80.0));
  }

  @Test
  void reportsNoBandwidthOrForecastForSlowSinkThatFallsBehind() {
    writesPerSecond = 25_000;
    bottleneck = Bottleneck.NONE;
    observeSeconds(1, State.STREAMING, new Backlog(0, 100_000, true));
    assertThat(observeSeconds(2, State.STREAMING, new Backlog(0, 130_000, true)))
        .isEqualTo(new Diagnosis(LagCause.SINK_SLOW, 100.0, 8.0, null, null));
  }

  @Test
  void reportsOnlyRatesWhileCurrent() {
    lagMillis = 2000;
    observeSeconds(1, State.STREAMING, new Backlog(0, 200, false));
    assertThat(observeSeconds(2, State.STREAMING, new Backlog(0, 100, false)))
        .isEqualTo(new Diagnosis(null, 100.0, 8.0, null, null));
  }

  @Test
  void measuresNoRateAcrossOutageOrRestart() {
    var backlog = new Backlog(0, 100, true);
    observeSeconds(1, State.STREAMING, backlog);
    assertThat(observeSeconds(2, State.DISCONNECTED, backlog).linkMbps()).isNull();
    assertThat(observeSeconds(2, State.STREAMING, backlog).linkMbps()).isNull();
    assertThat(observeSeconds(2, State.STREAMING, backlog).linkMbps()).isEqualTo(8);
    traffic = TrafficTotals.ZERO;
    assertThat(observeSeconds(2, State.STREAMING, backlog).linkMbps()).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSED, true, NONE, PAUSED",
    "DISCONNECTED, false, NONE, LINK_DOWN",
    "DISCONNECTED, true, NONE, PARTITION_UNAVAILABLE",
    "STREAMING, true, ENCODER, SOURCE_SLOW",
    "STREAMING, true, DECODER, SINK_SLOW"
  })
  void namesTheCause(State state, boolean connected, Bottleneck bottleneck, LagCause expected) {
    this.connected = connected;
    this.bottleneck = bottleneck;
    assertThat(observeSeconds(1, state, new Backlog(0, 1, true)).lagCause()).isEqualTo(expected);
  }

  private Diagnosis observeSeconds(long seconds, State state, Backlog backlog) {
    nanoTime += seconds * 1_000_000_000;
    writeCount += seconds * writesPerSecond;
    long streamedCount = seconds * streamedPerSecond;
    traffic =
        new TrafficTotals(
            traffic.frameBytes() + seconds * 1_000_000,
            traffic.streamBytes() + streamedCount * bytesPerWrite,
            traffic.streamStatementCount() + streamedCount,
            bottleneck);
    var links = new Links(3, connected ? null : LinkFailure.Kind.UNREACHABLE, traffic);
    return forecaster.diagnoseLag(
        "b", new Observation(nanoTime, isSource, 1, state, lagMillis, writeCount, backlog, links));
  }
}
