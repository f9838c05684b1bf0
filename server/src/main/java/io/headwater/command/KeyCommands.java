package io.headwater.command;

import io.headwater.collection.PagedHeader;
import io.headwater.collection.ValueType;
import io.headwater.command.Command.KeyPositions;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Commands on keys of any type. */
final class KeyCommands {
  private static final List<String> EXPIRE_OPTIONS = List.of("nx", "xx", "gt", "lt");

  private KeyCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("exists", -2, KeyPositions.ALL, KeyCommands::countKeys);
    group.addRead("touch", -2, KeyPositions.ALL, KeyCommands::countKeys);
    group.addRead("type", 2, KeyCommands::getType);
    group.addRead("ttl", 2, call -> getExpiry(call, ExpiryUnit.EX));
    group.addRead("pttl", 2, call -> getExpiry(call, ExpiryUnit.PX));
    group.addRead("expiretime", 2, call -> getExpiry(call, ExpiryUnit.EXAT));
    group.addRead("pexpiretime", 2, call -> getExpiry(call, ExpiryUnit.PXAT));
    DataHandler.Deletion deletion = KeyCommands::deleteKeys;
    group.addWrite("del", -2, KeyPositions.ALL, deletion);
    group.addWrite("unlink", -2, KeyPositions.ALL, deletion);
    group.addWrite("expire", -3, call -> setExpiry(call, ExpiryUnit.EX));
    group.addWrite("pexpire", -3, call -> setExpiry(call, ExpiryUnit.PX));
    group.addWrite("expireat", -3, call -> setExpiry(call, ExpiryUnit.EXAT));
    group.addWrite("pexpireat", -3, call -> setExpiry(call, ExpiryUnit.PXAT));
    group.addRead("memory|usage", -3, KeyPositions.SECOND, KeyCommands::getStoredSize);
    group.addWrite("copy", -3, KeyPositions.FIRST_TWO, KeyCommands::copyKey);
    group.addWrite("persist", 2, KeyCommands::removeExpiry);
    group.addWrite("rename", 3, KeyPositions.FIRST_TWO, call -> renameKey(call, true));
    group.addWrite("renamenx", 3, KeyPositions.FIRST_TWO, call -> renameKey(call, false));
  }

  private static void countKeys(Call call) {
    call.reply.writeInteger(
        call.keys.stream().filter(key -> call.keyspace.getRecord(key) != null).count());
  }

  private static void getType(Call call) {
    byte[] record = call.keyspace.getRecord(call.getKey());
    call.reply.writeStatus(record == null ? "none" : ValueType.getTypeOf(record).protocolName);
  }

  private static void getExpiry(Call call, ExpiryUnit unit) {
    byte[] record = call.keyspace.getRecord(call.getKey());
    if (record == null) {
      call.reply.writeInteger(-2);
    } else if (Records.getExpiryMillis(record) == Records.NO_EXPIRY) {
      call.reply.writeInteger(-1);
    } else {
      call.reply.writeInteger(unit.convertFromExpiry(call, Records.getExpiryMillis(record)));
    }
  }

  private static void deleteKeys(Call call) {
    int deletedCount = 0;
    for (Key key : call.keys) {
      deletedCount += call.keyspace.hasRecord(key) ? 1 : 0;
      call.keyspace.deleteRecord(key);
    }
    call.reply.writeInteger(deletedCount);
  }

  private static void setExpiry(Call call, ExpiryUnit unit) {
    Set<String> options = parseExpireOptions(call);
    long expiryMillis = unit.convertToExpiry(call, call.parseLong(2));
    byte[] record = call.keyspace.getRecord(call.getKey());
    if (record == null) {
      if (expiryMillis <= call.keyspace.getTimeMillis()) {
        call.confirmWrite();
      }
      call.reply.writeFlag(false);
      return;
    }
    long previousMillis = Records.getExpiryMillis(record);
    boolean accepted =
        !options.contains(previousMillis == Records.NO_EXPIRY ? "xx" : "nx")
            && (!options.contains("gt") || expiryMillis > previousMillis)
            && (!options.contains("lt") || expiryMillis < previousMillis);
    if (accepted) {
      call.setExpiry(record, expiryMillis);
    }
    call.reply.writeFlag(accepted);
  }

  private static Set<String> parseExpireOptions(Call call) {
    Set<String> options = new HashSet<>();
    for (int index = 3; index < call.getCount(); index++) {
      if (!EXPIRE_OPTIONS.contains(call.getKeyword(index))) {
        throw new CommandException("ERR Unsupported option " + call.getExcerpt(index));
      }
      options.add(call.getKeyword(index));
    }
    if (options.contains("nx") && options.size() > 1) {
      throw new CommandException(
          "ERR NX and XX, GT or LT options at the same time are not compatible");
    }
    if (options.contains("gt") && options.contains("lt")) {
      throw new CommandException("ERR GT and LT options at the same time are not compatible");
    }
    return options;
  }

  private static void removeExpiry(Call call) {
    byte[] record = call.keyspace.getRecord(call.getKey());
    call.reply.writeFlag(record != null && Records.getExpiryMillis(record) != Records.NO_EXPIRY);
    if (record != null) {
      call.setExpiry(record, Records.NO_EXPIRY);
    }
  }

  private static void renameKey(Call call, boolean overwrites) {
    byte[] record = call.keyspace.getRecord(call.getKey());
    if (record == null) {
      throw new CommandException("ERR no such key");
    }
    Key destination = call.keys.get(1);
    boolean accepted = overwrites || call.keyspace.getRecord(destination) == null;
    if (accepted && !destination.equals(call.getKey())) {
      call.keyspace.deleteRecord(call.getKey());
      call.keyspace.putRecord(destination, record);
    }
    if (overwrites) {
      call.reply.writeOk();
    } else {
      call.reply.writeFlag(accepted);
    }
  }

  private static void copyKey(Call call) {
    boolean overwrites = false;
    for (int index = 3; index < call.getCount(); index++) {
      if (call.parseChoice(index, "replace", "db")) {
        overwrites = true;
      } else if (call.parseLong(++index) != 0) {
        throw new CommandException("ERR DB index is out of range");
      }
    }
    Key destination = call.keys.get(1);
    if (destination.equals(call.getKey())) {
      throw new CommandException("ERR source and destination objects are the same");
    }
    byte[] record = call.keyspace.getRecord(call.getKey());
    if (record == null || (!overwrites && call.keyspace.hasRecord(destination))) {
      call.reply.writeFlag(false);
    } else {
      call.putCopy(destination, record);
      call.reply.writeFlag(true);
    }
  }

  /** Replies with the bytes of the key and its value. They are exact, so samples are ignored. */
  private static void getStoredSize(Call call) {
    for (int index = 3; index < call.getCount(); index += 2) {
      if (!call.isKeyword(index, "samples") || call.parseLong(index + 1) < 0) {
        throw CommandException.createSyntaxError();
      }
    }
    byte[] record = call.keyspace.getRecord(call.getKey());
    if (record == null) {
      call.reply.writeNull();
    } else {
      long pageBytes =
          PagedHeader.isHeader(record) ? PagedHeader.decodeHeader(record).countLeafBytes() : 0;
      call.reply.writeInteger(pageBytes + call.getKey().getBytes().length + record.length);
    }
  }
}
