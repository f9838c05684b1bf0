package io.headwater.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus.Diagnosis;
import io.headwater.cluster.model.SiteStatus.LagCause;
import io.headwater.cluster.model.SiteStatus.Progress;
import io.headwater.replication.state.ReplicationStatus.State;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LagReportsTest {
  @ParameterizedTest
  @EnumSource(names = {"PAUSED", "LINK_DOWN", "PARTITION_UNAVAILABLE"})
  void reportOfStoppedStreamAppliesOnlyToDisconnectedSink(LagCause reportedCause) {
    var report = new LagReports.Report(reportedCause, "the stream has stopped");
    Progress streaming = createProgress(State.STREAMING, LagCause.SINK_SLOW);
    Progress repairing = createProgress(State.FULLSYNC, LagCause.FULLSYNC);
    Progress disconnected = createProgress(State.DISCONNECTED, LagCause.PARTITION_UNAVAILABLE);

    assertThat(report.applyTo(streaming)).isEqualTo(streaming);
    assertThat(report.applyTo(repairing)).isEqualTo(repairing);
    assertThat(report.applyTo(disconnected).cause())
        .isEqualTo("the source reports: the stream has stopped");
    assertThat(report.applyTo(disconnected).diagnosis().lagCause()).isEqualTo(reportedCause);
  }

  private static Progress createProgress(State state, LagCause cause) {
    return new Progress(
        state,
        "",
        /* lagKnown= */ true,
        15,
        Instant.EPOCH,
        0,
        List.of(0),
        1,
        null,
        new Diagnosis(cause, null, null, null, null));
  }
}
