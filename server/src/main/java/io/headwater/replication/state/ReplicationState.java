package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.ReplicationStateFormat;
import io.headwater.record.Epochs;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.CoveredSite;
import io.headwater.replication.protocol.History;
import io.headwater.runtime.Clock;
import java.util.Map;

/**
 * The durable replication state of one partition. Its leader changes the fields and then commits
 * the encoding, which is one version byte, the result of {@link #isReadable} and the fields in
 * order.
 */
public final class ReplicationState {
  private static final int FORMAT_VERSION = 4;
  private static final int EPOCH_OFFSET = 3;

  public static final ReplicationStateFormat FORMAT =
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
  public long epoch = Epochs.NONE;

  public String sourceSite = "";
  public History history = History.EMPTY;
  public Coverage coverage = new Coverage();

  /** Whether the partition was created as a source, was restored, or has completed a fullsync. */
  public boolean seeded;

  /**
   * Whether a former source was behind one of its sinks, and so may have shown newer records than
   * it holds.
   */
  public boolean entriesLost;

  /**
   * A time on this site's clock at which all sites followed one source and had all its writes. No
   * later epoch had begun, so it is what a site knows about its lag when the epoch changes.
   */
  public long agreementMillis;

  public ClockOffset clockOffset = ClockOffset.UNKNOWN;

  /** Through this position, tombstones may be missing because another site had purged them. */
  public Version inheritedHorizon = Version.ZERO;

  /** The restore that is loading or has loaded this partition, or 0. */
  public long restoreId;

  /** Whether restored data has yet to be compared with other sites. */
  public boolean restorePending;

  public final SourceState source = new SourceState();
  public final SinkState sink = new SinkState();
  public final TakeoverState takeover = new TakeoverState();

  public Incidents incidents = new Incidents();

  public static ReplicationState decodeState(byte[] bytes) {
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
    state.sink.firstSourceEpoch = state.epoch;
    state.sourceSite = reader.readString();
    state.history = History.readFrom(reader);
    state.coverage = Coverage.readFrom(reader);
    if (formatVersion == 1) {
      // Its leaves are those of store format 1, whose keys are now spread over all leaves.
      state.coverage.extendGapToAllLeaves();
    }
    state.seeded = reader.readBoolean();
    state.sink.completeThroughMillis = reader.readVarint();
    state.inheritedHorizon = Version.readFrom(reader);
    state.agreementMillis = reader.readVarint();
    state.takeover.earliestRivalMillis = state.agreementMillis;
    state.sink.runId = reader.readLong();
    state.sink.resetId = reader.readVarint();
    state.takeover.ownEpochs.addAll(reader.readList(ByteReader::readLong));
    state.takeover.unexportedEpochs.addAll(reader.readList(ByteReader::readLong));
    state.takeover.lastForeignPosition = Version.readFrom(reader);
    state.takeover.previousSource = reader.readString();
    state.takeover.lossStartMillis = reader.readVarint();
    state.takeover.lossEndMillis = reader.readVarint();
    state.takeover.unfencedSources.addAll(reader.readList(ByteReader::readString));
    if (formatVersion < 4) {
      var _ = reader.readVarint();
    }
    reader
        .readList(input -> Map.entry(input.readString(), SinkRecord.readFrom(input, formatVersion)))
        .forEach(sink -> state.source.sinks.put(sink.getKey(), sink.getValue()));
    state.source.drainRevision = reader.readVarint();
    // Version 1 omits these two fields if nothing was restored, and has no later field.
    if (formatVersion > 1 || reader.getRemaining() > 0) {
      state.restoreId = reader.readLong();
      state.restorePending = reader.readBoolean();
    }
    if (formatVersion > 1) {
      var _ =
          reader.readList(input -> Map.entry(input.readVarintAsInt(), RecordHash.readFrom(input)));
      state.source.changeIndex = IndexExtent.readFrom(reader);
      state.incidents = Incidents.readFrom(reader);
      AdoptionFields.skipProgress(reader, formatVersion);
      state.takeover.unreachedSites.addAll(reader.readList(ByteReader::readString));
      state.takeover.handedOver = reader.readBoolean();
      state.inheritHorizon(AdoptionFields.readOfferHorizon(reader, formatVersion));
    }
    if (formatVersion > 2) {
      AdoptionFields.skipOffers(reader, formatVersion);
      state.takeover.flushEpoch = reader.readVarint();
      AdoptionFields.skipEpochs(reader, formatVersion);
      reader
          .readList(input -> Map.entry(input.readString(), input.readVarint()))
          .forEach(site -> state.takeover.unfencedSinceMillis.put(site.getKey(), site.getValue()));
      AdoptionFields.skipEvidence(reader, formatVersion);
      state.takeover.continuous = reader.readBoolean();
      state.sink.confirmedSequence = reader.readVarint();
      state.takeover.earliestRivalMillis = reader.readVarint();
      AdoptionFields.skipPrefix(reader, formatVersion);
      state.sink.divergentChangeCount = reader.readVarint();
      state.sink.firstSourceEpoch = reader.readLong();
      state.source.activeMillis = reader.readVarint();
      if (formatVersion == 3) {
        var _ = reader.readByte();
      }
      state.source.readMembershipFields(reader, formatVersion);
      state.sink.coveredSites = reader.readList(CoveredSite::readFrom);
      state.clockOffset = ClockOffset.readFrom(reader);
    } else {
      long sinceMillis = state.agreementMillis;
      if (state.takeover.isOwnEpoch(state.epoch)) {

        // The agreement advances again after the removal of an unfenced source.
        sinceMillis = Math.min(sinceMillis, state.takeover.lossStartMillis);
      }
      for (String site : state.takeover.unfencedSources) {
        state.takeover.unfencedSinceMillis.put(site, sinceMillis);
      }
    }
    return state;
  }

