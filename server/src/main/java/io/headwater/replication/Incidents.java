package io.headwater.replication;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of {@link ReplicationState} that describes the {@link UnresolvedWriteTable}. */
final class Incidents {
  private final List<Incident> incidents = new ArrayList<>();

  /** The epoch of the lost writes of this site's last period as the source, if it ended in any. */
  long currentEpoch = Epochs.NONE;

  /** Set until all lost writes of {@link #currentEpoch} are in the table. */
  @Nullable LostWriteExporter exporter;

  /** Whether {@link LostWriteMigration} has found nothing to move in this Raft term. Not stored. */
  boolean migrated;

  static Incidents readFrom(ByteReader reader) {
    var result = new Incidents();
    result.incidents.addAll(reader.readList(Incident::readFrom));
    result.currentEpoch = reader.readVarint();
    result.exporter = reader.readNullable(LostWriteExporter::readFrom);
    return result;
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(incidents, Incident::writeTo).writeVarint(currentEpoch);
    writer.writeNullable(exporter, LostWriteExporter::writeTo);
  }

  Incident getOrCreateIncident(UnresolvedWrite.Kind kind, long epoch) {
    for (Incident incident : incidents) {
      if (incident.kind == kind && incident.epoch == epoch) {
        return incident;
      }
    }
    incidents.add(new Incident(kind, epoch));
    return incidents.getLast();
  }

  /** Returns the incidents with writes in {@code epochNumber}; see {@link WriteSelection#epoch}. */
  List<Incident> findIncidents(int epochNumber) {
    return incidents.stream()
        .filter(incident -> incident.writeCount > 0)
        .filter(
            incident ->
                epochNumber == WriteSelection.NO_EPOCH
                    || Epochs.getNumber(incident.epoch) == epochNumber)
        .toList();
  }

  /** Call this only while {@link #exporter} is null. */
  void subtractWrites(UnresolvedWrite.Kind kind, long epoch, long writeCount) {
    getOrCreateIncident(kind, epoch).writeCount -= writeCount;
    removeEmptyIncidents();
  }

  UnresolvedWrite.Counts countWrites() {
    return new UnresolvedWrite.Counts(
        countWrites(UnresolvedWrite.Kind.LOST), countWrites(UnresolvedWrite.Kind.CONFLICT));
  }

  long countWrites(UnresolvedWrite.Kind kind) {
    long writeCount = 0;
    for (Incident incident : incidents) {
      writeCount += incident.kind == kind ? incident.writeCount : 0;
    }
    return writeCount;
  }

  /** Returns whether some lost write may have to be checked against the source's tombstones. */
  boolean needsTombstones() {
    for (Incident incident : incidents) {
      if (isCurrent(incident) && incident.writeCount > 0 && !incident.checked) {
        return true;
      }
    }
    return !migrated || exporter != null;
  }

  boolean isCurrent(Incident incident) {
    return incident.kind == UnresolvedWrite.Kind.LOST && incident.epoch == currentEpoch;
  }

  /** The site is the source again, so its lost writes now belong to an earlier incident. */
  void closeCurrentIncident() {
    if (exporter != null) {
      getOrCreateIncident(UnresolvedWrite.Kind.LOST, currentEpoch)
          .coarsenGrouping(Incident.Grouping.INCOMPLETE_SLOTS);
      exporter = null;
    }
    currentEpoch = Epochs.NONE;
    removeEmptyIncidents();
  }

  private void removeEmptyIncidents() {
    incidents.removeIf(incident -> incident.writeCount == 0);
  }
}
