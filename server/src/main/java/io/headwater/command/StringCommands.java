package io.headwater.command;

import static io.headwater.collection.ValueType.STRING;

import io.headwater.collection.ValueType;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.StringOptions.Condition;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Commands on strings. The payload of a string's record is the string itself. */
final class StringCommands {
  private StringCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("get", 2, call -> writeValue(call, getString(call)));
    group.addRead("mget", -2, KeyPositions.ALL, StringCommands::getMultiple);
    group.addRead("strlen", 2, call -> call.reply.writeInteger(getLength(getString(call))));
    group.addRead("getrange", 4, StringCommands::getRange);
    group.addWrite("set", -3, StringCommands::setValue);
    group.addWrite("setnx", 3, call -> call.reply.writeFlag(setAllIfAbsent(call)));
    group.addWrite("setex", 4, call -> setWithExpiry(call, ExpiryUnit.EX));
    group.addWrite("psetex", 4, call -> setWithExpiry(call, ExpiryUnit.PX));
    group.addWrite("mset", -3, KeyPositions.PAIRS, StringCommands::setMultiple);
    group.addWrite(
        "msetnx", -3, KeyPositions.PAIRS, call -> call.reply.writeFlag(setAllIfAbsent(call)));
    group.addWrite("getset", 3, StringCommands::getAndSet);
    group.addWrite("getdel", 2, StringCommands::getAndDelete);
    group.addWrite("getex", -2, StringCommands::getAndExpire);
    group.addWrite("delifeq", 3, StringCommands::deleteIfEqual);
    group.addWrite("append", 3, StringCommands::appendValue);
    group.addWrite("setrange", 4, StringCommands::setRange);
    group.addWrite("incr", 2, call -> addInteger(call, 1));
    group.addWrite("decr", 2, call -> addInteger(call, -1));
    group.addWrite("incrby", 3, call -> addInteger(call, call.parseLong(2)));
    group.addWrite("decrby", 3, StringCommands::subtractInteger);
    group.addWrite("incrbyfloat", 3, StringCommands::addDecimal);
  }

  private static void getMultiple(Call call) {
    call.reply.writeArrayHeader(call.keys.size());
    for (Key key : call.keys) {
      byte[] record = call.keyspace.getRecord(key);
      writeValue(call, record != null && Records.getType(record) == STRING.code ? record : null);
    }
  }

  private static void getRange(Call call) {
    long start = call.parseLong(2);
    long end = call.parseLong(3);
    byte[] record = getString(call);
    int length = getLength(record);
    long first = Math.max(0, start < 0 ? length + start : start);
    long last = Math.min(length - 1, Math.max(0, end < 0 ? length + end : end));
    if (record == null || first > last || (start < 0 && end < start)) {
      call.reply.writeBulk("");
    } else {
      call.reply.writeBulk(
          record, Records.getPayloadOffset(record) + (int) first, (int) (last - first + 1));
    }
  }

  private static void setValue(Call call) {
    StringOptions options = new StringOptions(call, true);
    boolean keepsExpiry = options.expiryOption.equals("keepttl");
    byte[] previous = null;
    if (options.returnsPrevious || options.condition == Condition.IF_EQUAL) {
      previous = getString(call);
    } else if (keepsExpiry || options.condition != Condition.ALWAYS) {
      previous = call.keyspace.getRecord(call.getKey());
    }
    boolean accepted =
        switch (options.condition) {
          case ALWAYS -> true;
          case IF_ABSENT -> previous == null;
          case IF_PRESENT -> previous != null;
          case IF_EQUAL -> hasValue(previous, options.comparisonValue);
        };
    if (accepted && options.expiryMillis <= call.keyspace.getTimeMillis()) {
      call.keyspace.deleteRecord(call.getKey());
    } else if (accepted) {
      long expiryMillis = keepsExpiry ? getExpiryMillis(previous) : options.expiryMillis;
      putString(call, call.getKey(), call.getBytes(2), expiryMillis);
    } else if (previous == null && options.expiryMillis <= call.keyspace.getTimeMillis()) {
      call.confirmWrite();
    }
    if (options.returnsPrevious) {
      writeValue(call, previous);
    } else if (accepted) {
      call.reply.writeOk();
    } else {
      call.reply.writeNull();
    }
  }

  private static void setWithExpiry(Call call, ExpiryUnit unit) {
    putString(call, call.getKey(), call.getBytes(3), unit.parsePositiveExpiry(call, 2));
    call.reply.writeOk();
  }

  private static void setMultiple(Call call) {
    call.requirePairs(1);
    putPairs(call);
    call.reply.writeOk();
  }

  private static boolean setAllIfAbsent(Call call) {
    call.requirePairs(1);
    boolean absent = call.keys.stream().allMatch(key -> call.keyspace.getRecord(key) == null);
    if (absent) {
      putPairs(call);
    }
    return absent;
  }

  private static void putPairs(Call call) {
    for (int index = 0; index < call.keys.size(); index++) {
      putString(call, call.keys.get(index), call.getBytes(2 * index + 2), Records.NO_EXPIRY);
    }
  }

  private static void getAndSet(Call call) {
    writeValue(call, getString(call));
    putPairs(call);
  }

  private static void getAndDelete(Call call) {
    writeValue(call, getString(call));
    call.keyspace.deleteRecord(call.getKey());
  }

  private static void getAndExpire(Call call) {
    StringOptions options = new StringOptions(call, false);
    byte[] record = getString(call);
    writeValue(call, record);
    if (record != null && !options.expiryOption.isEmpty()) {
      call.setExpiry(record, options.expiryMillis);
    } else if (options.expiryMillis <= call.keyspace.getTimeMillis()) {
      call.confirmWrite();
    }
  }

  private static void deleteIfEqual(Call call) {
    boolean equal = hasValue(getString(call), call.getBytes(2));
    if (equal) {
      call.keyspace.deleteRecord(call.getKey());
    } else {
      call.confirmWrite();
    }
    call.reply.writeFlag(equal);
  }

  private static void appendValue(Call call) {
    byte[] record = getString(call);
    overwriteBytes(call, record, getLength(record), call.getBytes(2));
  }

  private static void setRange(Call call) {
    long offset = call.parseLong(2);
    if (offset < 0) {
      throw new CommandException("ERR offset is out of range");
    }
    byte[] record = getString(call);
    if (call.getBytes(3).length == 0) {
      call.reply.writeInteger(getLength(record));
    } else {
      ValueType.requireValueSize(offset);
      overwriteBytes(call, record, (int) offset, call.getBytes(3));
    }
  }

  /** Stores {@code bytes} at {@code offset} of the string, and replies with its new length. */
  private static void overwriteBytes(
      Call call, byte @Nullable [] record, int offset, byte[] bytes) {
    int length = Math.max(getLength(record), offset + bytes.length);
    ValueType.requireValueSize(length);
    byte[] base = record != null ? record : STRING.createRecord(Records.NO_EXPIRY, bytes, 0, 0);
    int payloadOffset = Records.getPayloadOffset(base);
    byte[] updated = Arrays.copyOf(base, payloadOffset + length);
    System.arraycopy(bytes, 0, updated, payloadOffset + offset, bytes.length);
    call.keyspace.putRecord(call.getKey(), updated);
    call.reply.writeInteger(length);
  }

  private static void subtractInteger(Call call) {
    long decrement = call.parseLong(2);
    if (decrement == Long.MIN_VALUE) {
      throw new CommandException("ERR decrement would overflow");
    }
    addInteger(call, -decrement);
  }

  private static void addInteger(Call call, long increment) {
    byte[] record = getString(call);
    long sum = Numbers.addToInteger(copyValue(record), increment, Numbers.NOT_AN_INTEGER);
    updateString(call, record, Numbers.formatLong(sum));
    call.reply.writeInteger(sum);
  }

  private static void addDecimal(Call call) {
    byte[] record = getString(call);
    byte[] sum = Numbers.addToDecimal(copyValue(record), call.getBytes(2), Numbers.NOT_A_FLOAT);
    updateString(call, record, sum);
    call.reply.writeBulk(sum);
  }

  private static byte @Nullable [] getString(Call call) {
    return call.getRecord(call.getKey(), STRING);
  }

  private static void updateString(Call call, byte @Nullable [] record, byte[] value) {
    call.keyspace.putRecord(
        call.getKey(), STRING.createRecord(getExpiryMillis(record), value, 0, value.length));
  }

  private static void putString(Call call, Key key, byte[] value, long expiryMillis) {
    call.keyspace.putRecord(key, STRING.createRecord(expiryMillis, value, 0, value.length));
  }

  private static void writeValue(Call call, byte @Nullable [] record) {
    if (record == null) {
      call.reply.writeNull();
    } else {
      call.reply.writeBulk(record, Records.getPayloadOffset(record), getLength(record));
    }
  }

  private static boolean hasValue(byte @Nullable [] record, byte[] value) {
    return record != null
        && Arrays.equals(
            record, Records.getPayloadOffset(record), record.length, value, 0, value.length);
  }

  private static byte @Nullable [] copyValue(byte @Nullable [] record) {
    return record == null
        ? null
        : Arrays.copyOfRange(record, Records.getPayloadOffset(record), record.length);
  }

  private static int getLength(byte @Nullable [] record) {
    return record == null ? 0 : record.length - Records.getPayloadOffset(record);
  }

  private static long getExpiryMillis(byte @Nullable [] record) {
    return record == null ? Records.NO_EXPIRY : Records.getExpiryMillis(record);
  }
}
