package io.headwater.command;

import io.headwater.binary.ByteWriter;
import io.headwater.collection.CollectionView;
import io.headwater.collection.CollectionWriter;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.SizeLimitException;
import io.headwater.collection.ValueType;
import io.headwater.config.ClientLimits;
import io.headwater.record.Records;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code DUMP} and {@code RESTORE}. A payload is a value in Valkey's RDB format, followed by the
 * RDB version (2 bytes) and a CRC-64/Jones of all that (8 bytes), both little-endian.
 */
public final class DumpCommands {
  /** {@code RESTORE} takes every reply of {@code DUMP}. */
  public static final int MAX_PAYLOAD_BYTES = ClientLimits.MAX_REPLY_BYTES;

  /** Redis 5 and later, and every Valkey, read this version. */
  private static final int WRITTEN_VERSION = 9;

  private static final int MAX_REDIS_VERSION = 12;
  private static final int VALKEY_9_VERSION = 80;
  private static final int FOOTER_BYTES = Short.BYTES + Long.BYTES;
  private static final long REFLECTED_POLYNOMIAL = 0x95AC_9329_AC4B_C9B5L;
  private static final long[] CHECKSUM_TABLE =
      LongStream.range(0, 256).map(DumpCommands::computeTableEntry).toArray();

  private DumpCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("dump", 2, DumpCommands::dumpValue);
    group.addWrite("restore", -4, DumpCommands::restoreValue);
  }

  private static void dumpValue(Call call) {
    byte[] record = call.keyspace.getRecord(call.getKey());
    if (record == null) {
      call.reply.writeNull();
      return;
    }
    ByteWriter payload = encodePayload(record, type -> call.getCollection(call.getKey(), type));
    call.reply.writeBulk(payload.getBuffer(), 0, payload.getLength());
  }

  /**
   * Returns the payload that restores a collection.
   *
   * @param typeName as {@code TYPE} reports it
   * @param elements the members, each followed by its value or decimal score if it has one
   */
  public static byte[] encodeCollection(String typeName, List<byte[]> elements) {
    var loader = new CollectionLoader(Objects.requireNonNull(ValueType.findType(typeName)));
    elements.forEach(loader::addElement);
    byte[] record = loader.createRecord();
    return encodePayload(record, type -> new PackedCollection(type, null, record)).toByteArray();
  }

  /** Returns the uncompressed size of the list in {@code payload}, if that is a known encoding. */
  public static OptionalLong measureList(byte[] payload) {
    try {
      return OptionalLong.of(RdbReader.measureList(ByteBuffer.wrap(payload)));
    } catch (CommandException | SizeLimitException _) {
      return OptionalLong.empty();
    }
  }

  private static ByteWriter encodePayload(
      byte[] record, Function<ValueType, CollectionView> opener) {
    ByteWriter payload =
        RdbWriter.encodeRecord(record, opener).writeByte(WRITTEN_VERSION).writeByte(0);
    return payload.writeLong(
        Long.reverseBytes(computeChecksum(payload.getBuffer(), payload.getLength())));
  }

  private static void restoreValue(Call call) {
    Set<String> options = parseOptions(call);
    if (!options.contains("replace") && call.keyspace.hasRecord(call.getKey())) {
      throw new CommandException("BUSYKEY Target key name already exists.");
    }
    long expiryAmount = call.parseLong(2);
    if (expiryAmount < 0) {
      throw new CommandException("ERR Invalid TTL value, must be >= 0");
    }
    ExpiryUnit unit = options.contains("absttl") ? ExpiryUnit.PXAT : ExpiryUnit.PX;
    var value = new RestoredValue(call);
    value.storeValue(RdbReader.decodeValue(verifyPayload(call.getBytes(3)), value::addPart));
    if (expiryAmount > 0) {
      call.setExpiry(
          Objects.requireNonNull(call.keyspace.getRecord(call.getKey())),
          unit.convertToExpiry(call, expiryAmount));
    }
    call.reply.writeOk();
  }

  /** Stores a value at the first key of {@code call}. A large collection arrives in parts. */
  private static final class RestoredValue {
    private final Call call;
    private @Nullable CollectionWriter writer;
    private long entryCount;

    RestoredValue(Call call) {
      this.call = call;
    }

    void addPart(PackedCollection part) {
      if (writer == null) {
        writer = new CollectionWriter(call.keyspace, call.getKey(), part.type);
      }
      writer.addEntries(part);
      entryCount += part.getCount();
    }

    void storeValue(byte[] lastPart) {
      if (writer == null) {
        call.putCopy(call.getKey(), lastPart);
        return;
      }
      addPart(new PackedCollection(ValueType.getTypeOf(lastPart), null, lastPart));
      CollectionLoader.requireValid(writer.storeCollection(Records.NO_EXPIRY) == entryCount);
    }
  }

  /** {@code IDLETIME} and {@code FREQ} are only checked, because no key is ever evicted. */
  private static Set<String> parseOptions(Call call) {
    Set<String> options = new HashSet<>();
    for (int index = 4; index < call.getCount(); index++) {
      String option = call.getKeyword(index);
      options.add(option);
      if (option.equals("idletime") && !options.contains("freq")) {
        if (call.parseLong(++index) < 0) {
          throw new CommandException("ERR Invalid IDLETIME value, must be >= 0");
        }
      } else if (option.equals("freq") && !options.contains("idletime")) {
        if (Long.compareUnsigned(call.parseLong(++index), 255) > 0) {
          throw new CommandException("ERR Invalid FREQ value, must be >= 0 and <= 255");
        }
      } else if (!option.equals("replace") && !option.equals("absttl")) {
        throw CommandException.createSyntaxError();
      }
    }
    return options;
  }

  /** Checks the footer of {@code payload} and returns the bytes before it. */
  private static ByteBuffer verifyPayload(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
    int valueBytes = payload.length - FOOTER_BYTES;
    int checksumOffset = valueBytes + Short.BYTES;
    if (valueBytes >= 0) {
      int version = buffer.getChar(valueBytes);
      if ((version <= MAX_REDIS_VERSION || version == VALKEY_9_VERSION)
          && buffer.getLong(checksumOffset) == computeChecksum(payload, checksumOffset)) {
        return buffer.limit(valueBytes);
      }
    }
    throw new CommandException("ERR DUMP payload version or checksum are wrong");
  }

  private static long computeChecksum(byte[] bytes, int length) {
    long checksum = 0;
    for (int index = 0; index < length; index++) {
      checksum = CHECKSUM_TABLE[(int) (checksum ^ bytes[index]) & 0xFF] ^ (checksum >>> Byte.SIZE);
    }
    return checksum;
  }

  private static long computeTableEntry(long octet) {
    long remainder = octet;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      remainder = (remainder >>> 1) ^ ((remainder & 1) * REFLECTED_POLYNOMIAL);
    }
    return remainder;
  }
}
