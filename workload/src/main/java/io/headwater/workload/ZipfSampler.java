package io.headwater.workload;

import java.util.random.RandomGenerator;

/**
 * Samples an exact Zipf distribution with exponent 0.99 by rejection-inversion (Hormann and
 * Derflinger). A bijection scatters the ranks over the ids.
 */
final class ZipfSampler {
  private static final double EXPONENT = 0.99;
  private static final long SCRAMBLE_PRIME = 2_654_435_761L;

  /** A position at most this far below its rank is accepted without evaluating the integral. */
  private static final double SQUEEZE_DISTANCE =
      2 - invertIntegral(integrateDensity(2.5) - Math.pow(2, -EXPONENT));

  private static final double FIRST_AREA = integrateDensity(1.5) - 1;

  private final int idCount;
  private final double lastArea;

  ZipfSampler(int idCount) {
    this.idCount = idCount;
    lastArea = integrateDensity(idCount + 0.5);
  }

  /** Returns an id in [0, idCount). */
  int sampleId(RandomGenerator random) {
    while (true) {
      double area = lastArea + random.nextDouble() * (FIRST_AREA - lastArea);
      double position = invertIntegral(area);
      long rank = Math.clamp((long) (position + 0.5), 1, idCount);
      if (rank - position <= SQUEEZE_DISTANCE
          || area >= integrateDensity(rank + 0.5) - Math.pow((double) rank, -EXPONENT)) {
        return (int) (rank * SCRAMBLE_PRIME % idCount);
      }
    }
  }

  private static double integrateDensity(double position) {
    return (Math.pow(position, 1 - EXPONENT) - 1) / (1 - EXPONENT);
  }

  private static double invertIntegral(double area) {
    return Math.pow(area * (1 - EXPONENT) + 1, 1 / (1 - EXPONENT));
  }
}
