package io.headwater.replication.migration;

import io.headwater.binary.ByteReader;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Epochs;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Coverage;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.LinearHistory;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.ClockOffset;
import io.headwater.replication.state.GroupState;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ReplicationState.TableMigration;
import io.headwater.replication.state.SinkRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** The replication state of format 1, 2 or 3, as releases 0.1.0 to 0.3.0 wrote it. */
final class EarlierState {
  private final ByteReader reader;
  private final int formatVersion;
  private final ReplicationState state = new ReplicationState();
  private final Set<String> unfencedSources = new TreeSet<>();
  private final Map<String, Long> unfencedSinceMillis = new TreeMap<>();
  private boolean seeded;
  private boolean entriesLost;
  private boolean restorePending;
  private boolean adoptingExclusively;
  private boolean handedOver;
  private boolean hadOwnEpochs;
  private long agreementMillis;
  private Version tombstoneHorizon = Version.ZERO;
  private Version lastForeignPosition = Version.ZERO;
  private String previousSource = "";
  private long lossStartMillis;
  private long lossEndMillis;

  EarlierState(byte[] bytes) {
    reader = new ByteReader(bytes);
    formatVersion = reader.readFormatVersion("replication state", 1, 3);
    state.tableMigration = new TableMigration("", 0);
    readVersion1Fields();
    if (formatVersion > 1) {
      readVersion2Fields();
    }
    if (formatVersion > 2) {
      readVersion3Fields();
    }
    state.learner = !seeded || entriesLost || restorePending;
    state.groups =
        SlotGroupMap.createUniform(GroupState.createExact(HistoryPosition.ZERO, tombstoneHorizon));
    state.incidents.upgradeEpoch = state.epoch;
    convertLossWindows();
  }

  ReplicationState getState() {
    return state;
  }

  /** Derives what depends on {@code partition}, and returns that in the current form. */
  PartitionState convertPartition(PartitionState partition) {
    boolean source =
        state.takeover.isOwnEpoch(state.epoch)
            && (partition.role() == PartitionRole.SOURCE || adoptingExclusively);
    if (source && restorePending) {
      return withdrawRestoredEpoch(partition);
    }
    PartitionState converted =
        source && adoptingExclusively
            ? partition.withRole(PartitionRole.SOURCE, partition.position())
            : partition;
    if (formatVersion == 1 && converted.role() == PartitionRole.REJOINING) {
      // The rest of this rejoin lists its lost writes under the current epoch.
      state.incidents.upgradeEpoch = state.epoch + 1;
    }
    convertGroups(converted);
    return converted;
  }

  /**
   * A restored source that awaited its sinks has served nothing. Its epoch must not outrank their
   * newer data, so it becomes a learner at the backup's position, and is inexact if it has adopted
   * a change.
   */
  private PartitionState withdrawRestoredEpoch(PartitionState partition) {
    long ownEpoch = state.takeover.ownEpochs.getFirst();
    HistoryPosition fork =
        Objects.requireNonNull(state.history.findFirstBranch(ownEpoch)).forks().getValue(0);
    state.history =
        new History(
            state.history.createdMillis(),
            state.history.branches().stream().filter(branch -> branch.epoch() < ownEpoch).toList(),
            state.history.periods().stream()
                .filter(period -> period.epoch() < ownEpoch)
                .map(
                    period ->
                        SourcePeriod.createOpen(
                            period.epoch(), period.sourceSite(), period.startMillis()))
                .toList());
    state.coverage.openGap(LeafRange.ALL, fork.version());
    boolean inexact = partition.position().sequence() != fork.getSequence();
    state.groups =
        SlotGroupMap.createUniform(
            new GroupState(
                inexact ? fork : null, null, inexact, HistoryPosition.ZERO, tombstoneHorizon));
    state.sink.sourceTime = new SourceTime(fork.getEpoch(), lossStartMillis, 0, 0);
    state.takeover.ownEpochs.clear();
    state.source.clearSinks();
    return partition.withRole(PartitionRole.REJOINING, fork.version());
  }

  /**
   * Earlier releases repaired a group in place, so one with a gap may hold any change through the
   * stream position.
   */
  private void convertGroups(PartitionState partition) {
    state.groups =
        SlotGroupMap.computeValues(
            slotGroup -> {
              Version complete = state.coverage.getGroupPosition(slotGroup, partition.position());
              HistoryPosition shown =
                  findPosition(
                      slotGroup,
                      partition.role() == PartitionRole.SINK ? Version.ZERO : lastForeignPosition);
              if (complete.equals(partition.position()) || !state.hasPosition(slotGroup)) {
                return GroupState.createExact(shown, tombstoneHorizon);
              }
              // A former source still holds the writes that it has not exported.
              GroupState.Divergence divergence =
                  hadOwnEpochs
                      ? new GroupState.Divergence(
                          findPosition(slotGroup, complete), /* shownPositionLost= */ false)
                      : null;
              return new GroupState(
                  findPosition(slotGroup, partition.position()),
                  divergence,
                  /* inexact= */ true,
                  shown,
                  tombstoneHorizon);
            });
  }

