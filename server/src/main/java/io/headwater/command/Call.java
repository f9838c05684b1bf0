package io.headwater.command;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionStore;
import io.headwater.collection.CollectionView;
import io.headwater.collection.CollectionWriter;
import io.headwater.collection.ValueType;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.List;
import java.util.function.Consumer;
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
    if (record != null && ValueType.getCodeOf(record) != type.code) {
      throw new CommandException(
          "WRONGTYPE Operation against a key holding the wrong kind of value");
    }
    return record;
  }

  /** Returns the collection at {@code key}, which is empty if the key is absent. */
  CollectionView getCollection(Key key, ValueType type) {
    return CollectionStore.openCollection(keyspace, key, type, getRecord(key, type));
  }

  /** Edits the collection at {@code key}, and returns its new count. An empty one is deleted. */
  int applyEdit(Key key, CollectionEdit edit) {
    return CollectionStore.applyEdit(keyspace, key, edit);
  }

  /**
   * Replaces the first key with the collection that {@code filler} writes, without an expiry time,
   * and replies with its size.
   */
  void storeResult(ValueType type, Consumer<CollectionWriter> filler) {
    var writer = new CollectionWriter(keyspace, getKey(), type);
    filler.accept(writer);
    reply.writeInteger(writer.storeCollection(Records.NO_EXPIRY));
  }

  /** Stores at {@code key} a copy of the value that has {@code record} in the same slot. */
  void putCopy(Key key, byte[] record) {
    ValueType type = ValueType.getTypeOf(record);
    if (type == ValueType.STRING) {
      keyspace.putRecord(key, record);
    } else {
      CollectionView source = CollectionStore.openCollection(keyspace, key, type, record);
      if (source.isPaged()) {
        new CollectionWriter(keyspace, key, type)
            .addEntries(source)
            .storeCollection(source.expiryMillis);
      } else {
        CollectionStore.putCollection(keyspace, key, source.packEntries(), source.expiryMillis);
      }
    }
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
      keyspace.putRecord(getKey(), Records.replaceExpiry(record, expiryMillis));
    }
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
