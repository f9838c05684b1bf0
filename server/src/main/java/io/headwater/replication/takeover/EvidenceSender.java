package io.headwater.replication.takeover;

import io.headwater.link.SiteLink;
import io.headwater.replication.protocol.EvidenceBounds;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the source's {@link AdoptionEvidence} to the sink of one session. The rows precede the
 * changes, repairs and marks that depend on them, so they are complete whenever that sink takes
 * over.
 */
public final class EvidenceSender {
  private final LeaderContext context;
  private final SendWindow window;
  private long sentSequence;
  private @Nullable EvidenceBounds sentBounds;
  private long lastOffset = -1;

  public EvidenceSender(
      LeaderContext context, SendWindow window, String sinkName, SinkMessage.Hello hello) {
    ReplicationState state = context.state();
    boolean sentOwnRows =
        sinkName.equals(state.takeover.previousSource)
            && hello.history().getLastEpoch() == state.evidence.receivedEpoch
            && state.takeover.handedOver;
    long receivedSequence =
        sentOwnRows ? state.evidence.inheritedSequence : hello.evidenceSequence();
    this.context = context;
    this.window = window;
    this.sentSequence =
        receivedSequence <= context.state().evidence.lastSequence ? receivedSequence : 0;
    this.sentBounds = context.state().history.branches().size() > 1 ? null : EvidenceBounds.NONE;
  }

  /** Sends at most one page. Returns whether all applied rows are sent. */
  public boolean sendPage() {
    if (isSent()) {
      return true;
    }
    if (!window.hasCapacity(SiteLink.Traffic.STREAM)) {
      return false;
    }
    ReplicationState applied =
        ReplicationState.decodeState(context.getReplica().getAppliedReplicationState());
    EvidenceBounds bounds = applied.getEvidenceBounds();
    if (sentSequence >= applied.evidence.lastSequence && bounds.equals(sentBounds)) {
      return true;
    }
    AdoptionEvidence.Page page = AdoptionEvidence.readPage(context.getStore(), sentSequence);
    sentSequence = page.truncated() ? page.lastSequence() : applied.evidence.lastSequence;
    sentBounds = bounds;
    var message = new SourceMessage.Evidence(bounds, sentSequence, page.rows());
    lastOffset = window.sendPacket(message, List.of(), SiteLink.Traffic.STREAM).offset();
    return !page.truncated();
  }

  /** Returns whether the packets below {@code confirmedOffset} hold all evaluated rows. */
  public boolean isConfirmed(long confirmedOffset) {
    return isSent() && confirmedOffset > lastOffset;
  }

  private boolean isSent() {
    return sentSequence == context.state().evidence.lastSequence
        && context.state().getEvidenceBounds().equals(sentBounds);
  }
}
