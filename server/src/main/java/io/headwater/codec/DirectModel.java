package io.headwater.codec;

import static io.headwater.codec.Histograms.COUNT_LANES;
import static io.headwater.codec.Histograms.LANE_ONES;

import java.util.Arrays;

/** Predicts a symbol or a flag from the statistics of a single context. */
final class DirectModel extends SymbolModel {
  /** By a histogram's total: the frequency of one observation, where an unseen symbol has 1. */
  private static final int[] SCALES = new int[Histograms.MAX_TOTAL + 1];

  static {
    Arrays.setAll(
        SCALES, total -> Math.min(4 + total / 2, (RangeCoder.MAX_TOTAL - 16) / Math.max(total, 1)));
  }

  private final Histograms histograms;
  private final int[] flagCounters;

  DirectModel(RangeCoder coder, int histogramCount) {
    super(coder);
    histograms = new Histograms(histogramCount);
    flagCounters = new int[histogramCount];
  }

  @Override
  int codeSymbol(int context, int symbol) {
    symbolCount++;
    long hash = (context + 1L) * Bytes.HASH_MULTIPLIER;
    int index = histograms.findHistogram(hash, histograms.loadFirstWord(hash));
    long low = histograms.getWord(index);
    long high = histograms.getWord(index + 1);
    long scale = SCALES[Histograms.sumCounts(low, high)];
    int result =
        coder.codeSymbol(
            (low & COUNT_LANES) * scale + LANE_ONES,
            (low >>> 8 & COUNT_LANES) * scale + LANE_ONES,
            (high & COUNT_LANES) * scale + LANE_ONES,
            (high >>> 8 & COUNT_LANES) * scale + LANE_ONES,
            symbol);
    histograms.addSymbol(index, result);
    return result;
  }

  boolean codeFlag(int context, boolean flag) {
    int slot = Bytes.computeHash(context) & (flagCounters.length - 1);
    int bit = coder.codeBit(Counters.getProbability(flagCounters[slot]), flag ? 1 : 0);
    flagCounters[slot] = Counters.updateCounter(flagCounters[slot], bit);
    return bit != 0;
  }
}
