package io.headwater.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.delta.Deltas;
import io.headwater.delta.PageDeltas;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.SpillFile;
import io.headwater.keyspace.SpilledPages;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares paged collections with a list in memory, and checks the pages that they store. */
class CollectionStoreTest {
  private static final Key KEY = new Key("key".getBytes(UTF_8));

  private record Entry(String member, int score) {}

  private final MemoryKeyspace keyspace = new MemoryKeyspace();

  /** Members with a long common prefix and few scores make a sorted set's tree deep. */
  @ParameterizedTest
  @CsvSource({
    "LIST, 900, 1",
    "LIST, 3000, 2",
    "SORTED_SET, 600, 3",
    "SORTED_SET, 5, 4",
    "SET, 900, 5",
    "HASH, 1500, 6"
  })
  void keepsTheEntriesOfRandomEdits(ValueType type, int paddingBytes, long seed) {
    runRandomEdits(type, paddingBytes, seed);
  }

  /** In a write that is nearly full, every new page is spilled, and every edit copies its pages. */
  @ParameterizedTest
  @CsvSource({"LIST, 900, 7", "SORTED_SET, 600, 8", "SORTED_SET, 5, 9", "HASH, 1500, 10"})
  void keepsTheEntriesOfRandomSpilledEdits(ValueType type, int paddingBytes, long seed) {
    keyspace.stagedBytes = PageUpdates.MAX_WRITE_BYTES;
    runRandomEdits(type, paddingBytes, seed);
    assertThat(keyspace.spilledRunCount).isGreaterThan(200);
  }

  @Test
  void removesMoreMembersThanOnePassOverTheMemberIndex() {
    List<Entry> entries =
        IntStream.range(0, 400_000).mapToObj(index -> new Entry("member" + index, index)).toList();
    storeEntries(ValueType.SORTED_SET, entries);
    for (long stagedBytes : new long[] {0, PageUpdates.MAX_WRITE_BYTES}) {
      keyspace.stagedBytes = stagedBytes;
      removeFirstEntries(ValueType.SORTED_SET, entries.size() / 2);
      entries = entries.subList(entries.size() / 2, entries.size());
      checkEntries(ValueType.SORTED_SET, new ArrayList<>(entries), new Random(1));
    }
  }

  @Test
  void rewritesTheCollectionForARemovalThatItMayNotCopyOnWrite() {
    List<Entry> entries =
        IntStream.range(0, 40_000).mapToObj(index -> new Entry("member" + index, index)).toList();
    storeEntries(ValueType.SORTED_SET, entries);
    long firstId = findHeader().collectionId();
    keyspace.stagedBytes = PageUpdates.MAX_WRITE_BYTES;
    keyspace.mayCopyOnWrite = false;
    assertThatThrownBy(() -> storeEntries(ValueType.SORTED_SET, List.of(new Entry("new", 1))))
        .hasMessageContainingAll("pages", "upgrade finalize");
    removeFirstEntries(ValueType.SORTED_SET, 4000);
    assertThat(findHeader().collectionId()).isGreaterThan(firstId);
    checkEntries(
        ValueType.SORTED_SET, new ArrayList<>(entries.subList(4000, 40_000)), new Random(1));
  }

  /** The mean size of the elements says nothing about the size of either run. */
  @ParameterizedTest
  @CsvSource({
    "24000, 3000, 16000, 80, true",
    "70000, 10, 1000, 40000, false",
    "5000, 8000, 2000, 10000, false"
  })
  void trimsAListByTheCheaperMethod(
      int removedCount, int removedBytes, int keptCount, int keptBytes, boolean rewritten) {
    for (int[] run : new int[][] {{removedCount, removedBytes}, {keptCount, keptBytes}}) {
      for (int count = 0; count < run[0]; count += 500) {
        storeEntries(ValueType.LIST, Collections.nCopies(500, new Entry("x".repeat(run[1]), 0)));
      }
    }
    long firstId = findHeader().collectionId();
    removeFirstEntries(ValueType.LIST, removedCount);
    assertThat(findHeader().count()).isEqualTo(keptCount);
    assertThat(findHeader().collectionId() != firstId).isEqualTo(rewritten);
  }

