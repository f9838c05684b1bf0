package io.headwater.delta;

import java.util.Arrays;

/**
 * The nested members of a serialized value: entries of maps, elements of arrays, or lines. Nodes
 * are numbered in preorder, and node 0 is the whole record. Children are disjoint ranges within
 * their parent, in ascending order.
 */
final class MemberTree {
  static final int ROOT = 0;
  static final int MAX_DEPTH = 32;

  // The fields of a node.
  private static final int START = 0;
  private static final int KEY_END = 1;
  private static final int END = 2;
  private static final int SUBTREE_END = 3;
  private static final int FIELD_COUNT = 4;

  final byte[] bytes;

  private int[] fields;
  private int nodeCount;

  MemberTree(byte[] bytes) {
    this.bytes = bytes;
    fields = new int[FIELD_COUNT * (4 + bytes.length / 12)];
  }

  /** Adds a node without a key, whose descendants are the nodes added until {@link #closeNode}. */
  int openNode(int start) {
    if (FIELD_COUNT * nodeCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fields.length);
    }
    fields[FIELD_COUNT * nodeCount + START] = start;
    setKeyEnd(nodeCount, start);
    return nodeCount++;
  }

  void setKeyEnd(int node, int keyEnd) {
    fields[FIELD_COUNT * node + KEY_END] = keyEnd;
  }

  void closeNode(int node, int end) {
    fields[FIELD_COUNT * node + END] = end;
    fields[FIELD_COUNT * node + SUBTREE_END] = nodeCount;
  }

  /** Removes the descendants of {@code node}, which is open. */
  void removeDescendants(int node) {
    nodeCount = node + 1;
  }

  int getNodeCount() {
    return nodeCount;
  }

  int getStart(int node) {
    return fields[FIELD_COUNT * node + START];
  }

  int getKeyEnd(int node) {
    return fields[FIELD_COUNT * node + KEY_END];
  }

  int getEnd(int node) {
    return fields[FIELD_COUNT * node + END];
  }

  /** Returns the first node after the descendants of {@code node}. */
  int getSubtreeEnd(int node) {
    return fields[FIELD_COUNT * node + SUBTREE_END];
  }

  boolean isLeaf(int node) {
    return getSubtreeEnd(node) == node + 1;
  }

  /** Returns whether {@code node} has at least two children. */
  boolean isContainer(int node) {
    return !isLeaf(node) && getSubtreeEnd(node + 1) < getSubtreeEnd(node);
  }

  int[] listChildren(int node) {
    int count = 0;
    for (int child = node + 1; child < getSubtreeEnd(node); child = getSubtreeEnd(child)) {
      count++;
    }
    int[] children = new int[count];
    for (int index = 0; index < count; index++) {
      children[index] = index == 0 ? node + 1 : getSubtreeEnd(children[index - 1]);
    }
    return children;
  }
}
