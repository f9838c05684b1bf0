package io.headwater.command;

import io.headwater.runtime.LargeAllocations;
import java.util.NavigableMap;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntFunction;

/** Union, intersection and difference of sets and sorted sets. */
enum SetOperation {
  UNION("union"),
  INTERSECTION("inter"),
  DIFFERENCE("diff");

  /** The heap that a member of a result needs beside its bytes. */
  private static final int MEMBER_OVERHEAD_BYTES = 80;

  final String commandSuffix;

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
  NavigableMap<byte[], Double> combineCollections(
      int inputCount,
      IntFunction<PackedCollection> inputs,
      Weighting weighting,
      DoubleBinaryOperator aggregate) {
    NavigableMap<byte[], Double> result = CollectionBuilder.createMemberMap();
    long resultBytes = 0;
    for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
      PackedCollection input = inputs.apply(inputIndex);
      NavigableMap<byte[], Double> next =
          this == INTERSECTION ? CollectionBuilder.createMemberMap() : result;
      for (int index = 0; index < input.getCount(); index++) {
        byte[] member = input.getMember(index);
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
          resultBytes += member.length + MEMBER_OVERHEAD_BYTES;
        }
        requireWorkingSetSize(resultBytes);
      }
      result = next;
    }
    return result;
  }

  /** Merges two sets, with one search per member of the smaller or the subtracted one. */
  PackedCollection mergeSets(PackedCollection first, PackedCollection second) {
    if (this != DIFFERENCE && second.getCount() > first.getCount()) {
      return mergeSets(/* first= */ second, /* second= */ first);
    }
    CollectionBuilder result = new CollectionBuilder(first);
    int nextIndex = 0;
    for (int secondIndex = 0; secondIndex < second.getCount(); secondIndex++) {
      byte[] member = second.getMember(secondIndex);
      int found = first.searchMember(member, nextIndex);
      int index = found >= 0 ? found : -found - 1;
      if (this != INTERSECTION) {
        result.copyRange(nextIndex, index);
      }
      if (this == UNION || (this == INTERSECTION && found >= 0)) {
        result.addMember(member);
      }
      nextIndex = found >= 0 ? index + 1 : index;
    }
    if (this != INTERSECTION) {
      result.copyRange(nextIndex, first.getCount());
    }
    return result.createCollection();
  }

  static void requireWorkingSetSize(long byteCount) {
    if (byteCount > ReplyWriter.MAX_REPLY_BYTES) {
      throw CommandException.createSizeError("working set", byteCount, ReplyWriter.MAX_REPLY_BYTES);
    }
    LargeAllocations.announceBytes(byteCount);
  }
}
