package io.headwater.replication;

import io.headwater.link.Packet;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.write.TombstonePurger;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.StreamLiveness;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.SinkSets;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.stream.StreamReceiver;
import io.headwater.runtime.Clock;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leader of a sink partition: it accepts one session at a time from the source, and knows how
 * current it is. Until the source of its promised epoch has opened a session, its state is frozen.
 */
final class SinkRole implements SiteRole, StreamReceiver.MarkListener {

  /** How far the stored completeness time may trail the known one on an idle stream. */
  private static final long MAX_UNSTORED_MILLIS = 500;

  private final LeaderContext context;
  private final TombstonePurger purger;
  private final SessionContinuity continuity;
  private final FrozenSender frozenSender;
  private @Nullable InboundSession session;
  private Watermark completeThrough;
  private Version confirmedByAllSinks = Version.ZERO;
  private int confirmingSinksHash;

  /**
   * The times of the last two marks that named sinks. The last one vouches for the earlier time.
   */
  private @Nullable Watermark lastNamingTime;

  private @Nullable Watermark contactTime;
  private long lastPacketNanos;
  private boolean resetSent;

  SinkRole(LeaderContext context) {
    this.context = context;
    this.frozenSender = new FrozenSender(context);
    this.purger =
        new TombstonePurger(context.leader(), () -> context.getConfig().tombstoneMaxBytes());
    this.completeThrough =
        Watermark.convertWallTime(context.state().sink.completeThroughMillis, context.getClock());
    this.lastPacketNanos = context.getNanoTime();
    this.continuity = new SessionContinuity(context);
    if (!context.state().learner
        && context.state().history.getLastEpoch() == context.state().epoch) {
      continuity.inheritState(context.state().coverage.hasGap(), completeThrough);
    }
  }

  static ReplicationStatus.Progress describeProgress(
      ReplicationStatus.State state,
      String cause,
      Watermark completeThrough,
      Coverage coverage,
      Clock clock,
      ReplicationStatus.@Nullable State delayedState) {
    return new ReplicationStatus.Progress(
        state,
        cause,
        completeThrough.getEarliestWallMillis(clock),
        completeThrough.getAgeMillis(clock),
        coverage.getCurrentFraction(),
        delayedState);
  }

  @Override
  public void runTick() {
    ReplicationState state = context.state();
    if (state.epoch == state.history.getLastEpoch()) {
      purgeTombstones();
    }
    frozenSender.runTick();
    if (session != null) {
      session.runTick();
    } else if (!resetSent && context.getDirective().findRemoteSite(state.sourceSite) != null) {
      // The source may still send to the previous leader, and an idle session would notice late.
      resetSent = true;
      context.createChannel(state.sourceSite, 0).sendMessage(new SinkMessage.Reset());
    }
  }

  /**
   * A tombstone above the complete position shows that a reader may have seen its delete, so only
   * the bound removes it. A diverged sink keeps those of earlier epochs, because they may be lost
   * writes.
   */
  private void purgeTombstones() {
    PartitionState partition = context.getPendingState().getState();
    Version complete = context.state().coverage.getCompletePosition(partition.position());
    Version confirmed = Version.min(confirmedByAllSinks, complete);
    if (!context.state().hasDivergence()) {
      purger.purgeTombstones(confirmed, partition.position());
    } else {
      purger.purgeTombstones(confirmed, complete, new Version(context.state().epoch, 0));
    }
  }

  @Override
  public List<TakeoverStatus.Peer> listPeers() {
    if (session == null) {
      return List.of();
    }
    StreamLiveness liveness = session.getLiveness();
    return List.of(
        new TakeoverStatus.Peer(
            context.state().sourceSite, liveness.isLive(), liveness.isEstablished(), false, false));
  }

  @Override
  public void stopRole() {
    frozenSender.stopSending();
    closeSession();
  }

  FrozenSender getFrozenSender() {
    return frozenSender;
  }

  @Nullable InboundSession getSession() {
    return session;
  }

  void openSession(Packet packet, SourceMessage.Open open, boolean reset) {
    frozenSender.stopSending();
    closeSession();
    session =
        new InboundSession(
            context,
            this,
            context.createChannel(context.state().sourceSite, packet.sessionId()),
            reset);
    session.receiveMessage(packet, open);
  }

