package io.headwater.storage.recent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Export;
import io.headwater.storage.Importer;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.rocks.TestStores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two replicas follow a branching history by streams, repairs, rollbacks and transfers. Their
 * listings must cover the differences between any two states of one lineage.
 */
class RecentChangesModelTest {
  /** A state of the source, with the version and record of each key. */
  private record Commit(int id, Commit parent, Version position, Map<Key, KeyState> states) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Commit commit && commit.id == id;
    }

    @Override
    public int hashCode() {
      return id;
    }

    List<Commit> listLineage() {
      List<Commit> lineage = new ArrayList<>();
      for (Commit commit = this; commit != null; commit = commit.parent) {
        lineage.add(commit);
      }
      return lineage;
    }

    KeyMetadata findRecord(Key key) {
      KeyState state = states.get(key);
      return state == null || state.record() == null ? null : state.metadata();
    }
  }

  private static final int STEP_COUNT = 400;

  private final List<Commit> commits = new ArrayList<>();
  private final Deque<Runnable> backgroundTasks = new ArrayDeque<>();
  private SplittableRandom random;
  private List<Key> keys;
  private Commit head;
  private long lastEpoch = 100;
  private long timeMillis;
  private long maxStepMillis;
  private boolean sinkLags;
  private int completeListingCount;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void listingsCoverTheDifferencesOfALineage(int seed) {
    random = new SplittableRandom(seed);
    // Long keys reach the bounds of chunks and of the index, and long steps its age.
    String padding = seed % 4 == 1 ? "x".repeat(20_000) : "";
    sinkLags = seed % 4 == 0 || seed % 8 == 1;
    maxStepMillis = seed % 4 == 2 ? 400_000 : 1;
    keys =
        IntStream.range(0, 30)
            .mapToObj(index -> createKey("{" + index % 3 + "}" + index + padding, index))
            .toList();
    head = addCommit(null, new Version(lastEpoch, 0), Map.of());
    List<Replica> replicas = List.of(new Replica(), new Replica());
    for (int step = 0; step < STEP_COUNT; step++) {
      timeMillis += random.nextLong(-maxStepMillis / 4, maxStepMillis) + 1;
      Replica replica = replicas.get(random.nextInt(2));
      changeReplica(replica, replicas.get(1 - replicas.indexOf(replica)));
      while (!backgroundTasks.isEmpty() && random.nextInt(3) == 0) {
        backgroundTasks.remove().run();
      }
      replica.verifyListings(seed % 4 == 0);
    }
    assertThat(completeListingCount).isGreaterThan(STEP_COUNT);
  }

  private void changeReplica(Replica replica, Replica other) {
    int choice = random.nextInt(100);
    if (choice < 45) {
      writeAtSource();
      replica.catchUp(/* streams= */ true);
    } else if (choice < 60) {
      IntStream.range(0, random.nextInt(8)).forEach(_ -> writeAtSource());
      replica.catchUp(/* streams= */ false);
    } else if (choice < 65) {
      List<Commit> lineage = head.listLineage();
      Commit fork = lineage.get(random.nextInt(Math.min(10, lineage.size())));
      head = addCommit(fork, new Version(++lastEpoch, fork.position.sequence()), fork.states);
    } else if (choice < 72) {
      replica.rollBackRepair();
    } else if (choice < 78) {
      replica.purgeTombstones();
    } else if (choice < 90) {
      replica.store.flush(() -> {});
    } else if (choice < 94) {
      replica.crash();
    } else if (choice < 99) {
      replica.copyFrom(other);
    } else {
      replica.restoreOwnBackup();
    }
  }

  private static Key createKey(String name, int index) {
    Key key = new Key(name.getBytes(UTF_8));
    return index % 7 == 0 ? key.withSuffix(new byte[] {1, 2}) : key;
  }

  private void writeAtSource() {
    Map<Key, KeyState> states = new HashMap<>(head.states);
    Version version = head.position;
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      Key key = keys.get(random.nextInt(keys.size()));
      version = version.getNext();
      byte[] record = random.nextInt(4) == 0 ? null : TestStores.createRecord(random.nextLong(), 8);
      states.put(key, KeyState.createState(key, version, record));
    }
    head = addCommit(head, version, states);
  }

  private Commit addCommit(Commit parent, Version position, Map<Key, KeyState> states) {
    commits.add(new Commit(commits.size(), parent, position, states));
    return commits.getLast();
  }

  private <T> T runUntilDone(CompletableFuture<T> future) {
    while (!future.isDone()) {
      backgroundTasks.remove().run();
    }
    return future.join();
  }

  private final class Replica {
    private MemoryEngineProvider engines =
        new MemoryEngineProvider(random.nextLong(), backgroundTasks::add);
    private PartitionStore store;
    private boolean restored;

    Replica() {
      openStore();
      Version position = commits.getFirst().position;
      StoreBatch batch = store.beginBatch();
      batch.beginEntry(createEntry(position, position));
      batch.commit(encodeHeader(commits.getFirst()));
      store.flush(() -> {});
      runBackgroundTasks();
    }

    void catchUp(boolean streams) {
      Commit current = getCommit();
      List<Commit> lineage = head.listLineage();
      int distance = lineage.indexOf(current);
      if (streams && distance >= 0) {
        for (Commit commit : lineage.subList(0, distance).reversed()) {
          applyStates(commit.parent.position, commit.position, commit.states, commit);
        }
      } else if (random.nextBoolean()) {
        // A sink's position moves before its repair.
        applyStates(current.position, head.position, current.states, current);
        applyStates(head.position, head.position, head.states, head);
      } else if (distance >= 0) {
        // A candidate's position moves afterwards.
        applyStates(current.position, current.position, head.states, head);
      }
    }

    void rollBackRepair() {
      Commit current = getCommit();
      StoreBatch batch = store.beginBatch();
      Map<Key, KeyMetadata> changed = new HashMap<>();
      for (Commit target : List.of(head, current)) {
        batch.beginEntry(createEntry(current.position, current.position));
        changeKeys(batch, target.states, changed);
      }
      batch.commit(encodeHeader(current));
    }

    void purgeTombstones() {
      Version position = getCommit().position;
      StoreBatch batch = store.beginBatch();
      batch.beginEntry(createEntry(position, position));
      store.scanTombstones(
          Version.ZERO,
          (key, metadata) -> {
            batch.changeKey(KeyWrite.createWhole(key, metadata, null));
            return true;
          });
      batch.commit(store.getHeader());
    }

    void crash() {
      runBackgroundTasks();
      engines =
          new MemoryEngineProvider(
              engines.getDurableImage(), random.nextLong(), backgroundTasks::add);
      openStore();
    }

    void copyFrom(Replica other) {
      try {
        importCopy(other, random.nextInt(4) == 0 ? store.beginImport() : store.beginUpdate());
      } catch (DamagedDataException needsFiles) {
        importCopy(other, store.beginImport());
      }
      store.flush(() -> {});
      runBackgroundTasks();
      restored = other.restored;
    }

    void restoreOwnBackup() {
      long copyId = 1 + random.nextLong(Long.MAX_VALUE);
      Importer importer = store.openRestoreImporter(copyId);
      TestStores.readChunks(runUntilDone(store.openExport()), importer.createResumeToken())
          .forEach(importer::writeChunk);
      importer.finishImport();
      store.installRestoredCopy(copyId, store.getHeader());
      restored = true;
    }

    /** If {@code untrimmed}, only a restore can make a listing incomplete. */
    void verifyListings(boolean untrimmed) {
      List<Commit> lineage = getCommit().listLineage();
      int startIndex = random.nextInt(1 + random.nextInt(lineage.size()));
      Commit start = lineage.get(startIndex);
      try (PartitionSnapshot snapshot = store.openSnapshot()) {
        runBackgroundTasks(random.nextInt(2));
        for (int slotGroup : keys.stream().map(Key::getSlotGroup).distinct().toList()) {
          boolean complete = verifyListing(snapshot, slotGroup, start, lineage.getFirst());
          assertThat(complete || restored || !untrimmed).as("listing is complete").isTrue();
          completeListingCount += complete ? 1 : 0;
        }
      }
    }

    private boolean verifyListing(PartitionView view, int slotGroup, Commit start, Commit end) {
      Set<Key> listedKeys = new HashSet<>();
      if (!view.scanChangedKeys(slotGroup, start.position, end.position, listedKeys::add)) {
        return false;
      }
      List<Key> missingKeys =
          keys.stream()
              .filter(key -> key.getSlotGroup() == slotGroup && !listedKeys.contains(key))
              .filter(key -> !Objects.equals(start.findRecord(key), end.findRecord(key)))
              .toList();
      assertThat(missingKeys).as("from %s to %s", start.position, end.position).isEmpty();
      assertThat(listedKeys).allMatch(key -> key.getSlotGroup() == slotGroup);
      return true;
    }

    private void importCopy(Replica other, byte[] resumeToken) {
      Export export = runUntilDone(other.store.openExport());
      for (byte[] chunk : TestStores.readChunks(export, resumeToken)) {
        try {
          runUntilDone(store.importChunk(chunk));
        } catch (CompletionException failure) {
          throw (RuntimeException) failure.getCause();
        }
      }
      store.finishImport();
    }

    private void applyStates(Version start, Version end, Map<Key, KeyState> states, Commit result) {
      StoreBatch batch = store.beginBatch();
      batch.beginEntry(createEntry(start, end));
      changeKeys(batch, states, new HashMap<>());
      batch.commit(encodeHeader(result));
    }

    /** {@code changed} has the results of the batch's earlier changes. */
    private void changeKeys(
        StoreBatch batch, Map<Key, KeyState> states, Map<Key, KeyMetadata> changed) {
      for (Key key : keys) {
        KeyMetadata previous = changed.containsKey(key) ? changed.get(key) : store.getMetadata(key);
        KeyState next = states.get(key);
        KeyMetadata metadata = next == null ? null : next.metadata();
        if (!Objects.equals(previous, metadata)) {
          batch.changeKey(KeyWrite.createWhole(key, previous, next));
          changed.put(key, metadata);
        }
      }
    }

    private EntryContext createEntry(Version start, Version end) {
      return new EntryContext(start, end, sinkLags ? Version.ZERO : end, timeMillis);
    }

    private void openStore() {
      long bufferBytes = List.of(0, 32 << 10, 64 << 20).get(random.nextInt(3));
      store = new EngineNodeStore(engines, 0, bufferBytes).openPartition(0);
    }

    private Commit getCommit() {
      return commits.get(new ByteReader(store.getHeader()).readInt());
    }

    private static byte[] encodeHeader(Commit commit) {
      return new ByteWriter().writeInt(commit.id).toByteArray();
    }

    private void runBackgroundTasks() {
      runBackgroundTasks(Integer.MAX_VALUE);
    }

    private void runBackgroundTasks(int maxCount) {
      for (int count = 0; count < maxCount && !backgroundTasks.isEmpty(); count++) {
        backgroundTasks.remove().run();
      }
    }
  }
}
