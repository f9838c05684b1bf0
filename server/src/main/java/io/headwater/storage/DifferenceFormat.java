package io.headwater.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transfer that updates an outdated replica in place (journal/decisions/replica-transfer.md).
 * The receiver's token has the highest version of each hash tree leaf. The sender sends the keys
 * above that version whole, and a fingerprint of each other key. A chunk is a {@link ChunkType},
 * its content, and a checksum that also covers the chunk's number.
 */
final class DifferenceFormat {
  enum ChunkType {
    /** No content. The following chunks are those of a copy of the files. */
    FILES,
    /**
     * The next key range: its last key, or null at the partition's end; a list of fingerprints; and
     * then keys, each with its METADATA row and its nullable base record.
     */
    KEYS,
    /** A {@link Table}, and then keys with their values. */
    ROWS,
    /** The header, and the hash of all records. */
    END
  }

  /** Starts a token. That of a file copy starts with a hash, if it is not empty. */
  private static final long TOKEN_MARKER = 0x4449_4646_0000_0001L;

  private DifferenceFormat() {}

  static byte[] encodeToken(List<Version> leafVersions) {
    ByteWriter writer = new ByteWriter().writeLong(TOKEN_MARKER);
    writer.writeList(leafVersions, Version::writeTo);
    return writer.toByteArray();
  }

  /** Returns the leaves' versions, or null for the token of a file copy. */
  static @Nullable List<Version> decodeToken(byte[] token) {
    var reader = new ByteReader(token);
    return token.length >= Long.BYTES && reader.readLong() == TOKEN_MARKER
        ? reader.readList(Version::readFrom)
        : null;
  }

  static byte[] encodeChecksumKey(long chunkNumber) {
    return new ByteWriter(Long.BYTES).writeLong(chunkNumber).getBuffer();
  }

  /**
   * Unlike the hash tree, this covers tombstones, transaction bounds and bases. A rollback can
   * restore a version with another base.
   */
  static long computeFingerprint(byte[] rowKey, MetadataRow row) {
    ByteWriter input = new ByteWriter(rowKey.length + 64);
    row.metadata().writeTo(input);
    input.writeInt(row.baseId()).writeBytes(rowKey);
    return Hashing.xxh3_64().hashBytesToLong(input.getBuffer(), 0, input.getLength());
  }
}
