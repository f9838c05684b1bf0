package io.headwater.delta;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.delta.Reordering.Permutation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Reordering} that gives the members of a base the order that they have in a
 * target. Members match by content, whatever its order, and otherwise by key and similarity. A
 * wrong match only lengthens the delta.
 */
final class MemberMatcher {
  private static final int UNMATCHED = -1;

  /** Bounds the search for similar members, which is quadratic, per member of the target. */
  private static final int COMPARISONS_PER_NODE = 64;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final MemberTree base;
  private final MemberTree target;
  private final int[] baseHashes;
  private final int[] targetHashes;

  /** By base node: the old index of each member, or null if the order stays. */
  private final int[] @Nullable [] orders;

  private int remainingComparisons;
  private int startOffset = Integer.MAX_VALUE;
  private int endOffset;

  private MemberMatcher(MemberTree base, MemberTree target) {
    this.base = base;
    this.target = target;
    baseHashes = computeContentHashes(base);
    targetHashes = computeContentHashes(target);
    orders = new int[base.getNodeCount()][];
    remainingComparisons = COMPARISONS_PER_NODE * target.getNodeCount();
  }

  static Reordering findReordering(MemberTree base, MemberTree target) {
    MemberMatcher matcher = new MemberMatcher(base, target);
    matcher.matchChildren(MemberTree.ROOT, MemberTree.ROOT);
    List<Permutation> permutations = new ArrayList<>();
    int skippedCount = 0;
    for (int node = 0; node < base.getNodeCount(); node++) {
      int[] order = matcher.orders[node];
      if (order != null) {
        permutations.add(Permutation.encodeOrder(skippedCount, order));
        skippedCount = 0;
      } else if (base.isContainer(node)) {
        skippedCount++;
      }
    }
    int startBlock = matcher.startOffset / Reordering.BLOCK_BYTES;
    int endBlock = Math.ceilDiv(matcher.endOffset, Reordering.BLOCK_BYTES);
    return permutations.isEmpty()
        ? Reordering.NONE
        : new Reordering(startBlock, endBlock - startBlock, permutations);
  }

  private static int[] computeContentHashes(MemberTree tree) {
    int[] hashes = new int[tree.getNodeCount()];
    for (int node = hashes.length - 1; node >= 0; node--) {
      int start = tree.getStart(node);
      int end = tree.isLeaf(node) ? tree.getEnd(node) : tree.getKeyEnd(node);
      long sum = HASHER.hashBytesToLong(tree.bytes, start, end - start);
      for (int child = node + 1;
          child < tree.getSubtreeEnd(node);
          child = tree.getSubtreeEnd(child)) {
        sum += hashes[child];
      }
      hashes[node] = Bytes.computeHash(sum);
    }
    return hashes;
  }

  private void matchChildren(int baseNode, int targetNode) {
    if (base.isLeaf(baseNode)
        || hasEqualBytes(baseNode, base.getEnd(baseNode), targetNode, target.getEnd(targetNode))) {
      return;
    }
    int[] baseChildren = base.listChildren(baseNode);
    int[] targetChildren = target.listChildren(targetNode);
    if (baseChildren.length > Reordering.MAX_MEMBER_COUNT) {
      return;
    }
    boolean[] isMatched = new boolean[baseChildren.length];
    int[] matches = matchEqualChildren(baseChildren, targetChildren, isMatched);
    for (int index = 0; index < matches.length; index++) {
      if (matches[index] == UNMATCHED) {
        matches[index] = findSimilarChild(baseChildren, isMatched, targetChildren[index]);
      }
      if (matches[index] != UNMATCHED) {
        isMatched[matches[index]] = true;
        matchChildren(baseChildren[matches[index]], targetChildren[index]);
      }
    }
    int[] order = computeOrder(matches, isMatched);
    if (order != null) {
      orders[baseNode] = order;
      startOffset = Math.min(startOffset, base.getStart(baseChildren[0]));
      endOffset = Math.max(endOffset, base.getEnd(baseNode));
    }
  }

