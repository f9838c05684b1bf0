package io.headwater.command;

import static io.headwater.collection.ValueType.HASH;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import org.jspecify.annotations.Nullable;

/** Commands on hashes. */
final class HashCommands {
  private HashCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("hget", 3, call -> writeField(call, getHash(call), call.getBytes(2)));
    group.addRead("hmget", -3, HashCommands::getMultiple);
    group.addRead("hgetall", 2, call -> getAll(call, true, true));
    group.addRead("hkeys", 2, call -> getAll(call, true, false));
    group.addRead("hvals", 2, call -> getAll(call, false, true));
    group.addRead("hlen", 2, call -> CollectionCommands.countEntries(call, HASH));
    group.addRead("hexists", 3, call -> call.reply.writeFlag(hasField(call, getHash(call))));
    group.addRead("hstrlen", 3, HashCommands::getValueLength);
    group.addRead("hscan", -3, call -> CollectionCommands.scanEntries(call, HASH));
    group.addRead(
        "hrandfield", -2, call -> CollectionCommands.getRandomEntries(call, HASH, "withvalues"));
    group.addWrite("hset", -4, call -> call.reply.writeInteger(setFields(call)));
    group.addWrite("hmset", -4, HashCommands::setMultiple);
    group.addWrite("hsetnx", 4, HashCommands::setIfAbsent);
    group.addWrite("hdel", -3, call -> CollectionCommands.removeMembers(call, HASH));
    group.addWrite("hincrby", 4, HashCommands::addInteger);
    group.addWrite("hincrbyfloat", 4, HashCommands::addDecimal);
  }

  private static void getMultiple(Call call) {
    CollectionView hash = getHash(call);
    call.reply.writeArrayHeader(call.getCount() - 2L);
    call.getRemaining(2).forEach(field -> writeField(call, hash, field));
  }

  private static void getAll(Call call, boolean withFields, boolean withValues) {
    CollectionView hash = getHash(call);
    if (withFields && withValues) {
      ReplyWriter.requireReplySize(hash.getByteCount());
      call.reply.writeMapHeader(hash.getCount());
      hash.writeEntries(0, hash.getCount(), call.reply);
      return;
    }
    call.reply.writeArrayHeader(hash.getCount());
    for (int index = 0; index < hash.getCount(); index++) {
      if (withFields) {
        hash.writeMember(index, call.reply);
      } else {
        hash.writeValue(index, call.reply);
      }
    }
  }

  private static void getValueLength(Call call) {
    byte[] value = findValue(call, getHash(call));
    call.reply.writeInteger(value == null ? 0 : value.length);
  }

  /** Stores the field and value pairs, and returns the number of new fields. */
  private static int setFields(Call call) {
    call.requirePairs(2);
    CollectionView hash = getHash(call);
    var edit = new CollectionEdit(hash);
    for (int index = 2; index < call.getCount(); index += 2) {
      edit.addField(call.getBytes(index), call.getBytes(index + 1));
    }
    return call.applyEdit(call.getKey(), edit) - hash.getCount();
  }

  private static void setMultiple(Call call) {
    setFields(call);
    call.reply.writeOk();
  }

  private static void setIfAbsent(Call call) {
    CollectionView hash = getHash(call);
    boolean absent = !hasField(call, hash);
    if (absent) {
      putValue(call, hash, call.getBytes(3));
    }
    call.reply.writeFlag(absent);
  }

  private static void addInteger(Call call) {
    long increment = call.parseLong(3);
    CollectionView hash = getHash(call);
    long sum =
        Numbers.addToInteger(findValue(call, hash), increment, "ERR hash value is not an integer");
    putValue(call, hash, Numbers.formatLong(sum));
    call.reply.writeInteger(sum);
  }

  private static void addDecimal(Call call) {
    if (Double.isInfinite(Numbers.parseDouble(call.getBytes(3), Numbers.NOT_A_FLOAT))) {
      throw new CommandException("ERR value is NaN or Infinity");
    }
    CollectionView hash = getHash(call);
    byte[] sum =
        Numbers.addToDecimal(
            findValue(call, hash), call.getBytes(3), "ERR hash value is not a float");
    putValue(call, hash, sum);
    call.reply.writeBulk(sum);
  }

  private static CollectionView getHash(Call call) {
    return call.getCollection(call.getKey(), HASH);
  }

  private static boolean hasField(Call call, CollectionView hash) {
    return hash.findMember(call.getBytes(2)) >= 0;
  }

  /** Returns the value of the field in argument 2, or null. */
  private static byte @Nullable [] findValue(Call call, CollectionView hash) {
    int index = hash.findMember(call.getBytes(2));
    return index < 0 ? null : hash.getValue(index);
  }

  /** Stores {@code value} for the field in argument 2. */
  private static void putValue(Call call, CollectionView hash, byte[] value) {
    call.applyEdit(call.getKey(), new CollectionEdit(hash).addField(call.getBytes(2), value));
  }

  private static void writeField(Call call, CollectionView hash, byte[] field) {
    int index = hash.findMember(field);
    if (index < 0) {
      call.reply.writeNull();
    } else {
      hash.writeValue(index, call.reply);
    }
  }
}
