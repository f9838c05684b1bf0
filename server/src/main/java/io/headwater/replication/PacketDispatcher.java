package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Message;
import io.headwater.replication.protocol.Probe;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SiteDirective;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the packets of other sites to a leader's role, and answers those that belong to no
 * session. No packet changes the partition's epoch: a higher one goes to the site's metadata, whose
 * directive brings it to all partitions.
 */
final class PacketDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(PacketDispatcher.class);
  private static final Duration EPOCH_REPORT_INTERVAL = Duration.ofMillis(200);

  private record ReceivedOpen(
      String remoteSite, Packet packet, SourceMessage.Open open, long receiveNanos) {}

  private final LeaderContext context;
  private final ReplicationState state;
  private final Supplier<SiteRole> role;

  /** An {@code Open} that has arrived before the partition's promise of its epoch was applied. */
  private @Nullable ReceivedOpen deferred;

  private long lastEpochReportNanos;

  PacketDispatcher(LeaderContext context, Supplier<SiteRole> role) {
    this.context = context;
    this.state = context.state();
    this.role = role;
    this.lastEpochReportNanos = context.getNanoTime() - EPOCH_REPORT_INTERVAL.toNanos();
  }

  void receivePacket(String remoteSite, Packet packet) {
    if (context.getDirective().findRemoteSite(remoteSite) == null
        || (role.get() instanceof PendingRole pending
            && pending.getCause() != PendingRole.Cause.EPOCH_CHANGE)) {
      return;
    }
    switch (decodeMessage(remoteSite, packet)) {
      case null -> {}
      case SourceMessage.Open open ->
          receiveOpen(new ReceivedOpen(remoteSite, packet, open, context.getNanoTime()));
      case Probe probe -> answerProbe(remoteSite, packet, probe);
      case SinkMessage.Announce announce -> receiveAnnouncement(remoteSite, announce);
      case SourceMessage message -> {
        if (role.get() instanceof SinkRole sink) {
          sink.receiveMessage(remoteSite, packet, message);
        } else if (role.get() instanceof CandidateRole candidate) {
          candidate.receiveMessage(remoteSite, packet, message);
        } else {
          sendReply(remoteSite, packet, new SinkMessage.Reset());
        }
      }
      case SinkMessage message -> {
        if (role.get() instanceof SourceRole source) {
          source.receiveMessage(remoteSite, packet, message);
        } else if (role.get() instanceof SinkRole sink) {
          sink.getFrozenSender().receiveMessage(remoteSite, packet, message);
        }
      }
    }
  }

  void runTick() {
    ReceivedOpen open = deferred;
    deferred = null;
    // Its sender has started another session after the timeout.
    if (open != null && !context.hasElapsed(SinkTracker.MAX_OPEN_TIMEOUT, open.receiveNanos)) {
      receiveOpen(open);
    }
    if (state.epoch > context.getDirective().epoch()) {
      reportEpoch(state.epoch, state.sourceSite);
    }
  }

  private static @Nullable Message decodeMessage(String remoteSite, Packet packet) {
    try {
      return Message.decodeMessage(packet.control());
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "partition={} dropped a packet from {}: {}",
          packet.partition(),
          remoteSite,
          exception.getMessage());
      return null;
    }
  }

  private void receiveAnnouncement(String remoteSite, SinkMessage.Announce announce) {
    if (!state.history.isEmpty()
        && announce.rootEpoch() == state.history.getRootEpoch()
        && announce.epoch() > state.epoch
        && context.getDirective().isMember(remoteSite)) {
      // The site ignores the epoch of a removed site, so waiting for its decision would not end.
      boolean acceptable =
          context.getDirective().isMember(announce.sourceSite())
              || announce.sourceSite().equals(context.getConfig().siteName());
      if (acceptable && role.get() instanceof SourceRole source) {
        source.recordHigherEpoch();
      }
      reportEpoch(announce.epoch(), announce.sourceSite());
    }
  }

  private void reportEpoch(long epoch, String sourceSite) {
    if (epoch > context.getDirective().epoch()
        && context.hasElapsed(EPOCH_REPORT_INTERVAL, lastEpochReportNanos)) {
      lastEpochReportNanos = context.getNanoTime();
      context.site().epochListener().onEpochObserved(epoch, sourceSite);
    }
  }

  private void answerProbe(String remoteSite, Packet packet, Probe probe) {
    boolean foreign = isForeign(probe.rootEpoch());
    if (!foreign && probe.epoch() < getPromise()) {
      announcePromise(remoteSite, packet, probe.rootEpoch());
      return;
    }
    Runnable sendPosition =
        () -> {
          Version position = context.getAppliedState().position();
          sendReply(
              remoteSite,
              packet,
              foreign
                  ? new SinkMessage.ProbeReply(Version.ZERO, Version.ZERO, 0)
                  : new SinkMessage.ProbeReply(
                      state.coverage.getCompletePosition(position), position, state.sink.runId));
        };
    // A deposed leader would report less than its successor has confirmed.
    context.getScheduler().confirmLeadership(sendPosition);
  }

  private void receiveOpen(ReceivedOpen received) {
    String remoteSite = received.remoteSite;
    SourceMessage.Open open = received.open;
    long epoch = open.history().getLastEpoch();
    boolean foreign = isForeign(open.history().getRootEpoch());
    boolean reset =
        (open.resetId() != 0 && open.resetId() != state.sink.resetId)
            || (foreign
                && isUnwrittenSource()
                && epoch >= getPromise()
                && Epochs.getNumber(epoch) > Epochs.getNumber(state.history.getLastEpoch()));
    if (foreign && !reset) {
      refuseOpen(
          received,
          "it holds the data of another deployment, perhaps the only copy; compare the key counts of both sites and see the runbook \"Lost data\"");
    } else if (epoch < getPromise() && !foreign) {
      announcePromise(remoteSite, received.packet, open.history().getRootEpoch());
    } else if (epoch < Math.max(getPromise(), state.history.getLastEpoch())) {
      refuseOpen(
          received,
          reset
              ? "its reset needs a higher epoch"
              : "it was seeded from a backup of epoch %s, which this source has not followed; if this is the current source, seed it from one of its backups, or run `sink reset`"
                  .formatted(Epochs.formatEpoch(state.history.getLastEpoch())));
    } else if (epoch > state.epoch || role.get() instanceof PendingRole) {
      deferred = received;
      if (!foreign && !state.history.isEmpty() && context.getDirective().isMember(remoteSite)) {
        reportEpoch(epoch, remoteSite);
      }
    } else if (role.get() instanceof SinkRole sink && remoteSite.equals(state.sourceSite)) {
      deferred = null;
      sink.openSession(received.packet, open, reset);
    } else {
      sendReply(remoteSite, received.packet, new SinkMessage.Reset());
    }
  }

  private boolean isForeign(long rootEpoch) {
    return !state.history.isEmpty() && state.history.getRootEpoch() != rootEpoch;
  }

  /**
   * A former source that was created again and is empty has nothing to lose, and rejoins without an
   * operator.
   */
  private boolean isUnwrittenSource() {
    return state.takeover.isOwnEpoch(state.history.getLastEpoch())
        && context.getPendingState().getState().position().sequence() == 0;
  }

  /** The directive fences the partition before it has committed its own promise. */
  private long getPromise() {
    return Math.max(state.epoch, context.getDirective().epoch());
  }

  private void announcePromise(String remoteSite, Packet request, long rootEpoch) {
    SiteDirective directive = context.getDirective();
    sendReply(
        remoteSite,
        request,
        directive.epoch() > state.epoch
            ? new SinkMessage.Announce(rootEpoch, directive.epoch(), directive.sourceSite())
            : new SinkMessage.Announce(rootEpoch, state.epoch, state.sourceSite));
  }

  private void refuseOpen(ReceivedOpen received, String cause) {
    sendReply(received.remoteSite, received.packet, new SinkMessage.Refuse(cause));
  }

  private void sendReply(String remoteSite, Packet request, SinkMessage reply) {
    context.createChannel(remoteSite, request.sessionId()).sendMessage(reply);
  }
}
