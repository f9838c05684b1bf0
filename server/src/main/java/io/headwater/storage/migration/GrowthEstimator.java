package io.headwater.storage.migration;

import com.github.luben.zstd.Zstd;
import io.headwater.binary.ZstdFrames;
import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.MetadataRow;
import java.io.ByteArrayOutputStream;
import java.util.Objects;

/**
 * Estimates by how much a partition grows in its migration. The earlier formats compressed more
 * neighboring records together, and the current one compresses a medium-sized record by itself.
 */
public final class GrowthEstimator {
  /** Twice the earlier block size, so that the estimate errs toward more growth. */
  private static final int OLD_BLOCK_BYTES = 16 << 10;

  /** Below the current block size, for the same reason. */
  private static final int NEW_BLOCK_BYTES = 2 << 10;

  private static final int BLOCK_COMPRESSION_LEVEL = 1;
  private static final int MIN_SAMPLE_KEY_COUNT = 20_000;

  /** Every slot group has a sampled leaf. */
  private static final int MAX_LEAF_STRIDE = Key.LEAF_COUNT / Key.SLOT_GROUP_COUNT;

  private final BlockCounter oldBlocks = new BlockCounter(OLD_BLOCK_BYTES);
  private final BlockCounter newBlocks = new BlockCounter(NEW_BLOCK_BYTES);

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
    // Opening a range costs more than reading a few keys, so the sample has few ranges.
    int rangeLeafCount = stride == 1 ? Key.LEAF_COUNT : MAX_LEAF_STRIDE / stride;
    for (int leaf = 0; leaf < Key.LEAF_COUNT; leaf += stride * rangeLeafCount) {
      partition.scanStates(
          new LeafRange(leaf, leaf + rangeLeafCount), (_, state) -> addRecord(state));
    }
    return Math.max(0, (newBlocks.finishBlock() - oldBlocks.finishBlock()) * stride);
  }

  /** A large record fills a block in every format, and a tiny one stays in its metadata row. */
  private void addRecord(KeyState state) {
    byte[] record = state.record();
    if (record != null
        && record.length <= ZstdFrames.MAX_VALUE_BYTES
        && MetadataRow.hasRecordRow(state.metadata())) {
      oldBlocks.addValue(record);
      newBlocks.addValue(Objects.requireNonNullElse(ZstdFrames.tryCompressValue(record), record));
    }
  }

  /** Sums the stored sizes of the blocks of a table file. */
  private static final class BlockCounter {
    private final int blockBytes;
    private final ByteArrayOutputStream block = new ByteArrayOutputStream();
    private long storedBytes;

    BlockCounter(int blockBytes) {
      this.blockBytes = blockBytes;
    }

    void addValue(byte[] value) {
      // RocksDB ends a nearly full block before the value that would exceed it.
      if (block.size() + value.length > blockBytes) {
        var _ = finishBlock();
      }
      block.writeBytes(value);
    }

    /** Returns the sum so far. A block that shrinks by less than a quarter is stored as it is. */
    long finishBlock() {
      if (block.size() > 0) {
        int compressedBytes = Zstd.compress(block.toByteArray(), BLOCK_COMPRESSION_LEVEL).length;
        storedBytes += 4L * compressedBytes <= 3L * block.size() ? compressedBytes : block.size();
        block.reset();
      }
      return storedBytes;
    }
  }
}
