package io.headwater.storage;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An immutable sorted map of byte strings. It is a treap whose versions share nodes. */
public final class PersistentMap {
  public static final PersistentMap EMPTY = new PersistentMap(null, 0);

  /** The heap that a node, its row and the headers of their arrays take. */
  private static final int ROW_OVERHEAD_BYTES = 112;

  /** {@code byteCount} is the heap size of the subtree. */
  private record Node(
      Row row, int priority, @Nullable Node left, @Nullable Node right, long byteCount) {
    Node replaceChildren(@Nullable Node nextLeft, @Nullable Node nextRight) {
      long rowBytes = byteCount - countBytes(left) - countBytes(right);
      long nextByteCount = rowBytes + countBytes(nextLeft) + countBytes(nextRight);
      return new Node(row, priority, nextLeft, nextRight, nextByteCount);
    }

    boolean isBelow(byte[] key) {
      return Arrays.compareUnsigned(row.key(), key) < 0;
    }
  }

  private final @Nullable Node root;

  /** Seeds the next priority, which therefore does not depend on a user's key. */
  private final int putCount;

  private PersistentMap(@Nullable Node root, int putCount) {
    this.putCount = putCount;
    this.root = root;
  }

  public byte @Nullable [] getValue(byte[] key) {
    Row row = findFirstRow(key);
    return row != null && Arrays.equals(row.key(), key) ? row.value() : null;
  }

  public PersistentMap putRow(byte[] key, byte[] value) {
    int priority = HashCommon.murmurHash3(putCount);
    long rowBytes = (long) ROW_OVERHEAD_BYTES + key.length + value.length;
    return new PersistentMap(
        insertNode(root, new Node(new Row(key, value), priority, null, null, rowBytes)),
        putCount + 1);
  }

  public PersistentMap deleteRow(byte[] key) {
    return deleteRange(key, RowKeys.getSuccessor(key));
  }

  public PersistentMap deleteRange(byte[] startKey, byte[] endKey) {
    return new PersistentMap(
        joinNodes(keepBelow(root, startKey), keepFrom(root, endKey)), putCount);
  }

  /** See {@link EngineView#openCursor}. */
  public EngineView.Cursor openCursor(byte[] startKey, byte[] endKey) {
    return new RowCursor() {
      private final Deque<Node> ancestors = new ArrayDeque<>();
      private @Nullable Node subtree = root;

      @Override
      @Nullable Row readNextRow() {
        while (subtree != null) {
          if (subtree.isBelow(startKey)) {
            subtree = subtree.right;
          } else {
            ancestors.push(subtree);
            subtree = subtree.left;
          }
        }
        Node node = ancestors.poll();
        subtree = node == null ? null : node.right;
        return node != null && node.isBelow(endKey) ? node.row : null;
      }
    };
  }

  /** Returns the first row at or above {@code startKey}. */
  @Nullable Row findFirstRow(byte[] startKey) {
    Row firstRow = null;
    for (Node node = root; node != null; ) {
      if (node.isBelow(startKey)) {
        node = node.right;
      } else {
        firstRow = node.row;
        node = node.left;
      }
    }
    return firstRow;
  }

  /** Visits all rows in key order. */
  void visitRows(Consumer<Row> visitor) {
    visitSubtree(root, visitor);
  }

  long getHeapBytes() {
    return countBytes(root);
  }

  private static long countBytes(@Nullable Node node) {
    return node == null ? 0 : node.byteCount;
  }

  private static void visitSubtree(@Nullable Node node, Consumer<Row> visitor) {
    if (node != null) {
      visitSubtree(node.left, visitor);
      visitor.accept(node.row);
      visitSubtree(node.right, visitor);
    }
  }

  private static Node insertNode(@Nullable Node node, Node leaf) {
    if (node == null) {
      return leaf;
    }
    byte[] key = leaf.row.key();
    if (leaf.priority > node.priority) {
      return leaf.replaceChildren(keepBelow(node, key), keepFrom(node, RowKeys.getSuccessor(key)));
    }
    int order = Arrays.compareUnsigned(key, node.row.key());
    if (order == 0) {
      return new Node(leaf.row, node.priority, null, null, leaf.byteCount)
          .replaceChildren(node.left, node.right);
    }
    return order < 0
        ? node.replaceChildren(insertNode(node.left, leaf), node.right)
        : node.replaceChildren(node.left, insertNode(node.right, leaf));
  }

  private static @Nullable Node keepBelow(@Nullable Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    return node.isBelow(key)
        ? node.replaceChildren(node.left, keepBelow(node.right, key))
        : keepBelow(node.left, key);
  }

  private static @Nullable Node keepFrom(@Nullable Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    return node.isBelow(key)
        ? keepFrom(node.right, key)
        : node.replaceChildren(keepFrom(node.left, key), node.right);
  }

  private static @Nullable Node joinNodes(@Nullable Node low, @Nullable Node high) {
    if (low == null || high == null) {
      return low == null ? high : low;
    }
    return low.priority > high.priority
        ? low.replaceChildren(low.left, joinNodes(low.right, high))
        : high.replaceChildren(joinNodes(low, high.left), high.right);
  }
}
