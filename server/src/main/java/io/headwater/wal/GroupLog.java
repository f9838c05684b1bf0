package io.headwater.wal;

import io.headwater.wal.EntryReader.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's part of the log. Changes are visible at once and durable later, in order; see {@link
 * #runWhenDurable}. The base is the position before the first retained entry. Confined to the
 * consensus scheduler.
 */
public final class GroupLog {
  public static final int NO_VOTE = -1;
  public static final int NO_INCARNATION = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupLog.class);
  private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);

  private final WriteAheadLog log;
  private final int groupId;
  private final EntryIndex entryIndex;
  private final EntryCache cache;
  private final RetainedLog retainedLog;
  private long writeEndLocation;
  private long appliedIndex;
  private long unappliedBytes;
  private long flushedIndex;
  private boolean flushing;
  private Runnable flushRequester = () -> {};
  private Runnable unreadableEntryListener = () -> {};

  GroupLog(WriteAheadLog log, int groupId, EntryIndex entryIndex) {
    this.log = log;
    this.groupId = groupId;
    this.entryIndex = entryIndex;
    this.cache = new EntryCache(log::addCachedBytes);
    this.retainedLog = new RetainedLog(this, log.getArchive());
    resetAppliedIndex();
  }

  public RetainedLog getRetainedLog() {
    return retainedLog;
  }

  public long getTerm() {
    return getMetadata().term;
  }

  public int getVotedFor() {
    return getMetadata().votedFor;
  }

  public Integrity getIntegrity() {
    return getMetadata().integrity;
  }

  public long getBaseIndex() {
    return getMetadata().getBaseIndex();
  }

  public long getLastIndex() {
    return getMetadata().getLastIndex();
  }

  /** Returns the term at {@code index}, or -1 if that is below the base or after the last entry. */
  public long getTermAt(long index) {
    return getMetadata().getTermAt(index);
  }

  /**
   * Returns the highest index up to {@code maxIndex} whose term is at most {@code maxTerm}, or an
   * index below the base.
   */
  public long findLastIndex(long maxIndex, long maxTerm) {
    return getMetadata().findLastIndex(maxIndex, maxTerm);
  }

  /** Returns the last configuration entry up to {@code index}, which is not below the base. */
  public @Nullable LogEntry getConfigurationAt(long index) {
    return getMetadata().getConfigurationAt(index);
  }

  public void saveState(long term, int votedFor, Integrity integrity) {
    GroupMetadata metadata = getMetadata();
    metadata.term = term;
    metadata.votedFor = votedFor;
    metadata.integrity = integrity;
    writeMetadata();
  }

  public @Nullable StopToken getStopToken() {
    return getMetadata().stopToken;
  }

  public void saveStopToken(@Nullable StopToken token) {
    if (!Objects.equals(token, getStopToken())) {
      getMetadata().stopToken = token;
      writeMetadata();
    }
  }

  /**
   * Returns the random number that the leader of the group's first entry chose, or {@link
   * #NO_INCARNATION} while this log is empty. Terms and indexes identify an entry only within one
   * incarnation.
   */
  public int getIncarnation() {
    return getLastIndex() == 0 ? NO_INCARNATION : getMetadata().incarnation;
  }

  /** Sets the incarnation of the entries that follow, if this log is empty. */
  public void initializeIncarnation(int incarnation) {
    if (getLastIndex() == 0 && incarnation != getMetadata().incarnation) {
      getMetadata().incarnation = incarnation;
      writeMetadata();
    }
  }

  /** Returns the last argument of {@link #saveMajorityLost}. */
  public boolean isMajorityLost() {
    return getMetadata().majorityLost;
  }

  /** Stores whether a majority has reported lost records since the group last had a leader. */
  public void saveMajorityLost(boolean majorityLost) {
    if (majorityLost != isMajorityLost()) {
      getMetadata().majorityLost = majorityLost;
      writeMetadata();
    }
  }

  /** Appends {@code entry}, replacing the entries from its index on. */
  public void appendEntry(LogEntry entry) {
    if (entry.index() <= appliedIndex || entry.index() > getLastIndex() + 1) {
      throw new IllegalArgumentException(
          "group %d: index=%d must be above appliedIndex=%d and at most lastIndex=%d plus 1"
              .formatted(groupId, entry.index(), appliedIndex, getLastIndex()));
    }
    Frame frame =
        log.appendRecord(LogRecords.encodeEntryPrefix(groupId, entry, false), entry.payload());
    writeEndLocation = frame.getEndLocation();
    unappliedBytes += frame.getSize() - entryIndex.sumFrameSizes(entry.index() - 1, getLastIndex());
    entryIndex.appendEntry(entry, frame.location(), frame.getSize());
    cache.addEntry(entry);
  }

  /** Drops all entries and continues after the given base, the position of a snapshot. */
  public void resetTo(long baseTerm, long baseIndex, @Nullable LogEntry configuration) {
    cache.removeThrough(Long.MAX_VALUE);
    entryIndex.resetTo(baseTerm, baseIndex, configuration);
    retainedLog.discardBlocks();
    resetAppliedIndex();
    writeMetadata();
  }

  /**
   * Removes the gaps that corrupt segments left; call it before reading entries. Gaps that the
   * state machine at the given position covers are compacted away. A later gap ends the log and
   * makes it {@link Integrity#DAMAGED}.
   */
  public void resolveMissingEntries(long stateTerm, long stateIndex) {
    long coveredIndex = getTermAt(stateIndex) == stateTerm ? stateIndex : getBaseIndex();
    long newBaseIndex = getBaseIndex();
    for (long index = getBaseIndex() + 1; index <= getLastIndex(); index++) {
      if (entryIndex.getLocation(index) != EntryIndex.MISSING) {
        continue;
      }
      if (index <= coveredIndex) {
        newBaseIndex = index;
      } else {
        entryIndex.truncateAfter(index - 1);
        getMetadata().integrity = Integrity.DAMAGED;
      }
    }
    entryIndex.compactThrough(newBaseIndex);
    resetAppliedIndex();
    writeMetadata();
  }

  /** Runs {@code callback} once all changes of this group so far are durable, possibly at once. */
  public void runWhenDurable(Runnable callback) {
    if (writeEndLocation <= log.getDurableLocation()) {
      callback.run();
    } else {
      log.runWhenDurable(callback);
    }
  }

  /**
   * Returns entries from {@code firstIndex} up to {@code lastIndex}, of about {@code maxBytes} in
   * all, or null if the first must be read with {@link #readEntries}.
   */
  public @Nullable List<LogEntry> getCachedEntries(long firstIndex, long lastIndex, long maxBytes) {
    return cache.getEntries(firstIndex, limitRange(firstIndex, lastIndex, maxBytes));
  }

  /**
   * Reads entries that are not cached, without blocking. {@code callback} gets those that are still
   * in the log by then, which may be none. If the first is corrupt or unreadable, it gets none,
   * after a delay.
   */
  public void readEntries(
      long firstIndex, long lastIndex, long maxBytes, Consumer<List<LogEntry>> callback) {
    long uncachedIndex = Math.min(lastIndex, cache.getFirstIndex() - 1);
    long endIndex = limitRange(firstIndex, uncachedIndex, maxBytes);
    List<Address> addresses = new ArrayList<>();
    for (long index = firstIndex; index <= endIndex; index++) {
      addresses.add(getAddress(index));
    }
    readAddresses(addresses, callback);
  }

  /** Removes the durable entries up to {@code index} from memory. */
  public void releaseEntries(long index) {
    long releasedIndex = Math.min(index, getLastIndex());
    while (releasedIndex >= cache.getFirstIndex()
        && entryIndex.getLocation(releasedIndex) >= log.getDurableLocation()) {
      releasedIndex--;
    }
    cache.removeThrough(releasedIndex);
  }

  /** Returns the size on disk of the entries from {@code firstIndex} to {@code lastIndex}. */
  public long getEntryBytes(long firstIndex, long lastIndex) {
    return entryIndex.sumFrameSizes(firstIndex - 1, lastIndex);
  }

  /** Returns the size on disk of the entries that {@link #getCachedEntries} selects. */
  public long getBatchBytes(long firstIndex, long lastIndex, long maxBytes) {
    return getEntryBytes(firstIndex, limitRange(firstIndex, lastIndex, maxBytes));
  }

  /** Records that the state machine has applied the entries up to {@code index}. */
  public void markApplied(long index) {
    if (index > appliedIndex) {
      unappliedBytes -= entryIndex.sumFrameSizes(appliedIndex, index);
      appliedIndex = index;
    }
  }

  /** Forgets what was applied and flushed, so that all retained entries are kept. */
  public void resetAppliedIndex() {
    appliedIndex = getBaseIndex();
    flushedIndex = appliedIndex;
    flushing = false;
    unappliedBytes = entryIndex.sumFrameSizes(appliedIndex, getLastIndex());
  }

  public long getUnappliedBytes() {
    return unappliedBytes;
  }

  /** Sets the action that flushes the state machine and later calls {@link #markFlushed}. */
  public void setFlushRequester(Runnable requester) {
    flushRequester = requester;
  }

  /** Sets the action that runs after each failed read of an entry that has not been applied. */
  public void setUnreadableEntryListener(Runnable listener) {
    unreadableEntryListener = listener;
  }

  /** Ends a flush, and allows the entries up to {@code index} to be dropped. */
  public void markFlushed(long index) {
    flushing = false;
    markApplied(index);
    flushedIndex = Math.max(flushedIndex, index);
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  int getGroupId() {
    return groupId;
  }

  EntryIndex getEntryIndex() {
    return entryIndex;
  }

  long computeUnflushedBytes() {
    return entryIndex.sumFrameSizes(flushedIndex, getLastIndex());
  }

  boolean isFlushing() {
    return flushing;
  }

  /** Returns whether a new flush would free this group's entries in {@code segment}. */
  boolean needsFlush(int segment) {
    return !flushing && appliedIndex >= entryIndex.getLastIndexInSegment(segment);
  }

  /** Flushes the state machine, unless a flush is running or no applied entry needs one. */
  public void requestFlush() {
    if (!flushing && appliedIndex > flushedIndex) {
      flushing = true;
      flushRequester.run();
    }
  }

  /** Drops the flushed entries in {@code segment}; returns whether no other entry remains there. */
  boolean compactSegment(int segment) {
    long lastIndexInSegment = entryIndex.getLastIndexInSegment(segment);
    long newBaseIndex = Math.min(lastIndexInSegment, flushedIndex);
    if (newBaseIndex > getBaseIndex()) {
      cache.removeThrough(newBaseIndex);
      entryIndex.compactThrough(newBaseIndex);
      writeMetadata();
    }
    if (lastIndexInSegment > getBaseIndex()) {
      return false;
    }
    entryIndex.forgetSegment(segment);
    return true;
  }

  /** Copies the entries in {@code segment} to the end of the log, then runs {@code callback}. */
  void copyEntriesOutOf(int segment, Runnable callback) {
    log.runWhenDurable(
        () -> {
          List<Address> addresses = new ArrayList<>();
          long lastIndex = entryIndex.getLastIndexInSegment(segment);
          for (long index = getBaseIndex() + 1; index <= lastIndex; index++) {
            if (SegmentFormat.getSegment(entryIndex.getLocation(index)) == segment) {
              addresses.add(getAddress(index));
            }
          }
          if (addresses.isEmpty()) {
            entryIndex.forgetSegment(segment);
            callback.run();
          } else {
            readAddresses(addresses, entries -> appendCopies(entries, callback));
          }
        });
  }

  private void appendCopies(List<LogEntry> entries, Runnable callback) {
    for (LogEntry entry : entries) {
      Frame frame =
          log.appendRecord(LogRecords.encodeEntryPrefix(groupId, entry, true), entry.payload());
      // Readers use the old location until the new one can be read.
      log.runWhenDurable(
          () -> {
            if (entryIndex.containsEntry(entry.term(), entry.index())) {
              entryIndex.setLocation(entry.index(), frame.location(), frame.getSize());
            }
          });
    }
    log.runWhenDurable(callback);
    log.submitWrites();
  }

  /** Empties this log in memory only, when its group is removed. */
  void discardEntries() {
    cache.removeThrough(Long.MAX_VALUE);
    entryIndex.resetTo(0, 0, null);
    resetAppliedIndex();
  }

  private void readAddresses(List<Address> addresses, Consumer<List<LogEntry>> callback) {
    LogEnvironment environment = log.getEnvironment();
    environment
        .ioExecutor()
        .execute(
            () -> {
              List<LogEntry> entries = EntryReader.readEntries(environment.disk(), addresses);
              environment
                  .consensusScheduler()
                  .execute(() -> finishRead(addresses, entries, callback));
            });
  }

  private void finishRead(
      List<Address> addresses, List<LogEntry> entries, Consumer<List<LogEntry>> callback) {
    if (log.isClosed()) {
      return;
    }
    if (entries.isEmpty() && !addresses.isEmpty() && isCurrent(addresses.getFirst())) {
      handleUnreadableEntry(addresses.getFirst());
      log.getEnvironment()
          .consensusScheduler()
          .schedule(READ_RETRY_DELAY, () -> finishRead(List.of(), List.of(), callback));
      return;
    }
    int currentCount = 0;
    while (currentCount < entries.size() && isCurrent(addresses.get(currentCount))) {
      currentCount++;
    }
    callback.accept(entries.subList(0, currentCount));
  }

  /** The entry stays in the log, because the error may be transient and votes depend on it. */
  private void handleUnreadableEntry(Address address) {
    LOGGER.error(
        "Entry {} of group {} is corrupt or unreadable in log segment {}",
        address.index(),
        groupId,
        SegmentFormat.toFileName(SegmentFormat.getSegment(address.location())));
    // A restart loses the rest of the segment, which no flushed state machine needs.
    log.getGroups().forEach(GroupLog::requestFlush);
    if (address.index() <= appliedIndex) {
      retainedLog.markUnreadable(address.index());
    } else {
      unreadableEntryListener.run();
    }
  }

  private boolean isCurrent(Address address) {
    return address.index() > getBaseIndex()
        && address.index() <= getLastIndex()
        && entryIndex.getLocation(address.index()) == address.location();
  }

  Address getAddress(long index) {
    return new Address(index, entryIndex.getLocation(index), entryIndex.getFrameSize(index));
  }

  /** Returns the index at which the range reaches {@code maxBytes}, or {@code lastIndex}. */
  private long limitRange(long firstIndex, long lastIndex, long maxBytes) {
    long index = firstIndex;
    long byteCount = entryIndex.getFrameSize(index);
    while (index < lastIndex && byteCount < maxBytes) {
      byteCount += entryIndex.getFrameSize(++index);
    }
    return index;
  }

  private void writeMetadata() {
    writeEndLocation =
        log.appendRecord(LogRecords.encodeMetadata(groupId, getMetadata())).getEndLocation();
  }

  private GroupMetadata getMetadata() {
    return entryIndex.getMetadata();
  }
}
