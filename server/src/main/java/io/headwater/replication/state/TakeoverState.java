package io.headwater.replication.state;

import io.headwater.record.Epochs;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The part of {@link ReplicationState} that describes this site's epochs as the source. */
public final class TakeoverState {
  /**
   * The epochs in which this site is or was the source, ascending. Another site's epoch may lie
   * between two of them. A former source keeps them until it has exported its unreplicated writes;
   * otherwise a sink has none.
   */
  public final List<Long> ownEpochs = new ArrayList<>();

  /**
   * Earlier {@link #ownEpochs}, of a site that was promoted again before it had finished rejoining.
   */
  public final List<Long> unexportedEpochs = new ArrayList<>();

  /**
   * At a current or former source, the last position at which it took another site's change. At one
   * that offers its own writes, the position that its sinks had confirmed.
   */
  public Version lastForeignPosition = Version.ZERO;

  /** At a source that took over, its predecessor and the loss window. */
  public String previousSource = "";

  public long lossStartMillis;

  public long lossEndMillis;

  /** The earliest time at which one of {@link #unreachedSites} can have been promoted. */
  public long earliestRivalMillis;

  /** The sources of earlier epochs that may still accept writes. */
  public final Set<String> unfencedSources = new TreeSet<>();

  /**
   * By site that may have been a source, the earliest time of a write that it may have acknowledged
   * alone. Unlike {@link #unfencedSources}, it keeps a removed site, and sinks learn its keys from
   * their source.
   */
  public final Map<String, Long> unfencedSinceMillis = new TreeMap<>();

  /**
   * The epoch of the source's last {@code FLUSHALL}, which supersedes all writes of lower epochs.
   */
  public long flushEpoch = Epochs.NONE;

  /** At the source, the sites that may have had an epoch that it has not heard of. */
  public final Set<String> unreachedSites = new TreeSet<>();

  /**
   * Whether this source's epoch began by a switchover, and no site has shown a lost write since.
   */
  public boolean handedOver;

  /**
   * Whether this partition has kept its state since all sites last followed one source, or since
   * its site joined such a deployment. Otherwise it may have forgotten epochs, its own included.
   */
  public boolean continuous;

  /** A loss window that is not final spans the readings from before and after the step. */
  void compensateClockStep(long stepMillis, long nowMillis) {
    earliestRivalMillis = Watermark.subtractClockStep(earliestRivalMillis, stepMillis);
    unfencedSinceMillis.replaceAll(
        (_, sinceMillis) -> Watermark.subtractClockStep(sinceMillis, stepMillis));
    if (!unreachedSites.isEmpty() || !unfencedSources.isEmpty()) {
      lossStartMillis = Watermark.subtractClockStep(lossStartMillis, stepMillis);
      lossEndMillis = Math.max(lossEndMillis, nowMillis + stepMillis);
    }
  }

  public boolean isOwnEpoch(long candidate) {
    return ownEpochs.contains(candidate);
  }

  /**
   * Returns whether {@code metadata} is a write of this site as a source that {@code sourceHistory}
   * lacks.
   */
  public boolean isLostWrite(KeyMetadata metadata, History sourceHistory) {
    long epoch = metadata.version().epoch();
    return (isOwnEpoch(epoch) || unexportedEpochs.contains(epoch))
        && !sourceHistory.containsVersion(metadata.version());
  }

  /** Returns whether the data at {@code position} may include unexported writes of this site. */
  public boolean holdsOwnWrites(Version position) {
    boolean unwritten =
        isOwnEpoch(position.epoch())
            && position.sequence() == lastForeignPosition.sequence()
            && unexportedEpochs.isEmpty();
    return !ownEpochs.isEmpty() && !unwritten;
  }

  /** Makes this site an ordinary sink, which holds no unreplicated write. */
  public void forgetOwnEpochs() {
    ownEpochs.clear();
    unexportedEpochs.clear();
  }
}
