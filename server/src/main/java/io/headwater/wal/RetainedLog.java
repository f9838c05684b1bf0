package io.headwater.wal;

import io.headwater.wal.ArchiveFile.Block;
import io.headwater.wal.ArchiveFile.PendingBlock;
import io.headwater.wal.ArchiveFile.Range;
import io.headwater.wal.EntryReader.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The entries that a group can send to other replicas: its {@link GroupLog}, preceded by its blocks
 * in the {@link LogArchive}. Confined to the consensus scheduler.
 */
public final class RetainedLog {
  private final GroupLog log;
  private final LogArchive archive;

  /** Consecutive blocks, by their last index. */
  private final TreeMap<Long, Block> blocks = new TreeMap<>();

  private long replicatedIndex;
  private long plannedIndex;
  private long unreadableIndex;

  RetainedLog(GroupLog log, LogArchive archive) {
    this.log = log;
    this.archive = archive;
  }

  public long getReplicatedIndex() {
    return replicatedIndex;
  }

  /** Sets the last index that no replica needs to be sent. Later entries are archived. */
  public void setReplicatedIndex(long index) {
    replicatedIndex = index;
  }

  /** Returns the index before the first retained entry. */
  public long getBaseIndex() {
    return Math.max(
        unreadableIndex,
        continuesInLog()
            ? Math.min(log.getBaseIndex(), findBlock(0).range().previousIndex())
            : log.getBaseIndex());
  }

  /** See {@link GroupLog#getTermAt}. */
  public long getTermAt(long index) {
    if (!isOnlyArchived(index)) {
      return log.getTermAt(index);
    }
    Range range = findBlock(index).range();
    return index == range.previousIndex() ? range.previousTerm() : range.term();
  }

  /** See {@link GroupLog#findLastIndex}. */
  public long findLastIndex(long maxIndex, long maxTerm) {
    long index = log.findLastIndex(maxIndex, maxTerm);
    while (getTermAt(index) > maxTerm) {
      index = Math.min(index - 1, findBlock(index).range().previousIndex());
    }
    return index;
  }

  /** Returns the bytes that {@link #readEntries} reads. */
  public long getBatchBytes(long firstIndex, long maxBytes) {
    return firstIndex > log.getBaseIndex()
        ? log.getBatchBytes(firstIndex, log.getLastIndex(), maxBytes)
        : findBlock(firstIndex).frameSize();
  }

  /** Like {@link GroupLog#readEntries}, but an archived entry comes with the rest of its block. */
  public void readEntries(long firstIndex, long maxBytes, Consumer<List<LogEntry>> callback) {
    if (firstIndex > log.getBaseIndex()) {
      log.readEntries(firstIndex, log.getLastIndex(), maxBytes, callback);
      return;
    }
    Block block = findBlock(firstIndex);
    archive.readBlock(
        block,
        entries -> {
          if (entries.isEmpty()) {
            blocks.headMap(block.range().lastIndex(), true).clear();
          }
          callback.accept(entries.stream().filter(entry -> entry.index() >= firstIndex).toList());
        });
  }

  /** Adds the needed applied entries through the last one in {@code segment} to {@code output}. */
  void planBlocks(int segment, int blockBytes, List<PendingBlock> output) {
    long lastIndex =
        Math.min(log.getEntryIndex().getLastIndexInSegment(segment), log.getAppliedIndex());
    long index =
        Math.max(
            Math.max(plannedIndex, replicatedIndex), Math.max(unreadableIndex, log.getBaseIndex()));
    while (index < lastIndex) {
      long previousIndex = index;
      long term = log.getTermAt(index + 1);
      long termEndIndex = log.findLastIndex(lastIndex, term);
      List<Address> addresses = new ArrayList<>();
      for (long byteCount = 0; byteCount < blockBytes && index < termEndIndex; ) {
        addresses.add(log.getAddress(++index));
        byteCount += addresses.getLast().frameSize();
      }
      output.add(
          new PendingBlock(
              new Range(log.getGroupId(), log.getTermAt(previousIndex), previousIndex, term, index),
              addresses));
      plannedIndex = index;
    }
  }

  void addBlock(Block block) {
    Range range = block.range();
    if (!blocks.isEmpty()
        && (blocks.lastKey() != range.previousIndex()
            || findBlock(range.previousIndex()).range().term() != range.previousTerm())) {
      blocks.clear();
    }
    blocks.put(range.lastIndex(), block);
  }

  /**
   * Forgets the blocks that are not needed or are in files through {@code lastDeletedFile}.
   *
   * @return the file of the first remaining block, or {@link Integer#MAX_VALUE}
   */
  int releaseBlocks(int lastDeletedFile) {
    while (continuesInLog()) {
      Block first = findBlock(0);
      if (first.range().lastIndex() > replicatedIndex && first.getFileNumber() > lastDeletedFile) {
        return first.getFileNumber();
      }
      blocks.pollFirstEntry();
    }
    blocks.clear();
    return Integer.MAX_VALUE;
  }

  /** Ends the retention through the applied entry {@code index}, which a snapshot replaces. */
  void markUnreadable(long index) {
    unreadableIndex = Math.max(unreadableIndex, index);
  }

  void discardBlocks() {
    blocks.clear();
    plannedIndex = 0;
    unreadableIndex = 0;
  }

  /** Raft's log matching makes this one comparison prove that all blocks belong to this log. */
  private boolean continuesInLog() {
    return !blocks.isEmpty()
        && log.getTermAt(blocks.lastKey()) == findBlock(blocks.lastKey()).range().term();
  }

  private boolean isOnlyArchived(long index) {
    return index < log.getBaseIndex() && index >= getBaseIndex();
  }

  /** Returns the first block that ends at or after {@code index}. */
  private Block findBlock(long index) {
    return Objects.requireNonNull(blocks.ceilingEntry(index)).getValue();
  }
}
