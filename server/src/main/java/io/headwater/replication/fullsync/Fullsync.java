package io.headwater.replication.fullsync;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.DivergenceLog;
import io.headwater.replication.stream.GapTracker;
import io.headwater.replication.stream.GapTracker.ActiveRange;
import io.headwater.replication.stream.RangePhase;
import io.headwater.replication.stream.RepairStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of fullsync in one session. It takes each range of slot groups with a gap
 * through the {@link RangePhase}s until the range's hash is equal, which closes the gap. A fullsync
 * ends when the roots are equal or, if the stream is frozen, when its slot groups have no gap.
 */
public final class Fullsync {
  public static final int METADATA_BYTES_PER_KEY = 64;

  /**
   * The known gaps, and {@link GapTracker#getSkippedThrough}, at the position of a verification.
   */
  private record VerifiedGaps(Coverage coverage, Version skippedThrough) {}

  private final LeaderContext context;
  private final int partition;
  private final SendWindow window;
  private final RepairStream stream;
  private final GapTracker gaps;
  private final FullsyncRequests requests;
  private final RepairSender repairs;
  private final ListingMemory memory;
  private final RangeComparison comparison;
  private final DivergedKeyExchange divergedKeys;
  private final SketchExchange sketches;

  /** The listing that has further pages. */
  private @Nullable ChangedKeyListing listing;

  private @Nullable ChangedKeyListing previousListing;
  private int nextSlotGroup;
  private boolean reading;
  private boolean rootCheckNeeded = true;
  private @Nullable ActiveRange rootRange;
  private boolean verificationInFlight;

  /** Non-null from the time a verification is sent until its reply. */
  private @Nullable VerifiedGaps verifiedGaps;

  public Fullsync(
      LeaderContext context, SendWindow window, RepairStream stream, FullsyncRequests requests) {
    this.context = context;
    this.partition = context.getReplica().getPartition();
    this.window = window;
    this.stream = stream;
    this.gaps = stream.getGaps();
    this.requests = requests;
    this.memory = new ListingMemory(context, window, this::advanceFullsync);
    this.repairs =
        new RepairSender(context, window, stream, requests, memory, this::advanceFullsync);
    this.comparison = new RangeComparison(context, window, stream, requests);
    this.divergedKeys = new DivergedKeyExchange(context, window, stream, requests, repairs, memory);
    this.sketches =
        new SketchExchange(context, window, stream, requests, repairs, memory, this::finishSketch);
    this.nextSlotGroup =
        new LeafRange(gaps.getCoverage().findOldestLeaf(), Key.LEAF_COUNT).getFirstSlotGroup();
  }

  /** Starts whatever can start now. */
  public void advanceFullsync() {
    if (window.getScope().isClosed()) {
      return;
    }
    if (requests.isVerificationDue() && !verificationInFlight) {
      verifyRoot();
    }
    repairs.advanceRepairs();
    if (gaps.getCoverage().hasGap()) {
      rootCheckNeeded = true;
      double backlog = 1 - gaps.getCoverage().getCurrentFraction();
      window.getLink().reportRepairBacklog(partition, backlog);
      window.getScope().setReadPriority(backlog);
    } else if (!stream.isFrozen()
        && (rootCheckNeeded || requests.isFullsyncDue())
        && !isRootActive()) {
      checkRoot();
    }
    if (!reading) {
      requestRead();
    }
  }

  private void requestRead() {
    if (!gaps.getCoverage().hasGap() || !repairs.isReadyForKeys() || !hasRangeToRead()) {
      memory.cancelReservation();
      return;
    }
    long maxBytes = memory.reserveRead();
    if (maxBytes > 0) {
      reading = true;
      window.getScope().requestReadAdmission(() -> readNextRange(maxBytes));
    }
  }

  /** Throws {@link MalformedDataException} unless {@code message} answers an open request. */
  public void receiveReply(SinkMessage message, List<Statement> statements) {
    switch (message) {
      case SinkMessage.CheckReply reply -> comparison.receiveReply(reply);
      case SinkMessage.VersionReply reply -> repairs.receiveVersionReply(reply, statements);
      case SinkMessage.DivergenceReply reply ->
          divergedKeys.receiveReply(reply, Statements.getKeys(statements));
      case SinkMessage.SketchReply reply ->
          sketches.receiveSketchReply(reply, Statements.getKeys(statements));
      default ->
          throw new MalformedDataException(
              message.getClass().getSimpleName() + " is no reply of a fullsync");
    }
    advanceFullsync();
  }

  static <T> T takeRequest(Map<Long, T> pending, long requestId) {
    T request = pending.remove(requestId);
    if (request == null) {
      throw new MalformedDataException("no request has requestId=" + requestId);
    }
    return request;
  }

  /** Returns whether the roots are being compared, or differed although nothing was skipped. */
  private boolean isRootActive() {
    return rootRange != null && gaps.isActive(rootRange);
  }

  private void verifyRoot() {
    verificationInFlight = true;
    long requestNumber = requests.getLastRequestNumber();
    comparison.compareRange(
        LeafRange.ALL,
        false,
        () -> {
          Coverage coverage = gaps.getCoverage().createCopy();
          if (isRootActive()) {
            coverage.closeGap(LeafRange.ALL);
          }
          verifiedGaps = new VerifiedGaps(coverage, gaps.getSkippedThrough());
          return true;
        },
        (_, differingParts, _) -> {
          boolean knownGap = Objects.requireNonNull(verifiedGaps).coverage.hasGap();
          verifiedGaps = null;
          verificationInFlight = false;
          requests.completeVerification(
              requestNumber, new VerifyResult(differingParts.isEmpty(), knownGap));
        });
  }

