package io.headwater.replication;

import io.headwater.partition.Change;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The source's picture of what a sink lacks. A key <i>awaits repair</i> if it changed in a skipped
 * part of the stream and no repair has been sent since. Its further changes are withheld, because
 * the sink has no base for them and the repair will include them. A wrong picture costs bytes,
 * never a wrong answer: only a hash comparison closes a gap.
 */
final class GapTracker {
  private static final int MAX_WITHHELD_KEYS = 1 << 18;

  private final Coverage coverage;

  /** The leaves with a gap whose repairs have all been sent. */
  private final BitSet repairedLeaves = new BitSet();

  /**
   * The leaves whose hash was sent since the last skip. The sink may have closed their gap, so it
   * must get all their changes.
   */
  private final BitSet checkedLeaves = new BitSet();

  /**
   * The hashes of the keys that await repair although their version is above {@link
   * #skippedThrough}.
   */
  private LongSet withheldKeys = new LongOpenHashSet();

  /** The last key repaired in a leaf that is not finished. Repairs of a leaf go in key order. */
  private @Nullable Key lastRepairedKey;

  private Version skippedThrough;
  private int skipCount;

  GapTracker(Coverage coverage, Version start) {
    this.coverage = coverage;
    this.skippedThrough = start;
  }

  Coverage getCoverage() {
    return coverage;
  }

  /**
   * Returns a number that changes when the keys listed for repair so far stop being all that
   * differ.
   */
  int getSkipCount() {
    return skipCount;
  }

  void recordSkip(Version from, Version through) {
    coverage.openGap(LeafRange.ALL, from);
    checkedLeaves.clear();
    restartTracking(through);
  }

  void recordCheck(LeafRange range) {
    checkedLeaves.set(range.start(), range.end());
  }

  void recordRepair(Key key) {
    lastRepairedKey = key;
    withheldKeys.remove(key.getHash());
  }

  void recordRepairedLeaves(LeafRange range) {
    repairedLeaves.set(range.start(), range.end());
  }

  /**
   * Returns whether {@code key} awaits repair, given that the stream has passed its {@code
   * version}.
   */
  boolean isAwaitingRepair(Key key, @Nullable Version version) {
    int leaf = key.getLeaf();
    if (!coverage.hasGap(leaf)
        || repairedLeaves.get(leaf)
        || (lastRepairedKey != null
            && lastRepairedKey.getLeaf() == leaf
            && key.compareTo(lastRepairedKey) <= 0)) {
      return false;
    }
    return withheldKeys.contains(key.getHash())
        || (version != null
            && !version.isAfter(skippedThrough)
            && version.isAfter(coverage.getCompletePosition(leaf, skippedThrough)));
  }

  /** Returns whether {@code change} must be left out of the stream, and remembers that. */
  boolean withholdChange(Change change) {
    if (!isAwaitingRepair(change.key(), change.baseVersion())) {
      return false;
    }
    if (withheldKeys.add(change.key().getHash()) && withheldKeys.size() > MAX_WITHHELD_KEYS) {
      restartTracking(change.version());
    }
    return !checkedLeaves.get(change.key().getLeaf());
  }

  /** Releases the memory of a finished fullsync. */
  void clearWithheldKeys() {
    withheldKeys = new LongOpenHashSet();
  }

  private void restartTracking(Version through) {
    skippedThrough = through;
    skipCount++;
    repairedLeaves.clear();
    lastRepairedKey = null;
    clearWithheldKeys();
  }
}