  /** Members that the target lacks keep their index. Returns null if all members do. */
  private static int @Nullable [] computeOrder(int[] matches, boolean[] isMatched) {
    int[] order = new int[isMatched.length];
    boolean isChanged = false;
    int next = 0;
    for (int index = 0; index < order.length; index++) {
      while (isMatched[index] && matches[next] == UNMATCHED) {
        next++;
      }
      order[index] = isMatched[index] ? matches[next++] : index;
      isChanged |= order[index] != index;
    }
    return isChanged ? order : null;
  }

  /** Returns, for each target child, the index of a base child with the same content. */
  private int[] matchEqualChildren(int[] baseChildren, int[] targetChildren, boolean[] isMatched) {
    // The first elements link the children of one bucket, and the others are the buckets' heads.
    int bucketMask = 2 * Integer.highestOneBit(baseChildren.length) - 1;
    int[] links = new int[baseChildren.length + bucketMask + 1];
    Arrays.fill(links, UNMATCHED);
    int[] matches = new int[targetChildren.length];
    Arrays.fill(matches, UNMATCHED);
    for (int index = baseChildren.length - 1; index >= 0; index--) {
      int hash = baseHashes[baseChildren[index]];
      // Among equal elements, such as the zeros of an array, each prefers its own index.
      isMatched[index] = index < matches.length && hash == targetHashes[targetChildren[index]];
      if (isMatched[index]) {
        matches[index] = index;
      } else {
        int head = baseChildren.length + (hash & bucketMask);
        links[index] = links[head];
        links[head] = index;
      }
    }
    for (int index = 0; index < matches.length; index++) {
      int hash = targetHashes[targetChildren[index]];
      int previous = baseChildren.length + (hash & bucketMask);
      while (matches[index] == UNMATCHED && links[previous] != UNMATCHED) {
        int candidate = links[previous];
        if (baseHashes[baseChildren[candidate]] == hash) {
          matches[index] = candidate;
          isMatched[candidate] = true;
          links[previous] = links[candidate];
        }
        previous = candidate;
      }
    }
    return matches;
  }

  /**
   * Returns the index of the unmatched base child with the key of {@code targetNode}. Where keys
   * repeat, as in arrays, it is the one that shares the most children, and at least half of them.
   */
  private int findSimilarChild(int[] baseChildren, boolean[] isMatched, int targetNode) {
    IntArrayList candidates = new IntArrayList();
    int equalKeyCount = 0;
    for (int index = 0; index < baseChildren.length && --remainingComparisons > 0; index++) {
      int baseNode = baseChildren[index];
      if (hasEqualBytes(
          baseNode, base.getKeyEnd(baseNode), targetNode, target.getKeyEnd(targetNode))) {
        equalKeyCount++;
        if (!isMatched[index]) {
          candidates.add(index);
        }
      }
    }
    if (equalKeyCount == 1 && candidates.size() == 1) {
      return candidates.getInt(0);
    }
    int[] targetChildren = target.listChildren(targetNode);
    int best = UNMATCHED;
    int bestCount = Math.max(0, (targetChildren.length - 1) / 2);
    for (int index : candidates) {
      int sharedCount = countSharedChildren(baseChildren[index], targetChildren);
      if (sharedCount > bestCount) {
        best = index;
        bestCount = sharedCount;
      }
    }
    return best;
  }

  private int countSharedChildren(int baseNode, int[] targetChildren) {
    int sharedCount = 0;
    for (int child = baseNode + 1;
        child < base.getSubtreeEnd(baseNode) && remainingComparisons > 0;
        child = base.getSubtreeEnd(child)) {
      remainingComparisons -= 1 + targetChildren.length;
      for (int targetChild : targetChildren) {
        sharedCount += baseHashes[child] == targetHashes[targetChild] ? 1 : 0;
      }
    }
    return sharedCount;
  }

  private boolean hasEqualBytes(int baseNode, int baseEnd, int targetNode, int targetEnd) {
    return Arrays.equals(
        base.bytes,
        base.getStart(baseNode),
        baseEnd,
        target.bytes,
        target.getStart(targetNode),
        targetEnd);
  }
}
