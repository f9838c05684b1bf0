package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Epochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of {@link ReplicationState} that describes the table of {@link UnresolvedWrite}s. */
public final class Incidents {
  private final List<Incident> incidents = new ArrayList<>();

  /**
   * The lowest epoch of the lost writes of this site's last divergence, or {@link Epochs#NONE} if
   * it has since handed the source over without a loss.
   */
  public long currentEpoch = Epochs.NONE;

  /** Set until all lost writes of that divergence are in the table. */
  public @Nullable ExportProgress export;

  /**
   * The highest epoch that this partition or, as of the last apply, another site has had under a
   * release before 0.4.0, or {@link Epochs#NONE}.
   */
  public long upgradeEpoch = Epochs.NONE;

  private CommandCounts lastCommand = CommandCounts.createEmpty(0);

  /** Whether no lost write of release 0.1.0 was left to move in this Raft term. Not stored. */
  public boolean migrated;

  /** {@code formatVersion} is that of the replication state. */
  public static Incidents readFrom(ByteReader reader, int formatVersion) {
    var result = new Incidents();
    result.incidents.addAll(reader.readList(input -> Incident.readFrom(input, formatVersion)));
    result.currentEpoch = reader.readVarint();
    if (formatVersion < 4) {
      result.export =
          reader.readNullable(
              input ->
                  ExportProgress.readEarlierFormat(
                      input,
                      result.getOrCreateIncident(UnresolvedWrite.Kind.LOST, result.currentEpoch)));
    } else {
      result.export = reader.readNullable(ExportProgress::readFrom);
      result.upgradeEpoch = reader.readVarint();
      result.lastCommand =
          Objects.requireNonNullElse(
              reader.readNullable(CommandCounts::readFrom), result.lastCommand);
    }
    return result;
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(incidents, Incident::writeTo).writeVarint(currentEpoch);
    writer.writeNullable(export, ExportProgress::writeTo).writeVarint(upgradeEpoch);
    writer.writeNullable(
        lastCommand.equals(CommandCounts.createEmpty(0)) ? null : lastCommand,
        CommandCounts::writeTo);
  }

  public Incident getOrCreateIncident(UnresolvedWrite.Kind kind, long epoch) {
    for (Incident incident : incidents) {
      if (incident.kind == kind && incident.epoch == epoch) {
        return incident;
      }
    }
    incidents.add(new Incident(kind, epoch));
    return incidents.getLast();
  }

  /** Returns the incidents with writes in {@code epochNumber}; see {@link WriteSelection#epoch}. */
  public List<Incident> findIncidents(int epochNumber) {
    return incidents.stream()
        .filter(incident -> incident.writeCount > 0)
        .filter(
            incident ->
                epochNumber == WriteSelection.NO_EPOCH
                    || Epochs.getNumber(incident.epoch) == epochNumber)
        .toList();
  }

  /**
   * Records that the command {@code commandId} has removed {@code writeCount} rows, which include
   * {@code unknownOutcomeCount}; see {@link CommandCounts}.
   */
  public void subtractWrites(
      long commandId,
      UnresolvedWrite.Kind kind,
      long epoch,
      long writeCount,
      long unknownOutcomeCount) {
    subtractWrites(commandId, kind, epoch, writeCount, unknownOutcomeCount, epoch < upgradeEpoch);
  }

  /** {@code preUpgrade} tells whether the writes were made before {@link #upgradeEpoch}. */
  public void subtractWrites(
      long commandId,
      UnresolvedWrite.Kind kind,
      long epoch,
      long writeCount,
      long unknownOutcomeCount,
      boolean preUpgrade) {
    getOrCreateIncident(kind, epoch).writeCount -= writeCount;
    removeEmptyIncidents();
    CommandCounts counts = getCommandCounts(commandId);
    long lostWriteCount = kind == UnresolvedWrite.Kind.LOST ? writeCount - unknownOutcomeCount : 0;
    lastCommand =
        new CommandCounts(
            commandId,
            counts.lostWriteCount() + lostWriteCount,
            counts.conflictCount() + (kind == UnresolvedWrite.Kind.CONFLICT ? writeCount : 0),
            counts.unknownOutcomeCount() + unknownOutcomeCount,
            counts.preUpgradeCount() + (preUpgrade ? lostWriteCount : 0));
  }

  /** Returns what {@code commandId} has removed, at this leader and at earlier ones. */
  public CommandCounts getCommandCounts(long commandId) {
    return lastCommand.commandId() == commandId
        ? lastCommand
        : CommandCounts.createEmpty(commandId);
  }

  /** Returns the counts of a partition that is in {@code partition}. */
  public UnresolvedWrite.Counts countWrites(PartitionState partition) {
    return new UnresolvedWrite.Counts(
        countWrites(UnresolvedWrite.Kind.LOST),
        countWrites(UnresolvedWrite.Kind.CONFLICT),
        partition.getQuarantinedKeyCount());
  }

  public long countWrites(UnresolvedWrite.Kind kind) {
    long writeCount = 0;
    for (Incident incident : incidents) {
      writeCount += incident.kind == kind ? incident.writeCount : 0;
    }
    return writeCount;
  }

  public long countAllWrites() {
    return countWrites(UnresolvedWrite.Kind.LOST) + countWrites(UnresolvedWrite.Kind.CONFLICT);
  }

  /** Returns whether some lost write may have to be checked against the source's tombstones. */
  public boolean needsTombstones() {
    for (Incident incident : incidents) {
      if (isCurrent(incident) && incident.writeCount > 0 && !incident.checked) {
        return true;
      }
    }
    return !migrated || export != null;
  }

  /**
   * Returns the highest epoch of this partition's last divergence or of its quarantined keys, or
   * {@link Epochs#NONE}. The site's <i>last incident</i> is in the partitions with the highest one.
   */
  public long findLastEpoch() {
    return incidents.stream()
        .filter(incident -> isCurrent(incident) || incident.hasQuarantinedKeys)
        .mapToLong(incident -> incident.epoch)
        .reduce(currentEpoch, Math::max);
  }

  /**
   * Returns whether {@code incident} is part of the site's last incident.
   *
   * @param siteEpoch the highest {@link #findLastEpoch} of all partitions
   */
  public boolean isInLastIncident(Incident incident, long siteEpoch) {
    return (isCurrent(incident) && findLastEpoch() >= siteEpoch)
        || (incident.hasQuarantinedKeys && incident.epoch >= siteEpoch);
  }

  /** Call this when all keys leave the quarantine although their rows stay. */
  public void forgetQuarantinedKeys() {
    incidents.forEach(incident -> incident.hasQuarantinedKeys = false);
  }

  public void endExport() {
    export = null;
    removeEmptyIncidents();
  }

  private boolean isCurrent(Incident incident) {
    return incident.kind == UnresolvedWrite.Kind.LOST
        && currentEpoch != Epochs.NONE
        && incident.epoch >= currentEpoch;
  }

  private void removeEmptyIncidents() {
    incidents.removeIf(incident -> incident.writeCount == 0);
  }
}
