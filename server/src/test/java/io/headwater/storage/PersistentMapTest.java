package io.headwater.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PersistentMapTest {
  @Test
  void matchesATreeMapAndCountsItsBytes() {
    var random = new SplittableRandom(1);
    long overheadBytes = PersistentMap.EMPTY.putRow(new byte[1], new byte[0]).getHeapBytes();
    NavigableMap<Integer, Integer> expected = new TreeMap<>();
    PersistentMap map = PersistentMap.EMPTY;
    for (int step = 0; step < 5000; step++) {
      int key = random.nextInt(100);
      int choice = random.nextInt(20);
      if (choice == 0) {
        int endKey = key + random.nextInt(20);
        map = map.deleteRange(encodeKey(key), encodeKey(endKey));
        expected.subMap(key, endKey).clear();
      } else if (choice < 5) {
        map = map.deleteRow(encodeKey(key));
        expected.remove(key);
      } else {
        map = map.putRow(encodeKey(key), new byte[step]);
        expected.put(key, step);
      }

      List<String> rows = new ArrayList<>();
      map.visitRows(row -> rows.add(row.key()[0] + "=" + row.value().length));
      assertThat(rows).isEqualTo(expected.entrySet().stream().map(Object::toString).toList());
      assertThat(map.getHeapBytes())
          .isEqualTo(expected.values().stream().mapToLong(size -> overheadBytes + size).sum());
    }
  }

  private static byte[] encodeKey(int key) {
    return new byte[] {(byte) key};
  }
}
