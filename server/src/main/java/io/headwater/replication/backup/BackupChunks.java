package io.headwater.replication.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Decodes some keys of a backup of format 1, which release 0.1.0 wrote. A chunk is a format
 * version, the varint length of the content, and the content as one zstd frame. The content
 * repeats: sized key, version, a second version that is skipped, nullable sized record (null for a
 * tombstone).
 */
public final class BackupChunks {
  /** A chunk ends with the key at which its content reaches this size. */
  private static final int TARGET_BYTES = 1 << 20;

  /** The limit of a chunk and of its content. */
  public static final int MAX_BYTES = Records.MAX_RECORD_BYTES + 2 * TARGET_BYTES;

  /** Chunks travel in parts of at most this size, so that messages and requests stay small. */
  public static final int PART_BYTES = 256 << 10;

  private static final int FORMAT_VERSION = 1;

  private BackupChunks() {}

  /** Decodes {@code chunk}, or throws {@link MalformedDataException}. */
  static SortedMap<Key, KeyState> decodeChunk(byte[] chunk) {
    ByteReader content = new ByteReader(decompressContent(chunk));
    SortedMap<Key, KeyState> states = new TreeMap<>();
    while (content.getRemaining() > 0) {
      Key key = new Key(content.readSizedBytes());
      Version version = Version.readFrom(content);
      var _ = Version.readFrom(content);
      byte[] record = content.readNullable(ByteReader::readSizedBytes);
      if (key.getBytes().length > Key.MAX_BYTES
          || (record != null && !Records.isWellFormed(record))) {
        throw new MalformedDataException("the key or record at version=" + version + " is invalid");
      }
      states.put(key, KeyState.createState(key, version, record));
    }
    return states;
  }

  private static byte[] decompressContent(byte[] chunk) {
    ByteReader reader = new ByteReader(chunk);
    reader.readFormatVersion("backup chunk", FORMAT_VERSION);
    int contentBytes = reader.readVarintAsInt();
    if (contentBytes > MAX_BYTES) {
      throw new MalformedDataException(
          "contentBytes=%d exceeds %d".formatted(contentBytes, MAX_BYTES));
    }
    try {
      return Zstd.decompress(reader.readBytes(reader.getRemaining()), contentBytes);
    } catch (ZstdException e) {
      throw new MalformedDataException("backup chunk cannot be decompressed: " + e.getMessage());
    }
  }
}
