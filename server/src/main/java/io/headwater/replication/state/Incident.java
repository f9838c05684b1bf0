package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/** The durable summary of a partition's {@link UnresolvedWrite}s of one kind and epoch. */
public final class Incident {
  /** Which keys form a group, from the finest rule to the coarsest. The ordinal is stored. */
  public enum Grouping {
    /** Those with the same group identifier. */
    TRANSACTIONS,
    /** The keys of one slot that were part of any lost transaction. */
    MARKED_KEYS,
    /** All keys of one slot. A transaction among them may lack deletes, so it is never applied. */
    INCOMPLETE_SLOTS
  }

  public final UnresolvedWrite.Kind kind;
  public final long epoch;
  public Grouping grouping = Grouping.TRANSACTIONS;
  public long writeCount;

  /** Whether an apply has covered all groups, so that only rejected ones remain. */
  public boolean checked;

  Incident(UnresolvedWrite.Kind kind, long epoch) {
    this.kind = kind;
    this.epoch = epoch;
  }

  static Incident readFrom(ByteReader reader) {
    var incident = new Incident(reader.readEnum(UnresolvedWrite.Kind.values()), reader.readLong());
    incident.grouping = reader.readEnum(Grouping.values());
    incident.writeCount = reader.readVarint();
    incident.checked = reader.readBoolean();
    return incident;
  }

  void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeLong(epoch).writeEnum(grouping);
    writer.writeVarint(writeCount).writeBoolean(checked);
  }

  /** Makes {@link #grouping} at least as coarse as {@code minimum}. */
  public void coarsenGrouping(Grouping minimum) {
    if (minimum.compareTo(grouping) > 0) {
      grouping = minimum;
    }
  }
}
