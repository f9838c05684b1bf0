package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.runtime.Clock;
import io.headwater.runtime.PeerClocks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable replication state of one partition. Its leader changes the fields and then commits
 * the encoding, which is one version byte, the result of {@link #mayServe} and the fields in order.
 */
public final class ReplicationState {
  public static final int FORMAT_VERSION = 4;

  /** The offset of {@link #epoch} in the encoding. */
  public static final int EPOCH_OFFSET = 2;

  /**
   * The highest epoch promised. It is above the head of {@link #history} until the partition has
   * forked it, or its source has started a stream.
   */
  public long epoch = Epochs.NONE;

  /** The candidate or source of {@link #epoch}. */
  public String sourceSite = "";

  /**
   * Whether the partition is empty, was reset or restored, or has lost data. It then serves no
   * client and has no vote until it is admitted or forked.
   */
  public boolean learner = true;

  /** See {@link GroupPositions}, also for {@link #groups}. */
  public Coverage coverage = new Coverage();

  public SlotGroupMap<GroupState> groups = SlotGroupMap.createUniform(GroupState.EMPTY);
  public ClockOffset clockOffset = ClockOffset.UNKNOWN;

  /** See {@link SourceTime#clockId}. */
  public int clockId;

  /** The restore that is loading or has loaded this partition, or 0. */
  public long restoreId;

  /** Null unless the tables of a release through 0.3.0 are being converted. */
  public @Nullable TableMigration tableMigration;

  public final SourceState source = new SourceState();
  public final SinkState sink = new SinkState();
  public Incidents incidents = new Incidents();
  public final TakeoverState takeover = new TakeoverState();

  public SynchronousState synchronous = SynchronousState.UNUSED;

  /** It is encoded last, because a log entry omits the unchanged end of the encoding. */
  public History history = History.EMPTY;

  private @Nullable History encodedHistory;
  private byte[] historyBytes = new byte[0];

  /**
   * The state of the conversion of tables.
   *
   * @param offeringSink the sink whose offered changes of {@code slot} were written in part, or
   *     empty
   */
  public record TableMigration(String offeringSink, int slot) {}

  /**
   * Decodes the current format. State that no leader has migrated needs {@code
   * ReplicationStateReader}.
   */
  public static ReplicationState decodeState(byte[] bytes) {
    ReplicationState state = new ReplicationState();
    if (bytes.length == 0) {
      return state;
    }
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("replication state", FORMAT_VERSION);
    var _ = reader.readBoolean();
    state.epoch = reader.readLong();
    state.sourceSite = reader.readString();
    state.learner = reader.readBoolean();

    state.coverage = Coverage.readFrom(reader);
    state.groups = SlotGroupMap.readFrom(reader, GroupState::readFrom);
    state.clockOffset = ClockOffset.readFrom(reader);
    state.clockId = reader.readInt();
    state.restoreId = reader.readLong();
    state.tableMigration =
        reader.readNullable(
            input -> new TableMigration(input.readString(), input.readVarintAsInt()));
    state.source.readFrom(reader);
    state.sink.readFrom(reader);
    state.incidents = Incidents.readFrom(reader, FORMAT_VERSION);
    state.takeover.readFrom(reader);
    state.synchronous = SynchronousState.readFrom(reader);
    state.history = History.readFrom(reader);
    return state;
  }

  public byte[] encodeState() {
    if (!history.equals(encodedHistory)) {
      var historyWriter = new ByteWriter();
      history.writeTo(historyWriter);
      historyBytes = historyWriter.toByteArray();
    }
    encodedHistory = history;
    ByteWriter writer =
        new ByteWriter(512 + historyBytes.length)
            .writeByte(FORMAT_VERSION)
            .writeBoolean(mayServe());
    writer.writeLong(epoch).writeString(sourceSite).writeBoolean(learner);
    coverage.writeTo(writer);
    groups.writeTo(writer, GroupState::writeTo);
    clockOffset.writeTo(writer);
    writer.writeInt(clockId).writeLong(restoreId);
    writer.writeNullable(
        tableMigration,
        (migration, output) ->
            output.writeString(migration.offeringSink).writeVarint(migration.slot));
    source.writeTo(writer);
    sink.writeTo(writer);
    incidents.writeTo(writer);
    takeover.writeTo(writer);
    synchronous.writeTo(writer);
    return writer.writeBytes(historyBytes).toByteArray();
  }

  /** Returns whether nothing shows that the partition lacks data that clients have seen. */
  public boolean hasData() {
    return !learner && !source.isBehindSink();
  }

  /** Returns whether this state permits the partition to answer clients. */
  public boolean mayServe() {
    return hasData() && !sink.joining;
  }

  /** Returns false until the first repair or restore of {@code slotGroup}, and after a reset. */
  public boolean hasPosition(int slotGroup) {
    return groups.getValue(slotGroup).position() != null
        || !coverage
            .getGroupPosition(slotGroup, new Version(Long.MAX_VALUE, 0))
            .equals(Version.ZERO);
  }

  /** Returns whether some slot group holds changes that its repair will take back. */
  public boolean hasDivergence() {
    return groups.listValues().anyMatch(group -> group.divergence() != null);
  }

  /**
   * Returns whether the repair of {@code slotGroup} takes back its published change at {@code
   * version}.
   */
  public boolean isDivergent(int slotGroup, Version version) {
    GroupState group = groups.getValue(slotGroup);
    GroupState.Divergence divergence = group.divergence();
    return divergence != null
        && version.isAfter(divergence.commonPosition().version())
        && !(group.inexact() && history.containsVersion(slotGroup, version));
  }

  /** Returns the highest {@link GroupState#tombstoneHorizon}. */
  public Version getInheritedHorizon() {
    return groups.listValues().map(GroupState::tombstoneHorizon).reduce(Version.ZERO, Version::max);
  }

  /** Makes the partition a learner without positions. Its records remain, but count for nothing. */
  public void discardPositions() {
    learner = true;
    history = History.EMPTY;
    coverage = new Coverage();
    groups = SlotGroupMap.createUniform(GroupState.EMPTY);
    sink.discardTimes();
    sink.runId = 0;
    takeover.ownEpochs.clear();
    takeover.formerSinks = List.of();
    source.clearSinks();
  }

  /**
   * Relates the stored times to {@code clock}. If no running node connects their boot to that of
   * {@code clock}, or one of them is in the future, all ages are unknown. Returns whether that has
   * discarded a time.
   */
  public boolean convertTimes(Clock clock, PeerClocks peerClocks) {
    clockOffset = clockOffset.convertOrigin(clock, peerClocks);
    boolean bootUnknown = clockOffset.originId() != clock.getOriginId();
    compensateClockStep(clock);
    long latestMillis =
        source.sinks.values().stream()
            .mapToLong(record -> record.completeThroughMillis)
            .reduce(Math.max(sink.completeThroughMillis, source.emptyThroughMillis), Math::max);
    boolean discarded =
        latestMillis != 0 && (bootUnknown || Watermark.isInFuture(latestMillis, clock));
    if (discarded) {
      sink.completeThroughMillis = 0;
      source.emptyThroughMillis = 0;
      source.sinks.values().forEach(record -> record.completeThroughMillis = 0);
    }
    return discarded;
  }

  /**
   * Moves the stored times back by as much as {@code clock} has been set back since the last call
   * on this machine and boot, which preserves their ages. A forward step only overstates them.
   */
  public void compensateClockStep(Clock clock) {
    ClockOffset previous = clockOffset;
    clockOffset = previous.measureAgain(clock);
    if (clockOffset.originId() != previous.originId()) {
      clockId = (31 * clockId + Long.hashCode(clockOffset.originId())) & Integer.MAX_VALUE;
    }
    long stepMillis = clockOffset.backwardStepMillis() - previous.backwardStepMillis();
    if (stepMillis == 0) {
      return;
    }
    sink.completeThroughMillis =
        Watermark.subtractClockStep(sink.completeThroughMillis, stepMillis);
    sink.sourceClockLeadMillis += stepMillis;
    source.emptyThroughMillis = Watermark.subtractClockStep(source.emptyThroughMillis, stepMillis);
    for (SinkRecord record : source.sinks.values()) {
      record.completeThroughMillis =
          Watermark.subtractClockStep(record.completeThroughMillis, stepMillis);
    }
  }
}
