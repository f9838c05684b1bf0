package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/** The durable summary of a partition's {@link UnresolvedWrite}s of one kind and epoch. */
public final class Incident {
  /** Which keys form a group, from the finest rule to the coarsest. The ordinal is stored. */
  public enum Grouping {
    /** Those with the same group identifier. */
    TRANSACTIONS,
    /** The keys of one slot that were part of any lost transaction. */
    MARKED_KEYS,
    /**
     * All keys of one slot. A transaction among them may lack deletes, so it is never applied.
     * Other writes may depend on such deletes, so they are conflicts.
     */
    INCOMPLETE_SLOTS
  }

  public final UnresolvedWrite.Kind kind;
  public final long epoch;
  public Grouping grouping = Grouping.TRANSACTIONS;
  public long writeCount;

  /** Whether an apply has covered all groups, so that only rejected ones remain. */
  public boolean checked;

  /** Whether some row was added with its key in quarantine. */
  public boolean hasQuarantinedKeys;

  /**
   * The position of the state to which the lost writes were made, if release 0.2.0 or 0.3.0 has
   * listed them. Later rows have their own.
   */
  public @Nullable Version fork;

  /**
   * Whether that state included changes of other sites after {@link #fork}. A marked key can then
   * include part of a transaction whose other keys are not lost writes.
   */
  public boolean dependsOnForeignChanges;

  Incident(UnresolvedWrite.Kind kind, long epoch) {
    this.kind = kind;
    this.epoch = epoch;
  }

  static Incident readFrom(ByteReader reader, int formatVersion) {
    var incident = new Incident(reader.readEnum(UnresolvedWrite.Kind.values()), reader.readLong());
    incident.grouping = reader.readEnum(Grouping.values());
    incident.writeCount = reader.readVarint();
    incident.checked = reader.readBoolean();
    Version fork = reader.readNullable(Version::readFrom);
    // After an upgrade during a rejoin, release 0.2.0 stored the common prefix of equal histories.
    incident.fork = fork != null && fork.epoch() == Long.MAX_VALUE ? null : fork;
    incident.dependsOnForeignChanges = reader.readBoolean();
    incident.hasQuarantinedKeys = formatVersion > 3 && reader.readBoolean();
    return incident;
  }

  void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeLong(epoch).writeEnum(grouping);
    writer.writeVarint(writeCount).writeBoolean(checked);
    writer.writeNullable(fork, Version::writeTo).writeBoolean(dependsOnForeignChanges);
    writer.writeBoolean(hasQuarantinedKeys);
  }

  /** Makes {@link #grouping} at least as coarse as {@code minimum}. */
  public void coarsenGrouping(Grouping minimum) {
    if (minimum.compareTo(grouping) > 0) {
      grouping = minimum;
    }
  }
}
