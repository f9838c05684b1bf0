package io.headwater.simulation;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.storage.EngineView;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** An immutable sorted map of byte strings: a treap whose priorities are key hashes. */
final class PersistentMap {
  static final PersistentMap EMPTY = new PersistentMap(null);

  private record Node(byte[] key, byte[] value, long priority, Node left, Node right) {
    Node replaceChildren(Node nextLeft, Node nextRight) {
      return new Node(key, value, priority, nextLeft, nextRight);
    }
  }

  private final Node root;

  private PersistentMap(Node root) {
    this.root = root;
  }

  byte[] getValue(byte[] key) {
    Node node = root;
    while (node != null) {
      int order = Arrays.compareUnsigned(key, node.key);
      if (order == 0) {
        return node.value;
      }
      node = order < 0 ? node.left : node.right;
    }
    return null;
  }

  PersistentMap putRow(byte[] key, byte[] value) {
    long priority = Hashing.xxh3_64().hashBytesToLong(key);
    return new PersistentMap(insertNode(root, new Node(key, value, priority, null, null)));
  }

  PersistentMap deleteRow(byte[] key) {
    return deleteRange(key, Arrays.copyOf(key, key.length + 1));
  }

  PersistentMap deleteRange(byte[] startKey, byte[] endKey) {
    return new PersistentMap(joinNodes(keepBelow(root, startKey), keepFrom(root, endKey)));
  }

  EngineView.Cursor openCursor(byte[] startKey, byte[] endKey) {
    return new EngineView.Cursor() {
      private final Deque<Node> ancestors = new ArrayDeque<>();
      private Node subtree = root;
      private Node current;

      @Override
      public boolean advanceRow() {
        while (subtree != null) {
          if (Arrays.compareUnsigned(subtree.key, startKey) < 0) {
            subtree = subtree.right;
          } else {
            ancestors.push(subtree);
            subtree = subtree.left;
          }
        }
        current = ancestors.poll();
        if (current == null) {
          return false;
        }
        subtree = current.right;
        return Arrays.compareUnsigned(current.key, endKey) < 0;
      }

      @Override
      public byte[] getKey() {
        return current.key;
      }

      @Override
      public byte[] getValue() {
        return current.value;
      }

      @Override
      public void close() {}
    };
  }

  private static Node insertNode(Node node, Node inserted) {
    if (node == null || inserted.priority > node.priority) {
      return inserted.replaceChildren(keepBelow(node, inserted.key), keepFrom(node, inserted.key));
    }
    int order = Arrays.compareUnsigned(inserted.key, node.key);
    if (order == 0) {
      return inserted.replaceChildren(node.left, node.right);
    }
    return order < 0
        ? node.replaceChildren(insertNode(node.left, inserted), node.right)
        : node.replaceChildren(node.left, insertNode(node.right, inserted));
  }

  private static Node keepBelow(Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    return Arrays.compareUnsigned(node.key, key) < 0
        ? node.replaceChildren(node.left, keepBelow(node.right, key))
        : keepBelow(node.left, key);
  }

  private static Node keepFrom(Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    return Arrays.compareUnsigned(node.key, key) >= 0
        ? node.replaceChildren(keepFrom(node.left, key), node.right)
        : keepFrom(node.right, key);
  }

  private static Node joinNodes(Node low, Node high) {
    if (low == null || high == null) {
      return low == null ? high : low;
    }
    return low.priority > high.priority
        ? low.replaceChildren(low.left, joinNodes(low.right, high))
        : high.replaceChildren(joinNodes(low, high.left), high.right);
  }
}