  /** Each value is a run. A merge reads one block of each of its runs before its first output. */
  @Test
  void mergesFewRunsOfLargeValuesAtATime() {
    int valueBytes = 4 << 20;
    int[] heldBlockCount = {0};
    var disk = new SimulatedDisk();
    disk.setAccessHook(
        (operation, _) -> {
          heldBlockCount[0] = operation.equals("read") ? heldBlockCount[0] + 1 : 0;
          // The read for a skipped duplicate replaces its block.
          assertThat(heldBlockCount[0] - 1).isLessThanOrEqualTo((16 << 20) / valueBytes);
        });
    keyspace.spillFile = new SpillFile(disk, () -> false);
    var sorter = new EntrySorter(keyspace, ValueType.HASH, EntryOrder.MEMBER);
    for (int index = 0; index < 12; index++) {
      var entry = CollectionBuilder.createUnordered(ValueType.HASH);
      byte[] value = new byte[valueBytes];
      value[0] = (byte) index;
      entry.addField(new byte[] {(byte) (9 - index % 10)}, value);
      sorter.addEntries(entry.createCollection(Records.NO_EXPIRY), 0, 1);
    }

    List<Integer> values = new ArrayList<>();
    sorter.visitSorted(
        (page, start, _) -> {
          heldBlockCount[0] = 0;
          values.add((int) page.getValue(start)[0]);
        });

    assertThat(values).containsExactly(9, 8, 7, 6, 5, 4, 3, 2, 11, 10);
  }

  private void storeEntries(ValueType type, List<Entry> entries) {
    var edit = new CollectionEdit(openCollection(type));
    addEntries(edit, type, edit.source.getCount(), entries);
    CollectionStore.applyEdit(keyspace, KEY, edit);
  }

  private void removeFirstEntries(ValueType type, int count) {
    var removed = new IndexSet();
    removed.addRange(0, count);
    PagedHeader previous = findHeader();
    keyspace.committed = Map.copyOf(keyspace.records);
    CollectionStore.applyEdit(keyspace, KEY, new CollectionEdit(openCollection(type), removed));
    finishOperation(previous);
  }

  private void runRandomEdits(ValueType type, int paddingBytes, long seed) {
    var random = new Random(seed);
    String padding = "m".repeat(paddingBytes);
    int maxCount = paddingBytes < 100 ? 60_000 : 2500;
    List<Entry> expected = new ArrayList<>();
    int maxLevel = 0;
    int nextMember = 0;
    for (int step = 0; step < 400; step++) {
      boolean growing = step % 200 < 110;
      IndexSet removed = drawIndexes(random, expected.size(), growing ? 64 : 3);
      var edit = new CollectionEdit(openCollection(type), removed);
      List<Entry> added = new ArrayList<>();
      for (int count = random.nextInt(maxCount / (growing ? 8 : 500)) >> random.nextInt(6);
          count > 0;
          count--) {
        added.add(
            new Entry(
                padding + nextMember++, type == ValueType.SORTED_SET ? random.nextInt(-9, 9) : 0));
      }
      int insertionIndex =
          random.nextBoolean()
              ? random.nextInt(2) * expected.size()
              : random.nextInt(expected.size() + 1);
      addEntries(edit, type, insertionIndex, added);
      List<Entry> next = new ArrayList<>();
      for (int index = 0; index <= expected.size(); index++) {
        next.addAll(index == insertionIndex ? added : List.of());
        if (index < expected.size() && removed.findNextPresent(index) != index) {
          next.add(expected.get(index));
        }
      }
      PagedHeader previous = findHeader();
      assertThat(CollectionStore.applyEdit(keyspace, KEY, edit)).isEqualTo(next.size());
      finishOperation(previous);
      expected = checkEntries(type, next, random);
      maxLevel = Math.max(maxLevel, findHeader() == null ? 0 : findHeader().entryRoot().level());
    }
    assertThat(maxLevel).isGreaterThanOrEqualTo(2);
  }

  @Test
  void joinsThePagesThatScatteredRemovalsLeaveSmall() {
    var edit = new CollectionEdit(openCollection(ValueType.SET));
    IntStream.range(0, 100_000)
        .forEach(index -> edit.addMember(("member" + index).getBytes(UTF_8)));
    CollectionStore.applyEdit(keyspace, KEY, edit);
    var random = new Random(1);
    for (int count = 100_000; count > 5000; count--) {
      var removed = new IndexSet();
      removed.addIndex(random.nextInt(count));
      CollectionStore.applyEdit(
          keyspace, KEY, new CollectionEdit(openCollection(ValueType.SET), removed));
    }
    assertThat(findHeader().byteCount() / keyspace.records.size()).isGreaterThan(1000);
  }

