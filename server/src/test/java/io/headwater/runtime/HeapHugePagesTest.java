package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.runtime.HeapHugePages.Mapping;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapHugePagesTest {
  @Test
  void findsOnlyTheCommittedRangesOfTheHeaps() {
    List<String> lines =
        List.of(
            "40000000000-40040000000 rw-s 00000000 00:01 2051    /memfd:java_heap (deleted)",
            "40040000000-403ffe00000 ---p 00000000 00:00 0",
            "403ffe00000-40400000000 rw-s 40000000 00:01 2051    /memfd:java_heap (deleted)",
            "7f3a10000000-7f3a10e00000 rwxp 00000000 00:00 0",
            "7f3a1c000000-7f3a1c001000 rw-s 00000000 00:1a 77    /dev/shm/mark",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0    [vsyscall]");

    assertThat(HeapHugePages.findHeapMappings(lines))
        .containsExactly(
            new Mapping(0x40000000000L, 1 << 30),
            new Mapping(0x403ffe00000L, 2 << 20),
            new Mapping(0x7f3a10000000L, 14 << 20));
  }
}
