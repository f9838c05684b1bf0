package io.headwater.replication;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.SiteLink;
import io.headwater.partition.RetainedSnapshot;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.storage.PartitionStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of fullsync in one session. For each range of leaves with a gap it
 *
 * <ol>
 *   <li>lists the keys whose version is above the sink's complete position and has {@link
 *       RepairSender} repair them;
 *   <li>compares the range's hash, which closes the gap if it is equal;
 *   <li>otherwise descends the tree to small ranges, finds their differing records with a sketch,
 *       and repairs and compares again.
 * </ol>
 *
 * A fullsync ends when the roots are equal.
 */
final class Fullsync {
  /** The number of keys that one background task scans, unless a single leaf has more. */
  private static final int MAX_SCAN_KEYS = 4096;

  static final int METADATA_BYTES_PER_KEY = 64;
  private static final int TREE_FANOUT = 16;
  private static final int MAX_CHECKS_IN_FLIGHT = 64;

  /** The known gaps, and {@link GapTracker#getSkipCount}, at the position of a verification. */
  private record VerifiedGaps(Coverage coverage, int skipCount) {}

  private final LeaderContext context;
  private final SendWindow window;
  private final StreamSender stream;
  private final GapTracker gaps;
  private final FullsyncRequests requests;
  private final RepairSender repairs;
  private final Map<Long, Consumer<BitSet>> checkHandlers = new HashMap<>();
  private final SketchExchange sketches;

  /** The leaves with a gap that some step is working on. */
  private final BitSet activeLeaves = new BitSet();

  private long lastRequestId;
  private int nextLeaf;
  private boolean scanning;
  private boolean rootCheckNeeded = true;
  private boolean rootCheckInFlight;
  private boolean verificationInFlight;

  /** Non-null from the time a verification is sent until its reply. */
  private @Nullable VerifiedGaps verifiedGaps;

  /** Whether the current gap was opened by roots that differed although nothing was skipped. */
  private boolean repairingDivergence;

  Fullsync(
      LeaderContext context, SendWindow window, StreamSender stream, FullsyncRequests requests) {
    this.context = context;
    this.window = window;
    this.stream = stream;
    this.gaps = stream.getGaps();
    this.requests = requests;
    this.repairs = new RepairSender(context, window, stream, requests, this::advanceFullsync);
    this.sketches =
        new SketchExchange(
            context,
            window,
            stream,
            requests,
            repairs,
            (range, attemptCount, skipCount) -> prepareCheck(range, 1, attemptCount, skipCount));
    this.nextLeaf = gaps.getCoverage().findOldestLeaf();
  }

  /** Starts whatever can start now. */
  void advanceFullsync() {
    if (window.getScope().isClosed()) {
      return;
    }
    if (requests.isVerificationDue() && !verificationInFlight) {
      verifyRoot();
    }
    if (gaps.getCoverage().hasGap()) {
      rootCheckNeeded = true;
      repairs.advanceRepairs();
      if (!scanning
          && repairs.isReadyForKeys()
          && checkHandlers.size() < MAX_CHECKS_IN_FLIGHT
          && hasRangeToScan()) {
        scanning = true;
        window.getScope().requestReadAdmission(this::scanNextRange);
      }
    } else if ((rootCheckNeeded || requests.isFullsyncDue())
        && !rootCheckInFlight
        && activeLeaves.isEmpty()) {
      checkRoot();
    }
  }

  void receiveCheckReply(SinkMessage.CheckReply reply) {
    takeRequest(checkHandlers, reply.requestId()).accept(reply.differingParts());
    advanceFullsync();
  }

  void receiveAskReply(SinkMessage.AskReply reply) {
    repairs.receiveAskReply(reply);
    advanceFullsync();
  }

  void receiveSketchReply(SinkMessage.SketchReply reply, List<Key> sinkKeys) {
    sketches.receiveSketchReply(reply, sinkKeys);
    advanceFullsync();
  }

