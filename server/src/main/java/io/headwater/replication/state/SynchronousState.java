package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;

/**
 * What a source's replicas know about its writes of synchronous keys. The entry of such a write
 * includes the state that covers it.
 *
 * @param usedGroups the slot groups in which clients have tried to write such keys
 * @param unconfirmedGroups the slot groups with a write that too few sinks have confirmed
 * @param confirmedThrough every such write is after this position; see also {@link
 *     #isForkUnconfirmed}
 */
public record SynchronousState(long usedGroups, long unconfirmedGroups, Version confirmedThrough) {
  public static final SynchronousState UNUSED =
      new SynchronousState(SlotGroups.NONE, SlotGroups.NONE, Version.ZERO);

  static SynchronousState readFrom(ByteReader reader) {
    return reader.readBoolean()
        ? new SynchronousState(reader.readLong(), reader.readLong(), Version.readFrom(reader))
        : UNUSED;
  }

  void writeTo(ByteWriter writer) {
    writer.writeBoolean(!equals(UNUSED));
    if (!equals(UNUSED)) {
      confirmedThrough.writeTo(writer.writeLong(usedGroups).writeLong(unconfirmedGroups));
    }
  }

  /**
   * Returns whether the state with which this source has taken over is among the unconfirmed ones.
   * The next promotion could then continue the writes that its fork has dropped, of any key.
   */
  public boolean isForkUnconfirmed() {
    return unconfirmedGroups != SlotGroups.NONE && confirmedThrough.equals(Version.ZERO);
  }

  /**
   * Returns whether all writes of synchronous keys in {@code groups} through {@code version} are
   * confirmed.
   */
  public boolean isConfirmed(long groups, Version version) {
    return (groups & unconfirmedGroups) == SlotGroups.NONE || !version.isAfter(confirmedThrough);
  }
}
