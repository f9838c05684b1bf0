package io.headwater.command;

import io.headwater.command.Command.KeyPositions;
import java.util.Map;
import java.util.function.IntBinaryOperator;

/** Commands on the bits of strings. */
final class BitmapCommands {
  private static final Map<String, IntBinaryOperator> OPERATORS =
      Map.of(
          "and", (first, second) -> first & second,
          "or", (first, second) -> first | second,
          "xor", (first, second) -> first ^ second,
          "not", (_, second) -> ~second);

  private BitmapCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("getbit", 3, BitmapCommands::getBit);
    group.addRead("bitcount", -2, BitmapCommands::countBits);
    group.addRead("bitpos", -3, BitmapCommands::findBit);
    group.addRead("bitfield_ro", -2, call -> BitField.runCommand(call, false));
    group.addWrite("setbit", 4, BitmapCommands::setBit);
    group.addWrite("bitop", -4, KeyPositions.ALL_BUT_FIRST, BitmapCommands::combineBitmaps);
    group.addWrite("bitfield", -2, call -> BitField.runCommand(call, true));
  }

  private static void getBit(Call call) {
    long index = Bitmap.parseBitIndex(call.getBytes(2), 0);
    call.reply.writeInteger(Bitmap.readBitmap(call, call.getKey()).getBits(index, 1));
  }

  private static void setBit(Call call) {
    long index = Bitmap.parseBitIndex(call.getBytes(2), 0);
    if (!call.isKeyword(3, "0") && !call.isKeyword(3, "1")) {
      throw new CommandException("ERR bit is not an integer or out of range");
    }
    Bitmap bitmap = Bitmap.readBitmap(call, call.getKey()).createCopy(index + 1);
    call.reply.writeInteger(bitmap.getBits(index, 1));
    bitmap.setBits(index, 1, call.parseLong(3));
    call.keyspace.putRecord(call.getKey(), bitmap.record);
  }

  private static void countBits(Call call) {
    call.requireAtMost(5);
    long first = call.getCount() > 2 ? call.parseLong(2) : 0;
    int unitBits = parseUnit(call, 4);
    long last = call.getCount() > 3 ? call.parseLong(3) : -1;
    Bitmap bitmap = Bitmap.readBitmap(call, call.getKey());
    IndexRange range = resolveRange(bitmap, first, last, unitBits);
    call.reply.writeInteger(
        last < first && first < 0 ? 0 : bitmap.countBits(range.start(), range.end()));
  }

  private static void findBit(Call call) {
    long bit = call.parseLong(2);
    if (bit != 0 && bit != 1) {
      throw new CommandException("ERR The bit argument must be 1 or 0.");
    }
    call.requireAtMost(6);
    boolean hasEnd = call.getCount() > 4;
    long first = call.getCount() > 3 ? call.parseLong(3) : 0;
    int unitBits = parseUnit(call, 5);
    long last = hasEnd ? call.parseLong(4) : -1;
    Bitmap bitmap = Bitmap.readBitmap(call, call.getKey());
    IndexRange range = resolveRange(bitmap, first, last, unitBits);
    long index = bitmap.findBit(bit, range.start(), range.end());
    boolean zerosFollow =
        (!hasEnd && range.getLength() > 0) || !call.keyspace.hasRecord(call.getKey());
    call.reply.writeInteger(index < 0 && bit == 0 && zerosFollow ? range.end() : index);
  }

  /** Returns the bits per index of a range. */
  private static int parseUnit(Call call, int index) {
    return index < call.getCount() && call.parseChoice(index, "bit", "byte") ? 1 : Byte.SIZE;
  }

  /** Returns a range of bits. Unlike in a list, a {@code last} before the start counts as 0. */
  private static IndexRange resolveRange(Bitmap bitmap, long first, long last, int unitBits) {
    int unitCount = bitmap.getByteCount() * Byte.SIZE / unitBits;
    IndexRange units = IndexRange.resolveIndexes(first, Math.max(last, -unitCount), unitCount);
    return new IndexRange(units.start() * unitBits, units.end() * unitBits);
  }

  private static void combineBitmaps(Call call) {
    IntBinaryOperator operator = OPERATORS.get(call.getKeyword(1));
    boolean inverts = call.isKeyword(1, "not");
    if (operator == null) {
      throw CommandException.createSyntaxError();
    } else if (inverts && call.keys.size() != 2) {
      throw new CommandException("ERR BITOP NOT must be called with a single source key.");
    }
    Bitmap result = Bitmap.createZeros(0);
    for (int keyIndex = 1; keyIndex < call.keys.size(); keyIndex++) {
      Bitmap input = Bitmap.readBitmap(call, call.keys.get(keyIndex));
      if (input.getByteCount() > result.getByteCount()) {
        result = result.createCopy((long) input.getByteCount() * Byte.SIZE);
      }
      if (keyIndex == 1 && !inverts) {
        System.arraycopy(
            input.record,
            input.payloadOffset,
            result.record,
            result.payloadOffset,
            input.getByteCount());
      } else {
        applyOperator(operator, input, result);
      }
    }
    if (result.getByteCount() == 0) {
      call.keyspace.deleteRecord(call.getKey());
    } else {
      call.keyspace.putRecord(call.getKey(), result.record);
    }
    call.reply.writeInteger(result.getByteCount());
  }

  private static void applyOperator(IntBinaryOperator operator, Bitmap input, Bitmap result) {
    for (int index = 0; index < result.getByteCount(); index++) {
      int operand = index < input.getByteCount() ? input.record[input.payloadOffset + index] : 0;
      int offset = result.payloadOffset + index;
      result.record[offset] = (byte) operator.applyAsInt(result.record[offset], operand);
    }
  }
}
