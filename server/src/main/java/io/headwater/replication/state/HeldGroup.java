package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;

/**
 * A slot group whose unpublished state equals that of a donor at {@code position}.
 *
 * @param tombstoneHorizon the position through which the donor may lack tombstones
 */
public record HeldGroup(Version position, Version tombstoneHorizon) {
  static HeldGroup readFrom(ByteReader reader) {
    Version position = Version.readFrom(reader);
    return new HeldGroup(position, Version.readRelative(reader, position.epoch()));
  }

  void writeTo(ByteWriter writer) {
    position.writeTo(writer);
    tombstoneHorizon.writeRelative(writer, position.epoch());
  }
}
