package io.headwater.link.compression;

import io.headwater.delta.Bytes;
import io.headwater.delta.Reordering;
import io.headwater.delta.Reordering.Permutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Codes the {@link Reordering} of a delta. The sizes of earlier containers identify the next one.
 */
final class ReorderingModel {
  private static final int PRESENT_CONTEXT = 0x500;
  private static final int START_CONTEXT = 0x501;
  private static final int BLOCK_COUNT_CONTEXT = 0x502;
  private static final int STEP_CONTEXT = 0x503;
  private static final int MAX_SYMBOL = (1 << SymbolModel.SYMBOL_BITS) - 1;
  private static final int MAX_CONTEXT_STEP = 64;
  private static final Permutation UNKNOWN = new Permutation(0, new int[0]);

  private final RangeCoder coder;
  private final DirectModel direct;

  ReorderingModel(RangeCoder coder, DirectModel direct) {
    this.coder = coder;
    this.direct = direct;
  }

  /** Codes {@code reordering}; a decoder passes {@link Reordering#NONE}. */
  Reordering codeReordering(int family, Reordering reordering) {
    Iterator<Permutation> remaining = reordering.permutations().iterator();
    if (!direct.codeFlag(Bytes.computeHash(PRESENT_CONTEXT, family), remaining.hasNext())) {
      return Reordering.NONE;
    }
    int startBlock =
        direct.codeLength(START_CONTEXT, Reordering.MAX_BASE_BYTES, reordering.startBlock());
    int blockCount =
        direct.codeLength(BLOCK_COUNT_CONTEXT, Reordering.MAX_BASE_BYTES, reordering.blockCount());
    List<Permutation> permutations = new ArrayList<>();
    int recentSizes = 0;
    int memberCount = 0;
    int context = Bytes.computeHash(START_CONTEXT, recentSizes);
    do {
      Permutation next = coder.isDecoding() ? UNKNOWN : remaining.next();
      int stepCount = direct.codeLength(context, Reordering.MAX_MEMBER_COUNT, next.steps().length);
      int skippedCount =
          direct.codeLength(
              context + 1 + stepCount, Reordering.MAX_BASE_BYTES, next.skippedCount());
      memberCount += stepCount + 1;
      ContentModel.checkModelledLength(memberCount);
      permutations.add(
          new Permutation(skippedCount, codeSteps(Arrays.copyOf(next.steps(), stepCount))));
      recentSizes = recentSizes << 11 | stepCount;
      context = Bytes.computeHash(START_CONTEXT, recentSizes);
    } while (direct.codeFlag(context, remaining.hasNext()));
    return new Reordering(startBlock, blockCount, permutations);
  }

  private int[] codeSteps(int[] steps) {
    for (int index = 0; index < steps.length; index++) {
      int maxStep = steps.length - index;
      int previous = index == 0 ? 3 : index == 1 ? 2 : Math.min(steps[index - 1], 1);
      int size = maxStep <= MAX_CONTEXT_STEP ? maxStep : maxStep | MAX_SYMBOL;
      int context = Bytes.computeHash(STEP_CONTEXT, size << 2 | previous);
      steps[index] =
          maxStep <= MAX_SYMBOL
              ? direct.codeSymbol(context, steps[index])
              : (int) direct.codeInteger(context, SymbolModel.SYMBOL_BITS, steps[index]);
    }
    return steps;
  }
}