  private HistoryPosition findPosition(int slotGroup, Version version) {
    return Objects.requireNonNullElse(
        state.history.findPosition(slotGroup, version), HistoryPosition.ZERO);
  }

  private void readVersion1Fields() {
    if (formatVersion > 1) {
      var _ = reader.readBoolean();
      entriesLost = reader.readBoolean();
    }
    state.epoch = reader.readLong();
    state.sourceSite = reader.readString();
    state.history = LinearHistory.readFrom(reader).convertToTree();
    state.coverage = Coverage.readFrom(reader);
    if (formatVersion == 1) {
      // Its leaves are those of store format 1, whose keys are now spread over all leaves.
      state.coverage.extendGapToAllLeaves();
    }
    seeded = reader.readBoolean();
    state.sink.completeThroughMillis = reader.readVarint();
    tombstoneHorizon = Version.readFrom(reader);
    agreementMillis = reader.readVarint();
    state.sink.runId = reader.readLong();
    state.sink.resetId = reader.readVarint();
    state.takeover.ownEpochs.addAll(reader.readList(ByteReader::readLong));
    hadOwnEpochs =
        !reader.readList(ByteReader::readLong).isEmpty() || !state.takeover.ownEpochs.isEmpty();
    lastForeignPosition = Version.readFrom(reader);
    previousSource = reader.readString();
    lossStartMillis = reader.readVarint();
    lossEndMillis = reader.readVarint();
    unfencedSources.addAll(reader.readList(ByteReader::readString));
    skipVarints(1);
    state.source.sinks.putAll(readMap(_ -> readSinkRecord()));
    state.source.drainRevision = reader.readVarint();
    // Version 1 omits these two fields if nothing was restored, and has no later field.
    if (formatVersion > 1 || reader.getRemaining() > 0) {
      state.restoreId = reader.readLong();
      restorePending = reader.readBoolean();
    }
  }

  private void readVersion2Fields() {
    var _ =
        reader.readList(input -> Map.entry(input.readVarintAsInt(), RecordHash.readFrom(input)));
    skipChangeIndexExtent();
    state.incidents = Incidents.readFrom(reader, formatVersion);
    adoptingExclusively = reader.readBoolean();
    if (adoptingExclusively) {
      String offeringSink = reader.readString();
      skipOfferBasis();
      state.tableMigration = new TableMigration(offeringSink, reader.readVarintAsInt());
      skipVarints(1);
      var _ = reader.readBoolean();
    }
    var _ = reader.readList(ByteReader::readString);
    handedOver = reader.readBoolean();
    tombstoneHorizon =
        readMap(Version::readFrom).values().stream().reduce(tombstoneHorizon, Version::max);
  }

  private void skipChangeIndexExtent() {
    var _ = Version.readFrom(reader);
    var _ = Version.readFrom(reader);
    skipVarints(3);
  }

  private void readVersion3Fields() {
    var _ =
        readMap(
            input -> {
              skipOfferBasis();
              return input.readLong();
            });
    state.takeover.flushEpoch = reader.readVarint();
    var _ = reader.readLong();
    skipVarints(1);
    var _ = reader.readBoolean();
    unfencedSinceMillis.putAll(readMap(ByteReader::readVarint));
    var _ = LinearHistory.readFrom(reader);
    skipEvidenceState();
    var _ = reader.readBoolean();
    skipVarints(2);
    skipHistoryPrefix();
    skipVarints(1);
    var _ = reader.readLong();
    state.source.activeMillis = reader.readVarint();
    var _ = reader.readByte();
    state.source.removedSinks.putAll(readMap(_ -> readSinkRecord()));
    state.source.additionPositions.putAll(readMap(Version::readFrom));
    state.source.additionRevision = reader.readVarint();
    var _ = readMap(ByteReader::readBoolean);
    state.clockOffset = ClockOffset.readFrom(reader);
  }

