package io.headwater.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.storage.rocks.TestStores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowKeysTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void rowOrderEqualsKeyOrder(long seed) {
    List<Key> keys = createKeys(seed);
    for (Key first : keys) {
      byte[] encoded = first.encodeKey();
      for (Key second : keys) {
        int rowOrder = Arrays.compareUnsigned(RowKeys.encodeKey(first), RowKeys.encodeKey(second));
        assertThat(Integer.signum(first.compareTo(second))).isEqualTo(Integer.signum(rowOrder));
        assertThat(first.equals(second)).isEqualTo(rowOrder == 0);
        assertThat(second.matchesEncoding(encoded, 0, encoded.length)).isEqualTo(rowOrder == 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5})
  void rowKeyLiesInItsSlotGroupAndLeafAndDecodes(long seed) {
    for (Key key : createKeys(seed)) {
      byte[] rowKey = RowKeys.encodeKey(key);
      assertThat(RowKeys.decodeKey(rowKey, RowKeys.KEY_OFFSET)).isEqualTo(key);
      assertThat(Key.readFrom(new ByteReader(key.writeTo(new ByteWriter()).toByteArray())))
          .isEqualTo(key);
      assertThat(rowKey[0]).isEqualTo((byte) key.getSlotGroup());
      assertThat(Arrays.compareUnsigned(RowKeys.getLeafStart(key.getLeaf()), rowKey)).isNegative();
      assertThat(Arrays.compareUnsigned(rowKey, RowKeys.getLeafStart(key.getLeaf() + 1)))
          .isNegative();
    }
  }

  @Test
  void shorterKeyPrecedesALongerOneWithTheSameHash() {
    Key shorter = TestStores.createCollidingKey(0);
    Key longer = TestStores.createLongerCollidingKey();
    assertThat(longer.getHash()).isEqualTo(shorter.getHash());
    assertThat(Arrays.compareUnsigned(longer.getBytes(), shorter.getBytes())).isNegative();
    assertThat(shorter).isLessThan(longer);
  }

  @Test
  void subRowSharesOnlyTheSlotGroupWithItsOwner() {
    Key owner = TestStores.createKey(1);
    Key subRow = owner.withSuffix(new byte[1]);
    List<Key> keys = List.of(owner, subRow, owner.withSuffix(new byte[2]));
    assertThat(keys).map(key -> key.getSlotGroup()).containsOnly(owner.getSlotGroup());
    assertThat(keys).map(Key::getHash).doesNotHaveDuplicates();
    assertThat(List.of(owner, subRow, new Key(subRow.encodeKey())))
        .map(key -> RecordHash.computeHash(key, Version.ZERO, new byte[1]))
        .doesNotHaveDuplicates();
  }

  /** Includes sub-rows, colliding hashes, and key lengths of one and two varint bytes. */
  private static List<Key> createKeys(long seed) {
    var random = new SplittableRandom(seed);
    List<Key> keys = new ArrayList<>(List.of(TestStores.createLongerCollidingKey()));
    for (int index = 0; index < 60; index++) {
      Key owner =
          random.nextInt(4) == 0
              ? TestStores.createCollidingKey(random.nextInt(256))
              : new Key(createBytes(random, random.nextInt(random.nextBoolean() ? 3 : 300)));
      keys.add(owner);
      for (int count = random.nextInt(4); count > 0; count--) {
        keys.add(owner.withSuffix(createBytes(random, 1 + random.nextInt(2))));
      }
    }
    return keys;
  }

  private static byte[] createBytes(SplittableRandom random, int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) random.nextInt(-1, 2);
    }
    return bytes;
  }
}
