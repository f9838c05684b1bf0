package io.headwater.delta;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.Adler32;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** The header and trailer around the DEFLATE data of a value that a client has compressed. */
enum DeflateContainer {
  /** RFC 1950, without a preset dictionary. */
  ZLIB(2) {
    @Override
    boolean matchesHeader(byte[] bytes, int offset) {
      int header = (bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF);
      return (header & 0x8F20) == 0x0800 && header % 31 == 0;
    }

    @Override
    List<Integer> listLevels(byte[] bytes, int offset) {
      return switch (bytes[offset + 1] >> 6 & 3) {
        case 0 -> List.of(1);
        case 1 -> List.of(5, 4, 3, 2);
        case 2 -> List.of(6);
        default -> List.of(9, 8, 7);
      };
    }

    @Override
    byte[] computeTrailer(ByteBuffer content) {
      var checksum = new Adler32();
      checksum.update(content);
      return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
    }
  },

  /** RFC 1952, without optional header fields. */
  GZIP(10) {
    @Override
    boolean matchesHeader(byte[] bytes, int offset) {
      return ByteBuffer.wrap(bytes).getInt(offset) == 0x1F8B0800;
    }

    @Override
    List<Integer> listLevels(byte[] bytes, int offset) {
      return switch (bytes[offset + 8]) {
        case 2 -> List.of(9);
        case 4 -> List.of(1);
        // Java's GZIPOutputStream writes this header at every level.
        default -> List.of(6, 5, 4, 3, 2, 7, 8, 9, 1);
      };
    }

    @Override
    byte[] computeTrailer(ByteBuffer content) {
      int length = content.remaining();
      var checksum = new CRC32();
      checksum.update(content);
      return ByteBuffer.allocate(2 * Integer.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt((int) checksum.getValue())
          .putInt(length)
          .array();
    }
  };

  private static final List<DeflateContainer> ALL = List.of(values());

  private final int headerBytes;

  DeflateContainer(int headerBytes) {
    this.headerBytes = headerBytes;
  }

  /** Returns the container whose header is at {@code offset} of {@code bytes}, or null. */
  static @Nullable DeflateContainer findContainer(byte[] bytes, int offset) {
    for (DeflateContainer container : ALL) {
      if (offset + container.headerBytes < bytes.length && container.matchesHeader(bytes, offset)) {
        return container;
      }
    }
    return null;
  }

  int getHeaderBytes() {
    return headerBytes;
  }

  abstract boolean matchesHeader(byte[] bytes, int offset);

  /** Returns the compression levels that the header at {@code offset} suggests. */
  abstract List<Integer> listLevels(byte[] bytes, int offset);

  abstract byte[] computeTrailer(ByteBuffer content);
}
