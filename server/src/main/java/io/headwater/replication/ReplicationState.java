package io.headwater.replication;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The durable replication state of one partition. Its leader changes the fields and then commits
 * the encoding, which is one version byte and the fields in order.
 */
final class ReplicationState {
  private static final int FORMAT_VERSION = 1;

  /**
   * The highest epoch accepted. It is above that of {@link #history} until its source starts a
   * stream.
   */
  long epoch = Epochs.NONE;

  String sourceSite = "";
  History history = History.EMPTY;
  Coverage coverage = new Coverage();
  boolean seeded;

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
   * The epochs in which this site is or was the source. A former source keeps them until it has
   * exported its unreplicated writes; otherwise both are {@link Epochs#NONE} at a sink.
   */
  long firstOwnEpoch;

  /**
   * This site's epochs from {@link #firstOwnEpoch} on. Another site's epoch can lie between two.
   */
  List<Long> ownEpochs = new ArrayList<>();

  /** At a source that took over, its predecessor and the loss window. */
  String previousSource = "";

  long lossStartMillis;
  long lossEndMillis;
  boolean previousSourceFenced;
  long adoptedKeyCount;

  /** At the source, its sinks by name. */
  final Map<String, SinkRecord> sinks = new TreeMap<>();

  static ReplicationState decodeState(byte[] bytes) {
    ReplicationState state = new ReplicationState();
    if (bytes.length == 0) {
      return state;
    }
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("replication state", FORMAT_VERSION);
    state.epoch = reader.readLong();
    state.sourceSite = reader.readString();
    state.history = History.readFrom(reader);
    state.coverage = Coverage.readFrom(reader);
    state.seeded = reader.readBoolean();
    state.completeThroughMillis = reader.readVarint();
    state.inheritedHorizon = Version.readFrom(reader);
    state.agreementMillis = reader.readVarint();
    state.runId = reader.readLong();
    state.resetId = reader.readVarint();
    state.firstOwnEpoch = reader.readVarint();
    state.ownEpochs = reader.readList(ByteReader::readVarint);
    state.previousSource = reader.readString();
    state.lossStartMillis = reader.readVarint();
    state.lossEndMillis = reader.readVarint();
    state.previousSourceFenced = reader.readBoolean();
    state.adoptedKeyCount = reader.readVarint();
    reader
        .readList(input -> Map.entry(input.readString(), SinkRecord.readFrom(input)))
        .forEach(sink -> state.sinks.put(sink.getKey(), sink.getValue()));
    return state;
  }

  byte[] encodeState() {
    ByteWriter writer = new ByteWriter(256).writeByte(FORMAT_VERSION);
    history.writeTo(writer.writeLong(epoch).writeString(sourceSite));
    coverage.writeTo(writer);
    inheritedHorizon.writeTo(writer.writeBoolean(seeded).writeVarint(completeThroughMillis));
    writer
        .writeVarint(agreementMillis)
        .writeLong(runId)
        .writeVarint(resetId)
        .writeVarint(firstOwnEpoch)
        .writeList(ownEpochs, (ownEpoch, output) -> output.writeVarint(ownEpoch));
    writer.writeString(previousSource).writeVarint(lossStartMillis).writeVarint(lossEndMillis);
    writer.writeBoolean(previousSourceFenced).writeVarint(adoptedKeyCount);
    writer.writeList(
        sinks.entrySet(),
        (sink, output) -> sink.getValue().writeTo(output.writeString(sink.getKey())));
    return writer.toByteArray();
  }

  boolean isOwnEpoch(long candidate) {
    return firstOwnEpoch != Epochs.NONE && ownEpochs.contains(candidate);
  }

  /**
   * Returns whether {@code metadata} is a write of this site as a source that {@code sourceHistory}
   * lacks.
   */
  boolean isLostWrite(KeyMetadata metadata, History sourceHistory) {
    return isOwnEpoch(metadata.origin().epoch())
        && !sourceHistory.containsVersion(metadata.version());
  }
}
