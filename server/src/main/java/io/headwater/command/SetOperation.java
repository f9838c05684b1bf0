package io.headwater.command;

import io.headwater.collection.CollectionBuilder;
import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import io.headwater.collection.IndexSet;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.SizeLimitException;
import io.headwater.collection.ValueType;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Union, intersection and difference of sets and sorted sets. */
enum SetOperation {
  UNION("union"),
  INTERSECTION("inter"),
  DIFFERENCE("diff");

  /** The heap that a member of a result needs beside its bytes. */
  static final int MEMBER_OVERHEAD_BYTES = 80;

  /** Reading this many entries of a paged collection in order costs as much as one search. */
  private static final int ENTRIES_PER_SEARCH = 8;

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
      IntFunction<CollectionView> inputs,
      Weighting weighting,
      DoubleBinaryOperator aggregate) {
    Map<Member, Double> result = new HashMap<>();
    long resultBytes = 0;
    for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
      CollectionView input = inputs.apply(inputIndex).getMemberIndex();
      Map<Member, Double> next = this == INTERSECTION ? new HashMap<>() : result;
      int[] indexes = this == UNION || inputIndex == 0 ? null : findMembers(input, result.keySet());
      for (int step = 0; step < (indexes == null ? input.getCount() : indexes.length); step++) {
        int index = indexes == null ? step : indexes[step];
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
        SizeLimitException.requireWorkingSetSize(resultBytes);
      }
      result = next;
    }
    return result.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey().bytes, entry.getValue()))
        .toList();
  }

  /**
   * Returns the ascending indexes of {@code members}, or null if reading all of {@code input} is
   * cheaper.
   */
  private static int @Nullable [] findMembers(CollectionView input, Set<Member> members) {
    return prefersSearches(input, members.size())
        ? members.stream()
            .mapToInt(member -> input.findMember(member.bytes))
            .filter(index -> index >= 0)
            .sorted()
            .toArray()
        : null;
  }

  /**
   * Returns whether searching {@code input} for {@code memberCount} members beats reading it whole.
   */
  private static boolean prefersSearches(CollectionView input, int memberCount) {
    return input.isPaged()
        && (memberCount < input.getCount() / ENTRIES_PER_SEARCH
            || input.getByteCount() > Records.MAX_PAYLOAD_BYTES);
  }

  /** Returns a temporary set, in time that is nearly linear in the total size of the inputs. */
  PackedCollection combineSets(List<Key> keys, Function<Key, CollectionView> inputs) {
    if (this == UNION) {
      return uniteSets(keys, inputs);
    }
    int firstIndex = this == INTERSECTION ? findSmallestInput(keys, inputs) : 0;
    PackedCollection first = inputs.apply(keys.get(firstIndex)).packEntries();
    var removedIndexes = new IndexSet();
    for (int index = 0; index < keys.size(); index++) {
      if (index != firstIndex && this == DIFFERENCE) {
        markCommonMembers(first, inputs.apply(keys.get(index)), removedIndexes);
      } else if (index != firstIndex) {
        first = intersectSets(first, inputs.apply(keys.get(index)));
      }
    }
    return new CollectionEdit(first, removedIndexes).createCollection();
  }

  private static int findSmallestInput(List<Key> keys, Function<Key, CollectionView> inputs) {
    int[] counts = keys.stream().mapToInt(key -> inputs.apply(key).getCount()).toArray();
    return IntStream.range(0, counts.length)
        .reduce((first, second) -> counts[second] < counts[first] ? second : first)
        .orElseThrow();
  }

  /**
   * Merges partial unions of similar size, so that a member is copied a logarithmic number of
   * times.
   */
  private static PackedCollection uniteSets(List<Key> keys, Function<Key, CollectionView> inputs) {
    Deque<PackedCollection> unions = new ArrayDeque<>();
    for (Key key : keys) {
      PackedCollection union = inputs.apply(key).packEntries();
      while (!unions.isEmpty() && unions.element().getByteCount() <= 2L * union.getByteCount()) {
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
    return result.copyRange(nextIndex, larger.getCount()).createCollection(Records.NO_EXPIRY);
  }

  private static PackedCollection intersectSets(PackedCollection first, CollectionView second) {
    var indexes = new IndexSet();
    markCommonMembers(first, second, indexes);
    return new CollectionEdit(first, indexes.computeComplement(first.getCount()))
        .createCollection();
  }

  /**
   * Sets the indexes in {@code first} of the common members, with one search per member of the
   * smaller set.
   */
  private static void markCommonMembers(
      PackedCollection first, CollectionView other, IndexSet indexes) {
    if (prefersSearches(other, first.getCount())) {
      IntStream.range(0, first.getCount())
          .filter(index -> other.findMember(first.getMember(index)) >= 0)
          .forEach(indexes::addIndex);
      return;
    }
    PackedCollection second = other.packEntries();
    boolean firstSmaller = first.getCount() < second.getCount();
    PackedCollection smaller = firstSmaller ? first : second;
    PackedCollection larger = firstSmaller ? second : first;
    WorkMeter.chargeWork((long) WorkMeter.MEMBER_UNITS * smaller.getCount());
    int nextIndex = 0;
    for (int index = 0; index < smaller.getCount(); index++) {
      int found = larger.searchMember(smaller.getMember(index), nextIndex);
      if (found >= 0) {
        indexes.addIndex(firstSmaller ? index : found);
      }
      nextIndex = Math.abs(found + 1);
    }
  }
}
