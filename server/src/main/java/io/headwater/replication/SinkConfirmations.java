package io.headwater.replication;

import io.headwater.link.SiteLink;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.stream.StreamSender;
import io.headwater.replication.synchronous.ConfirmingSink;
import org.jspecify.annotations.Nullable;

/**
 * What one sink's current session confirms for the writes of synchronous keys, and for {@code
 * WAIT}.
 */
final class SinkConfirmations implements ConfirmingSink {
  /** A write behind a longer backlog would probably time out, which is worse than a refusal. */
  private static final long MAX_STREAM_DELAY_MILLIS = 2000;

  private final LeaderContext context;
  private final SinkTracker sink;
  private final SiteLink link;
  private final ContactProbes contactProbes = new ContactProbes();

  SinkConfirmations(LeaderContext context, SinkTracker sink, SiteLink link) {
    this.context = context;
    this.sink = sink;
    this.link = link;
  }

  ContactProbes getContactProbes() {
    return contactProbes;
  }

  /** Returns whether the sink has acknowledged a change after {@code position}. */
  boolean hasPassed(Version position) {
    OutboundSession session = sink.findSession();
    SinkMessage.Ack ack = session == null ? null : session.getLastAck();
    return sink.getRecord().completePosition.isAfter(position)
        || (ack != null && ack.position().isAfter(position));
  }

  @Override
  public boolean confirmContactAfter(Version position, long nanos) {
    if (hasPassed(position)) {
      return true;
    }
    if (contactProbes.needsProbe(nanos)) {
      requestConfirmation();
    }
    return contactProbes.hasContactAfter(nanos);
  }

  @Override
  public boolean isAvailable() {
    SiteDirective.RemoteSite site = context.getDirective().findRemoteSite(sink.getName());
    return site != null && site.member() && !site.paused() && link.isConnected();
  }

  @Override
  public boolean isCurrent(long groups) {
    OutboundSession session = sink.findSession();
    SinkMessage.Ack ack = findVotingAck();
    return session != null
        && ack != null
        && (ack.gapGroups() & groups) == SlotGroups.NONE
        && link.isResponsive()
        && session.getLiveness().hasRecentPacket()
        && sink.getLag().getDelayMillis(ack.position()) <= MAX_STREAM_DELAY_MILLIS;
  }

  @Override
  public boolean hasConfirmed(long groups, Version position) {
    SinkMessage.Ack ack = findVotingAck();
    if (ack == null) {
      return false;
    }
    Version published =
        (ack.gapGroups() & groups) == SlotGroups.NONE ? ack.position() : ack.completePosition();
    return published.epoch() == context.state().epoch && !position.isAfter(published);
  }

  @Override
  public void requestConfirmation() {
    OutboundSession session = sink.findSession();
    if (session != null) {
      session.requestAck();
    }
  }

  @Override
  public void prioritizeRepair(long groups) {
    StreamSender stream = sink.getStream();
    if (stream != null) {
      for (int group : SlotGroups.listGroups(groups)) {
        boolean _ = stream.getGaps().prioritizeGroup(group);
      }
    }
  }

  /**
   * Returns the session's last acknowledgement, or null if there is none or a promotion may
   * overlook the sink.
   */
  private SinkMessage.@Nullable Ack findVotingAck() {
    OutboundSession session = sink.findSession();
    SinkMessage.Ack ack = session == null ? null : session.getLastAck();
    return ack != null && !ack.learner() && isAvailable() ? ack : null;
  }
}
