package io.headwater.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.collection.PageTree;
import io.headwater.collection.PagedHeader;
import io.headwater.command.StagedKeyspace;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.SpillFile;
import io.headwater.keyspace.SpilledPages;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import io.headwater.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** An in-memory {@link KeyValueService} whose submissions a test can hold, reorder and fail. */
final class MemoryService implements KeyValueService {
  /** An operation that was submitted while {@link #holding} was set. */
  record Submission(int partition, boolean write, boolean followerAllowed, Operation operation) {}

  final ConcurrentLinkedQueue<Submission> heldSubmissions = new ConcurrentLinkedQueue<>();
  final AtomicInteger submitCallCount = new AtomicInteger();
  final AtomicInteger recordReadCount = new AtomicInteger();
  final AtomicInteger watchCount = new AtomicInteger();
  final AtomicLong timeMillis = new AtomicLong(System.currentTimeMillis());
  final AtomicInteger leaderQueryCount = new AtomicInteger();
  volatile boolean leaderElected;
  volatile boolean holding;
  volatile boolean loading;
  volatile boolean quarantinesScannedKeys;
  volatile Version position = new Version(1, 1);

  private final Map<Integer, MemoryKeyspace> keyspaces = new HashMap<>();
  private long sequence;

  private final class MemoryKeyspace implements Keyspace {
    final NavigableMap<Key, byte[]> records = new TreeMap<>();
    final Map<Key, Version> versions = new TreeMap<>();
    Set<Key> declaredKeys = Set.of();
    boolean writable;
    boolean containsScript;
    long omittedKeyCount;
    SpillFile spillFile;

    @Override
    public byte[] getRecord(Key key) {
      assertThat(
              declaredKeys.isEmpty()
                  || containsScript
                  || key.hasSuffix()
                  || declaredKeys.contains(key))
          .isTrue();
      recordReadCount.incrementAndGet();
      byte[] record = records.get(key);
      return record == null || Records.getExpiryMillis(record) <= getTimeMillis() ? null : record;
    }

    @Override
    public Version getChangeToken(Key key) {
      return versions.getOrDefault(key, Version.ZERO);
    }

    @Override
    public boolean hasChangedSince(Key key, Version token) {
      return !getChangeToken(key).equals(token);
    }

    @Override
    public long getEpoch() {
      return 1;
    }

    @Override
    public void putRecord(Key key, byte[] record) {
      deleteRecord(key);
      records.put(key, record);
    }

    @Override
    public void deleteRecord(Key key) {
      assertThat(writable && (containsScript || key.hasSuffix() || declaredKeys.contains(key)))
          .isTrue();
      if (records.remove(key) != null || !versions.containsKey(key)) {
        versions.put(key, new Version(1, ++sequence));
      }
    }

    @Override
    public SpillFile getSpillFile() {
      if (spillFile == null) {
        spillFile = new SpillFile(new SimulatedDisk(), () -> false);
      }
      return spillFile;
    }

    @Override
    public void putSpilledPages(SpilledPages pages) {
      for (int index = 0; index < pages.getPageCount(); index++) {
        putRecord(pages.getPageKey(index), pages.findPage(pages.getPageKey(index)));
      }
    }

    @Override
    public long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor) {
      assertThat(writable).isFalse();
      omittedKeyCount = 0;
      // The cursor is a position among all keys ever written, so deletes do not move it.
      versions.keySet().stream()
          .skip(cursor)
          .limit(minimumCount)
          .filter(key -> records.containsKey(key) && !key.hasSuffix())
          .forEach(quarantinesScannedKeys ? _ -> omittedKeyCount++ : visitor);
      return cursor + minimumCount < versions.size() ? cursor + minimumCount : 0;
    }

    @Override
    public long getOmittedKeyCount() {
      return omittedKeyCount;
    }

    @Override
    public long getKeyCount() {
      return records.keySet().stream().filter(key -> !key.hasSuffix()).count();
    }