  void closeSession() {
    if (session != null) {
      session.closeSession();
      session = null;
    }
  }

  void receiveMessage(String remoteSite, Packet packet, SourceMessage message) {
    if (session != null
        && session.getSessionId() == packet.sessionId()
        && remoteSite.equals(context.state().sourceSite)) {
      if (session.isStarted()) {
        lastPacketNanos = context.getNanoTime();
        continuity.recordPacket(context.state().coverage);
      }
      session.receiveMessage(packet, message);
    } else {
      context.createChannel(remoteSite, packet.sessionId()).sendMessage(new SinkMessage.Reset());
    }
  }

  @Override
  public boolean proposeCompleteThrough(Watermark time, boolean entryPending) {
    boolean stored =
        entryPending
            || Math.abs(time.wallMillis() - context.state().sink.completeThroughMillis)
                >= MAX_UNSTORED_MILLIS;
    if (stored) {
      context.state().sink.completeThroughMillis = time.wallMillis();
    }
    return stored;
  }

  @Override
  public void setCompleteThrough(Watermark time) {
    completeThrough = time;
  }

  Watermark getCompleteThrough() {
    return completeThrough;
  }

  /** Returns whether no stream has delivered a packet to this role within the silence timeout. */
  boolean isSourceSilent() {
    return context.hasElapsed(SinkTracker.SILENCE_TIMEOUT, lastPacketNanos);
  }

  /** Returns whether the source's last mark states that {@code sinkNames} hold {@code position}. */
  boolean isConfirmedBy(Set<String> sinkNames, Version position) {
    return confirmingSinksHash == SinkSets.computeHash(sinkNames)
        && !position.isAfter(confirmedByAllSinks);
  }

  /**
   * Returns whether the sinks of the last mark have followed the source after its unchanged writes
   * before {@code nanos}, which left it at or before {@code position}.
   */
  boolean haveSinksFollowedAfter(Version position, long nanos) {
    return confirmedByAllSinks.isAfter(position)
        || (contactTime != null && contactTime.nanos() - nanos > 0);
  }

  @Override
  public void setConfirmedByAllSinks(Version position) {
    confirmedByAllSinks = position;
  }

  @Override
  public void setConfirmingSinks(int sinkSetHash, Watermark time) {
    confirmingSinksHash = sinkSetHash;
    if (sinkSetHash != SinkSets.computeHash(Set.of())) {
      contactTime = lastNamingTime;
      lastNamingTime = time;
    }
  }

  ReplicationStatus.Progress getProgress(ReplicationState durable) {
    ReplicationStatus.State state = ReplicationStatus.State.STREAMING;
    String cause = "";
    boolean hasGap =
        durable.coverage.hasGap()
            || durable.history.getLastEpoch() != durable.epoch
            || durable.incidents.export != null
            || !context.getAppliedState().isSettled();
    if (session == null || !session.isReceiving()) {
      state = ReplicationStatus.State.DISCONNECTED;
      cause =
          durable.sourceSite.isEmpty()
              ? "no source has connected yet"
              : "nothing arrives from " + durable.sourceSite;
    } else if (!session.isStarted()) {
      // A source that refuses this sink keeps opening sessions.
      state = ReplicationStatus.State.DISCONNECTED;
      cause = durable.sourceSite + " has not started its stream";
    } else if (hasGap) {
      state = ReplicationStatus.State.FULLSYNC;
      cause = durable.learner ? "the first fullsync is running" : "fullsync is repairing a gap";
    } else if (durable.learner || durable.sink.joining) {
      state = ReplicationStatus.State.FULLSYNC;
      cause = LoadingCause.AWAITING_ADMISSION.getDescription();
    }
    boolean silent =
        state == ReplicationStatus.State.DISCONNECTED
            && context.getDirective().findRemoteSite(durable.sourceSite) != null
            && context.site().links().apply(durable.sourceSite).isConnected();
    ReplicationStatus.Progress progress =
        describeProgress(
            state,
            cause,
            completeThrough,
            durable.coverage,
            context.getClock(),
            // Before its stream starts, a sink does not know whether it has a gap.
            silent
                ? ReplicationStatus.State.selectByGap(
                    hasGap || session == null || !session.isStarted())
                : null);
    return silent
        ? continuity.applyTo(progress, durable.learner || durable.sink.joining)
        : progress;
  }
}
