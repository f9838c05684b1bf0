package io.headwater.delta;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * New orders for the members of some containers of a base, as {@link MemberParser} finds them. The
 * bytes between members stay, so the length of the base does not change.
 *
 * <pre>
 * varint   startBlock
 * varint   blockCount
 * varint   number of permutations; for each: varint skippedCount, varint number of steps, varint steps
 * </pre>
 *
 * @param startBlock with {@code blockCount}, a range of blocks outside which no byte moves. It lets
 *     {@link Patches} compose a delta without its base.
 * @param permutations in the preorder of their containers
 */
public record Reordering(int startBlock, int blockCount, List<Permutation> permutations) {
  static final int BLOCK_BYTES = 128;

  /** The limit on the length of a base, and so on each number of a reordering. */
  public static final int MAX_BASE_BYTES = Records.MIN_LARGE_BYTES;

  /** Bounds the time for a permutation, which is quadratic with a small factor. */
  public static final int MAX_MEMBER_COUNT = 4096;

  public static final Reordering NONE = new Reordering(0, 0, List.of());

  /**
   * The order of one container's members.
   *
   * @param skippedCount the containers between that of the previous permutation and this one
   * @param steps one for each member but the last: how many of the remaining members a cyclic
   *     cursor passes before it takes the next. Runs in their old order and rotations consist of
   *     zeros.
   */
  public record Permutation(int skippedCount, int[] steps) {
    /** {@code order} has the old index of each member. */
    static Permutation encodeOrder(int skippedCount, int[] order) {
      IntArrayList remaining = listIndexes(order.length);
      int[] steps = new int[order.length - 1];
      int cursor = 0;
      for (int index = 0; index < steps.length; index++) {
        int position = Arrays.binarySearch(remaining.elements(), 0, remaining.size(), order[index]);
        steps[index] = Math.floorMod(position - cursor, remaining.size());
        remaining.removeInt(position);
        cursor = position;
      }
      return new Permutation(skippedCount, steps);
    }

    int[] decodeOrder() {
      int[] order = new int[steps.length + 1];
      IntArrayList remaining = listIndexes(order.length);
      int cursor = 0;
      for (int index = 0; index < order.length; index++) {
        cursor = index < steps.length ? (cursor + steps[index]) % remaining.size() : 0;
        order[index] = remaining.removeInt(cursor);
      }
      return order;
    }

    private static IntArrayList listIndexes(int count) {
      int[] indexes = new int[count];
      Arrays.setAll(indexes, index -> index);
      return IntArrayList.wrap(indexes);
    }
  }

  static Reordering readFrom(ByteReader reader) {
    int startBlock = readNumber(reader, MAX_BASE_BYTES);
    int blockCount = readNumber(reader, MAX_BASE_BYTES);
    List<Permutation> permutations = new ArrayList<>();
    for (int count = readNumber(reader, MAX_BASE_BYTES); count > 0; count--) {
      int skippedCount = readNumber(reader, MAX_BASE_BYTES);
      int[] steps = new int[readNumber(reader, MAX_MEMBER_COUNT)];
      for (int index = 0; index < steps.length; index++) {
        steps[index] = readNumber(reader, steps.length - index);
      }
      permutations.add(new Permutation(skippedCount, steps));
    }
    return new Reordering(startBlock, blockCount, permutations);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(startBlock).writeVarint(blockCount).writeVarint(permutations.size());
    for (Permutation permutation : permutations) {
      writer.writeVarint(permutation.skippedCount).writeVarint(permutation.steps.length);
      for (int step : permutation.steps) {
        writer.writeVarint(step);
      }
    }
  }

  int getStartOffset() {
    return startBlock * BLOCK_BYTES;
  }

  int getEndOffset() {
    return (startBlock + blockCount) * BLOCK_BYTES;
  }

  /** Returns {@code base} in the new order, or throws {@link MalformedDataException}. */
  byte[] reorderMembers(byte[] base) {
    if (permutations.isEmpty()) {
      return base;
    }
    if (base.length > MAX_BASE_BYTES) {
      throw new MalformedDataException(
          "delta reorders baseLength=%d; the limit is %d".formatted(base.length, MAX_BASE_BYTES));
    }
    return reorderMembers(MemberParser.parseRecord(base));
  }

  byte[] reorderMembers(MemberTree base) {
    int[] @Nullable [] orders = new int[base.getNodeCount()][];
    int node = -1;
    for (Permutation permutation : permutations) {
      int count = 0;
      while (count <= permutation.skippedCount && ++node < orders.length) {
        count += base.isContainer(node) ? 1 : 0;
      }
      if (node == orders.length || base.listChildren(node).length != permutation.steps.length + 1) {
        throw new MalformedDataException(
            "delta reorders memberCount=%d, which its container in the base does not have"
                .formatted(permutation.steps.length + 1));
      }
      orders[node] = permutation.decodeOrder();
    }
    ByteWriter output = new ByteWriter(base.bytes.length);
    writeNode(base, MemberTree.ROOT, orders, output);
    byte[] result = output.getBuffer();
    int start = Math.min(getStartOffset(), result.length);
    int end = Math.min(getEndOffset(), result.length);
    if (!Arrays.equals(base.bytes, 0, start, result, 0, start)
        || !Arrays.equals(base.bytes, end, result.length, result, end, result.length)) {
      throw new MalformedDataException(
          "delta reorders bytes outside its range from start=%d to end=%d".formatted(start, end));
    }
    return result;
  }

  private static void writeNode(
      MemberTree base, int node, int[] @Nullable [] orders, ByteWriter output) {
    int offset = base.getStart(node);
    int firstReordered = node;
    while (firstReordered < base.getSubtreeEnd(node) && orders[firstReordered] == null) {
      firstReordered++;
    }
    if (firstReordered < base.getSubtreeEnd(node)) {
      int[] children = base.listChildren(node);
      int[] order = orders[node];
      for (int index = 0; index < children.length; index++) {
        output.writeBytes(base.bytes, offset, base.getStart(children[index]) - offset);
        writeNode(base, children[order == null ? index : order[index]], orders, output);
        offset = base.getEnd(children[index]);
      }
    }
    output.writeBytes(base.bytes, offset, base.getEnd(node) - offset);
  }

  private static int readNumber(ByteReader reader, int max) {
    int number = reader.readVarintAsInt();
    if (number > max) {
      throw new MalformedDataException(
          "delta has a reordering with number=%d; the limit is %d".formatted(number, max));
    }
    return number;
  }
}
