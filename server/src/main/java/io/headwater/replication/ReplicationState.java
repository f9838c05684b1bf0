package io.headwater.replication;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.ReplicationStateFormat;
import io.headwater.record.Epochs;
import io.headwater.record.KeyMetadata;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The durable replication state of one partition. Its leader changes the fields and then commits
 * the encoding, which is one version byte, the result of {@link #hasData} and the fields in order.
 */
final class ReplicationState {
  private static final int FORMAT_VERSION = 2;

  static final ReplicationStateFormat FORMAT =
      new ReplicationStateFormat() {
        @Override
        public boolean hasData(byte[] state) {
          return state.length > 0 && (state[0] == 1 ? decodeState(state).hasData() : state[1] != 0);
        }
      };

  /**
   * The highest epoch accepted. It is above that of {@link #history} until its source starts a
   * stream.
   */
  long epoch = Epochs.NONE;

  String sourceSite = "";
  History history = History.EMPTY;
  Coverage coverage = new Coverage();

  /** Whether the partition was created as a source, was restored, or has completed a fullsync. */
  boolean seeded;

  /**
   * Whether a former source was behind one of its sinks, and so may have shown newer records than
   * it holds.
   */
  boolean entriesLost;

  /** At a sink, every write acknowledged before this time is present. */
  long completeThroughMillis;

  /**
   * A time on this site's clock at which all sites followed one source and had all its writes. No
   * later epoch had begun, so it is what a site knows about its lag when the epoch changes.
   */
  long agreementMillis;

  /** Through this position, tombstones may be missing because another site had purged them. */
  Version inheritedHorizon = Version.ZERO;

  /** At a sink, the identifiers of the last stream that it started and of the last reset. */
  long runId;

  long resetId;

  /**
   * The epochs in which this site is or was the source, ascending. Another site's epoch may lie
   * between two of them. A former source keeps them until it has exported its unreplicated writes;
   * otherwise a sink has none.
   */
  final List<Long> ownEpochs = new ArrayList<>();

  /**
   * Earlier {@link #ownEpochs}, of a site that was promoted again before it had finished rejoining.
   */
  final List<Long> unexportedEpochs = new ArrayList<>();

  /** At a current or former source, the last position at which it took another site's change. */
  Version lastForeignPosition = Version.ZERO;

  /** At a source that took over, its predecessor and the loss window. */
  String previousSource = "";

  long lossStartMillis;
  long lossEndMillis;

  /** The sources of earlier epochs that may still accept writes. */
  final Set<String> unfencedSources = new TreeSet<>();

  long adoptedKeyCount;

  /** At the source, a leader whose directive has a lower revision may have missed a drain. */
  long drainRevision;

  /** At the source, its sinks by name. */
  final Map<String, SinkRecord> sinks = new TreeMap<>();

  /** The restore that is loading or has loaded this partition, or 0. */
  long restoreId;

  /**
   * Whether restored data has yet to be compared with other sites. A source then holds writes until
   * it has adopted from all reachable sinks; a sink has served no read, so it offers nothing.
   */
  boolean restorePending;

  /** At a sink, what the staged changes add to the hash of each slot group that has any. */
  final NavigableMap<Integer, RecordHash> stagedHashDifferences = new TreeMap<>();

  /** At the source, what its change index covers. */
  IndexExtent changeIndex = IndexExtent.EMPTY;

  Incidents incidents = new Incidents();

  /** At the source, set until an {@link ExclusiveAdoption} has finished. */
  OfferPublisher.@Nullable Progress exclusiveAdoption;

  /** At the source, the sites that may have had an epoch that it has not heard of. */
  final Set<String> unreachedSites = new TreeSet<>();

  /**
   * Whether this source's epoch began by a switchover, and no site has shown a lost write since.
   */
  boolean handedOver;

  static ReplicationState decodeState(byte[] bytes) {
    ReplicationState state = new ReplicationState();
    if (bytes.length == 0) {
      return state;
    }
    ByteReader reader = new ByteReader(bytes);
    int formatVersion = reader.readFormatVersion("replication state", 1, FORMAT_VERSION);
    if (formatVersion > 1) {
      var _ = reader.readBoolean();
      state.entriesLost = reader.readBoolean();
    }
    state.epoch = reader.readLong();
    state.sourceSite = reader.readString();
    state.history = History.readFrom(reader);
    state.coverage = Coverage.readFrom(reader);
    if (formatVersion == 1) {
      // Its leaves are those of store format 1, whose keys are now spread over all leaves.
      state.coverage.extendGapToAllLeaves();
    }
    state.seeded = reader.readBoolean();
    state.completeThroughMillis = reader.readVarint();
    state.inheritedHorizon = Version.readFrom(reader);
    state.agreementMillis = reader.readVarint();
    state.runId = reader.readLong();
    state.resetId = reader.readVarint();
    state.ownEpochs.addAll(reader.readList(ByteReader::readLong));
    state.unexportedEpochs.addAll(reader.readList(ByteReader::readLong));
    state.lastForeignPosition = Version.readFrom(reader);
    state.previousSource = reader.readString();
    state.lossStartMillis = reader.readVarint();
    state.lossEndMillis = reader.readVarint();
    state.unfencedSources.addAll(reader.readList(ByteReader::readString));
    state.adoptedKeyCount = reader.readVarint();
    reader
        .readList(input -> Map.entry(input.readString(), SinkRecord.readFrom(input, formatVersion)))
        .forEach(sink -> state.sinks.put(sink.getKey(), sink.getValue()));
    state.drainRevision = reader.readVarint();
    // Version 1 omits these two fields if nothing was restored, and has no later field.
    if (formatVersion > 1 || reader.getRemaining() > 0) {
      state.restoreId = reader.readLong();
      state.restorePending = reader.readBoolean();
    }
    if (formatVersion > 1) {
      reader
          .readList(input -> Map.entry(input.readVarintAsInt(), RecordHash.readFrom(input)))
          .forEach(group -> state.stagedHashDifferences.put(group.getKey(), group.getValue()));
      state.changeIndex = IndexExtent.readFrom(reader);
      state.incidents = Incidents.readFrom(reader);
      state.exclusiveAdoption = reader.readNullable(OfferPublisher.Progress::readFrom);
      state.unreachedSites.addAll(reader.readList(ByteReader::readString));
      state.handedOver = reader.readBoolean();
    }
    return state;
  }

  byte[] encodeState() {
    ByteWriter writer = new ByteWriter(256).writeByte(FORMAT_VERSION);
    writer.writeBoolean(hasData()).writeBoolean(entriesLost);
    history.writeTo(writer.writeLong(epoch).writeString(sourceSite));
    coverage.writeTo(writer);
    inheritedHorizon.writeTo(writer.writeBoolean(seeded).writeVarint(completeThroughMillis));
    writer.writeVarint(agreementMillis).writeLong(runId).writeVarint(resetId);
    writer.writeList(ownEpochs, (ownEpoch, output) -> output.writeLong(ownEpoch));
    writer.writeList(unexportedEpochs, (ownEpoch, output) -> output.writeLong(ownEpoch));
    lastForeignPosition.writeTo(writer);
    writer.writeString(previousSource).writeVarint(lossStartMillis).writeVarint(lossEndMillis);
    writer
        .writeList(unfencedSources, (site, output) -> output.writeString(site))
        .writeVarint(adoptedKeyCount);
    writer.writeList(
        sinks.entrySet(),
        (sink, output) -> sink.getValue().writeTo(output.writeString(sink.getKey())));
    writer.writeVarint(drainRevision);
    writer.writeLong(restoreId).writeBoolean(restorePending);
    writer.writeList(
        stagedHashDifferences.entrySet(),
        (group, output) -> group.getValue().writeTo(output.writeVarint(group.getKey())));
    changeIndex.writeTo(writer);
    incidents.writeTo(writer);
    writer.writeNullable(exclusiveAdoption, OfferPublisher.Progress::writeTo);
    writer
        .writeList(unreachedSites, (site, output) -> output.writeString(site))
        .writeBoolean(handedOver);
    return writer.toByteArray();
  }

  /** Returns whether nothing shows that the partition lacks data that clients have seen. */
  boolean hasData() {
    return seeded && !entriesLost && !isBehindSink();
  }

  /** Returns whether this source has lost writes that one of its sinks holds. */
  boolean isBehindSink() {
    for (SinkRecord sink : sinks.values()) {
      if (sink.aheadOfSource) {
        return true;
      }
    }
    return false;
  }

  boolean isOwnEpoch(long candidate) {
    return ownEpochs.contains(candidate);
  }

  /**
   * Returns whether {@code metadata} is a write of this site as a source that {@code sourceHistory}
   * lacks.
   */
  boolean isLostWrite(KeyMetadata metadata, History sourceHistory) {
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
  boolean lacksAdoptedChange(SinkRecord sink) {
    return lastForeignPosition.isAfter(sink.completePosition);
  }

  /** Returns whether the data at {@code position} may include unexported writes of this site. */
  boolean holdsOwnWrites(Version position) {
    boolean unwritten =
        isOwnEpoch(position.epoch())
            && position.sequence() == lastForeignPosition.sequence()
            && adoptedKeyCount == 0
            && unexportedEpochs.isEmpty();
    return !ownEpochs.isEmpty() && !unwritten;
  }

  /** Makes this site an ordinary sink, which holds no unreplicated write. */
  void forgetOwnEpochs() {
    ownEpochs.clear();
    unexportedEpochs.clear();
  }

  /**
   * Returns the part of {@code horizon}, through which tombstones are missing, that concerns other
   * sites' deletes. A former source's own deletes are lost writes, which it never offers.
   */
  Version limitToForeignDeletes(Version horizon, Version position) {
    return isOwnEpoch(position.epoch()) ? Version.min(horizon, lastForeignPosition) : horizon;
  }
}
