package io.headwater.command;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One operation of {@code BITFIELD}, on the integer of {@code width} bits at bit {@code start}. */
record BitField(
    Action action, boolean signed, int width, long start, long operand, Overflow overflow) {
  private static final Pattern TYPE = Pattern.compile("[iu]([1-9]|[1-5][0-9]|6[0-3])|i64");

  enum Action {
    GET,
    SET,
    INCRBY
  }

  enum Overflow {
    WRAP,
    SAT,
    FAIL
  }

  static void runCommand(Call call, boolean writable) {
    List<BitField> fields = parseFields(call);
    long writtenEnd =
        fields.stream()
            .filter(field -> field.action != Action.GET)
            .mapToLong(field -> field.start + field.width)
            .max()
            .orElse(0);
    if (writtenEnd > 0 && !writable) {
      throw new CommandException("ERR BITFIELD_RO only supports the GET subcommand");
    }
    Bitmap stored = Bitmap.readBitmap(call, call.getKey());
    Bitmap bitmap = writtenEnd > 0 ? stored.createCopy(writtenEnd) : stored;
    call.reply.writeArrayHeader(fields.size());
    fields.forEach(field -> field.applyTo(bitmap, call.reply));
    if (writtenEnd > 0) {
      call.keyspace.putRecord(call.getKey(), bitmap.record);
    }
  }

  private static List<BitField> parseFields(Call call) {
    List<BitField> fields = new ArrayList<>();
    Overflow overflow = Overflow.WRAP;
    int index = 2;
    while (index < call.getCount()) {
      if (call.isKeyword(index, "overflow")) {
        overflow =
            parseConstant(
                call, index + 1, Overflow.values(), "ERR Invalid OVERFLOW type specified");
        index += 2;
        continue;
      }
      Action action = parseConstant(call, index, Action.values(), "ERR syntax error");
      int nextIndex = index + (action == Action.GET ? 3 : 4);
      if (nextIndex > call.getCount()) {
        throw CommandException.createSyntaxError();
      }
      String type = call.getExcerpt(index + 1);
      int width = parseWidth(type);
      long start = Bitmap.parseBitIndex(call.getBytes(index + 2), width);
      long operand = action == Action.GET ? 0 : call.parseLong(index + 3);
      fields.add(new BitField(action, type.startsWith("i"), width, start, operand, overflow));
      index = nextIndex;
    }
    return fields;
  }

  private static <T extends Enum<T>> T parseConstant(
      Call call, int index, T[] constants, String errorMessage) {
    String name = call.getExcerpt(index);
    return Stream.of(constants)
        .filter(constant -> constant.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> new CommandException(errorMessage));
  }

  private static int parseWidth(String type) {
    if (!TYPE.matcher(type).matches()) {
      throw new CommandException(
          "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.");
    }
    return Integer.parseInt(type.substring(1));
  }

  private void applyTo(Bitmap bitmap, ReplyWriter reply) {
    long previous = truncateValue(bitmap.getBits(start, width));
    if (action == Action.GET) {
      reply.writeInteger(previous);
      return;
    }
    long base = action == Action.INCRBY ? previous : 0;
    long sum = base + operand;
    boolean overflows = truncateValue(sum) != sum || ((base ^ sum) & (operand ^ sum)) < 0;
    if (overflows && overflow == Overflow.FAIL) {
      reply.writeNull();
      return;
    }
    long result = overflows && overflow == Overflow.SAT ? getSaturatedValue() : truncateValue(sum);
    bitmap.setBits(start, width, result);
    reply.writeInteger(action == Action.SET ? previous : result);
  }

  private long getSaturatedValue() {
    long minimum = signed ? -1L << (width - 1) : 0;
    // Valkey reads the operand of an unsigned SET as an unsigned integer.
    boolean underflows = operand < 0 && (signed || action == Action.INCRBY);
    return underflows ? minimum : truncateValue(~minimum);
  }

  /** Returns the value of the lowest {@link #width} bits of {@code value} in this field's type. */
  private long truncateValue(long value) {
    int shift = Long.SIZE - width;
    return signed ? (value << shift) >> shift : (value << shift) >>> shift;
  }
}
