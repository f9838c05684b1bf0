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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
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

  /** The working set that the paged inputs of one range of member hashes need, on average. */
  private static final int RANGE_BYTES = 4 << 20;

  private static final long HASH_LIMIT = 1L << Integer.SIZE;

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

  /** Only a union keeps members that the first input lacks. */
  private long countRanges(int inputCount, IntFunction<CollectionView> inputs) {
    long byteCount =
        IntStream.range(0, this == UNION ? inputCount : 1)
            .mapToObj(inputs)
            .filter(CollectionView::isPaged)
            .mapToLong(
                input -> input.getByteCount() + (long) MEMBER_OVERHEAD_BYTES * input.getCount())
            .sum();
    return 1 + byteCount / RANGE_BYTES;
  }

  /**
   * Passes the result's members and scores to {@code output}, one range of their hashes at a time,
   * so that paged inputs may have any size. It holds one input at a time; a set's scores are 1.
   */
  void combineCollections(
      int inputCount,
      IntFunction<CollectionView> inputs,
      Weighting weighting,
      DoubleBinaryOperator aggregate,
      Consumer<List<Map.Entry<byte[], Double>>> output) {
    long hashCount = Math.ceilDiv(HASH_LIMIT, countRanges(inputCount, inputs));
    for (long start = 0; start < HASH_LIMIT; start += hashCount) {
      var range = new HashRange(start, Math.min(HASH_LIMIT, start + hashCount));
      output.accept(combineRange(inputCount, inputs, weighting, aggregate, range));
    }
  }

  /** The member hashes from {@code start} to {@code end}, exclusive. */
  private record HashRange(long start, long end) {
    boolean isComplete() {
      return end - start == HASH_LIMIT;
    }

    /** Returns indexes of {@code input} that include those of this range. */
    IndexRange findIndexes(CollectionView input) {
      return input.isPaged() && !isComplete()
          ? new IndexRange(input.countBeforeCursor(start), input.countBeforeCursor(end))
          : new IndexRange(0, input.getCount());
    }

    boolean containsMember(byte[] member) {
      long hash = isComplete() ? 0 : CollectionView.computeCursor(member);
      return hash >= start && hash < end;
    }
  }

  private List<Map.Entry<byte[], Double>> combineRange(
      int inputCount,
      IntFunction<CollectionView> inputs,
      Weighting weighting,
      DoubleBinaryOperator aggregate,
      HashRange range) {
    Map<Member, Double> result = new HashMap<>();
    long resultBytes = 0;
    for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
      CollectionView input = inputs.apply(inputIndex).getMemberIndex();
      IndexRange candidates = range.findIndexes(input);
      Map<Member, Double> next = this == INTERSECTION ? new HashMap<>() : result;
      int[] indexes =
          this == UNION
                  || inputIndex == 0
                  || !input.isPaged()
                  || result.size() >= candidates.getLength() / ENTRIES_PER_SEARCH
              ? null
              : findMembers(input, result.keySet());
      for (int step = 0;
          step < (indexes == null ? candidates.getLength() : indexes.length);
          step++) {
        int index = indexes == null ? candidates.start() + step : indexes[step];
        Member member = new Member(input.getMember(index));
        double score =
            weighting.weightScore(
                inputIndex, input.type == ValueType.SET ? 1 : input.getScore(index));
        Double previous = result.get(member);
        if (this == DIFFERENCE && inputIndex > 0) {
          next.remove(member);
        } else if (previous != null) {
          next.put(member, aggregate.applyAsDouble(previous, score));
        } else if ((this == UNION || inputIndex == 0) && range.containsMember(member.bytes)) {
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

  /** Returns the ascending indexes of {@code members}. */
  private static int[] findMembers(CollectionView input, Set<Member> members) {
    return members.stream()
        .mapToInt(member -> input.findMember(member.bytes))
        .filter(index -> index >= 0)
        .sorted()
        .toArray();
  }

  /**
   * Returns whether searching {@code input} for {@code memberCount} members beats reading it whole.
   */
  private static boolean prefersSearches(CollectionView input, int memberCount) {
    return input.isPaged()
        && (memberCount < input.getCount() / ENTRIES_PER_SEARCH
            || input.getByteCount() > Records.MAX_PAYLOAD_BYTES);
  }

  /**
   * Passes disjoint temporary sets to {@code output}, which form the result. There is only one
   * unless the paged inputs are large.
   */
  void combineSets(
      List<Key> keys, Function<Key, CollectionView> inputs, Consumer<PackedCollection> output) {
    List<Key> ordered = new ArrayList<>(keys);
    if (this == INTERSECTION) {
      Collections.swap(ordered, 0, findSmallestInput(keys, inputs));
    }
    IntFunction<CollectionView> orderedInputs = index -> inputs.apply(ordered.get(index));
    if (countRanges(keys.size(), orderedInputs) == 1) {
      output.accept(mergePackedSets(ordered, inputs));
      return;
    }
    combineCollections(
        keys.size(),
        orderedInputs,
        (_, score) -> score,
        (score, _) -> score,
        members -> {
          var edit = new CollectionEdit(new PackedCollection(ValueType.SET, null, null));
          members.forEach(member -> edit.addMember(member.getKey()));
          output.accept(edit.createCollection());
        });
  }

  /** Returns a temporary set, in time that is nearly linear in the total size of the inputs. */
  private PackedCollection mergePackedSets(List<Key> keys, Function<Key, CollectionView> inputs) {
    if (this == UNION) {
      return uniteSets(keys, inputs);
    }
    PackedCollection first = inputs.apply(keys.getFirst()).packEntries();
    var removedIndexes = new IndexSet();
    for (Key key : keys.subList(1, keys.size())) {
      if (this == DIFFERENCE) {
        markCommonMembers(first, inputs.apply(key), removedIndexes);
      } else {
        first = intersectSets(first, inputs.apply(key));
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
