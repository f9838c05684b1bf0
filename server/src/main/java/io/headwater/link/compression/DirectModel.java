package io.headwater.link.compression;

import static io.headwater.link.compression.Histograms.COUNT_LANES;
import static io.headwater.link.compression.Histograms.LANE_ONES;

import io.headwater.delta.Bytes;
import java.util.Arrays;

/** Predicts a symbol or a flag from the statistics of a single context. */
final class DirectModel extends SymbolModel {
  /** By a histogram's total: the frequency of one observation, where an unseen symbol has 1. */
  private static final int[] SCALES = new int[Histograms.MAX_TOTAL + 1];

  private static final int MIN_RELIABLE_TOTAL = 48;

  /** The frequency of one observation in a histogram with a lower total. */
  private static final int RARE_SCALE = 256;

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
    return codeInHistogram(findHistogram(context), symbol);
  }

  /** Codes {@code symbol} in {@code context}, and in {@code generalContext} while that is rare. */
  int codeSymbol(int context, int generalContext, int symbol) {
    int index = findHistogram(context);
    long low = histograms.getWord(index);
    long high = histograms.getWord(index + 1);
    if (Histograms.sumCounts(low, high) >= MIN_RELIABLE_TOTAL) {
      return codeInHistogram(index, symbol);
    }
    symbolCount += 2;
    int generalIndex = findHistogram(generalContext);
    long generalLow = histograms.getWord(generalIndex);
    long generalHigh = histograms.getWord(generalIndex + 1);
    // The general histogram weighs as much as one observation for each distinct symbol, plus one.
    int generalScale =
        1
            + RARE_SCALE
                * (1 + Histograms.countSymbols(low, high))
                / (RARE_SCALE / 16 + Histograms.sumCounts(generalLow, generalHigh));
    int result =
        coder.codeSymbol(
            scaleLanes(low, RARE_SCALE) + scaleLanes(generalLow, generalScale),
            scaleLanes(low >>> 8, RARE_SCALE) + scaleLanes(generalLow >>> 8, generalScale),
            scaleLanes(high, RARE_SCALE) + scaleLanes(generalHigh, generalScale),
            scaleLanes(high >>> 8, RARE_SCALE) + scaleLanes(generalHigh >>> 8, generalScale),
            symbol);
    histograms.addSymbol(generalIndex, result);
    histograms.addSymbol(index, result);
    return result;
  }

  private int findHistogram(int context) {
    long hash = (context + 1L) * Bytes.HASH_MULTIPLIER;
    return histograms.findHistogram(hash, histograms.loadFirstWord(hash));
  }

  private int codeInHistogram(int index, int symbol) {
    symbolCount++;
    long low = histograms.getWord(index);
    long high = histograms.getWord(index + 1);
    long scale = SCALES[Histograms.sumCounts(low, high)];
    int result =
        coder.codeSymbol(
            scaleLanes(low, scale),
            scaleLanes(low >>> 8, scale),
            scaleLanes(high, scale),
            scaleLanes(high >>> 8, scale),
            symbol);
    histograms.addSymbol(index, result);
    return result;
  }

  private static long scaleLanes(long word, long scale) {
    return (word & COUNT_LANES) * scale + LANE_ONES;
  }

  boolean codeFlag(int context, boolean flag) {
    int slot = Bytes.computeHash(context) & (flagCounters.length - 1);
    int bit = coder.codeBit(Counters.getProbability(flagCounters[slot]), flag ? 1 : 0);
    flagCounters[slot] = Counters.updateCounter(flagCounters[slot], bit);
    return bit != 0;
  }
}
