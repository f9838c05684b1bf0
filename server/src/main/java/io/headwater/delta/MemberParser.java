package io.headwater.delta;

import io.headwater.record.Records;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Finds the members of a record whose payload is JSON, MessagePack or Protocol Buffers, and
 * otherwise its lines. Stored deltas refer to the result, so these rules are part of the delta
 * format.
 *
 * <p>Each {@code parse} method returns the offset after what it parsed, or {@link #INVALID}.
 */
final class MemberParser {
  /** Above every valid offset, so that loops over offsets end. */
  private static final int INVALID = Integer.MAX_VALUE / 2;

  /**
   * For the MessagePack types from 0xC0 to 0xDB: the size of the length field, and the number of
   * other bytes after the type.
   */
  private static final byte[] MESSAGE_PACK_LENGTH_BYTES = {
    0, 0, 0, 0, 1, 2, 4, 1, 2, 4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 4
  };

  private static final byte[] MESSAGE_PACK_FIXED_BYTES = {
    0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 4, 8, 1, 2, 4, 8, 1, 2, 4, 8, 2, 3, 5, 9, 17, 0, 0, 0
  };

  // The wire types of Protocol Buffers.
  private static final int VARINT = 0;
  private static final int FIXED64 = 1;
  private static final int LENGTH_DELIMITED = 2;
  private static final int FIXED32 = 5;

  private final byte[] bytes;
  private final MemberTree tree;

  /** The value of the last integer that was parsed. */
  private long integer;

  private MemberParser(byte[] record) {
    bytes = record;
    tree = new MemberTree(record);
  }

  /** Accepts any bytes. */
  static MemberTree parseRecord(byte[] record) {
    MemberParser parser = new MemberParser(record);
    MemberTree tree = parser.tree;
    int start = Records.isWellFormed(record) ? Records.getPayloadOffset(record) : 0;
    tree.openNode(0);
    for (IntUnaryOperator syntax :
        List.<IntUnaryOperator>of(
            offset -> parser.skipSpaces(parser.parseJsonValue(parser.skipSpaces(offset), 0)),
            offset -> parser.parseMessagePackValue(offset, 0),
            offset -> parser.parseProtobufFields(offset, record.length, 0),
            parser::parseLines)) {
      if (syntax.applyAsInt(start) == record.length) {
        break;
      }
      tree.removeDescendants(MemberTree.ROOT);
    }
    tree.closeNode(MemberTree.ROOT, record.length);
    return tree;
  }

  private int parseJsonValue(int start, int depth) {
    int first = getByte(start);
    if (first != '{' && first != '[') {
      return parseJsonScalar(start);
    }
    if (depth == MemberTree.MAX_DEPTH) {
      return INVALID;
    }
    int closingBracket = first == '{' ? '}' : ']';
    int offset = skipSpaces(start + 1);
    while (offset < bytes.length && bytes[offset] != closingBracket) {
      int node = tree.openNode(offset);
      if (first == '{') {
        offset = skipSpaces(parseJsonScalar(offset));
        tree.setKeyEnd(node, offset);
        offset = getByte(offset) == ':' ? skipSpaces(offset + 1) : INVALID;
      }
      offset = parseJsonValue(offset, depth + 1);
      tree.closeNode(node, offset);
      offset = skipSpaces(offset);
      if (getByte(offset) == ',') {
        offset = skipSpaces(offset + 1);
      }
    }
    return skipBytes(offset, 1);
  }

  private int parseJsonScalar(int start) {
    int offset = start;
    if (getByte(start) == '"') {
      offset++;
      while (offset < bytes.length && bytes[offset] != '"') {
        offset += bytes[offset] == '\\' ? 2 : 1;
      }
      return skipBytes(offset, 1);
    }
    while (offset < bytes.length
        && bytes[offset] > ' '
        && bytes[offset] != ','
        && bytes[offset] != ']'
        && bytes[offset] != '}') {
      offset++;
    }
    return offset == start ? INVALID : offset;
  }

  private int skipSpaces(int offset) {
    while (offset < bytes.length && (bytes[offset] & 0xFF) <= ' ') {
      offset++;
    }
    return offset;
  }

  private int parseMessagePackValue(int start, int depth) {
    int type = getByte(start);
    if (type < 0 || depth == MemberTree.MAX_DEPTH) {
      return INVALID;
    } else if (type < 0x80 || type >= 0xE0) {
      return start + 1;
    } else if (type < 0xA0) {
      return parseMessagePackMembers(start + 1, type & 15, type < 0x90, depth);
    } else if (type < 0xC0) {
      return skipBytes(start + 1, type & 31);
    } else if (type < 0xDC) {
      int offset = parseBigEndian(start + 1, MESSAGE_PACK_LENGTH_BYTES[type - 0xC0]);
      return skipBytes(offset, integer + MESSAGE_PACK_FIXED_BYTES[type - 0xC0]);
    }
    int offset = parseBigEndian(start + 1, type % 2 == 0 ? Short.BYTES : Integer.BYTES);
    return parseMessagePackMembers(offset, integer, type >= 0xDE, depth);
  }

  private int parseMessagePackMembers(int offset, long count, boolean isMap, int depth) {
    for (long index = 0; index < count && offset != INVALID; index++) {
      int node = tree.openNode(offset);
      if (isMap) {
        offset = parseMessagePackValue(offset, depth + 1);
        tree.setKeyEnd(node, offset);
      }
      offset = parseMessagePackValue(offset, depth + 1);
      tree.closeNode(node, offset);
    }
    return offset;
  }

  private int parseBigEndian(int start, int length) {
    integer = 0;
    for (int index = 0; index < length; index++) {
      integer = integer << Byte.SIZE | (getByte(start + index) & 0xFF);
    }
    return skipBytes(start, length);
  }

  /** A length-delimited field is a nested message if it parses as one. */
  private int parseProtobufFields(int offset, int end, int depth) {
    while (offset < end) {
      int node = tree.openNode(offset);
      offset = parseVarint(offset);
      tree.setKeyEnd(node, offset);
      offset =
          switch (integer >>> 3 == 0 ? -1 : (int) integer & 7) {
            case VARINT -> parseVarint(offset);
            case FIXED64 -> skipBytes(offset, Long.BYTES);
            case FIXED32 -> skipBytes(offset, Integer.BYTES);
            case LENGTH_DELIMITED -> {
              int contentStart = parseVarint(offset);
              int contentEnd = skipBytes(contentStart, integer);
              if (contentEnd <= end
                  && depth < MemberTree.MAX_DEPTH
                  && parseProtobufFields(contentStart, contentEnd, depth + 1) != contentEnd) {
                tree.removeDescendants(node);
              }
              yield contentEnd;
            }
            default -> INVALID;
          };
      tree.closeNode(node, offset);
    }
    return offset;
  }

  private int parseVarint(int offset) {
    integer = 0;
    for (int shift = 0; shift < Long.SIZE && offset < bytes.length; shift += 7) {
      integer |= (bytes[offset] & 0x7FL) << shift;
      if (bytes[offset++] >= 0) {
        return offset;
      }
    }
    return INVALID;
  }

  /** The key of a line ends at its first equals sign or colon. */
  private int parseLines(int offset) {
    for (; offset < bytes.length; offset++) {
      int node = tree.openNode(offset);
      for (; offset < bytes.length && bytes[offset] != '\n'; offset++) {
        if ((bytes[offset] == '=' || bytes[offset] == ':')
            && tree.getKeyEnd(node) == tree.getStart(node)) {
          tree.setKeyEnd(node, offset);
        }
      }
      tree.closeNode(node, offset);
    }
    return bytes.length;
  }

  private int skipBytes(int offset, long count) {
    return count >= 0 && count <= bytes.length - offset ? offset + (int) count : INVALID;
  }

  /** Returns -1 past the end. */
  private int getByte(int offset) {
    return offset < bytes.length ? bytes[offset] & 0xFF : -1;
  }
}
