package io.headwater.link.compression;

import static io.headwater.link.compression.Histograms.COUNT_LANES;
import static io.headwater.link.compression.Histograms.LANE_ONES;

import io.headwater.delta.Bytes;
import java.util.Arrays;

/**
 * Predicts a symbol as a weighted mean of the uniform distribution and the histograms of three
 * contexts. The number of observations and of distinct symbols in a histogram select its weight,
 * which gradient descent learns. Java's floating-point arithmetic is identical on every machine.
 */
final class MixingModel extends SymbolModel {
  static final int WEIGHT_SET_COUNT = 64;

  private static final int INPUT_COUNT = 3;
  private static final int DIVERSITY_LEVELS = 5;
  private static final int WEIGHTS_PER_INPUT = 64;
  private static final float INITIAL_WEIGHT = 4;
  private static final float MIN_WEIGHT = 0x1p-6f;
  private static final float MAX_WEIGHT = 0x1p16f;
  private static final float LEARNING_RATE = 0.05f;

  /** Leaves room for rounding, and for a frequency of at least 1 for each symbol. */
  private static final float FREQUENCY_TOTAL = RangeCoder.MAX_TOTAL - 32;

  /** 1 / n, and 0 for an empty histogram. */
  private static final float[] RECIPROCALS = new float[Histograms.MAX_TOTAL + 1];

  static {
    for (int total = 1; total < RECIPROCALS.length; total++) {
      RECIPROCALS[total] = 1f / total;
    }
  }

  private final Histograms histograms;
  private final float[] weights = new float[WEIGHT_SET_COUNT * INPUT_COUNT * WEIGHTS_PER_INPUT];
  private int weightOffset;
  private long context0;
  private long context1;
  private long context2;

  MixingModel(RangeCoder coder, int histogramCount) {
    super(coder);
    histograms = new Histograms(histogramCount);
    for (int offset = 0; offset < weights.length; offset += WEIGHTS_PER_INPUT) {
      // The weight of an empty histogram is 0.
      Arrays.fill(weights, offset + 1, offset + WEIGHTS_PER_INPUT, INITIAL_WEIGHT);
    }
  }

  /** Selects the weights and the contexts of the following symbols. */
  void setContexts(int weightSet, int first, int second, int third) {
    weightOffset = weightSet * INPUT_COUNT * WEIGHTS_PER_INPUT;
    context0 = (long) first << Integer.SIZE;
    context1 = ((long) second << Integer.SIZE) + (1 << 20);
    context2 = ((long) third << Integer.SIZE) + (2 << 20);
  }

  /** The inputs are unrolled by hand, so that they stay in registers. */
  @Override
  int codeSymbol(int context, int symbol) {
    symbolCount++;
    long hash0 = computeHash(context0 + context);
    long hash1 = computeHash(context1 + context);
    long hash2 = computeHash(context2 + context);
    long first0 = histograms.loadFirstWord(hash0);
    long first1 = histograms.loadFirstWord(hash1);
    long first2 = histograms.loadFirstWord(hash2);
    int index0 = histograms.findHistogram(hash0, first0);
    int index1 = histograms.findHistogram(hash1, first1);
    int index2 = histograms.findHistogram(hash2, first2);
    long low0 = histograms.getWord(index0);
    long high0 = histograms.getWord(index0 + 1);
    long low1 = histograms.getWord(index1);
    long high1 = histograms.getWord(index1 + 1);
    long low2 = histograms.getWord(index2);
    long high2 = histograms.getWord(index2 + 1);
    int total0 = Histograms.sumCounts(low0, high0);
    int total1 = Histograms.sumCounts(low1, high1);
    int total2 = Histograms.sumCounts(low2, high2);
    int weight0 = getWeightIndex(0, total0, Histograms.countSymbols(low0, high0));
    int weight1 = getWeightIndex(1, total1, Histograms.countSymbols(low1, high1));
    int weight2 = getWeightIndex(2, total2, Histograms.countSymbols(low2, high2));
    float uniformShare = 1 / (1 + weights[weight0] + weights[weight1] + weights[weight2]);
    float share0 = weights[weight0] * uniformShare;
    float share1 = weights[weight1] * uniformShare;
    float share2 = weights[weight2] * uniformShare;
    float unit0 = share0 * RECIPROCALS[total0];
    float unit1 = share1 * RECIPROCALS[total1];
    float unit2 = share2 * RECIPROCALS[total2];
    long scale0 = (int) (FREQUENCY_TOTAL * unit0);
    long scale1 = (int) (FREQUENCY_TOTAL * unit1);
    long scale2 = (int) (FREQUENCY_TOTAL * unit2);
    long floor = (1 + (int) (FREQUENCY_TOTAL / 16 * uniformShare)) * LANE_ONES;
    int result =
        coder.codeSymbol(
            floor + mixLanes(low0, scale0, low1, scale1, low2, scale2),
            floor + mixLanes(low0 >>> 8, scale0, low1 >>> 8, scale1, low2 >>> 8, scale2),
            floor + mixLanes(high0, scale0, high1, scale1, high2, scale2),
            floor + mixLanes(high0 >>> 8, scale0, high1 >>> 8, scale1, high2 >>> 8, scale2),
            symbol);
    float part0 = unit0 * histograms.addSymbol(index0, result);
    float part1 = unit1 * histograms.addSymbol(index1, result);
    float part2 = unit2 * histograms.addSymbol(index2, result);
    float inverseProbability = 1 / (uniformShare / 16 + part0 + part1 + part2);
    updateWeight(weight0, part0 * inverseProbability - share0);
    updateWeight(weight1, part1 * inverseProbability - share1);
    updateWeight(weight2, part2 * inverseProbability - share2);
    return result;
  }

  private static long computeHash(long value) {
    long product = value * Bytes.HASH_MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }

  private static long mixLanes(
      long word0, long scale0, long word1, long scale1, long word2, long scale2) {
    return (word0 & COUNT_LANES) * scale0
        + (word1 & COUNT_LANES) * scale1
        + (word2 & COUNT_LANES) * scale2;
  }

  private int getWeightIndex(int input, int total, int distinctCount) {
    int level = Bytes.countBits(total) * DIVERSITY_LEVELS + Bytes.countBits(distinctCount);
    return weightOffset + input * WEIGHTS_PER_INPUT + level;
  }

  /** Applies {@code gradient}, that of the log-likelihood by the logarithm of the weight. */
  private void updateWeight(int index, float gradient) {
    float weight = weights[index];
    if (weight < MAX_WEIGHT && weight > MIN_WEIGHT) {
      weights[index] = weight + weight * LEARNING_RATE * gradient;
    } else {
      weights[index] = weight * (weight > 1 ? 0.5f : 2);
    }
  }
}
