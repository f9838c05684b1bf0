package io.headwater.client;

import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The nodes that serve each slot, leader first. A slot without known nodes has an empty list. */
final class SlotMap {
  static final int SLOT_COUNT = 16384;

  private final List<List<InetSocketAddress>> nodesBySlot =
      new ArrayList<>(Collections.nCopies(SLOT_COUNT, List.of()));

  /**
   * Returns the CRC-16/XMODEM of the key's hash tag, or of the whole key, modulo 16384. The server
   * has its own implementation, so that the tools check it.
   */
  static int computeSlot(byte[] key) {
    int open = findByte(key, '{', 0);
    int close = findByte(key, '}', open + 1);
    byte[] tag =
        close < key.length && close > open + 1 ? Arrays.copyOfRange(key, open + 1, close) : key;
    int crc = 0;
    for (byte value : tag) {
      int bits = ((crc >>> 8) ^ value) & 0xFF;
      bits ^= bits >>> 4;
      crc = (crc << 8) ^ (bits << 12) ^ (bits << 5) ^ bits;
    }
    return crc & (SLOT_COUNT - 1);
  }

  List<InetSocketAddress> getNodes(int slot) {
    return nodesBySlot.get(slot);
  }

  List<InetSocketAddress> listLeaders() {
    return nodesBySlot.stream()
        .filter(nodes -> !nodes.isEmpty())
        .map(List::getFirst)
        .distinct()
        .toList();
  }

  /** Applies a reply to {@code CLUSTER SLOTS}. Slots that it omits keep their nodes. */
  void applyRanges(List<?> ranges, InetSocketAddress sender) {
    for (Object element : ranges) {
      List<?> range = (List<?>) element;
      List<InetSocketAddress> nodes = new ArrayList<>();
      for (Object node : range.subList(2, range.size())) {
        List<?> fields = (List<?>) node;
        String host =
            fields.get(0) instanceof byte[] bytes ? new String(bytes, StandardCharsets.UTF_8) : "";
        nodes.add(createAddress(host, getInteger(fields, 1), sender));
      }
      Collections.fill(nodesBySlot.subList(getInteger(range, 0), getInteger(range, 1) + 1), nodes);
    }
  }

  /** Applies the error {@code MOVED slot host:port}. */
  void applyRedirection(String error, InetSocketAddress sender) {
    int slotStart = error.indexOf(' ') + 1;
    int hostStart = error.indexOf(' ', slotStart) + 1;
    int portStart = error.lastIndexOf(':') + 1;
    InetSocketAddress leader =
        createAddress(
            error.substring(hostStart, portStart - 1),
            Integer.parseInt(error.substring(portStart)),
            sender);
    nodesBySlot.set(Integer.parseInt(error.substring(slotStart, hostStart - 1)), List.of(leader));
  }

  /** An empty {@code host} means the host of {@code sender}. */
  private static InetSocketAddress createAddress(String host, int port, InetSocketAddress sender) {
    return new InetSocketAddress(host.isEmpty() ? sender.getHostString() : host, port);
  }

  private static int getInteger(List<?> elements, int index) {
    if (elements.get(index) instanceof Long number) {
      return number.intValue();
    }
    throw new IllegalArgumentException("expected an integer at index " + index + " of " + elements);
  }

  private static int findByte(byte[] bytes, char expected, int start) {
    int index = start;
    while (index < bytes.length && bytes[index] != expected) {
      index++;
    }
    return index;
  }
}