  @Test
  void replicatesEachElementOfAQueueAboutOnce() {
    List<byte[]> element = List.of(new byte[100]);
    for (int index = 0; index < 12_000; index++) {
      keyspace.replicatedBytes = index == 2000 ? 0 : keyspace.replicatedBytes;
      new Random(index).nextBytes(element.getFirst());
      CollectionView list = openCollection(ValueType.LIST);
      var removed = new IndexSet();
      removed.addRange(0, index < 2000 ? 0 : 1);
      CollectionStore.applyEdit(
          keyspace,
          KEY,
          new CollectionEdit(list, removed).insertElements(list.getCount(), element));
    }
    assertThat(keyspace.replicatedBytes / 10_000).isBetween(100L, 150L);
  }

  @Test
  void givesEqualCountsWithOtherEntriesAnotherHeader() {
    var edit = new CollectionEdit(openCollection(ValueType.HASH));
    IntStream.range(0, 100)
        .forEach(index -> edit.addField(new byte[] {(byte) index}, new byte[1000]));
    CollectionStore.applyEdit(keyspace, KEY, edit.addField(new byte[0], new byte[] {0}));
    Map<Key, byte[]> forkRecords = Map.copyOf(keyspace.records);
    Set<PagedHeader> headers = new HashSet<>();
    for (byte value = 1; value <= 2; value++) {
      keyspace.records.putAll(forkRecords);
      CollectionStore.applyEdit(
          keyspace,
          KEY,
          new CollectionEdit(openCollection(ValueType.HASH))
              .addField(new byte[0], new byte[] {value}));
      headers.add(findHeader());
    }
    assertThat(headers).hasSize(2);
  }

  /**
   * Returns a range or scattered indexes, of about a {@code divisor}th of {@code count} at most.
   */
  private static IndexSet drawIndexes(Random random, int count, int divisor) {
    var indexes = new IndexSet();
    int size = Math.min(count, random.nextInt(count / divisor + 2) >> random.nextInt(4));
    if (random.nextInt(60) == 0) {
      indexes.addRange(count / 20, count - count / 20);
    } else if (random.nextBoolean()) {
      int start =
          random.nextBoolean()
              ? random.nextInt(2) * (count - size)
              : random.nextInt(count - size + 1);
      indexes.addRange(start, start + size);
    } else if (count > 0) {
      random.ints(size, 0, count).forEach(indexes::addIndex);
    }
    return indexes;
  }

  private static void addEntries(
      CollectionEdit edit, ValueType type, int index, List<Entry> entries) {
    if (type == ValueType.LIST) {
      edit.insertElements(
          index, entries.stream().map(entry -> entry.member.getBytes(UTF_8)).toList());
      return;
    }
    for (Entry entry : entries) {
      byte[] member = entry.member.getBytes(UTF_8);
      switch (type) {
        case SORTED_SET -> edit.addScoredMember(member, entry.score);
        case HASH -> edit.addField(member, new byte[3]);
        default -> edit.addMember(member);
      }
    }
  }

  /** Deletes the pages of a replaced header, as a partition does. */
  private void finishOperation(PagedHeader previous) {
    PagedHeader header = findHeader();
    if (previous != null && (header == null || header.collectionId() != previous.collectionId())) {
      var writes = new PageWrites();
      writes.addChange(KEY, previous.encodeRecord(), keyspace.getRecord(KEY));
      // A partition drops the operation's changes of these pages.
      Predicate<Key> replaced =
          key ->
              key.hasSuffix()
                  && PageKeys.findCollection(key).collectionId == previous.collectionId();
      keyspace.records.keySet().removeIf(replaced);
      keyspace.committed.forEach(
          (key, record) -> {
            if (replaced.test(key)) {
              keyspace.records.put(key, record);
            }
          });
      keyspace.records.putAll(writes.selectWrites(Map.of()));
      while (GarbageRow.deletePages(keyspace, GarbageRow.getKey(KEY, previous), 7) > 0) {}
    }
    for (Key guardKey : keyspace.guardKeys) {
      while (GarbageRow.deletePages(keyspace, guardKey, 7) > 0) {}
    }
    keyspace.guardKeys.clear();
    keyspace.spillFile = null;
    keyspace.committed = Map.copyOf(keyspace.records);
  }

