package io.headwater.frontend.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.headwater.record.Key;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestBatchTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 100, 20_000})
  void distinctKeysAreTheFirstOccurrencesInOrder(int keyCount) {
    List<Key> keys = createKeys(new Random(keyCount).ints(keyCount, 0, keyCount + 1));

    assertThat(RequestBatch.selectDistinctKeys(keys)).isEqualTo(keys.stream().distinct().toList());
  }

  /** Bug 493: an entry of a hash set takes at least 32 bytes. */
  @Test
  void distinctKeysNeedNoHashSetEntryPerKey() {
    List<Key> keys = createKeys(IntStream.range(0, 1_000_000));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    int distinctCount = RequestBatch.selectDistinctKeys(keys).size();

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
    assertThat(allocatedBytes / keys.size()).isBetween(1L, 24L);
    assertThat(distinctCount).isEqualTo(keys.size());
  }

  private static List<Key> createKeys(IntStream numbers) {
    return numbers.mapToObj(number -> new Key(("{a}" + number).getBytes(UTF_8))).toList();
  }
}
