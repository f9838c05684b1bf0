package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPrefix;
import io.headwater.replication.protocol.SinkMessage;
import java.util.List;

/**
 * Bounds on which changes the data of an offering sink includes.
 *
 * @param history the sink's history. A leaf with a gap can still hold data of an earlier one.
 * @param coverage for each leaf, the position in {@code history} through which it is complete
 * @param tombstoneHorizon the sink may lack the tombstones through this position
 * @param deletesUnknown whether the sink has purged tombstones that the source lacks
 * @param flushEpoch see {@link SinkMessage.Offer}
 * @param ownEpochs see {@link SinkMessage.Offer}
 * @param lastForeignPosition see {@link SinkMessage.Offer}
 * @param formerPrefix see {@link SinkState#formerPrefix}
 */
public record OfferBasis(
    History history,
    Coverage coverage,
    Version position,
    Version tombstoneHorizon,
    boolean deletesUnknown,
    long flushEpoch,
    List<Long> ownEpochs,
    Version lastForeignPosition,
    HistoryPrefix formerPrefix) {
  public OfferBasis(SinkMessage.Hello hello, SinkMessage.Offer offer) {
    this(
        hello.history(),
        offer.partial() ? new Coverage() : hello.coverage().createCopy(),
        hello.position(),
        hello.tombstoneHorizon(),
        offer.keyHashes() != null,
        offer.flushEpoch(),
        offer.ownEpochs(),
        offer.lastForeignPosition(),
        offer.formerPrefix());
  }

  static OfferBasis readFrom(ByteReader reader, int formatVersion) {
    return new OfferBasis(
        History.readFrom(reader),
        Coverage.readFrom(reader),
        Version.readFrom(reader),
        Version.readFrom(reader),
        reader.readBoolean(),
        formatVersion > 2 ? reader.readVarint() : Epochs.NONE,
        reader.readList(ByteReader::readLong),
        Version.readFrom(reader),
        formatVersion > 2 ? HistoryPrefix.readFrom(reader) : HistoryPrefix.EMPTY);
  }

  void writeTo(ByteWriter writer) {
    history.writeTo(writer);
    coverage.writeTo(writer);
    position.writeTo(writer);
    tombstoneHorizon.writeTo(writer);
    writer
        .writeBoolean(deletesUnknown)
        .writeVarint(flushEpoch)
        .writeList(ownEpochs, (epoch, output) -> output.writeLong(epoch));
    lastForeignPosition.writeTo(writer);
    formerPrefix.writeTo(writer);
  }

  /**
   * Returns whether the sink made the change from {@code origin} as a source, and not all its sinks
   * had confirmed it. Only a former source is still in the epoch of {@link #lastForeignPosition}.
   */
  public boolean isUnconfirmedOwnChange(Version origin) {
    return lastForeignPosition.epoch() == position.epoch() && origin.isAfter(lastForeignPosition);
  }

  /** Returns the position through which the sink has every change. */
  public Version getCompletePosition() {
    return coverage.getCompletePosition(position);
  }

  /** Returns the position through which the sink has every change of {@code key}. */
  public Version getCompletePosition(Key key) {
    return coverage.getCompletePosition(key.getLeaf(), position);
  }

  /**
   * Returns whether the sink's state of {@code key} certainly includes the change at {@code
   * version}.
   */
  public boolean includesChange(Key key, Version version) {
    return history.containsVersion(version) && !version.isAfter(getCompletePosition(key));
  }

  /**
   * Returns whether the sink certainly made its lost writes without the change from {@code origin}.
   */
  public boolean isUnknownToLostWrites(Version origin) {
    return origin.isAfter(lastForeignPosition) && !ownEpochs.contains(origin.epoch());
  }
}
