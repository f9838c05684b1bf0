package io.headwater.command;

import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keyspace of a task without keys: an empty transaction, or a command with an invalid key
 * count, which fails before it accesses anything.
 */
class NoKeyspace implements Keyspace {
  @Override
  public byte @Nullable [] getRecord(Key key) {
    throw CommandException.createSyntaxError();
  }

  @Override
  public Version getChangeToken(Key key) {
    throw CommandException.createSyntaxError();
  }

  @Override
  public boolean hasChangedSince(Key key, Version token) {
    throw CommandException.createSyntaxError();
  }

  @Override
  public long getEpoch() {
    throw CommandException.createSyntaxError();
  }

  @Override
  public void putRecord(Key key, byte[] record) {
    throw CommandException.createSyntaxError();
  }

  @Override
  public void deleteRecord(Key key) {
    throw CommandException.createSyntaxError();
  }

  @Override
  public long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor) {
    throw CommandException.createSyntaxError();
  }

  @Override
  public long getKeyCount() {
    throw CommandException.createSyntaxError();
  }

  @Override
  public long getTimeMillis() {
    throw CommandException.createSyntaxError();
  }
}
