package io.headwater.link.compression;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.headwater.link.Packet;
import io.headwater.link.Statement;
import java.util.List;

/** Compares packets by content, which the records' {@code equals} does not do for arrays. */
final class PacketAssertions {
  private PacketAssertions() {}

  static void assertEqualPackets(List<Packet> actual, List<Packet> expected) {
    assertEquals(expected.size(), actual.size());
    for (int index = 0; index < expected.size(); index++) {
      assertEqualPacket(actual.get(index), expected.get(index));
    }
  }

  private static void assertEqualPacket(Packet actual, Packet expected) {
    assertEquals(expected.partition(), actual.partition());
    assertEquals(expected.sessionId(), actual.sessionId());
    assertEquals(expected.offset(), actual.offset());
    assertArrayEquals(expected.control(), actual.control());
    assertEquals(expected.statements().size(), actual.statements().size());
    for (int index = 0; index < expected.statements().size(); index++) {
      assertEqualStatement(actual.statements().get(index), expected.statements().get(index));
    }
  }

  private static void assertEqualStatement(Statement actual, Statement expected) {
    assertEquals(expected.kind(), actual.kind());
    assertEquals(expected.key(), actual.key());
    assertEquals(expected.version(), actual.version());

    assertEquals(expected.baseVersion(), actual.baseVersion());
    assertEquals(expected.checksum(), actual.checksum());
    assertEquals(expected.transactional(), actual.transactional());
    assertArrayEquals(expected.payload(), actual.payload());
  }
}
