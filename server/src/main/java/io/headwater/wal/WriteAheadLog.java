package io.headwater.wal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The log of one node. It assigns each record its location at once, and makes records durable in
 * batches. Confined to the consensus scheduler, unless a method says otherwise.
 */
public final class WriteAheadLog {
  private static final byte[] NO_PAYLOAD = new byte[0];

  private record Waiter(long endLocation, Runnable callback) {}

  private final LogConfig config;
  private final LogEnvironment environment;
  private final SegmentWriter writer;
  private final LogCompactor compactor;
  private final LogArchive archive;
  private final Integrity integrityOfAbsentGroups;
  private final TreeMap<Integer, GroupLog> groups = new TreeMap<>();

  /** The file size of each segment before the active one. */
  private final TreeMap<Integer, Long> closedSegments;

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Frame> unsyncedFrames = new ArrayDeque<>();
  private List<Frame> unsubmittedFrames = new ArrayList<>();
  private long endLocation;
  private long checkpointEndLocation;
  private long durableLocation;
  private long unsyncedBytes;
  private long appendedBytes;
  private long cachedBytes;
  private boolean closed;

  /**
   * Recovers the log, which blocks; call it on any thread before the log is used. Writing continues
   * in a new segment, so nothing is ever appended behind a torn tail.
   *
   * @param runId a random number
   */
  public WriteAheadLog(LogConfig config, LogEnvironment environment, long runId) {
    this.config = config;
    this.environment = environment;
    SuspendedSegments suspension =
        SuspendedSegments.recoverLog(environment.disk(), environment.highWaterMark().loadMark());
    LogRecovery recovery = suspension.getRecovery();
    integrityOfAbsentGroups = suspension.getIntegrityOfAbsentGroups();
    closedSegments = recovery.segmentSizes;
    archive = new LogArchive(this, config, environment);
    recovery.groups.forEach((id, index) -> groups.put(id, new GroupLog(this, id, index)));
    archive.loadFiles();
    writer =
        new SegmentWriter(
            config,
            environment,
            runId,
            suspension::storeSuspensions,
            location -> environment.consensusScheduler().execute(() -> onSynced(location)));
    compactor = new LogCompactor(this, config);
    int segment = suspension.getNextSegment();
    durableLocation = SegmentFormat.toLocation(segment, 0);
    startSegment(segment);
    suspension.startMonitoring(this);
  }

  /** Returns the log of {@code groupId}. A new one is never {@link Integrity#CURRENT}. */
  public GroupLog openGroup(int groupId) {
    GroupLog group = groups.get(groupId);
    if (group == null) {
      group = new GroupLog(this, groupId, new EntryIndex());
      groups.put(groupId, group);
      group.saveState(0, GroupLog.NO_VOTE, integrityOfAbsentGroups);
    }
    return group;
  }

  /** Deletes the log of {@code groupId}, if it has one. */
  public void removeGroup(int groupId) {
    GroupLog group = groups.remove(groupId);
    if (group != null) {
      group.discardEntries();
      appendRecord(LogRecords.encodeRemoval(groupId));
    }
  }

  /** Starts to write the records appended so far. Nothing becomes durable without this call. */
  public void submitWrites() {
    if (!unsubmittedFrames.isEmpty()) {
      writer.submitFrames(unsubmittedFrames);
      unsubmittedFrames = new ArrayList<>();
    }
  }

  /** Frees old segments if the log exceeds its limit. Call it periodically. */
  public void compactLog() {
    compactor.compactLog();
  }

  /** Limits the entries that are kept only for other replicas. Call it periodically. */
  public void trimArchive(long maxBytes) {
    archive.trimFiles(maxBytes);
  }

  /** Returns the bytes that wait in memory to be synced. */
  public long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  /** Returns whether the groups should release the cached entries that they can. */
  public boolean isCacheFull() {
    return cachedBytes > config.cacheBytes();
  }

