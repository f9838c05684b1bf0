package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of {@link ReplicationState} that describes the {@link UnresolvedWriteTable}. */
public final class Incidents {
  private final List<Incident> incidents = new ArrayList<>();

  /** The epoch of the lost writes of this site's last period as the source, if it ended in any. */
  public long currentEpoch = Epochs.NONE;

  /** Set until all lost writes of {@link #currentEpoch} are in the table. */
  public @Nullable ExportProgress export;

  /** Whether {@link LostWriteMigration} has found nothing to move in this Raft term. Not stored. */
  public boolean migrated;

  public static Incidents readFrom(ByteReader reader, int formatVersion) {
    var result = new Incidents();
    result.incidents.addAll(reader.readList(Incident::readFrom));
    result.currentEpoch = reader.readVarint();
    result.export = reader.readNullable(input -> ExportProgress.readFrom(input, formatVersion));
    return result;
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(incidents, Incident::writeTo).writeVarint(currentEpoch);
    writer.writeNullable(export, ExportProgress::writeTo);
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

  /** Call this only while {@link #export} is null. */
  public void subtractWrites(UnresolvedWrite.Kind kind, long epoch, long writeCount) {
    getOrCreateIncident(kind, epoch).writeCount -= writeCount;
    removeEmptyIncidents();
  }

  public UnresolvedWrite.Counts countWrites() {
    return new UnresolvedWrite.Counts(
        countWrites(UnresolvedWrite.Kind.LOST), countWrites(UnresolvedWrite.Kind.CONFLICT));
  }

  public long countWrites(UnresolvedWrite.Kind kind) {
    long writeCount = 0;
    for (Incident incident : incidents) {
      writeCount += incident.kind == kind ? incident.writeCount : 0;
    }
    return writeCount;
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

  public boolean isCurrent(Incident incident) {
    return incident.kind == UnresolvedWrite.Kind.LOST && incident.epoch == currentEpoch;
  }

  /** The site is the source again, so its lost writes now belong to an earlier incident. */
  public void closeCurrentIncident() {
    if (export != null) {
      getOrCreateIncident(UnresolvedWrite.Kind.LOST, currentEpoch)
          .coarsenGrouping(Incident.Grouping.INCOMPLETE_SLOTS);
      export = null;
    }
    currentEpoch = Epochs.NONE;
    removeEmptyIncidents();
  }

  private void removeEmptyIncidents() {
    incidents.removeIf(incident -> incident.writeCount == 0);
  }
}
