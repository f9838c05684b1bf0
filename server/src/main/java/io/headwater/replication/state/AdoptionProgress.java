package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Slots;

/** The state that another leader needs to continue the adoption of one sink's changes. */
public final class AdoptionProgress {
  public static final int NO_SLOT = Slots.SLOT_COUNT;

  public final String sinkName;
  public final OfferBasis basis;

  /** The slot that is being written, and the identifier of its conflict or 0. */
  public int slot = NO_SLOT;

  public long conflictId;

  /** Whether readers notice the adoption of that slot. */
  public boolean visible;

  public AdoptionProgress(String sinkName, OfferBasis basis) {
    this.sinkName = sinkName;
    this.basis = basis;
  }

  static AdoptionProgress readFrom(ByteReader reader, int formatVersion) {
    var progress =
        new AdoptionProgress(reader.readString(), OfferBasis.readFrom(reader, formatVersion));
    progress.slot = reader.readVarintAsInt();
    progress.conflictId = reader.readVarint();
    progress.visible = reader.readBoolean();
    return progress;
  }

  void writeTo(ByteWriter writer) {
    basis.writeTo(writer.writeString(sinkName));
    writer.writeVarint(slot).writeVarint(conflictId).writeBoolean(visible);
  }
}
