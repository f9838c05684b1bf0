package io.headwater.command;

import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.runtime.RequestBudget;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Union, intersection and difference of sets and sorted sets. */
enum SetOperation {
  UNION("union"),
  INTERSECTION("inter"),
  DIFFERENCE("diff");

  /** The heap that a member of a result needs beside its bytes. */
  static final int MEMBER_OVERHEAD_BYTES = 80;

  final String commandSuffix;

  /** A key of a hash map. It is comparable, so colliding hashes cost only logarithmic time. */
  private record Member(byte[] bytes) implements Comparable<Member> {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Member member && Arrays.equals(bytes, member.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public int compareTo(Member other) {
      return Arrays.compareUnsigned(bytes, other.bytes);
    }
  }

  /** Computes the score that input number {@code inputIndex} contributes. */
  @FunctionalInterface
  interface Weighting {
    double weightScore(int inputIndex, double score);
  }

  SetOperation(String commandSuffix) {
    this.commandSuffix = commandSuffix;
  }

  /**
   * Returns the result's members and scores. It holds one input at a time; a set's scores are 1.
   */
  List<Map.Entry<byte[], Double>> combineCollections(
      int inputCount,
      IntFunction<PackedCollection> inputs,
      Weighting weighting,
      DoubleBinaryOperator aggregate) {
    Map<Member, Double> result = new HashMap<>();
    long resultBytes = 0;
    for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
      PackedCollection input = inputs.apply(inputIndex);
      Map<Member, Double> next = this == INTERSECTION ? new HashMap<>() : result;
      for (int index = 0; index < input.getCount(); index++) {
        Member member = new Member(input.getMember(index));
        double score =
            weighting.weightScore(
                inputIndex, input.type == ValueType.SET ? 1 : input.getScore(index));
        Double previous = result.get(member);
        if (this == DIFFERENCE && inputIndex > 0) {
          next.remove(member);
        } else if (previous != null) {
          next.put(member, aggregate.applyAsDouble(previous, score));
        } else if (this == UNION || inputIndex == 0) {
          next.put(member, score);
          resultBytes += member.bytes.length + MEMBER_OVERHEAD_BYTES;
        }
        requireWorkingSetSize(resultBytes);
      }
      result = next;
    }
    return result.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey().bytes, entry.getValue()))
        .toList();
  }

  /** Returns a temporary set, in time that is nearly linear in the total size of the inputs. */
  PackedCollection combineSets(List<Key> keys, Function<Key, PackedCollection> inputs) {
    PackedCollection first = inputs.apply(keys.getFirst());
    List<Key> otherKeys = keys.subList(1, keys.size());
    if (this == UNION && !otherKeys.isEmpty()) {
      return uniteSets(first, otherKeys, inputs);
    }
    BitSet removedIndexes = new BitSet();
    for (Key key : otherKeys) {
      if (this == DIFFERENCE) {
        markCommonMembers(first, inputs.apply(key), removedIndexes);
      } else {
        first = intersectSets(first, inputs.apply(key));
      }
    }
    return CollectionBuilder.removeEntries(first, removedIndexes).createCollection();
  }

  /**
   * Merges partial unions of similar size, so that a member is copied a logarithmic number of
   * times.
   */
  private static PackedCollection uniteSets(
      PackedCollection first, List<Key> otherKeys, Function<Key, PackedCollection> inputs) {
    Deque<PackedCollection> unions = new ArrayDeque<>(List.of(first));
    for (Key key : otherKeys) {
      PackedCollection union = inputs.apply(key);
      while (!unions.isEmpty()
          && unions.element().getRecordBytes() <= 2L * union.getRecordBytes()) {
        union = mergeSets(unions.pop(), union);
      }
      unions.push(union);
    }
    return unions.stream().reduce(SetOperation::mergeSets).orElseThrow();
  }

  private static PackedCollection mergeSets(PackedCollection first, PackedCollection second) {
    PackedCollection larger = first.getCount() >= second.getCount() ? first : second;
    PackedCollection smaller = first.getCount() >= second.getCount() ? second : first;
    CollectionBuilder result = new CollectionBuilder(larger);
    int nextIndex = 0;
    for (int index = 0; index < smaller.getCount(); index++) {
      byte[] member = smaller.getMember(index);
      int found = larger.searchMember(member, nextIndex);
      result.copyRange(nextIndex, found >= 0 ? found : -found - 1).addMember(member);
      nextIndex = Math.abs(found + 1);
    }
    return result.copyRange(nextIndex, larger.getCount()).createCollection();
  }

  private static PackedCollection intersectSets(PackedCollection first, PackedCollection second) {
    BitSet indexes = new BitSet();
    markCommonMembers(first, second, indexes);
    indexes.flip(0, first.getCount());
    return CollectionBuilder.removeEntries(first, indexes).createCollection();
  }

  /**
   * Sets the indexes in {@code first} of the common members, with one search per member of the
   * smaller set.
   */
  private static void markCommonMembers(
      PackedCollection first, PackedCollection second, BitSet indexes) {
    boolean firstSmaller = first.getCount() < second.getCount();
    PackedCollection smaller = firstSmaller ? first : second;
    PackedCollection larger = firstSmaller ? second : first;
    WorkMeter.chargeWork((long) WorkMeter.MEMBER_UNITS * smaller.getCount());
    int nextIndex = 0;
    for (int index = 0; index < smaller.getCount(); index++) {
      int found = larger.searchMember(smaller.getMember(index), nextIndex);
      if (found >= 0) {
        indexes.set(firstSmaller ? index : found);
      }
      nextIndex = Math.abs(found + 1);
    }
  }

  /** Call this for each member that a command adds to its working set of {@code byteCount}. */
  static void requireWorkingSetSize(long byteCount) {
    if (byteCount > ReplyWriter.MAX_REPLY_BYTES) {
      throw CommandException.createSizeError("working set", byteCount, ReplyWriter.MAX_REPLY_BYTES);
    }
    RequestBudget.getCurrent().reserveWorkingSet(byteCount);
    WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS);
  }
}
