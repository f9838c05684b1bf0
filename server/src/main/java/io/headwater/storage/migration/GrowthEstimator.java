package io.headwater.storage.migration;

import com.github.luben.zstd.Zstd;
import io.headwater.binary.ZstdFrames;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.DamagedDataException;
import java.io.ByteArrayOutputStream;

/**
 * Estimates by how much a partition grows in its migration. The earlier formats compressed
 * neighboring records together, and the current one compresses each medium-sized record by itself.
 */
public final class GrowthEstimator {
  /** Twice the earlier block size, so that the estimate errs toward more growth. */
  private static final int BLOCK_BYTES = 16 << 10;

  private static final int BLOCK_COMPRESSION_LEVEL = 1;
  private static final int MIN_SAMPLE_KEY_COUNT = 20_000;

  /** Every slot group has a sampled leaf. */
  private static final int MAX_LEAF_STRIDE = Key.LEAF_COUNT / Key.SLOT_GROUP_COUNT;

  private final ByteArrayOutputStream block = new ByteArrayOutputStream();
  private long growthBytes;

  private GrowthEstimator() {}

  /** Reads a sample of the keys of {@code groupId}. Returns 0 if it is absent from {@code view}. */
  public static long estimateGrowthBytes(LegacyView view, int groupId) {
    try {
      LegacyPartition partition = LegacyPartition.openPartition(view, groupId);
      return partition == null ? 0 : new GrowthEstimator().sampleLeaves(partition);
    } catch (DamagedDataException damage) {
      // The migration meets the same damage, and does not convert this partition.
      return 0;
    }
  }

  private long sampleLeaves(LegacyPartition partition) {
    long keyCount = partition.leaves().stream().mapToLong(TreeSummary::keyCount).sum();
    int stride =
        Integer.highestOneBit(Math.clamp(keyCount / MIN_SAMPLE_KEY_COUNT, 1, MAX_LEAF_STRIDE));
    for (int leaf = 0; leaf < Key.LEAF_COUNT; leaf += stride) {
      partition.scanStates(new LeafRange(leaf, leaf + 1), (_, state) -> addRecord(state));
    }
    compressBlock();
    return Math.max(0, growthBytes * stride);
  }

  private void addRecord(KeyState state) {
    byte[] record = state.record();
    byte[] frame = record == null ? null : ZstdFrames.tryCompressValue(record);
    if (record != null && frame != null) {
      growthBytes += frame.length;
      block.writeBytes(record);
      if (block.size() >= BLOCK_BYTES) {
        compressBlock();
      }
    }
  }

  private void compressBlock() {
    if (block.size() > 0) {
      growthBytes -= Zstd.compress(block.toByteArray(), BLOCK_COMPRESSION_LEVEL).length;
      block.reset();
    }
  }
}
