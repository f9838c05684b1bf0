package io.headwater.replication.takeover;

import io.headwater.link.SiteLink;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.EvidenceBounds;
import io.headwater.replication.protocol.EvidenceCursor;
import io.headwater.replication.protocol.EvidenceRow;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.stream.StreamSender;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one session the {@link AdoptionEvidence} that its stream does not carry: the bounds, and
 * the rows that changed in the sink's gap. A sink without a gap needs no row, because it has
 * received every write and records its own purges.
 */
public final class EvidenceSender implements StreamSender.EvidenceSource {
  private static final int MAX_PAGE_BYTES = 32 << 10;

  private final LeaderContext context;
  private final String sinkName;
  private final SendWindow window;
  private final Version startPosition;
  private EvidenceCursor cursor;

  /** The stream carries the writes after this cursor. */
  private EvidenceCursor skippedThrough;

  private @Nullable EvidenceBounds sentBounds;
  private boolean skippedRowsSent;

  /** The sink has received the rows through {@code cursor}. */
  public EvidenceSender(
      LeaderContext context, String sinkName, SendWindow window, EvidenceCursor cursor) {
    this.context = context;
    this.sinkName = sinkName;
    this.window = window;
    this.startPosition = context.getAppliedState().position();
    this.skippedThrough = AdoptionEvidence.pinIndex(context);
    this.cursor = cursor.isAfter(skippedThrough) ? EvidenceCursor.ZERO : cursor;
    this.sentBounds = context.state().history.branches().size() > 1 ? null : EvidenceBounds.NONE;
  }

  /** Returns whether a fullsync can proceed without making the stream wait for many rows. */
  public boolean hasSentSkippedRows() {
    return skippedRowsSent || !needsRows();
  }

  @Override
  public void recordSkip() {
    cursor = getResumeCursor();
    skippedThrough = AdoptionEvidence.pinIndex(context);
    skippedRowsSent = false;
  }

  @Override
  public void sendBounds() {
    if (!computeBounds(context.state()).equals(sentBounds)) {
      sendRows(List.of());
    }
  }

  @Override
  public boolean sendPage(Coverage coverage) {
    if (coverage.hasGap() && needsRows()) {
      Version complete = coverage.getCompletePosition(context.getAppliedState().position());
      // Until the sink has advanced in this session, only its cursor tells which rows it needs. A
      // former rival has changed rows from before its complete position.
      boolean followed = complete.isAfter(startPosition);
      AdoptionEvidence.Page page =
          AdoptionEvidence.readPage(
              context.getStore(),
              followed ? cursor.skipThrough(complete) : cursor,
              context.state().evidence.pinnedSequence,
              window.hasCapacity(SiteLink.Traffic.REPAIR) ? MAX_PAGE_BYTES : 0);
      cursor = page.end();
      if (!page.rows().isEmpty()) {
        sendRows(page.rows());
      }
      if (page.truncated()) {
        return false;
      }
    }
    skippedRowsSent = true;
    return true;
  }

  private void sendRows(List<EvidenceRow> rows) {
    EvidenceBounds bounds =
        computeBounds(
            ReplicationState.decodeState(context.getReplica().getAppliedReplicationState()));
    if (!window.getScope().isClosed() && !(rows.isEmpty() && bounds.equals(sentBounds))) {
      sentBounds = bounds;
      window.sendPacket(
          new SourceMessage.Evidence(bounds, getResumeCursor(), rows),
          List.of(),
          rows.isEmpty() ? SiteLink.Traffic.STREAM : SiteLink.Traffic.REPAIR);
    }
  }

  /**
   * Once every offer is adopted, repairs carry the results of all writes. The sink still needs the
   * rows if it may have to offer those results to another sink that takes over before its repair.
   */
  private boolean needsRows() {
    return AdoptionEvidence.isAwaitingOffer(context)
        || (context.state().evidence.bounds.isRecording()
            && AdoptionEvidence.hasUnrepairedSink(context.state(), sinkName));
  }

  private EvidenceBounds computeBounds(ReplicationState state) {
    EvidenceBounds bounds = state.getEvidenceBounds();
    return needsRows() ? bounds : bounds.raiseHorizon(new Version(state.epoch, Long.MAX_VALUE));
  }

  private EvidenceCursor getResumeCursor() {
    return cursor.isAfter(skippedThrough) ? skippedThrough : cursor;
  }
}
