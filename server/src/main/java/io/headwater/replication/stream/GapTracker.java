package io.headwater.replication.stream;

import io.headwater.partition.log.Change;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * What the source assumes a sink lacks. A key <i>awaits repair</i> if it changed in a skipped part
 * of the stream and no repair has been sent since. Its further changes are withheld, because the
 * sink has no base for them and the repair will include them. A wrong assumption costs bytes, never
 * a wrong answer: only a hash comparison closes a gap.
 */
public final class GapTracker {
  private static final int MAX_TRACKED_CHANGES = 1 << 26;

  /** {@link #withheldChanges} takes a quarter of the partition's share of the heap. */
  private static final int TRACKED_CHANGES_PER_SHARE_BYTE = 2;

  /**
   * Consecutive slot groups that fullsync repairs together. A skip interrupts the range: its
   * listing or its sketches continue, and a further pass then lists only what changed since.
   */
  public static final class ActiveRange {
    private final LeafRange leaves;
    private final Version completePosition;
    private RangePhase phase;

    /** The leaves before that of the last repair that was sent in key order. */
    private int sentLeafCount;

    /** Where the first skip during this range began. */
    private @Nullable Version interruptedAt;

    private ActiveRange(LeafRange leaves, Version completePosition, RangePhase phase) {
      this.leaves = leaves;
      this.completePosition = completePosition;
      this.phase = phase;
    }

    public LeafRange getLeaves() {
      return leaves;
    }

    /** Returns the position through which the sink has every change of the range. */
    public Version getCompletePosition() {
      return completePosition;
    }

    public RangePhase getPhase() {
      return phase;
    }

    public void setPhase(RangePhase newPhase) {
      phase = newPhase;
      if (newPhase instanceof RangePhase.Repairing(Key lastSentKey) && lastSentKey != null) {
        sentLeafCount = lastSentKey.getLeaf() - leaves.start();
      }
    }
  }

  private final Coverage coverage;
  private final long maxTrackedChanges;

  /** By slot group. */
  private final @Nullable ActiveRange[] activeRanges = new ActiveRange[Key.SLOT_GROUP_COUNT];

  /** By slot group: the position through which an interrupted range has sent every change. */
  private final Version[] repairedThrough = new Version[Key.SLOT_GROUP_COUNT];

  /** By the distance of their version from {@link #skippedThrough}. */
  private BitSet withheldChanges = new BitSet();

  private final SequencedSet<Integer> priorityGroups = new LinkedHashSet<>();
  private long preferredGroups;
  private Version skippedThrough;

  public GapTracker(Coverage coverage, Version start, long heapShareBytes) {
    this.maxTrackedChanges =
        Math.min(MAX_TRACKED_CHANGES, TRACKED_CHANGES_PER_SHARE_BYTE * heapShareBytes);
    this.coverage = coverage;
    this.skippedThrough = start;
    Arrays.fill(repairedThrough, Version.ZERO);
  }

  public Coverage getCoverage() {
    return coverage;
  }

  /** Returns the share of the leaves of {@code slotGroup} that its active range has sent. */
  double getSentFraction(int slotGroup) {
    ActiveRange range = activeRanges[slotGroup];
    if (range == null || !isActive(range)) {
      return 0;
    }
    LeafRange leaves = LeafRange.getSlotGroupLeaves(slotGroup);
    int sentLeafCount = range.leaves.start() + range.sentLeafCount - leaves.start();
    return Math.clamp((double) sentLeafCount / leaves.getLeafCount(), 0, 1);
  }

  /** Returns the position after which the stream has passed every change. */
  public Version getSkippedThrough() {
    return skippedThrough;
  }

  void recordSkip(Version from, Version through) {
    coverage.openGap(LeafRange.ALL, from);
    skippedThrough = through;
    for (ActiveRange range : activeRanges) {
      if (range != null && range.interruptedAt == null) {
        range.interruptedAt = from;
        if (range.phase instanceof RangePhase.Comparing) {
          releaseIfInterrupted(range);
        }
      }
    }
    withheldChanges = new BitSet();
  }

  /**
   * Call this once all repairs of {@code range} are sent. If a skip has interrupted it, its slot
   * groups wait for a further pass, and the result is true.
   */
  public boolean releaseIfInterrupted(ActiveRange range) {
    Version interruptedAt = range.interruptedAt;
    if (interruptedAt == null) {
      return false;
    }
    int firstGroup = range.leaves.getFirstSlotGroup();
    int endGroup = range.leaves.getEndSlotGroup();
    Arrays.fill(repairedThrough, firstGroup, endGroup, interruptedAt);
    Arrays.fill(activeRanges, firstGroup, endGroup, null);
    return true;
  }

