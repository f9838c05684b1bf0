package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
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
import org.jspecify.annotations.Nullable;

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

  public long adoptedKeyCount;

  /** At the source, set until an {@link ExclusiveAdoption} has finished. */
  public @Nullable AdoptionProgress exclusiveAdoption;

  /**
   * At the source, by sink, the tombstone horizon of its offers in this epoch. Adoption compares
   * each on its own, because their maximum would apply to keys that no sink has deleted.
   */
  public final Map<String, Version> offerHorizons = new TreeMap<>();

  /** At the source, by sink, its last offer in this epoch. */
  public final Map<String, ReceivedOffer> receivedOffers = new TreeMap<>();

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

  /** The last epoch in which a write at this site left no new version, or {@code Epochs.NONE}. */
  public long missedRemovalEpoch;

  /** The last epoch that this site began from a backup, or {@code Epochs.NONE}. */
  public long restoredEpoch;

  /**
   * At a restored source, the history with the highest epoch of another source that a sink has
   * reported, even with a gap. It determines the lost writes of the sources of earlier epochs.
   */
  public History latestSinkHistory = History.EMPTY;

  /** At a former source, whether a sink had confirmed one of its {@link #ownEpochs}. */
  public boolean followed;

  /** Returns whether this site became the source by a restore. */
  public boolean isRestored() {
    return isOwnEpoch(restoredEpoch);
  }

  /** Returns whether this source may have acknowledged a delete that left no tombstone. */
  public boolean hasMissedRemoval() {
    return isOwnEpoch(missedRemovalEpoch);
  }

  void readAdoptionFields(ByteReader reader, int formatVersion) {
    reader
        .readList(
            input -> Map.entry(input.readString(), ReceivedOffer.readFrom(input, formatVersion)))
        .forEach(offer -> receivedOffers.put(offer.getKey(), offer.getValue()));

    flushEpoch = reader.readVarint();
    missedRemovalEpoch = reader.readLong();
    restoredEpoch = reader.readVarint();
    followed = reader.readBoolean();
    reader
        .readList(input -> Map.entry(input.readString(), input.readVarint()))
        .forEach(site -> unfencedSinceMillis.put(site.getKey(), site.getValue()));
    latestSinkHistory = History.readFrom(reader);
  }

  void writeAdoptionFields(ByteWriter writer) {
    writer.writeList(
        receivedOffers.entrySet(),
        (offer, output) -> offer.getValue().writeTo(output.writeString(offer.getKey())));
    writer.writeVarint(flushEpoch);
    writer.writeLong(missedRemovalEpoch).writeVarint(restoredEpoch).writeBoolean(followed);
    writer.writeList(
        unfencedSinceMillis.entrySet(),
        (site, output) -> output.writeString(site.getKey()).writeVarint(site.getValue()));
    latestSinkHistory.writeTo(writer);
  }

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
    long originEpoch = metadata.origin().epoch();
    // A delete that was adopted by absence has the origin of the record that it removed.
    return metadata.origin().equals(metadata.version())
        && (isOwnEpoch(originEpoch) || unexportedEpochs.contains(originEpoch))
        && !sourceHistory.containsVersion(metadata.version());
  }

  /**
   * Returns whether {@code sink} may lack a change that this source took from another site. Such a
   * change can have been acknowledged before the sink's {@code completeThroughMillis}.
   */
  public boolean lacksAdoptedChange(SinkRecord sink) {
    return lastForeignPosition.isAfter(sink.completePosition);
  }

  /** Returns whether the data at {@code position} may include unexported writes of this site. */
  public boolean holdsOwnWrites(Version position) {
    boolean unwritten =
        isOwnEpoch(position.epoch())
            && position.sequence() == lastForeignPosition.sequence()
            && adoptedKeyCount == 0
            && unexportedEpochs.isEmpty();
    return !ownEpochs.isEmpty() && !unwritten;
  }

  /** Makes this site an ordinary sink, which holds no unreplicated write. */
  public void forgetOwnEpochs() {
    ownEpochs.clear();
    unexportedEpochs.clear();
  }

  /**
   * Returns the part of {@code horizon}, through which tombstones are missing, that concerns other
   * sites' deletes. A former source's own deletes are lost writes, which it never offers.
   */
  public Version limitToForeignDeletes(Version horizon, Version position) {
    return isOwnEpoch(position.epoch()) ? Version.min(horizon, lastForeignPosition) : horizon;
  }
}
