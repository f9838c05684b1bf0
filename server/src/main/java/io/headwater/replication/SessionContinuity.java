package io.headwater.replication;

import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationStatus.Progress;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Describes a partition whose link is up but whose session is silent or absent, at either end. A
 * leader change replaces the session, which is no outage, so the last state holds for {@link
 * SinkTracker#SILENCE_TIMEOUT}. The lag does not depend on this class.
 */
final class SessionContinuity {
  /** Covers an election and the period at which the previous leader stored its progress. */
  private static final long MAX_INHERITED_LAG_MILLIS = 6000;

  private final LeaderContext context;
  private @Nullable Coverage lastCoverage;
  private @Nullable State inheritedState;
  private long lastPacketNanos;

  SessionContinuity(LeaderContext context) {
    this.context = context;
    lastPacketNanos = context.getNanoTime();
  }

  /** Takes over the stored state of an earlier leader of this epoch, unless it had no session. */
  void inheritState(boolean hasGap, Watermark completeThrough) {
    if (hasGap) {
      inheritedState = State.FULLSYNC;
    } else if (completeThrough.getAgeMillis(context.getClock()) < MAX_INHERITED_LAG_MILLIS) {
      inheritedState = State.STREAMING;
    }
  }

  /** Records a packet of a started stream, at which the sink had {@code coverage}. */
  void recordPacket(Coverage coverage) {
    lastCoverage = coverage;
    lastPacketNanos = context.getNanoTime();
  }

  /**
   * Returns the last state if it still holds, and otherwise {@code disconnected}.
   *
   * @param awaitsAdmission whether the sink serves no reads even without a gap
   */
  Progress applyTo(Progress disconnected, boolean awaitsAdmission) {
    State lastState =
        lastCoverage == null ? inheritedState : State.selectByGap(lastCoverage.hasGap());
    if (lastState == null || context.hasElapsed(SinkTracker.SILENCE_TIMEOUT, lastPacketNanos)) {
      return disconnected;
    }
    lastState = awaitsAdmission ? State.FULLSYNC : lastState;
    return new Progress(
        lastState,
        lastState == State.STREAMING ? "" : "fullsync is resuming",
        disconnected.completeThroughMillis(),
        disconnected.lagMillis(),
        lastCoverage != null
            ? lastCoverage.getCurrentFraction()
            : lastState == State.STREAMING ? 1 : disconnected.repairedFraction(),
        null);
  }
}