  static <T> T takeRequest(Map<Long, T> pending, long requestId) {
    T request = pending.remove(requestId);
    if (request == null) {
      throw new MalformedDataException("no request has requestId=" + requestId);
    }
    return request;
  }

  private void verifyRoot() {
    verificationInFlight = true;
    long requestNumber = requests.getLastRequestNumber();
    Runnable sendCheck =
        prepareCheck(
            LeafRange.ALL,
            1,
            false,
            differingParts -> {
              boolean knownGap = Objects.requireNonNull(verifiedGaps).coverage.hasGap();
              verifiedGaps = null;
              verificationInFlight = false;
              requests.completeVerification(
                  requestNumber,
                  new ReplicationControl.VerifyResult(differingParts.isEmpty(), knownGap));
            });
    insertAction(
        () -> {
          // The stream is at the compared position, so exactly the skips before it are recorded.
          Coverage coverage = gaps.getCoverage().createCopy();
          if (repairingDivergence) {
            coverage.closeGap(LeafRange.ALL);
          }
          verifiedGaps = new VerifiedGaps(coverage, gaps.getSkipCount());
          sendCheck.run();
        });
  }

  private void checkRoot() {
    rootCheckInFlight = true;
    rootCheckNeeded = false;
    repairingDivergence = false;
    gaps.clearWithheldKeys();
    long requestNumber = requests.getLastRequestNumber();
    int skipCount = gaps.getSkipCount();
    Version position = context.getAppliedState().position();
    activeLeaves.set(0, Key.LEAF_COUNT);
    insertAction(
        prepareCheck(
            LeafRange.ALL,
            1,
            true,
            differingParts -> {
              rootCheckInFlight = false;
              repairingDivergence = !differingParts.isEmpty() && skipCount == gaps.getSkipCount();
              if (repairingDivergence) {
                DivergenceLog.logDivergence(
                    context.getReplica().getPartition(),
                    "a sink has another root hash at position=" + position);
              }
              recordComparison(LeafRange.ALL, differingParts.isEmpty(), position, 0, skipCount);
              if (differingParts.isEmpty()) {
                requests.completeFullsync(requestNumber);
              }
            }));
  }

  private void insertAction(Runnable action) {
    stream.reserveInsertion().setAction(action);
  }

  /**
   * Reads the hashes of {@code range} now, and returns the action that sends them to close its
   * gaps.
   */
  private Runnable prepareCheck(LeafRange range, int partCount, int attemptCount, int skipCount) {
    Version position = context.getAppliedState().position();
    return prepareCheck(
        range,
        partCount,
        true,
        differingParts -> {
          for (int part = 0; part < partCount; part++) {
            recordComparison(
                range.getPart(part, partCount),
                !differingParts.get(part),
                position,
                attemptCount,
                skipCount);
          }
        });
  }

  private Runnable prepareCheck(
      LeafRange range, int partCount, boolean binding, Consumer<BitSet> handler) {
    List<RecordHash> hashes = new ArrayList<>();
    for (int part = 0; part < partCount; part++) {
      hashes.add(context.getStore().summarizeLeaves(range.getPart(part, partCount)).hash());
    }
    SourceMessage check =
        new SourceMessage.Check(
            ++lastRequestId, range, hashes, binding, context.getTombstoneHorizon());
    checkHandlers.put(lastRequestId, handler);
    return () -> {
      if (binding) {
        gaps.recordCheck(range);
      }
      requests.countPacket(window.sendPacket(check, List.of(), SiteLink.Traffic.REPAIR), 0);
    };
  }

