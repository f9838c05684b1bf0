package io.headwater.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The expected contents of a partition, in plain collections. */
public final class PartitionModel {
  final NavigableMap<Key, KeyState> states = new TreeMap<>();
  public final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);
  final NavigableMap<Integer, Version> maxVersions = new TreeMap<>();
  public byte[] header;

  public PartitionModel() {
    for (Table table : Table.values()) {
      tables.put(table, new TreeMap<>(Arrays::compareUnsigned));
    }
  }

  PartitionModel copyModel() {
    PartitionModel copy = new PartitionModel();
    copy.states.putAll(states);
    tables.forEach((table, rows) -> copy.tables.get(table).putAll(rows));
    copy.maxVersions.putAll(maxVersions);
    copy.header = header;
    return copy;
  }

  public void changeKey(Key key, KeyState next) {
    if (next == null) {
      states.remove(key);
    } else {
      states.put(key, next);
      maxVersions.merge(key.getLeaf(), next.metadata().version(), Version::max);
    }
  }

  public void verifyStore(PartitionStore store, List<Key> keys, RandomGenerator random) {
    assertThat(store.getHeader()).isEqualTo(header);
    verifyView(store, keys, random);
    for (LeafRange range : List.of(LeafRange.ALL, createRange(random))) {
      assertThat(store.summarizeLeaves(range)).isEqualTo(summarizeLeaves(range));
    }
    assertThat(store.getKeyCount()).isEqualTo(summarizeLeaves(LeafRange.ALL).keyCount());
    long tombstoneCount = states.values().stream().filter(state -> state.record() == null).count();
    assertThat(store.getTombstoneBytes()).isBetween(32 * tombstoneCount, 128 * tombstoneCount);
  }

  void verifyView(PartitionView view, List<Key> keys, RandomGenerator random) {
    List<KeyState> actualStates = view.getStates(keys);
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      KeyState expected = states.getOrDefault(key, new KeyState(null, null));
      KeyState actual = actualStates.get(index);
      assertThat(actual == null ? null : actual.metadata()).isEqualTo(expected.metadata());
      assertThat(actual == null ? null : actual.record()).isEqualTo(expected.record());
      assertThat(view.getRecord(key)).isEqualTo(expected.record());
      assertThat(view.getMetadata(key)).isEqualTo(expected.metadata());
    }
    LeafRange range = createRange(random);
    List<Map.Entry<Key, KeyMetadata>> visited = new ArrayList<>();
    view.scanMetadata(range, (key, metadata) -> visited.add(Map.entry(key, metadata)));
    assertThat(visited).isEqualTo(listMetadata(range));
    verifyIndexes(view, random);
    verifyTables(view, random);
  }

  private void verifyIndexes(PartitionView view, RandomGenerator random) {
    int limit = 1 + random.nextInt(random.nextBoolean() ? 2 : 100);
    List<Map.Entry<Key, KeyMetadata>> tombstones = new ArrayList<>();
    view.scanTombstones(
        Version.ZERO,
        (key, metadata) -> tombstones.add(Map.entry(key, metadata)) && tombstones.size() < limit);
    assertThat(tombstones)
        .isEqualTo(
            listMetadata(LeafRange.ALL).stream()
                .filter(entry -> entry.getValue().isTombstone())
                .sorted(Comparator.comparing(entry -> entry.getValue().version()))
                .limit(limit)
                .toList());

    long timeMillis = random.nextInt(10) == 0 ? Long.MAX_VALUE : 1000L * random.nextInt(-5, 60);
    List<Key> expired =
        listMetadata(LeafRange.ALL).stream()
            .filter(entry -> entry.getValue().expiryMillis() != Records.NO_EXPIRY)
            .filter(entry -> entry.getValue().expiryMillis() <= timeMillis)
            .map(Map.Entry::getKey)
            .toList();
    assertThat(view.findExpiredKeys(timeMillis, limit))
        .doesNotHaveDuplicates()
        .isSubsetOf(expired)
        .hasSize(Math.min(limit, expired.size()));
  }

  private void verifyTables(PartitionView view, RandomGenerator random) {
    for (Table table : Table.values()) {
      byte[] firstKey = random.nextBoolean() ? new byte[0] : new byte[] {(byte) random.nextInt()};
      List<String> rows = new ArrayList<>();
      view.scanTable(table, firstKey, (key, value) -> rows.add(formatRow(key, value)));
      assertThat(rows)
          .isEqualTo(
              tables.get(table).tailMap(firstKey).entrySet().stream()
                  .map(row -> formatRow(row.getKey(), row.getValue()))
                  .toList());
    }
  }

  private TreeSummary summarizeLeaves(LeafRange range) {
    RecordHash hash = RecordHash.ZERO;
    long keyCount = 0;
    long subRowCount = 0;
    long recordBytes = 0;
    for (Map.Entry<Key, KeyMetadata> entry : listMetadata(range)) {
      hash = hash.add(entry.getValue().hash());
      int recordCount = entry.getValue().isTombstone() ? 0 : 1;
      keyCount += entry.getKey().hasSuffix() ? 0 : recordCount;
      subRowCount += entry.getKey().hasSuffix() ? recordCount : 0;
      recordBytes += entry.getValue().recordBytes();
    }
    Version maxVersion =
        maxVersions.subMap(range.start(), range.end()).values().stream()
            .reduce(Version.ZERO, Version::max);
    return new TreeSummary(hash, keyCount, subRowCount, recordBytes, maxVersion);
  }

  private List<Map.Entry<Key, KeyMetadata>> listMetadata(LeafRange range) {
    return states.entrySet().stream()
        .filter(entry -> entry.getKey().getLeaf() >= range.start())
        .filter(entry -> entry.getKey().getLeaf() < range.end())
        .map(entry -> Map.entry(entry.getKey(), entry.getValue().metadata()))
        .toList();
  }

  private static LeafRange createRange(RandomGenerator random) {
    int partCount = 1 + random.nextInt(4);
    return LeafRange.ALL.getPart(random.nextInt(partCount), partCount);
  }

  private static String formatRow(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value);
  }
}
