package io.headwater.replication;

import io.headwater.delta.InflatedDeltas;
import io.headwater.link.Packet;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.StreamLiveness;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.GroupRepairs;
import io.headwater.replication.takeover.DonorSelection.Copy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies slot groups from the {@link FrozenSender}s of other sites, one donor and position at a
 * time (journal/decisions/frozen-sender.md). The copies stay unpublished until the fork. A group
 * whose hash was equal is held durably, so a later session or leader copies only the others. It has
 * no timeout: the promotion chooses again if a donor stops answering.
 */
final class CandidateCatchUp {
  /** Four heartbeats. The donor's next leader knows nothing of a session, and stays silent. */
  private static final Duration FIRST_SESSION_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration REOPEN_DELAY = Duration.ofMillis(50);
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(500);

  private record Session(
      Copy copy,
      SessionChannel channel,
      CopySession receiver,
      StreamLiveness liveness,
      long connectionNumber) {}

  private final LeaderContext context;
  private final GroupRepairs repairs;
  private final List<Copy> copies;
  private @Nullable Session session;
  private Duration sessionTimeout = FIRST_SESSION_TIMEOUT;
  private long lastSessionEventNanos;
  private long nextOpenNanos;
  private @Nullable String refusal;

  CandidateCatchUp(LeaderContext context, List<Copy> copies) {
    this.context = context;
    this.repairs = new GroupRepairs(context);
    this.copies = copies;
    this.nextOpenNanos = context.getNanoTime();
  }

  /** Returns the mask of the slot groups that are not held at the position of their copy. */
  long findMissingGroups() {
    return copies.stream()
        .mapToLong(this::findMissingGroups)
        .reduce(SlotGroups.NONE, (first, second) -> first | second);
  }

  /** Describes the current copy, or returns null if all groups are held. */
  @Nullable String describeWait() {
    Copy copy = findNextCopy();
    if (copy == null) {
      return null;
    }
    return refusal != null
        ? copy.donorSite() + " cannot send its data: " + refusal
        : "it is copying %d slot groups, now from %s"
            .formatted(Long.bitCount(findMissingGroups()), copy.donorSite());
  }

  /** The caller has prepared the groups by {@link GroupPositions#followLineages}. */
  void runTick() {
    Copy copy = findNextCopy();
    if (session != null && (!session.copy.equals(copy) || isLinkReplaced(session))) {
      closeSession();
    } else if (session != null
        && !session.liveness.isLive()
        && context.hasElapsed(sessionTimeout, lastSessionEventNanos)) {
      closeSession();
      sessionTimeout =
          Collections.min(List.of(sessionTimeout.multipliedBy(2), SinkTracker.MAX_OPEN_TIMEOUT));
    }
    if (session != null) {
      session.receiver.runTick();
    } else if (copy != null
        && repairs.isSettled()
        && context.getNanoTime() - nextOpenNanos >= 0
        && context.getDirective().findRemoteSite(copy.donorSite()) != null
        && context.site().links().apply(copy.donorSite()).isConnected()) {
      openSession(copy);
    }
  }

  void receiveMessage(String remoteSite, Packet packet, SourceMessage message) {
    Session current = session;
    if (current == null
        || current.channel.getSessionId() != packet.sessionId()
        || !current.copy.donorSite().equals(remoteSite)) {
      context.createChannel(remoteSite, packet.sessionId()).sendMessage(new SinkMessage.Reset());
    } else if (message instanceof SourceMessage.CopyRefusal received) {
      refusal = received.cause();
      reopenAfter(REFUSAL_DELAY);
    } else {
      refusal = null;
      lastSessionEventNanos = context.getNanoTime();
      sessionTimeout = FIRST_SESSION_TIMEOUT;
      current.liveness.recordPacket();
      current.receiver.receiveMessage(packet, message);
    }
  }

  /** Keeps the held groups. */
  void closeSession() {
    if (session != null) {
      session.receiver.closeSession();
      session.channel.sendMessage(new SinkMessage.Reset());
      session = null;
    }
  }

  private void reopenAfter(Duration delay) {
    closeSession();
    nextOpenNanos = context.getNanoTime() + delay.toNanos();
  }

  private static boolean isLinkReplaced(Session current) {
    return current.channel.getLink().getConnectionNumber() != current.connectionNumber;
  }

  private @Nullable Copy findNextCopy() {
    return copies.stream()
        .filter(copy -> findMissingGroups(copy) != SlotGroups.NONE)
        .findFirst()
        .orElse(null);
  }

  private long findMissingGroups(Copy copy) {
    long missingGroups = SlotGroups.NONE;
    for (int slotGroup : SlotGroups.listGroups(copy.slotGroups())) {
      if (!copy.position().equals(repairs.findHeldPosition(slotGroup))) {
        missingGroups |= SlotGroups.createMask(slotGroup);
      }
    }
    return missingGroups;
  }

  private void openSession(Copy copy) {
    long missingGroups = findMissingGroups(copy);
    var coverage = new Coverage();
    coverage.closeGap(LeafRange.ALL);
    Version streamPosition = context.getPendingState().getState().position();
    for (int slotGroup : SlotGroups.listGroups(missingGroups)) {
      coverage.setGap(
          slotGroup, context.state().coverage.getGroupPosition(slotGroup, streamPosition));
    }
    SessionChannel channel = context.createChannel(copy.donorSite(), context.createRandomId());
    channel.sendMessage(
        new SinkMessage.CopyRequest(
            context.state().epoch,
            copy.position(),
            coverage,
            InflatedDeltas.DEFLATER_FINGERPRINT,
            context.getConfig().heapShareBytes()));
    lastSessionEventNanos = context.getNanoTime();
    session =
        new Session(
            copy,
            channel,
            new CopySession(
                context, channel, copy.position(), missingGroups, () -> reopenAfter(REOPEN_DELAY)),
            new StreamLiveness(context, channel.getLink()),
            channel.getLink().getConnectionNumber());
  }
}