  /** Returns the {@link #epoch} in {@code bytes} without decoding the later fields. */
  public static long decodeEpoch(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != FORMAT_VERSION) {
      return decodeState(bytes).epoch;
    }
    ByteReader reader = new ByteReader(bytes);
    var _ = reader.readBytes(EPOCH_OFFSET);
    return reader.readLong();
  }

  byte[] encodeState() {
    ByteWriter writer = new ByteWriter(256).writeByte(FORMAT_VERSION);
    writer.writeBoolean(isReadable()).writeBoolean(entriesLost);
    history.writeTo(writer.writeLong(epoch).writeString(sourceSite));
    coverage.writeTo(writer);
    inheritedHorizon.writeTo(writer.writeBoolean(seeded).writeVarint(sink.completeThroughMillis));
    writer.writeVarint(agreementMillis).writeLong(sink.runId).writeVarint(sink.resetId);
    writer.writeList(takeover.ownEpochs, (ownEpoch, output) -> output.writeLong(ownEpoch));
    writer.writeList(takeover.unexportedEpochs, (ownEpoch, output) -> output.writeLong(ownEpoch));
    takeover.lastForeignPosition.writeTo(writer);
    writer
        .writeString(takeover.previousSource)
        .writeVarint(takeover.lossStartMillis)
        .writeVarint(takeover.lossEndMillis);
    writer.writeList(takeover.unfencedSources, (site, output) -> output.writeString(site));
    writer.writeList(
        source.sinks.entrySet(),
        (sink, output) -> sink.getValue().writeTo(output.writeString(sink.getKey())));
    writer.writeVarint(source.drainRevision);
    writer.writeLong(restoreId).writeBoolean(restorePending);
    writer.writeVarint(0);
    source.changeIndex.writeTo(writer);
    incidents.writeTo(writer);

    writer
        .writeList(takeover.unreachedSites, (site, output) -> output.writeString(site))
        .writeBoolean(takeover.handedOver);
    writer.writeVarint(takeover.flushEpoch);
    writer.writeList(
        takeover.unfencedSinceMillis.entrySet(),
        (site, output) -> output.writeString(site.getKey()).writeVarint(site.getValue()));
    writer.writeBoolean(takeover.continuous).writeVarint(sink.confirmedSequence);
    writer.writeVarint(takeover.earliestRivalMillis);
    writer
        .writeVarint(sink.divergentChangeCount)
        .writeLong(sink.firstSourceEpoch)
        .writeVarint(source.activeMillis);

    source.writeMembershipFields(writer);
    writer.writeList(sink.coveredSites, CoveredSite::writeTo);
    clockOffset.writeTo(writer);
    return writer.toByteArray();
  }

  /**
   * Returns whether the partition becomes a source when its site is promoted. A reset can start
   * after the promotion has found the data complete, and must not leave the site without a source.
   */
  public boolean isPromotable() {
    return seeded || sink.resetId != 0;
  }

  /** At a sink, notes that a repair may omit the source's tombstones through {@code horizon}. */
  public void inheritHorizon(Version horizon) {
    inheritedHorizon = Version.max(inheritedHorizon, horizon);
  }

  /** See {@link SourceState#removeSink}. */
  public void removeSink(String sinkName, Version position) {

    if (takeover.unreachedSites.contains(sinkName)) {
      takeover.unfencedSinceMillis.putIfAbsent(sinkName, takeover.earliestRivalMillis);
    }
    source.removeSink(sinkName, position);
  }

  public boolean isReadable() {
    return hasData();
  }

  /**
   * Moves the stored times back by as much as {@code clock} has been set back since the last call
   * on this machine and boot, which preserves their ages. A forward step only overstates them.
   */
  public void compensateClockStep(Clock clock) {
    ClockOffset previous = clockOffset;
    clockOffset = previous.measureAgain(clock);
    long stepMillis = clockOffset.backwardStepMillis() - previous.backwardStepMillis();
    if (stepMillis == 0) {
      return;
    }
    agreementMillis = Watermark.subtractClockStep(agreementMillis, stepMillis);
    sink.completeThroughMillis =
        Watermark.subtractClockStep(sink.completeThroughMillis, stepMillis);
    for (SinkRecord record : source.sinks.values()) {
      record.completeThroughMillis =
          Watermark.subtractClockStep(record.completeThroughMillis, stepMillis);
    }
    takeover.compensateClockStep(stepMillis, clock.getWallTimeMillis());
  }

  /**
   * Makes the times of completeness unknown if one of them is after the reading of {@code clock},
   * which has then been set back by an unknown amount. Returns whether it has changed them.
   */
  public boolean discardFutureTimes(Clock clock) {
    boolean clockStepped =
        Watermark.isInFuture(agreementMillis, clock)
            || Watermark.isInFuture(sink.completeThroughMillis, clock)
            || source.sinks.values().stream()
                .anyMatch(record -> Watermark.isInFuture(record.completeThroughMillis, clock));
    if (clockStepped) {
      agreementMillis = 0;
      sink.completeThroughMillis = 0;
      source.sinks.values().forEach(record -> record.completeThroughMillis = 0);
    }
    return clockStepped;
  }

  /**
   * Returns whether the history of {@code site} in {@code siteEpoch} must contain the last epoch of
   * this sink's, unless that site's disks have gone back in time. A promotion or a restore may omit
   * epochs, but chooses a new identifier; a raised epoch may omit only those of rival sources.
   */
  public boolean isLastEpochKnownTo(String site, long siteEpoch) {
    boolean identifierKnown =
        history.branches().stream()
            .anyMatch(branch -> Epochs.hasSameIdentifier(branch.epoch(), siteEpoch));
    boolean streamedBySite = sink.firstSourceEpoch <= history.getLastEpoch();
    boolean takenOverBySite = !Epochs.hasSameIdentifier(sink.firstSourceEpoch, siteEpoch);
    return sink.runId != 0
        && sourceSite.equals(site)
        && identifierKnown
        && (streamedBySite || takenOverBySite);
  }

  /** See {@link SinkState#divergentChangeCount}. */
  public long getDivergentChangeCount() {
    return coverage.hasGap() ? sink.divergentChangeCount : 0;
  }

  /** Returns whether nothing shows that the partition lacks data that clients have seen. */
  public boolean hasData() {
    return seeded && !entriesLost && !source.isBehindSink();
  }

  /**
   * Returns whether the data at {@code position} may include a change that this site took from
   * another one and that {@code sourceHistory} lacks.
   */
  public boolean holdsForeignChanges(History sourceHistory, Version position) {
    return (takeover.isOwnEpoch(position.epoch()) ? takeover.lastForeignPosition : position)
        .isAfter(history.findCommonPrefix(sourceHistory));
  }
}
