package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a group's log except the payloads of ordinary entries. The base is the position
 * before the first retained entry.
 */
final class GroupMetadata {
  /** Set in the byte of {@link #integrity} if {@link #stopToken} follows. */
  private static final int STOP_TOKEN_FLAG = 0x40;

  /** Set in that byte for {@link #majorityLost}. */
  private static final int MAJORITY_LOST_FLAG = 0x20;

  /** Set in that byte if {@link #incarnation} follows, after any token. */
  private static final int INCARNATION_FLAG = 0x10;

  private static final int INTEGRITY_MASK = 0x0F;

  /** That of every group of release 0.1.0. */
  private static final int DEFAULT_INCARNATION = 1;

  int incarnation = DEFAULT_INCARNATION;
  long term;
  int votedFor = GroupLog.NO_VOTE;
  Integrity integrity = Integrity.UNPROVEN;
  @Nullable StopToken stopToken;
  boolean majorityLost;
  private long lastIndex;

  /** The first index and the term of each run of equal terms. The first run starts at the base. */
  private final LongArrayList runStarts = LongArrayList.of(0);

  private final LongArrayList runTerms = LongArrayList.of(0);

  /** The last configuration entry at or below the base, and all later ones. */
  private final List<LogEntry> configurations = new ArrayList<>();

  long getBaseIndex() {
    return runStarts.getLong(0);
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns whether this log was lost, and no leader has sent an entry or a snapshot since. */
  boolean isEmptyAndDamaged() {
    return lastIndex == 0 && integrity == Integrity.DAMAGED;
  }

  /** Returns the term at {@code index}, or -1 if that is below the base or after the last entry. */
  long getTermAt(long index) {
    return index < getBaseIndex() || index > lastIndex ? -1 : runTerms.getLong(findRun(index));
  }

  /** Returns the highest index up to {@code maxIndex} whose term is at most {@code maxTerm}. */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, lastIndex);
    while (getTermAt(index) > maxTerm) {
      index = runStarts.getLong(findRun(index)) - 1;
    }
    return index;
  }

  private int findRun(long index) {
    int run = runStarts.size() - 1;
    while (runStarts.getLong(run) > index) {
      run--;
    }
    return run;
  }

  @Nullable LogEntry getConfigurationAt(long index) {
    for (int position = configurations.size() - 1; position >= 0; position--) {
      if (configurations.get(position).index() <= index) {
        return configurations.get(position);
      }
    }
    return null;
  }

  void appendEntry(LogEntry entry) {
    lastIndex = entry.index();
    if (entry.term() != runTerms.topLong()) {
      runStarts.add(entry.index());
      runTerms.add(entry.term());
    }
    if (entry.configuration()) {
      configurations.add(entry);
    }
  }

  void truncateAfter(long index) {
    int runCount = findRun(index) + 1;
    runStarts.size(runCount);
    runTerms.size(runCount);
    configurations.removeIf(entry -> entry.index() > index);
    lastIndex = index;
  }

  void compactThrough(long index) {
    int run = findRun(index);
    runStarts.removeElements(0, run);
    runTerms.removeElements(0, run);
    runStarts.set(0, index);
    LogEntry base = getConfigurationAt(index);
    if (base != null) {
      configurations.removeIf(entry -> entry.index() < base.index());
    }
  }

  void resetTo(long baseTerm, long baseIndex, @Nullable LogEntry configuration) {
    runStarts.clear();
    runStarts.add(baseIndex);
    runTerms.clear();
    runTerms.add(baseTerm);
    lastIndex = baseIndex;
    configurations.clear();
    if (configuration != null) {
      configurations.add(configuration);
    }
  }

  @SuppressWarnings("EnumOrdinal") // Integrity documents that its order is fixed.
  void writeTo(ByteWriter writer) {
    writer.writeVarint(term).writeSignedVarint(votedFor);
    writer.writeByte(
        integrity.ordinal()
            | INCARNATION_FLAG
            | (stopToken == null ? 0 : STOP_TOKEN_FLAG)
            | (majorityLost ? MAJORITY_LOST_FLAG : 0));
    if (stopToken != null) {
      stopToken.writeTo(writer);
    }
    writer.writeVarint(incarnation).writeVarint(lastIndex);
    writer.writeList(runStarts, (start, output) -> output.writeVarint(start));
    writer.writeList(runTerms, (runTerm, output) -> output.writeVarint(runTerm));
    writer.writeList(configurations, LogEntry::writeTo);
  }

  @SuppressWarnings("EnumOrdinal")
  static GroupMetadata readFrom(ByteReader reader) {
    var metadata = new GroupMetadata();
    metadata.term = reader.readVarint();
    metadata.votedFor = (int) reader.readSignedVarint();
    int flags = reader.readByte();
    metadata.integrity = Integrity.values()[flags & INTEGRITY_MASK];
    metadata.majorityLost = (flags & MAJORITY_LOST_FLAG) != 0;
    metadata.stopToken = (flags & STOP_TOKEN_FLAG) == 0 ? null : StopToken.readFrom(reader);
    metadata.incarnation =
        (flags & INCARNATION_FLAG) == 0 ? DEFAULT_INCARNATION : reader.readVarintAsInt();
    metadata.lastIndex = reader.readVarint();
    metadata.runStarts.clear();
    metadata.runStarts.addAll(reader.readList(ByteReader::readVarint));
    metadata.runTerms.clear();
    metadata.runTerms.addAll(reader.readList(ByteReader::readVarint));
    metadata.configurations.addAll(reader.readList(LogEntry::readFrom));
    return metadata;
  }
}
