package io.headwater.command;

import io.headwater.keyspace.ExpiryChange;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.keyspace.ReplayableWrite.TimedCommand;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A keyspace of one record, on which a {@link ReplayableWrite} is repeated. */
public final class CommandReplay extends NoKeyspace {
  private static final CommandTable COMMANDS = new CommandTable(List.of());

  private final long timeMillis;
  private byte @Nullable [] record;

  private CommandReplay(byte @Nullable [] record, long timeMillis) {
    this.record = record;
    this.timeMillis = timeMillis;
  }

  /**
   * Returns {@code record} after {@code write}, or null if {@code key} is then absent. A command
   * that fails on this record, such as one for another type, has no effect. Each command runs at
   * its original time.
   */
  public static byte @Nullable [] replayWrite(
      Key key, byte @Nullable [] record, ReplayableWrite write) {
    byte[] current = replayExpiry(record, write);
    for (TimedCommand command :
        Objects.requireNonNullElse(write.commands(), List.<TimedCommand>of())) {
      boolean absent = current == null || Records.getExpiryMillis(current) <= command.timeMillis();
      var keyspace = new CommandReplay(absent ? null : current, command.timeMillis());
      List<byte[]> values = new ArrayList<>(command.decodeArguments());
      values.add(1, key.getBytes());
      var arguments = new Arguments(values.toArray(byte[][]::new));
      new Invocation(COMMANDS.resolveCommand(arguments), arguments)
          .evaluateTask(keyspace, new ReplyWriter(false))
          .commitChanges();
      // An expired record that no command has replaced is left to the source's expiry.
      if (!absent) {
        current = keyspace.record;
      } else if (keyspace.record != null) {
        current = replayExpiry(keyspace.record, write);
      }
    }
    return current;
  }

  /** Returns {@code record} with the expiry time that {@code write} gives it. */
  public static byte @Nullable [] replayExpiry(byte @Nullable [] record, ReplayableWrite write) {
    return record == null || write.expiry().equals(ExpiryChange.NONE)
        ? record
        : Call.replaceExpiry(record, write.expiry().computeExpiry(Records.getExpiryMillis(record)));
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    return record;
  }

  @Override
  public void putRecord(Key key, byte[] newRecord) {
    record = newRecord;
  }

  @Override
  public void deleteRecord(Key key) {
    record = null;
  }

  @Override
  public long getTimeMillis() {
    return timeMillis;
  }
}
