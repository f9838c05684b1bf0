package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;

/** The state that another leader needs to continue the adoption of one sink's changes. */
public final class AdoptionProgress {
  public static final int NO_SLOT = Slots.SLOT_COUNT;

  public final String sinkName;

  /** The sink's history, and the position through which it may lack tombstones. */
  public final History history;

  public final Version tombstoneHorizon;

  /** Whether the sink has purged tombstones that the source lacks. */
  public final boolean deletesUnknown;

  /** The slot that is being written, and the identifier of its conflict or 0. */
  public int slot = NO_SLOT;

  public long conflictId;

  /** Whether readers notice the adoption of that slot. */
  public boolean visible;

  public AdoptionProgress(
      String sinkName, History history, Version tombstoneHorizon, boolean deletesUnknown) {
    this.sinkName = sinkName;
    this.history = history;
    this.tombstoneHorizon = tombstoneHorizon;
    this.deletesUnknown = deletesUnknown;
  }

  static AdoptionProgress readFrom(ByteReader reader) {
    var progress =
        new AdoptionProgress(
            reader.readString(),
            History.readFrom(reader),
            Version.readFrom(reader),
            reader.readBoolean());
    progress.slot = reader.readVarintAsInt();
    progress.conflictId = reader.readVarint();
    progress.visible = reader.readBoolean();
    return progress;
  }

  void writeTo(ByteWriter writer) {
    history.writeTo(writer.writeString(sinkName));
    tombstoneHorizon.writeTo(writer);
    writer.writeBoolean(deletesUnknown);
    writer.writeVarint(slot).writeVarint(conflictId).writeBoolean(visible);
  }
}
