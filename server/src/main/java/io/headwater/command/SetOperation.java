package io.headwater.command;

import io.headwater.keyspace.KeyValueService;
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
        if (resultBytes > KeyValueService.MAX_OPERATION_BYTES) {
          throw CommandException.createSizeError(
              "working set", resultBytes, KeyValueService.MAX_OPERATION_BYTES);
        }
      }
      result = next;
    }
    return result;
  }
}