  /**
   * Returns the stored entries, which must be those of {@code expected}, in the order of their
   * indexes.
   */
  private List<Entry> checkEntries(ValueType type, List<Entry> expected, Random random) {
    keyspace.readKeys.clear();
    CollectionView collection = openCollection(type);
    List<Entry> stored = listEntries(collection);
    if (type == ValueType.SORTED_SET) {
      expected.sort(Comparator.comparingInt(Entry::score).thenComparing(Entry::member));
      assertThat(
              new HashSet<>(listEntries(collection.getMemberIndex()))
                  .equals(new HashSet<>(expected)))
          .isTrue();
    }
    boolean ordered = type == ValueType.LIST || type == ValueType.SORTED_SET;
    assertThat(
            ordered
                ? stored.equals(expected)
                : new HashSet<>(stored).equals(new HashSet<>(expected)))
        .isTrue();
    assertThat(keyspace.records.keySet())
        .as("unreachable pages")
        .allMatch(key -> keyspace.readKeys.contains(key) || key.getSuffix()[0] == 0);
    assertThat(collection.getByteCount()).isEqualTo(collection.packEntries().getByteCount());
    for (int count = 0; count < 50 && type != ValueType.LIST && !stored.isEmpty(); count++) {
      int index = random.nextInt(stored.size());
      assertThat(collection.findMember(stored.get(index).member.getBytes(UTF_8))).isEqualTo(index);
      assertThat(collection.findMember((stored.get(index).member + "x").getBytes(UTF_8)))
          .isEqualTo(-1);
    }
    return stored;
  }

  private static List<Entry> listEntries(CollectionView collection) {
    return IntStream.range(0, collection.getCount())
        .mapToObj(
            index ->
                new Entry(
                    new String(collection.getMember(index), UTF_8),
                    collection.type == ValueType.SORTED_SET ? (int) collection.getScore(index) : 0))
        .toList();
  }

  private CollectionView openCollection(ValueType type) {
    return CollectionStore.openCollection(keyspace, KEY, type, keyspace.getRecord(KEY));
  }

  private PagedHeader findHeader() {
    byte[] record = keyspace.records.get(KEY);
    return record != null && PagedHeader.isHeader(record) ? PagedHeader.decodeHeader(record) : null;
  }

  /** Also checks the delta of each changed record. */
  private static final class MemoryKeyspace implements Keyspace {
    final Map<Key, byte[]> records = new HashMap<>();
    final Set<Key> readKeys = new HashSet<>();
    Map<Key, byte[]> committed = Map.of();
    long replicatedBytes;
    final List<Key> guardKeys = new ArrayList<>();
    SpillFile spillFile;
    int spilledRunCount;
    long stagedBytes;
    boolean mayCopyOnWrite = true;

    @Override
    public long countStagedBytes() {
      return stagedBytes;
    }

    @Override
    public boolean mayCopyOnWrite() {
      return mayCopyOnWrite;
    }

    @Override
    public SpillFile getSpillFile() {
      if (spillFile == null) {
        spillFile = new SpillFile(new SimulatedDisk(), () -> false);
      }
      return spillFile;
    }

    /** First checks that the guard deletes a random prefix of the pages, and nothing else. */
    @Override
    public void putSpilledPages(SpilledPages pages) {
      int rowCount = records.size();
      records.put(pages.getGuardKey(), pages.getGuardRecord());
      putPages(pages, new Random(spilledRunCount++).nextInt(pages.getPageCount() + 1));
      while (GarbageRow.deletePages(this, pages.getGuardKey(), 7) > 0) {}
      assertThat(records.size()).isEqualTo(rowCount);
      putPages(pages, pages.getPageCount());
      guardKeys.add(pages.getGuardKey());
    }

    private void putPages(SpilledPages pages, int pageCount) {
      for (int index = 0; index < pageCount; index++) {
        Key key = pages.getPageKey(index);
        assertThat(records.put(key, pages.findPage(key))).isNull();
      }
    }

    @Override
    public byte[] getRecord(Key key) {
      readKeys.add(key);
      return records.get(key);
    }

    @Override
    public void putRecord(Key key, byte[] record) {
      byte[] previous = records.put(key, record);
      byte[] delta = previous == null ? record : PageDeltas.encodeDelta(previous, record);
      if (previous != null && !Arrays.equals(Deltas.applyDelta(previous, delta), record)) {
        throw new AssertionError("wrong delta of " + key);
      }
      replicatedBytes += delta.length;
    }

    @Override
    public void deleteRecord(Key key) {
      records.remove(key);
    }

    @Override
    public Version getChangeToken(Key key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasChangedSince(Key key, Version token) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getEpoch() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getKeyCount() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getTimeMillis() {
      return 0;
    }
  }
}
