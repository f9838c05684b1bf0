package io.headwater.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.keyspace.ExpiryChange;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link DataHandler} works with: its arguments, keys, keyspace and reply. */
final class Call extends Arguments {
  /**
   * On another value, these would remove or replace elements that the client has neither named nor
   * read.
   */
  private static final Set<String> POSITIONAL_COMMANDS =
      Set.of("lrem", "lset", "ltrim", "zremrangebylex", "zremrangebyrank", "zremrangebyscore");

  final String commandName;
  final List<Key> keys;
  final Keyspace keyspace;
  final ReplyWriter reply;

  /** The record of the first key, once the command has read it with its type. */
  private byte @Nullable [] readRecord;

  Call(
      String commandName,
      Arguments arguments,
      List<Key> keys,
      Keyspace keyspace,
      ReplyWriter reply) {
    super(arguments);
    this.commandName = commandName;
    this.keys = keys;
    this.keyspace = keyspace;
    this.reply = reply;
  }

  /** Returns the first key. */
  Key getKey() {
    return keys.getFirst();
  }

  /** Returns the record of {@code key}, or null; fails if it is not of {@code type}. */
  byte @Nullable [] getRecord(Key key, ValueType type) {
    byte[] record = keyspace.getRecord(key);
    if (record != null && Records.getType(record) != type.code) {
      throw new CommandException(
          "WRONGTYPE Operation against a key holding the wrong kind of value");
    }
    if (key.equals(getKey())) {
      readRecord = record;
    }
    return record;
  }

  /** Returns the collection at {@code key}, which is empty if the key is absent. */
  PackedCollection getCollection(Key key, ValueType type) {
    return new PackedCollection(type, key, getRecord(key, type));
  }

  /** Stores {@code collection} at {@code key}, or deletes the key if it is empty. */
  void putCollection(Key key, CollectionBuilder collection) {
    if (collection.getCount() == 0) {
      keyspace.deleteRecord(key);
    } else {
      updateRecord(key, collection.createRecord(key));
    }
  }

  /**
   * Stores {@code record}, which is derived from stored values. If it equals that of {@code key},
   * the key gets a new version, for {@code WATCH}, but its value does not count as written.
   */
  void updateRecord(Key key, byte[] record) {
    if (key.equals(getKey()) && Arrays.equals(record, readRecord)) {
      keyspace.putReplayableWrite(key, record, describeWrite(true));
    } else {
      keyspace.putRecord(key, record);
    }
  }

  /**
   * Replaces the first key with the temporary collection {@code result}, and replies with its size.
   */
  void storeResult(PackedCollection result) {
    putCollection(getKey(), new CollectionBuilder(result).copyRange(0, result.getCount()));
    reply.writeInteger(result.getCount());
  }

  /** Gives {@code record}, the first key's, a new expiry time. One in the past deletes the key. */
  void setExpiry(byte[] record, long expiryMillis) {
    changeExpiry(record, ExpiryChange.createUnconditional(expiryMillis));
  }

  /** Like {@link #setExpiry}, for a time that can depend on the previous one. */
  void changeExpiry(byte[] record, ExpiryChange change) {
    long expiryMillis = change.computeExpiry(Records.getExpiryMillis(record));
    if (expiryMillis <= keyspace.getTimeMillis()) {
      keyspace.deleteRecord(getKey());
    } else {
      boolean changed = expiryMillis != Records.getExpiryMillis(record);
      // As in Valkey, an equal expiry time aborts the transactions that watch the key.
      keyspace.putReplayableWrite(
          getKey(),
          changed ? replaceExpiry(record, expiryMillis) : record,
          ReplayableWrite.createExpiryWrite(change, changed || expiryMillis != Records.NO_EXPIRY));
    }
  }

  static byte[] replaceExpiry(byte[] record, long expiryMillis) {
    int offset = Records.getPayloadOffset(record);
    return Records.createRecord(
        Records.getType(record), expiryMillis, record, offset, record.length - offset);
  }

  /** Notes that this command has found its effect on the first key already present. */
  void confirmWrite() {
    keyspace.putReplayableWrite(getKey(), keyspace.getRecord(getKey()), describeWrite(false));
  }

  /** Like {@link #confirmWrite()}, for the command {@code name key arguments}. */
  void confirmWrite(Key key, byte[] name, List<byte[]> arguments) {
    keyspace.putReplayableWrite(
        key, keyspace.getRecord(key), describeCommand(name, arguments, false));
  }

  private ReplayableWrite describeWrite(boolean changesRecord) {
    return keys.size() > 1 || POSITIONAL_COMMANDS.contains(commandName) || incrementsBitField()
        ? ReplayableWrite.createUnrepeatableWrite(changesRecord)
        : describeCommand(getBytes(0), getRemaining(2), changesRecord);
  }

  /** Equal commands are repeated once, which is wrong for a saturated increment. */
  private boolean incrementsBitField() {
    return commandName.equals("bitfield")
        && getRemaining(2).stream()
            .anyMatch(argument -> new String(argument, US_ASCII).equalsIgnoreCase("incrby"));
  }

  private ReplayableWrite describeCommand(
      byte[] name, List<byte[]> arguments, boolean changesRecord) {
    List<byte[]> command = new ArrayList<>(List.of(name));
    command.addAll(arguments);
    return ReplayableWrite.createCommandWrite(command, keyspace.getTimeMillis(), changesRecord);
  }

  /** Fails unless the arguments from {@code firstIndex} on form pairs. */
  void requirePairs(int firstIndex) {
    if ((getCount() - firstIndex) % 2 != 0) {
      throw CommandException.createArityError(commandName);
    }
  }
}
