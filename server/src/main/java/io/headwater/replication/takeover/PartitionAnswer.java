package io.headwater.replication.takeover;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.SlotGroups;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.GroupPositions;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SinkProgress;
import io.headwater.transport.ClusterVersionRange;
import java.util.List;

/**
 * What a partition tells the candidate of a promotion. In JSON it is the Base64 of its components.
 *
 * @param promise the highest epoch that it has promised
 * @param learner whether it has no vote
 * @param completeThrough its groups have every write of that epoch acknowledged before this time
 * @param sourceClockLeadMillis see {@code SinkState}
 * @param formerSinks see {@code TakeoverState}
 * @param unconfirmedGroups see {@code SynchronousState}. It is encoded only if it is not empty, and
 *     is empty below cluster version 2.
 */
@JsonSerialize(converter = PartitionAnswer.Encoder.class)
@JsonDeserialize(converter = PartitionAnswer.Decoder.class)
public record PartitionAnswer(
    long promise,
    boolean learner,
    long quarantinedKeyCount,
    History history,
    SlotGroupMap<Group> groups,
    SourceTime completeThrough,
    long sourceClockLeadMillis,
    List<SinkProgress> formerSinks,
    long unconfirmedGroups) {
  /**
   * One slot group.
   *
   * @param position {@link HistoryPosition#ZERO} if it has no data
   * @param inexact whether it also holds some later changes, so that it is no donor
   * @param shownPosition the position at which it last served as a sink, or {@link
   *     HistoryPosition#ZERO}
   */
  public record Group(HistoryPosition position, boolean inexact, HistoryPosition shownPosition) {
    private static Group readFrom(ByteReader reader) {
      return new Group(
          HistoryPosition.readFrom(reader), reader.readBoolean(), HistoryPosition.readFrom(reader));
    }

    private void writeTo(ByteWriter writer) {
      position.writeTo(writer);
      shownPosition.writeTo(writer.writeBoolean(inexact));
    }
  }

  /** Describes the applied state of the partition, which is {@code durable}. */
  public static PartitionAnswer describePartition(LeaderContext context, ReplicationState durable) {
    PartitionState applied = context.getAppliedState();
    var positions = new GroupPositions(durable, applied);
    boolean source = applied.role() == PartitionRole.SOURCE;
    return new PartitionAnswer(
        durable.epoch,
        !durable.hasData() || context.getReplica().isWithheld(),
        applied.getQuarantinedKeyCount(),
        durable.history,
        SlotGroupMap.computeValues(
            slotGroup ->
                new Group(
                    positions.getExactPosition(slotGroup),
                    durable.groups.getValue(slotGroup).inexact(),
                    positions.getShownPosition(slotGroup))),
        source
            ? new SourceTime(
                durable.history.getLastEpoch(),
                context.getClock().getWallTimeMillis(),
                durable.clockOffset.backwardStepMillis(),
                durable.clockId)
            : durable.sink.sourceTime,
        source ? 0 : durable.sink.sourceClockLeadMillis,
        durable.takeover.formerSinks,
        context.getDirective().clusterVersion() >= ClusterVersionRange.RELEASE_0_5
            ? durable.synchronous.unconfirmedGroups()
            : SlotGroups.NONE);
  }

  public HistoryPosition getPosition(int slotGroup) {
    return groups.getValue(slotGroup).position;
  }

  /** Converts an answer for JSON. */
  static final class Encoder extends StdConverter<PartitionAnswer, byte[]> {
    @Override
    public byte[] convert(PartitionAnswer answer) {
      var writer = new ByteWriter().writeLong(answer.promise).writeBoolean(answer.learner);
      answer.history.writeTo(writer.writeVarint(answer.quarantinedKeyCount));
      answer.groups.writeTo(writer, Group::writeTo);
      answer.completeThrough.writeTo(writer);
      writer
          .writeVarint(answer.sourceClockLeadMillis)
          .writeList(answer.formerSinks, SinkProgress::writeTo);
      if (answer.unconfirmedGroups != SlotGroups.NONE) {
        writer.writeLong(answer.unconfirmedGroups);
      }
      return writer.toByteArray();
    }
  }

  /** Reverses {@link Encoder}. */
  static final class Decoder extends StdConverter<byte[], PartitionAnswer> {
    @Override
    public PartitionAnswer convert(byte[] bytes) {
      var reader = new ByteReader(bytes);
      return new PartitionAnswer(
          reader.readLong(),
          reader.readBoolean(),
          reader.readVarint(),
          History.readFrom(reader),
          SlotGroupMap.readFrom(reader, Group::readFrom),
          SourceTime.readFrom(reader),
          reader.readVarint(),
          reader.readList(SinkProgress::readFrom),
          reader.getRemaining() > 0 ? reader.readLong() : SlotGroups.NONE);
    }
  }
}
