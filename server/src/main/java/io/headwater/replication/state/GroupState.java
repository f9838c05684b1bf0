package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import io.headwater.replication.protocol.HistoryPosition;
import org.jspecify.annotations.Nullable;

/**
 * What a partition stores about a slot group beside its {@link Coverage}.
 *
 * @param position null unless the coverage does not give it: the group is inexact, or is not in the
 *     lineage of the history's head
 * @param divergence null unless the state that will replace the group does not derive from its
 *     position
 * @param inexact whether a release through 0.3.0 has applied some, but not all, of the changes
 *     between the coverage and {@code position}, or that position is from another deployment
 * @param shownPosition while the partition does not serve as a sink, the position at which it last
 *     did
 * @param tombstoneHorizon through this position, a repair or a restore may have omitted tombstones
 */
public record GroupState(
    @Nullable HistoryPosition position,
    @Nullable Divergence divergence,
    boolean inexact,
    HistoryPosition shownPosition,
    Version tombstoneHorizon) {
  public static final GroupState EMPTY =
      new GroupState(null, null, false, HistoryPosition.ZERO, Version.ZERO);

  /**
   * How a group differs from the state that will replace it.
   *
   * @param commonPosition the last position of both lineages. Keys with later versions are listed.
   * @param shownPositionLost whether reads at this sink have seen a later one, so that listed keys
   *     are quarantined too
   */
  public record Divergence(HistoryPosition commonPosition, boolean shownPositionLost) {
    private static Divergence readFrom(ByteReader reader) {
      return new Divergence(HistoryPosition.readFrom(reader), reader.readBoolean());
    }

    private void writeTo(ByteWriter writer) {
      commonPosition.writeTo(writer);
      writer.writeBoolean(shownPositionLost);
    }
  }

  static GroupState readFrom(ByteReader reader) {
    return new GroupState(
        reader.readNullable(HistoryPosition::readFrom),
        reader.readNullable(Divergence::readFrom),
        reader.readBoolean(),
        HistoryPosition.readFrom(reader),
        Version.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeNullable(position, HistoryPosition::writeTo)
        .writeNullable(divergence, Divergence::writeTo);
    shownPosition.writeTo(writer.writeBoolean(inexact));
    tombstoneHorizon.writeTo(writer);
  }

  /** Returns the state of a group that is exact at the position of its coverage. */
  public static GroupState createExact(HistoryPosition shownPosition, Version tombstoneHorizon) {
    return new GroupState(null, null, false, shownPosition, tombstoneHorizon);
  }

  /**
   * Returns the state of a group that shares no position with its source, and lists all its keys.
   */
  public static GroupState createForeign(HistoryPosition position) {
    return new GroupState(
        position,
        new Divergence(HistoryPosition.ZERO, /* shownPositionLost= */ false),
        /* inexact= */ true,
        HistoryPosition.ZERO,
        Version.ZERO);
  }
}
