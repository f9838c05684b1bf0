package io.headwater.command;

import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link DataHandler} works with: its arguments, keys, keyspace and reply. */
final class Call extends Arguments {

  final String commandName;
  final List<Key> keys;
  final Keyspace keyspace;
  final ReplyWriter reply;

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
      keyspace.putRecord(key, collection.createRecord(key));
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
    if (expiryMillis <= keyspace.getTimeMillis()) {
      keyspace.deleteRecord(getKey());
    } else if (expiryMillis == Records.NO_EXPIRY
        && Records.getExpiryMillis(record) == expiryMillis) {
      confirmWrite();
    } else {
      // As in Valkey, an equal expiry time aborts the transactions that watch the key.
      keyspace.putRecord(getKey(), replaceExpiry(record, expiryMillis));
    }
  }

  static byte[] replaceExpiry(byte[] record, long expiryMillis) {
    int offset = Records.getPayloadOffset(record);
    return Records.createRecord(
        Records.getType(record), expiryMillis, record, offset, record.length - offset);
  }

  /** Notes that this command has found its effect on the first key already present. */
  void confirmWrite() {
    keyspace.confirmRecord(getKey());
  }

  /** Fails unless the arguments from {@code firstIndex} on form pairs. */
  void requirePairs(int firstIndex) {
    if ((getCount() - firstIndex) % 2 != 0) {
      throw CommandException.createArityError(commandName);
    }
  }
}