  /** Returns whether a write is waiting for free disk space. Thread-safe. */
  public boolean isBlockedByFullDisk() {
    return writer.isBlockedByFullDisk();
  }

  /**
   * Returns the error, other than a full disk, for which a write is being repeated. Thread-safe.
   */
  public @Nullable String getWriteFailure() {
    return writer.getWriteFailure();
  }

  /** Returns the number of group commits so far. Thread-safe. */
  public long getSyncCount() {
    return writer.getSyncCount();
  }

  /** Stops all callbacks, closes the files, and then runs {@code callback} on any thread. */
  public void close(Runnable callback) {
    closed = true;
    writer.close(callback);
  }

  Frame appendRecord(byte[] body) {
    return appendRecord(body, NO_PAYLOAD);
  }

  Frame appendRecord(byte[] prefix, byte[] payload) {
    int offset = SegmentFormat.getOffset(endLocation);
    // With a checkpoint above half the segment size, a segment would hold too little else.
    if (offset >= config.segmentBytes()
        && offset >= 2L * SegmentFormat.getOffset(checkpointEndLocation)) {
      int segment = SegmentFormat.getSegment(endLocation);
      closedSegments.put(segment, (long) offset);
      startSegment(segment + 1);
    }
    return appendFrame(prefix, payload);
  }

  private void startSegment(int segment) {
    endLocation = SegmentFormat.toLocation(segment, SegmentFormat.SEGMENT_HEADER_BYTES);
    appendFrame(LogRecords.encodeCheckpoint(groups.values()), NO_PAYLOAD);
    checkpointEndLocation = endLocation;
  }

  private Frame appendFrame(byte[] prefix, byte[] payload) {
    var frame = new Frame(endLocation, prefix, payload);
    unsubmittedFrames.add(frame);
    unsyncedFrames.add(frame);
    unsyncedBytes += frame.getSize();
    appendedBytes += frame.getSize();
    endLocation = frame.getEndLocation();
    return frame;
  }

  private void onSynced(long location) {
    durableLocation = location;
    while (!unsyncedFrames.isEmpty() && unsyncedFrames.getFirst().location() < location) {
      unsyncedBytes -= unsyncedFrames.removeFirst().getSize();
    }
    while (!closed && !waiters.isEmpty() && waiters.getFirst().endLocation() <= location) {
      waiters.removeFirst().callback().run();
    }
  }

  /** Runs {@code callback} once all records appended so far are durable, possibly at once. */
  void runWhenDurable(Runnable callback) {
    if (endLocation <= durableLocation) {
      callback.run();
    } else {
      waiters.add(new Waiter(endLocation, callback));
    }
  }

  /** Returns the size of all records since the start. */
  long getAppendedBytes() {
    return appendedBytes;
  }

  long getDurableLocation() {
    return durableLocation;
  }

  void addCachedBytes(long byteCount) {
    cachedBytes += byteCount;
  }

  LogEnvironment getEnvironment() {
    return environment;
  }

  boolean isClosed() {
    return closed;
  }

  LogArchive getArchive() {
    return archive;
  }

  @Nullable GroupLog findGroup(int groupId) {
    return groups.get(groupId);
  }

  Collection<GroupLog> getGroups() {
    return groups.values();
  }

  /** Returns the size of all segments, counting the active one as full. */
  long getLogBytes() {
    long byteCount = config.segmentBytes();
    for (long fileSize : closedSegments.values()) {
      byteCount += fileSize;
    }
    return byteCount;
  }

  int getOldestSegment() {
    return closedSegments.firstKey();
  }

  /** Deletes the oldest segment once the records that make it obsolete are durable. */
  void deleteOldestSegment() {
    Map.Entry<Integer, Long> oldest = closedSegments.pollFirstEntry();
    runWhenDurable(() -> writer.deleteSegment(oldest.getKey(), oldest.getValue()));
  }
}
