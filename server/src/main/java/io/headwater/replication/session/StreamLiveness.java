package io.headwater.replication.session;

import io.headwater.link.SiteLink;
import io.headwater.replication.state.LeaderContext;
import java.time.Duration;

/** Tells, at either end of a session, whether the other site takes part in its stream right now. */
public final class StreamLiveness {
  /** Four heartbeats. A sink accepts the successor of a silent source after this long. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Exceeds the time in which links reconnect after a cut. Otherwise a former source that reached a
   * sink just before the promoted site did would undo the promotion.
   */
  private static final Duration MIN_ESTABLISHED_AGE = Duration.ofSeconds(3);

  private final LeaderContext context;
  private final SiteLink link;
  private boolean started;
  private long startNanos;
  private long lastPacketNanos;
  private long connectionNumber;

  public StreamLiveness(LeaderContext context, SiteLink link) {
    this.context = context;
    this.link = link;
  }

  /** Records a packet of the started stream. */
  public void recordPacket() {
    if (!isLive()) {
      started = true;
      startNanos = context.getNanoTime();
    }
    lastPacketNanos = context.getNanoTime();
    connectionNumber = link.getConnectionNumber();
  }

  /** Returns whether a packet has arrived within the silence timeout. */
  public boolean hasRecentPacket() {
    return started && link.isConnected() && !context.hasElapsed(SILENCE_TIMEOUT, lastPacketNanos);
  }

  /** The next packet can wait behind a large frame for much longer than the silence timeout. */
  public boolean isLive() {
    return hasRecentPacket()
        || (started
            && link.isConnected()
            && link.getConnectionNumber() == connectionNumber
            && link.isBacklogged());
  }

  public boolean isEstablished() {
    return isLive() && context.hasElapsed(MIN_ESTABLISHED_AGE, startNanos);
  }
}
