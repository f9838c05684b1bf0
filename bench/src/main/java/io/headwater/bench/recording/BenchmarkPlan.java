package io.headwater.bench.recording;

import io.headwater.workload.FillerData;
import io.headwater.workload.GameData;
import io.headwater.workload.WorkloadConfig;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Every parameter of a run, after profile defaults and overrides have been resolved.
 *
 * @param fillerKeyCount the small keys beside those of {@code workload}, which the load never uses
 */
public record BenchmarkPlan(
    String profile,
    Mode mode,
    Recovery recovery,
    WorkloadConfig workload,
    long fillerKeyCount,
    Load load,
    Schedule schedule,
    Cluster cluster) {
  /** The peak write rate at the scale that Headwater is designed for. */
  public static final int PEAK_WRITES_PER_SECOND = 300_000;

  /** The promised bound of lag on a healthy link. */
  public static final long MAX_LAG_MILLIS = 2000;

  private static final int SAMPLED_PLAYER_COUNT = 500;

  /** The course of a run. */
  public enum Mode {
    /** Steady load, a cut and the catch-up. */
    CUT,
    /** Steady load only. */
    STEADY,
    /** Steady load, then its writes alone, then its reads alone. */
    CPU,
    /** A search for the highest write rate whose lag stays within the bound. */
    SEARCH
  }

  /** What the sinks have to recover from. */
  public enum Recovery {
    /** The queue has its default bound, scaled to the load. */
    DEFAULT,
    /** The queue holds only a small part of the cut, so that fullsync must repair the sinks. */
    OVERFLOW
  }

  /** What happens to the source's nodes after the steady load of {@link Mode#STEADY}. */
  public enum Fault {
    NONE,
    /** One node gets SIGKILL and is restarted. */
    KILL,
    /** Each node in turn gets SIGTERM and is restarted. */
    RESTART
  }

  /** How the outage of {@link Mode#CUT} differs from one cut of all sinks. */
  public enum Outage {
    SINGLE_CUT,
    /** The link returns during the outage, and is cut again before the sinks have caught up. */
    SECOND_CUT,
    /** The last sink is paused before the cut, and resumed once the others have caught up. */
    PAUSED_SINK;

    /** Returns the value of {@code --outage}. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * Rates are totals over all processes and sites; {@code threadCount} is per process.
   *
   * @param sharedConnections whether reads at the source use the connections of the writes
   * @param hotKeyPercent the share of all reads and writes that go to one profile
   * @param slotRangeCount the number of equal slot ranges, of which each stream uses one
   */
  public record Load(
      int writesPerSecond,
      int readsPerSecond,
      boolean replicaReads,
      boolean sharedConnections,
      int hotKeyPercent,
      int slotRangeCount,
      int threadCount,
      int processCount) {
    public int countStreams() {
      return threadCount * processCount;
    }
  }

  /**
   * The durations of the phases.
   *
   * @param steadySeconds the load before the cut, or one step of a search
   * @param settleSeconds how long lag must stay within its bound for catch-up to count as complete
   * @param catchUpTimeoutSeconds limits the load after the heal
   * @param fixedDuration whether the load lasts until that limit even after catch-up, so that
   *     several processes stop together
   * @param rebuild whether the source rebuilds its hash trees after the steady load or at the heal
   */
  public record Schedule(
      double warmUpSeconds,
      double steadySeconds,
      double cutSeconds,
      Outage outage,
      double settleSeconds,
      double catchUpTimeoutSeconds,
      boolean fixedDuration,
      boolean restartDuringCut,
      boolean killDuringCatchUp,
      Fault fault,
      boolean rebuild) {
    /**
     * Returns the phase of {@link Mode#CPU} without reads. It consists of whole latency windows.
     */
    public Interval computeWriteOnlyInterval() {
      double phaseSeconds = LatencySeries.roundUpToWindow(steadySeconds);
      return new Interval(phaseSeconds, 2 * phaseSeconds);
    }

    /** Returns the phase after that one, without writes. */
    public Interval computeReadOnlyInterval() {
      double phaseSeconds = LatencySeries.roundUpToWindow(steadySeconds);
      return new Interval(2 * phaseSeconds, 3 * phaseSeconds);
    }
  }

  /**
   * The sites under test.
   *
   * @param nodeMemoryBytes the configured bound of one node's resident memory; 0 if unknown
   * @param pageCacheLimited whether the cached pages of a node's files count toward that bound
   * @param queueMaxBytes the configured bound of one node's queue; 0 if unknown
   * @param settings the configuration keys that local nodes get
   */
  public record Cluster(
      int siteCount,
      int nodeCount,
      double linkMbps,
      List<Double> roundTripMillis,
      long nodeMemoryBytes,
      boolean pageCacheLimited,
      long queueMaxBytes,
      Map<String, String> settings) {
    public double computeLinkBytesPerSecond() {
      return linkMbps * 1e6 / Byte.SIZE;
    }
  }

  /** Returns the uncompressed size of one copy of the preloaded values, from a sample of them. */
  public long estimateDataBytes() {
    return estimateDataBytes(workload, fillerKeyCount);
  }

  public static long estimateDataBytes(WorkloadConfig workload, long fillerKeyCount) {
    var data = new GameData(workload.seed(), workload.valueFormat());
    long sampleBytes = 0;
    for (int player = 0; player < SAMPLED_PLAYER_COUNT; player++) {
      sampleBytes +=
          data.buildProfile(player, 0).length
              + GameData.serializeFields(data.buildInventoryFields(player, 0)).length
              + 2L * data.buildMatch(player).length;
    }
    return sampleBytes / SAMPLED_PLAYER_COUNT * workload.playerCount()
        + fillerKeyCount * FillerData.VALUE_BYTES;
  }

  public long countWorkloadKeys() {
    return (long) workload.playerCount() * WorkloadConfig.KEYS_PER_PLAYER;
  }
}