  private void checkRoot() {
    rootCheckNeeded = false;
    long requestNumber = requests.getLastRequestNumber();
    ActiveRange range =
        gaps.activateRange(
            LeafRange.ALL, context.getAppliedState().position(), new RangePhase.Comparing(0));
    rootRange = range;
    compareRange(
        range,
        0,
        (position, differingParts, _) -> {
          if (differingParts.isEmpty()) {
            requests.completeFullsync(requestNumber);
          } else if (gaps.isActive(range)) {
            DivergenceLog.logDivergence(
                partition, "a sink has another root hash at position=" + position);
          }
        });
  }

  private void compareRange(ActiveRange range, int sketchCount, RangeComparison.Handler handler) {
    range.setPhase(new RangePhase.Comparing(sketchCount));
    Version skippedThrough = gaps.getSkippedThrough();
    comparison.compareRange(
        range.getLeaves(),
        true,
        () -> gaps.isActive(range),
        (position, differingParts, diverged) -> {
          if (differingParts.isEmpty()) {
            gaps.recordEquality(range, position);
            // Such replies arrive in order, so this comparison precedes that of the verification.
            if (verifiedGaps != null && verifiedGaps.skippedThrough.equals(skippedThrough)) {
              verifiedGaps.coverage.closeGap(range.getLeaves());
            }
          } else if (gaps.isActive(range)) {
            gaps.getCoverage().openGap(range.getLeaves(), position);
            int partCount =
                diverged && divergedKeys.tryAddRange(range, () -> finishRepairs(range, sketchCount))
                    ? 1
                    : sketches.addParts(range, differingParts);
            range.setPhase(new RangePhase.Sketching(sketchCount, partCount));
          }
          handler.onCompared(position, differingParts, diverged);
        });
  }

  private void finishSketch(ActiveRange range) {
    if (range.getPhase() instanceof RangePhase.Sketching(int sketchCount, int partCount)) {
      if (partCount > 1) {
        range.setPhase(new RangePhase.Sketching(sketchCount, partCount - 1));
      } else {
        finishRepairs(range, sketchCount + 1);
      }
    }
  }

  private void finishRepairs(ActiveRange range, int sketchCount) {
    if (!gaps.releaseIfInterrupted(range)) {
      compareRange(range, sketchCount, (_, _, _) -> {});
    }
  }

  private boolean hasRangeToRead() {
    return divergedKeys.isRequestDue()
        || (sketches.hasParts()
            ? sketches.hasCapacity()
            : listing != null || findWaitingSlotGroup() >= 0);
  }

  private int findWaitingSlotGroup() {
    int priorityGroup = gaps.findPriorityGroup();
    if (priorityGroup >= 0) {
      return priorityGroup;
    }
    for (int offset = 0; offset < Key.SLOT_GROUP_COUNT; offset++) {
      int slotGroup = (nextSlotGroup + offset) % Key.SLOT_GROUP_COUNT;
      if (gaps.isWaiting(slotGroup)) {
        return preferSharedGroup(slotGroup);
      }
    }
    return -1;
  }

  /**
   * Returns the group that another sink's session has just started, instead of {@code slotGroup}.
   * Its gap must be as old, or repeated skips could postpone {@code slotGroup} for ever.
   */
  private int preferSharedGroup(int slotGroup) {
    int sharedGroup = context.site().repairOrder().findGroupToShare(partition, window.getLink());
    return sharedGroup >= 0
            && gaps.isWaiting(sharedGroup)
            && !gaps.getRepairedThrough(sharedGroup).isAfter(gaps.getRepairedThrough(slotGroup))
        ? sharedGroup
        : slotGroup;
  }

  private void readNextRange(long maxBytes) {
    if (!hasRangeToRead()) {
      reading = false;
    } else if (divergedKeys.isRequestDue()) {
      divergedKeys.sendRequest(maxBytes);
      finishRead();
    } else if (sketches.hasParts()) {
      sketches.sendSketch(maxBytes, this::finishRead);
    } else {
      if (listing == null) {
        int slotGroup = findWaitingSlotGroup();
        context.site().repairOrder().recordStart(partition, window.getLink(), slotGroup);
        listing = new ChangedKeyListing(context, gaps, slotGroup, previousListing);
        previousListing = listing;
      }
      listNextPage(listing, maxBytes);
    }
  }

  private void listNextPage(ChangedKeyListing current, long maxBytes) {
    ActiveRange range = current.getRange();
    nextSlotGroup = range.getLeaves().getEndSlotGroup();
    current.readPage(
        window.getScope(),
        maxBytes,
        page ->
            // Whether a key awaits repair is known once the stream has passed its listed version.
            stream
                .reserveInsertion()
                .setAction(
                    () -> {
                      repairs.addKeys(
                          range,
                          page.candidates().stream()
                              .filter(
                                  candidate ->
                                      gaps.isAwaitingRepair(candidate.key(), candidate.version()))
                              .toList(),
                          page.last() ? () -> finishRepairs(range, 0) : () -> {});
                      listing = page.last() ? null : listing;
                      finishRead();
                    }));
  }

  private void finishRead() {
    memory.cancelReservation();
    reading = false;
    advanceFullsync();
  }
}