    @Override
    public long getTimeMillis() {
      return timeMillis.get();
    }
  }

  @Override
  public void submitReads(
      int partition, boolean followerAllowed, List<? extends Operation> operations) {
    submitOperations(partition, false, followerAllowed, operations);
  }

  @Override
  public void submitWrites(int partition, List<? extends Operation> operations) {
    submitOperations(partition, true, false, operations);
  }

  @Override
  public Runnable registerWatch(int partition, List<Key> keys) {
    watchCount.addAndGet(keys.size());
    return () -> watchCount.addAndGet(-keys.size());
  }

  @Override
  public synchronized long getKeyCount(int partition) {
    return keyspaces.containsKey(partition) ? keyspaces.get(partition).getKeyCount() : 0;
  }

  @Override
  public synchronized CompletableFuture<Map<Integer, Long>> countKeysBySlot(
      int partition, BitSet slots) {
    MemoryKeyspace keyspace = keyspaces.getOrDefault(partition, new MemoryKeyspace());
    return CompletableFuture.completedFuture(
        keyspace.records.keySet().stream()
            .collect(
                Collectors.groupingBy(
                    key -> Slots.computeSlot(key.getBytes()), Collectors.counting())));
  }

  @Override
  public boolean hasElectedLeader(int partition) {
    leaderQueryCount.incrementAndGet();
    return leaderElected;
  }

  @Override
  public boolean isLoading() {
    return loading;
  }

  private void submitOperations(
      int partition, boolean write, boolean followerAllowed, List<? extends Operation> operations) {
    submitCallCount.incrementAndGet();
    for (Operation operation : operations) {
      Submission submission = new Submission(partition, write, followerAllowed, operation);
      if (holding) {
        heldSubmissions.add(submission);
      } else {
        completeSubmission(submission);
      }
    }
  }

  /** Waits for the next held submission and removes it. */
  Submission takeSubmission() {
    return await()
        .pollInterval(Duration.ofMillis(2))
        .until(heldSubmissions::poll, Objects::nonNull);
  }

  /** Runs a submission, first with discarded changes, since an operation may run several times. */
  synchronized void completeSubmission(Submission submission) {
    executeWithoutEffect(submission);
    // As in a partition, change tokens ignore the operation's own changes.
    StagedKeyspace changes = new StagedKeyspace(openKeyspace(submission));
    submission.operation.execute(changes);
    changes.commitChanges();
    if (submission.write) {
      submission.operation.setPosition(position);
    }
    submission.operation.onSuccess();
  }

  synchronized void executeWithoutEffect(Submission submission) {
    submission.operation.execute(new StagedKeyspace(openKeyspace(submission)));
  }

  synchronized byte[] getStoredRecord(String name) {
    Key key = new Key(name.getBytes(ISO_8859_1));
    return keyspaces.values().stream()
        .map(keyspace -> keyspace.records.get(key))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Replaces the paged collection {@code name} with one record, as earlier releases stored it. */
  synchronized void packCollection(String name) {
    Key key = new Key(name.getBytes(ISO_8859_1));
    for (MemoryKeyspace keyspace : keyspaces.values()) {
      keyspace.records.computeIfPresent(
          key,
          (_, header) ->
              Records.replaceExpiry(
                  new PageTree(key, PagedHeader.decodeHeader(header), keyspace.records::get)
                      .packEntries()
                      .getRecord(),
                  Records.getExpiryMillis(header)));
    }
  }

  private MemoryKeyspace openKeyspace(Submission submission) {
    MemoryKeyspace keyspace =
        keyspaces.computeIfAbsent(submission.partition, _ -> new MemoryKeyspace());
    keyspace.declaredKeys = new HashSet<>(submission.operation.getKeys());
    keyspace.spillFile = null;
    keyspace.writable = submission.write;
    keyspace.containsScript = submission.operation.containsScript();
    return keyspace;
  }
}