  /**
   * Acts on the comparison of {@code range} at {@code position}, for work that began at {@code
   * skipCount}.
   */
  private void recordComparison(
      LeafRange range, boolean equal, Version position, int attemptCount, int skipCount) {
    if (equal) {
      gaps.getCoverage().closeGap(range);
      // Replies arrive in order, so this comparison precedes the position of the verification.
      if (verifiedGaps != null && verifiedGaps.skipCount == skipCount) {
        verifiedGaps.coverage.closeGap(range);
      }
    }
    boolean skipped = skipCount != gaps.getSkipCount();
    if (!equal || skipped) {
      gaps.getCoverage().openGap(range, position);
    }
    if (equal || skipped) {
      activeLeaves.clear(range.start(), range.end());
      return;
    }
    gaps.recordRepairedLeaves(range);
    if (range.getLeafCount() > 1
        && context.getStore().summarizeLeaves(range).keyCount() > MAX_SCAN_KEYS) {
      insertAction(
          prepareCheck(
              range, Math.min(TREE_FANOUT, range.getLeafCount()), attemptCount, skipCount));
    } else {
      sketches.addRange(range, attemptCount, skipCount);
    }
  }

  private boolean hasRangeToScan() {
    return sketches.hasRanges() ? sketches.hasCapacity() : !findSelectableLeaves().isEmpty();
  }

  private void scanNextRange() {
    if (!hasRangeToScan()) {
      scanning = false;
    } else if (sketches.hasRanges()) {
      sketches.sendSketch(
          () -> {
            scanning = false;
            advanceFullsync();
          });
    } else {
      BitSet selectableLeaves = findSelectableLeaves();
      int leaf = selectableLeaves.nextSetBit(nextLeaf);
      listChangedKeys(leaf >= 0 ? leaf : selectableLeaves.nextSetBit(0));
    }
  }

  private BitSet findSelectableLeaves() {
    BitSet leaves = gaps.getCoverage().findGapLeaves();
    leaves.andNot(activeLeaves);
    return leaves;
  }

  private boolean isSelectable(int leaf) {
    return leaf < Key.LEAF_COUNT && !activeLeaves.get(leaf) && gaps.getCoverage().hasGap(leaf);
  }

  /**
   * Scans the leaves from {@code firstLeaf} that have one complete position and changed after it.
   */
  private void listChangedKeys(int firstLeaf) {
    StreamSender.Insertion insertion = stream.reserveInsertion();
    Coverage coverage = gaps.getCoverage();
    Version complete = coverage.getCompletePosition(firstLeaf, insertion.getPosition());
    BitSet changedLeaves = new BitSet();
    long keyCount = 0;
    int end = firstLeaf;
    do {
      PartitionStore.TreeSummary summary =
          context.getStore().summarizeLeaves(new LeafRange(end, end + 1));
      if (summary.maxVersion().isAfter(complete)) {
        changedLeaves.set(end);
        keyCount += summary.keyCount() + 1;
      }
      end++;
    } while (keyCount < MAX_SCAN_KEYS
        && isSelectable(end)
        && coverage.getCompletePosition(end, insertion.getPosition()).equals(complete));
    LeafRange range = new LeafRange(firstLeaf, end);
    activeLeaves.set(firstLeaf, end);
    nextLeaf = end;
    int skipCount = gaps.getSkipCount();
    RetainedSnapshot.Lease retained = context.getReplica().getRetainedSnapshot().acquireLease();
    // The stream waits for the scan, so that the listed versions are the last ones that it has
    // passed.
    window
        .getScope()
        .readInBackground(
            keyCount * METADATA_BYTES_PER_KEY,
            view -> {
              try (retained) {
                return RepairReader.listCandidates(
                    view, retained == null ? null : retained.getView(), changedLeaves, complete);
              }
            },
            candidates ->
                insertion.setAction(
                    () -> {
                      scanning = false;
                      List<RepairSender.Candidate> awaited =
                          candidates.stream()
                              .filter(
                                  candidate ->
                                      gaps.isAwaitingRepair(candidate.key(), candidate.version()))
                              .toList();
                      repairs.addKeys(
                          range,
                          awaited,
                          RepairSender.Method.DELTA_IF_CHANGED,
                          skipCount,
                          repaired -> prepareCheck(repaired, 1, 0, skipCount));
                      advanceFullsync();
                    }));
  }
}
