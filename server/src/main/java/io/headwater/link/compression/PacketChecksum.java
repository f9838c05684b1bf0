package io.headwater.link.compression;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash of every field of a frame's packets. An arithmetic decoder turns almost any input into
 * some output, so only this detects a corrupt, lost or repeated frame.
 */
final class PacketChecksum {
  private PacketChecksum() {}

  static int computeChecksum(List<Packet> packets) {
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    for (Packet packet : packets) {
      stream.putInt(packet.partition()).putLong(packet.sessionId()).putLong(packet.offset());
      stream.putByteArray(packet.control()).putInt(packet.statements().size());
      for (Statement statement : packet.statements()) {
        Key key = statement.key();
        stream.putInt(statement.kind().name().hashCode()).putLong(key == null ? 0 : key.getHash());
        putVersion(statement.version(), stream);
        putVersion(statement.baseVersion(), stream);
        stream.putOptionalInt(statement.checksum()).putByteArray(statement.payload());
        stream.putBoolean(statement.transactional());
      }
    }
    return stream.getAsInt();
  }

  private static void putVersion(@Nullable Version version, HashStream64 stream) {
    stream.putBoolean(version != null);
    if (version != null) {
      stream.putLong(version.epoch()).putLong(version.sequence());
    }
  }
}
