package io.headwater.command;

import static io.headwater.command.CollectionLoader.requireValid;

import io.headwater.collection.PackedCollection;
import io.headwater.collection.ValueType;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes an RDB value. The input is untrusted: each length is checked before it is allocated. */
final class RdbReader {
  private static final int PLAIN_QUICKLIST_NODE = 1;

  /** The type of lists from Redis 3.2 to 6.2, in which each node is one string. */
  private static final int ZIPLIST_QUICKLIST_CODE = 14;

  private static final int LZF_STRING_TAG = 0xC3;
  private static final int UNKNOWN_ELEMENT_COUNT = 0xFFFF;
  private static final int LISTPACK_END = 0xFF;

  private final ByteBuffer input;

  private RdbReader(ByteBuffer input) {
    this.input = input.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the record, without an expiry time, of the type byte and value in {@code input}. */
  static byte[] decodeValue(ByteBuffer input) {
    return decodeValue(input, null);
  }

  /**
   * Like the other overload, but returns only the last of the {@code parts} of a large collection.
   */
  static byte[] decodeValue(ByteBuffer input, @Nullable Consumer<PackedCollection> parts) {
    try {
      byte[] record = new RdbReader(input).readRecord(parts);
      requireValid(!input.hasRemaining());
      return record;
    } catch (BufferUnderflowException _) {
      throw new CommandException(CollectionLoader.FORMAT_ERROR);
    }
  }

  /** Returns the uncompressed size of the nodes of the list in {@code input}. */
  static long measureList(ByteBuffer input) {
    try {
      return new RdbReader(input).skipList();
    } catch (BufferUnderflowException _) {
      throw new CommandException(CollectionLoader.FORMAT_ERROR);
    }
  }

  private long skipList() {
    int code = readUnsignedByte();
    boolean hasNodeKinds = code == RdbType.LIST_QUICKLIST.code;
    requireValid(hasNodeKinds || code == RdbType.LIST.code || code == ZIPLIST_QUICKLIST_CODE);
    long byteCount = 0;
    for (int count = readLength(); count > 0; count--) {
      if (hasNodeKinds) {
        readLength();
      }
      int tag = readUnsignedByte();
      if (tag == LZF_STRING_TAG) {
        int compressedBytes = readLength();
        byteCount += readLength();
        readBytes(compressedBytes);
      } else {
        byteCount += readString(tag).length;
      }
    }
    return byteCount;
  }

  private byte[] readRecord(@Nullable Consumer<PackedCollection> parts) {
    RdbType type = RdbType.parseCode(readUnsignedByte());
    if (type == RdbType.STRING) {
      byte[] value = readString();
      return ValueType.STRING.createRecord(Records.NO_EXPIRY, value, 0, value.length);
    }
    var loader = new CollectionLoader(type.valueType, parts);
    switch (type) {
      case SET_INTSET -> readNestedString().readIntset(loader);
      case HASH_LISTPACK, SORTED_SET_LISTPACK, SET_LISTPACK ->
          readNestedString().readListpack(loader);
      default -> {
        for (int count = readLength(); count > 0; count--) {
          readEntry(type, loader);
        }
      }
    }
    return loader.createRecord();
  }

  private void readEntry(RdbType type, CollectionLoader loader) {
    if (type == RdbType.LIST_QUICKLIST && readLength() != PLAIN_QUICKLIST_NODE) {
      readNestedString().readListpack(loader);
      return;
    }
    loader.addElement(readString());
    if (type == RdbType.HASH) {
      loader.addElement(readString());
    } else if (type == RdbType.SORTED_SET) {
      loader.addScore(input.getDouble());
    }
  }

  private void readIntset(CollectionLoader loader) {
    int integerBytes = input.getInt();
    requireValid(
        integerBytes == Short.BYTES || integerBytes == Integer.BYTES || integerBytes == Long.BYTES);
    long byteCount = (long) integerBytes * input.getInt();
    requireValid(byteCount == input.remaining());
    while (input.hasRemaining()) {
      loader.addElement(readInteger(integerBytes));
    }
  }

  private void readListpack(CollectionLoader loader) {
    requireValid(input.getInt() == input.limit());
    int expectedCount = input.getChar();
    int elementCount = 0;
    for (int tag = readUnsignedByte(); tag != LISTPACK_END; tag = readUnsignedByte()) {
      int start = input.position() - 1;
      loader.addElement(readListpackElement(tag));
      readBackLength(input.position() - start);
      elementCount++;
    }
    requireValid(!input.hasRemaining());
    requireValid(expectedCount == elementCount || expectedCount == UNKNOWN_ELEMENT_COUNT);
  }

  /**
   * Reads the length that follows an element: 7 bits per byte, with the high bit set in all but the
   * first. Releases differ in its width: those before Valkey 9.1 pad some lengths with a zero byte.
   */
  private void readBackLength(int expectedLength) {
    long length = readUnsignedByte();
    requireValid(length < 0x80);
    while (length < expectedLength) {
      int octet = readUnsignedByte();
      requireValid(octet >= 0x80);
      length = (length << 7) | (octet & 0x7F);
    }
    requireValid(length == expectedLength);
  }

  private byte[] readListpackElement(int tag) {
    if (tag < 0x80) {
      return Numbers.formatLong(tag);
    } else if (tag < 0xC0) {
      return readBytes(tag & 0x3F);
    } else if (tag < 0xE0) {
      int bits = ((tag & 0x1F) << 8) | readUnsignedByte();
      return Numbers.formatLong(bits < 1 << 12 ? bits : bits - (1 << 13));
    } else if (tag < 0xF0) {
      return readBytes(((tag & 0x0F) << 8) | readUnsignedByte());
    } else if (tag == 0xF0) {
      return readBytes(input.getInt());
    }
    requireValid(tag <= 0xF4);
    return readInteger(tag == 0xF4 ? Long.BYTES : tag - 0xF0 + 1);
  }

  private RdbReader readNestedString() {
    return new RdbReader(ByteBuffer.wrap(readString()));
  }

  private byte[] readString() {
    return readString(readUnsignedByte());
  }

  private byte[] readString(int tag) {
    return switch (tag) {
      case 0xC0, 0xC1, 0xC2 -> readInteger(1 << (tag & 3));
      case LZF_STRING_TAG -> {
        int compressedBytes = readLength();
        int byteCount = readLength();
        yield new RdbReader(ByteBuffer.wrap(readBytes(compressedBytes))).decompressLzf(byteCount);
      }
      default -> readBytes(readLength(tag));
    };
  }

  /** Each instruction has 1 to 32 literal bytes, or copies earlier output, perhaps overlapping. */
  private byte[] decompressLzf(int byteCount) {
    ValueType.requireValueSize(byteCount);
    ByteBuffer output = ByteBuffer.allocate(byteCount);
    while (input.hasRemaining()) {
      int tag = readUnsignedByte();
      if (tag < 0x20) {
        requireValid(tag < output.remaining());
        output.put(readBytes(tag + 1));
        continue;
      }
      int length = 2 + (tag >>> 5) + (tag >= 0xE0 ? readUnsignedByte() : 0);
      int distance = 1 + (((tag & 0x1F) << 8) | readUnsignedByte());
      requireValid(length <= output.remaining() && distance <= output.position());
      for (int count = 0; count < length; count++) {
        output.put(output.get(output.position() - distance));
      }
    }
    requireValid(!output.hasRemaining());
    return output.array();
  }

  private int readLength() {
    return readLength(readUnsignedByte());
  }

  private int readLength(int tag) {
    if (tag < 0x80) {
      return tag < 0x40 ? tag : ((tag & 0x3F) << 8) | readUnsignedByte();
    }
    int length = Integer.reverseBytes(input.getInt());
    requireValid(tag == 0x80 && length >= 0);
    return length;
  }

  /** Returns the decimal text of a signed little-endian integer. */
  private byte[] readInteger(int byteCount) {
    long bits = 0;
    for (int index = 0; index < byteCount; index++) {
      bits = (bits >>> Byte.SIZE) | ((long) input.get() << (Long.SIZE - Byte.SIZE));
    }
    return Numbers.formatLong(bits >> (Long.SIZE - Byte.SIZE * byteCount));
  }

  private byte[] readBytes(int byteCount) {
    requireValid(byteCount >= 0 && byteCount <= input.remaining());
    RequestBudget.getCurrent().reserveBytes(byteCount);
    byte[] bytes = new byte[byteCount];
    input.get(bytes);
    return bytes;
  }

  private int readUnsignedByte() {
    return Byte.toUnsignedInt(input.get());
  }
}
