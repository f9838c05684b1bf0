package io.headwater.workload;

/**
 * The parameters of a workload.
 *
 * @param playerCount the initial data set has four keys per player: a profile, an inventory and two
 *     matches
 * @param concurrentPlayerCount the number of open sessions; used if {@link Writers#hasSessions}
 * @param meanWritesPerSession the write rate times the mean play time, divided by {@code
 *     concurrentPlayerCount}; used if {@link Writers#hasSessions}
 */
public record WorkloadConfig(
    long seed,
    int playerCount,
    Writers writers,
    ValueFormat valueFormat,
    int concurrentPlayerCount,
    double meanWritesPerSession) {
  public static final int KEYS_PER_PLAYER = 4;

  /** 300,000 writes/s from 3 million players who play for 30 minutes on average. */
  public static final double DEFAULT_WRITES_PER_SESSION = 180;

  /** How the player of each write is chosen. */
  public enum Writers {
    /** Concurrent players with equal write rates and exponentially distributed play times. */
    SESSIONS,
    /** As {@link #SESSIONS}, with more players, each of whom writes less often. */
    SPARSE,
    /** Zipf with exponent 0.99. */
    ZIPF,
    UNIFORM;

    public boolean hasSessions() {
      return this == SESSIONS || this == SPARSE;
    }
  }

  public WorkloadConfig {
    if (playerCount < 1) {
      throw new IllegalArgumentException("playerCount=" + playerCount + " must be at least 1");
    }
    if (writers.hasSessions()
        && (concurrentPlayerCount < 1 || concurrentPlayerCount > playerCount / 2)) {
      throw new IllegalArgumentException(
          "concurrentPlayerCount=%d must be between 1 and half of playerCount=%d"
              .formatted(concurrentPlayerCount, playerCount));
    }
    if (!(meanWritesPerSession >= 1)) {
      throw new IllegalArgumentException(
          "meanWritesPerSession=" + meanWritesPerSession + " must be at least 1");
    }
  }

  /** Creates a configuration in which one player in ten has an open session. */
  public WorkloadConfig(long seed, int playerCount, Writers writers, ValueFormat valueFormat) {
    this(
        seed,
        playerCount,
        writers,
        valueFormat,
        Math.ceilDiv(playerCount, 10),
        DEFAULT_WRITES_PER_SESSION);
  }

  public long getInitialMatchCount() {
    return 2L * playerCount;
  }
}