  private SinkRecord readSinkRecord() {
    SinkRecord record = new SinkRecord();
    record.completePosition = Version.readFrom(reader);
    record.streamPosition = Version.readFrom(reader);
    record.completeThroughMillis = reader.readVarint();
    record.backlogDropped = reader.readBoolean();
    var _ = reader.readBoolean();
    record.aheadOfSource = formatVersion > 1 && reader.readBoolean();
    record.overflowCount = reader.readVarint();
    record.fullsyncCount = reader.readVarint();
    record.fullsyncKeysSent = reader.readVarint();
    record.lastFullsyncMillis = reader.readVarint();
    record.resetId = reader.readVarint();
    record.runs =
        reader.readList(input -> new SinkRecord.Run(input.readLong(), Version.readFrom(input)));
    if (formatVersion > 1) {
      record.lostWriteCount = reader.readVarint();
      record.conflictCount = reader.readVarint();
      record.tombstonesReleased = reader.readBoolean();
    }
    if (formatVersion > 2) {
      record.inheritedSequence = reader.readVarint();
      var _ = reader.readBoolean();
      skipVarints(2);
    }
    return record;
  }

  /** Times of a sink were on its own clock, which now stands for that of its source. */
  private void convertLossWindows() {
    long lastEpoch = state.history.getLastEpoch();
    state.sink.sourceTime = new SourceTime(lastEpoch, state.sink.completeThroughMillis, 0, 0);
    List<SourcePeriod> periods = new ArrayList<>();
    if (!state.history.isEmpty() && state.epoch == lastEpoch) {
      boolean first = lastEpoch == state.history.getRootEpoch();
      periods.add(
          SourcePeriod.createOpen(
              lastEpoch, state.sourceSite, first ? state.history.createdMillis() : 0));
    }
    long sinceMillis =
        previousSource.isEmpty() ? agreementMillis : Math.min(agreementMillis, lossStartMillis);
    unfencedSources.forEach(site -> unfencedSinceMillis.putIfAbsent(site, sinceMillis));
    History.Branch takeover =
        state.takeover.ownEpochs.isEmpty()
            ? null
            : state.history.findFirstBranch(state.takeover.ownEpochs.getFirst());
    if (takeover != null
        && !previousSource.isEmpty()
        && takeover.epoch() != state.history.getRootEpoch()) {
      periods.add(convertTakeover(takeover));
    }
    unfencedSinceMillis.forEach(
        (site, startMillis) ->
            periods.add(SourcePeriod.createOpen(Epochs.NONE, site, startMillis)));
    state.history = state.history.mergePeriods(periods);
  }

  /** Gives the branch {@code takeover} its time, and returns the period of its predecessor. */
  private SourcePeriod convertTakeover(History.Branch takeover) {
    Version fork = takeover.forks().getValue(0).version();
    long startMillis =
        Math.min(lossStartMillis, unfencedSinceMillis.getOrDefault(previousSource, Long.MAX_VALUE));
    var timed =
        new History.Branch(
            takeover.epoch(),
            takeover.id(),
            takeover.forks(),
            new SourceTime(fork.epoch(), startMillis, 0, 0));
    state.history =
        new History(
            state.history.createdMillis(),
            state.history.branches().stream()
                .map(branch -> branch.equals(takeover) ? timed : branch)
                .toList(),
            List.of());
    SourcePeriod period = SourcePeriod.createOpen(fork.epoch(), previousSource, 0);
    return unfencedSinceMillis.remove(previousSource) != null
        ? period
        : period
            .withEnd(Math.max(1, lossEndMillis))
            .withLastSequence(handedOver ? fork.sequence() : SourcePeriod.UNKNOWN_SEQUENCE)
            .withReportedEpoch(takeover.epoch());
  }

  private void skipOfferBasis() {
    var _ = LinearHistory.readFrom(reader);
    var _ = Coverage.readFrom(reader);
    var _ = Version.readFrom(reader);
    var _ = Version.readFrom(reader);
    var _ = reader.readBoolean();
    skipVarints(formatVersion > 2 ? 1 : 0);
    var _ = reader.readList(ByteReader::readLong);
    var _ = Version.readFrom(reader);
    if (formatVersion > 2) {
      skipHistoryPrefix();
    }
  }

  private void skipEvidenceState() {
    var _ = readMap(Version::readFrom);
    var _ = reader.readNullable(Version::readFrom);
    skipVarints(5);
    var _ = Version.readFrom(reader);
    skipVarints(2);
  }

  private void skipHistoryPrefix() {
    var _ = LinearHistory.readFrom(reader);
    var _ = Version.readFrom(reader);
  }

  private void skipVarints(int count) {
    for (int index = 0; index < count; index++) {
      var _ = reader.readVarint();
    }
  }

  /** Reads a list of site names, each with a value. */
  private <T> Map<String, T> readMap(Function<ByteReader, T> decoder) {
    Map<String, T> values = new TreeMap<>();
    reader
        .readList(input -> Map.entry(input.readString(), decoder.apply(input)))
        .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
    return values;
  }
}