  /** Returns the position through which the sink has been sent every change of a slot group. */
  public Version getRepairedThrough(int slotGroup) {
    int leaf = LeafRange.getSlotGroupLeaves(slotGroup).start();
    return Version.max(
        repairedThrough[slotGroup], coverage.getCompletePosition(leaf, skippedThrough));
  }

  /** Returns whether {@code slotGroup} has a gap and is in no active range. */
  public boolean isWaiting(int slotGroup) {
    return activeRanges[slotGroup] == null
        && coverage.hasGap(LeafRange.getSlotGroupLeaves(slotGroup).start());
  }

  /**
   * Makes fullsync repair {@code slotGroup} before the groups that no client waits for. Returns
   * whether its repair is running or is the next to start.
   */
  public boolean prioritizeGroup(int slotGroup) {
    priorityGroups.add(slotGroup);
    return findPriorityGroup() == slotGroup || !isWaiting(slotGroup);
  }

  /**
   * Makes fullsync repair the mask {@code groups} before the others, but after the prioritized
   * ones.
   */
  public void preferGroups(long groups) {
    // A preference for every group would only replace the order that starts with the oldest gap.
    preferredGroups = groups == SlotGroups.ALL ? SlotGroups.NONE : groups;
  }

  /** Returns the waiting group that was prioritized first, or else a preferred one, or -1. */
  public int findPriorityGroup() {
    priorityGroups.removeIf(group -> !isWaiting(group));
    return priorityGroups.isEmpty()
        ? Arrays.stream(SlotGroups.listGroups(preferredGroups))
            .filter(this::isWaiting)
            .findFirst()
            .orElse(-1)
        : priorityGroups.getFirst();
  }

  public ActiveRange activateRange(LeafRange leaves, Version completePosition, RangePhase phase) {
    var range = new ActiveRange(leaves, completePosition, phase);
    Arrays.fill(activeRanges, leaves.getFirstSlotGroup(), leaves.getEndSlotGroup(), range);
    return range;
  }

  /** Returns whether {@code range} has neither ended nor been interrupted. */
  public boolean isActive(ActiveRange range) {
    return range.interruptedAt == null
        && range.equals(activeRanges[range.leaves.getFirstSlotGroup()]);
  }

  /** Records that the sink has found {@code range} equal at {@code position}. */
  public void recordEquality(ActiveRange range, Version position) {
    coverage.closeGap(range.leaves);
    if (isActive(range)) {
      Arrays.fill(
          activeRanges, range.leaves.getFirstSlotGroup(), range.leaves.getEndSlotGroup(), null);
    } else {
      coverage.openGap(range.leaves, position);
    }
    if (!coverage.hasGap()) {
      withheldChanges = new BitSet();
    }
  }

  /**
   * Returns whether {@code key} awaits repair, given that the stream has passed its {@code
   * version}.
   */
  public boolean isAwaitingRepair(Key key, @Nullable Version version) {
    if (version == null || !coverage.hasGap(key.getLeaf()) || isRepairSent(key)) {
      return false;
    }
    if (!version.isAfter(skippedThrough)) {
      return version.isAfter(getRepairedThrough(key.getSlotGroup()));
    }
    long distance = version.sequence() - skippedThrough.sequence();
    return distance >= maxTrackedChanges || withheldChanges.get((int) distance);
  }

  /** Returns whether {@code change} must be left out of the stream, and remembers that. */
  boolean withholdChange(Change change) {
    long distance = change.version().sequence() - skippedThrough.sequence();
    if (distance >= maxTrackedChanges || !isAwaitingRepair(change.key(), change.baseVersion())) {
      return false;
    }
    withheldChanges.set((int) distance);
    return true;
  }

  /** Once a range's hash is sent, the sink may have closed its gap, and needs all its changes. */
  private boolean isRepairSent(Key key) {
    ActiveRange range = activeRanges[key.getSlotGroup()];
    return range != null
        && range.interruptedAt == null
        && switch (range.phase) {
          case RangePhase.Repairing repairing ->
              repairing.lastSentKey() != null && key.compareTo(repairing.lastSentKey()) <= 0;
          case RangePhase.Comparing _, RangePhase.Sketching _ -> true;
        };
  }
}
