package io.headwater.storage;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An immutable sorted map of byte strings. It is a treap whose versions share nodes. */
public final class PersistentMap {
  public static final PersistentMap EMPTY = new PersistentMap(null, 0, 0);

  /** The heap that a node and the headers of its arrays take. */
  private static final int ROW_OVERHEAD_BYTES = 96;

  /** A search reads only the nodes on its path and their keys, each of which is a cache miss. */
  private record Node(
      byte[] key, byte[] value, int priority, @Nullable Node left, @Nullable Node right) {
    Node replaceChildren(@Nullable Node nextLeft, @Nullable Node nextRight) {
      return new Node(key, value, priority, nextLeft, nextRight);
    }

    boolean isBelow(byte[] otherKey) {
      return Arrays.compareUnsigned(key, otherKey) < 0;
    }

    long getRowBytes() {
      return (long) ROW_OVERHEAD_BYTES + key.length + value.length;
    }
  }

  private final @Nullable Node root;

  /** Seeds the next priority, which therefore does not depend on a user's key. */
  private final int putCount;

  private final long heapBytes;

  private PersistentMap(@Nullable Node root, int putCount, long heapBytes) {
    this.putCount = putCount;
    this.root = root;
    this.heapBytes = heapBytes;
  }

  public byte @Nullable [] getValue(byte[] key) {
    Node node = findNode(key);
    return node == null ? null : node.value;
  }

  public PersistentMap putRow(byte[] key, byte[] value) {
    Node replaced = findNode(key);
    var leaf = new Node(key, value, HashCommon.murmurHash3(putCount), null, null);
    return new PersistentMap(
        insertNode(replaced == null ? root : removeNode(root, key), leaf),
        putCount + 1,
        heapBytes + leaf.getRowBytes() - (replaced == null ? 0 : replaced.getRowBytes()));
  }

  public PersistentMap deleteRow(byte[] key) {
    Node node = findNode(key);
    return node == null
        ? this
        : new PersistentMap(removeNode(root, key), putCount, heapBytes - node.getRowBytes());
  }

  /** Takes time by the number of deleted rows. */
  public PersistentMap deleteRange(byte[] startKey, byte[] endKey) {
    long deletedBytes = countBytes(root, startKey, endKey);
    return deletedBytes == 0
        ? this
        : new PersistentMap(
            joinNodes(keepBelow(root, startKey), keepFrom(root, endKey)),
            putCount,
            heapBytes - deletedBytes);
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
        return node != null && node.isBelow(endKey) ? new Row(node.key, node.value) : null;
      }
    };
  }

  /** Returns the first row at or above {@code startKey}. */
  @Nullable Row findFirstRow(byte[] startKey) {
    Node first = null;
    for (Node node = root; node != null; ) {
      if (node.isBelow(startKey)) {
        node = node.right;
      } else {
        first = node;
        node = node.left;
      }
    }
    return first == null ? null : new Row(first.key, first.value);
  }

  /** Visits all rows in key order. */
  void visitRows(Consumer<Row> visitor) {
    visitSubtree(root, visitor);
  }

  long getHeapBytes() {
    return heapBytes;
  }

  private @Nullable Node findNode(byte[] key) {
    for (Node node = root; node != null; ) {
      int order = Arrays.compareUnsigned(key, node.key);
      if (order == 0) {
        return node;
      }
      node = order < 0 ? node.left : node.right;
    }
    return null;
  }

  private static long countBytes(@Nullable Node node, byte[] startKey, byte[] endKey) {
    if (node == null) {
      return 0;
    }
    boolean belowRange = node.isBelow(startKey);
    boolean aboveRange = !node.isBelow(endKey);
    return (belowRange ? 0 : countBytes(node.left, startKey, endKey))
        + (belowRange || aboveRange ? 0 : node.getRowBytes())
        + (aboveRange ? 0 : countBytes(node.right, startKey, endKey));
  }

  private static void visitSubtree(@Nullable Node node, Consumer<Row> visitor) {
    if (node != null) {
      visitSubtree(node.left, visitor);
      visitor.accept(new Row(node.key, node.value));
      visitSubtree(node.right, visitor);
    }
  }

  /** The subtree of {@code node} must lack the key of {@code leaf}. */
  private static Node insertNode(@Nullable Node node, Node leaf) {
    if (node == null) {
      return leaf;
    }
    if (leaf.priority > node.priority) {
      return leaf.replaceChildren(keepBelow(node, leaf.key), keepFrom(node, leaf.key));
    }
    return node.isBelow(leaf.key)
        ? node.replaceChildren(node.left, insertNode(node.right, leaf))
        : node.replaceChildren(insertNode(node.left, leaf), node.right);
  }

  private static @Nullable Node removeNode(@Nullable Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    int order = Arrays.compareUnsigned(key, node.key);
    if (order == 0) {
      return joinNodes(node.left, node.right);
    }
    return order < 0
        ? node.replaceChildren(removeNode(node.left, key), node.right)
        : node.replaceChildren(node.left, removeNode(node.right, key));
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
