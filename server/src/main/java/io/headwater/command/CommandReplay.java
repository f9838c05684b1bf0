package io.headwater.command;

import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.nio.ByteBuffer;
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
   * that fails on this record, such as one for another type, has no effect.
   */
  public static byte @Nullable [] replayWrite(
      Key key, byte @Nullable [] record, ReplayableWrite write, long timeMillis) {
    byte[] renewed = replayExpiry(record, write);
    boolean expired = renewed != null && Records.getExpiryMillis(renewed) <= timeMillis;
    var keyspace = new CommandReplay(expired ? null : renewed, timeMillis);
    for (ByteBuffer command : Objects.requireNonNullElse(write.commands(), List.<ByteBuffer>of())) {
      List<byte[]> values = new ArrayList<>(ReplayableWrite.decodeCommand(command));
      values.add(1, key.getBytes());
      var arguments = new Arguments(values.toArray(byte[][]::new));
      new Invocation(COMMANDS.resolveCommand(arguments), arguments)
          .evaluateTask(keyspace, new ReplyWriter(false))
          .commitChanges();
    }
    // An expired record that no command has replaced is left to the source's expiry.
    return expired && keyspace.record == null ? renewed : replayExpiry(keyspace.record, write);
  }

  /** Returns {@code record} with the expiry time that {@code write} has set, if any. */
  public static byte @Nullable [] replayExpiry(byte @Nullable [] record, ReplayableWrite write) {
    Long expiryMillis = write.expiryMillis();
    return record == null || expiryMillis == null
        ? record
        : Call.replaceExpiry(record, expiryMillis);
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
