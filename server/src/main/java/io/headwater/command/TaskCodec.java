package io.headwater.command;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Encodes tasks for another node. The caller encodes each argument and key.
 *
 * <pre>
 * command:      0:u8 | list of arguments
 * transaction:  1:u8 | list of (key | changeToken | present:u8 | epoch:u64) | list of tasks
 * constant:     2:u8 | reply:bytes
 * </pre>
 */
public final class TaskCodec {
  private enum Kind {
    COMMAND,
    TRANSACTION,
    CONSTANT
  }

  private TaskCodec() {}

  /** Returns whether {@link #writeTask} accepts {@code task}. */
  public static boolean isEncodable(Task task) {
    return task instanceof Transaction transaction
        ? transaction.getSteps().stream().allMatch(TaskCodec::isEncodable)
        : task.hasArguments() || task instanceof Transaction.ConstantStep;
  }

  /** {@code argumentEncoder} must add at least one byte to {@code writer}. */
  public static void writeTask(Task task, ByteWriter writer, Consumer<byte[]> argumentEncoder) {
    switch (task) {
      case Transaction transaction ->
          writer
              .writeEnum(Kind.TRANSACTION)
              .writeList(
                  transaction.getWatchedKeys(),
                  (watched, _) -> {
                    argumentEncoder.accept(watched.key().getBytes());
                    watched.changeToken().writeTo(writer);
                    writer.writeBoolean(watched.present()).writeLong(watched.epoch());
                  })
              .writeList(
                  transaction.getSteps(), (step, _) -> writeTask(step, writer, argumentEncoder));
      case Transaction.ConstantStep step ->
          writer.writeEnum(Kind.CONSTANT).writeSizedBytes(step.result().encodeReply());
      default ->
          writer
              .writeEnum(Kind.COMMAND)
              .writeList(
                  Objects.requireNonNull(task.getArguments()).getRemaining(0),
                  (argument, _) -> argumentEncoder.accept(argument));
    }
  }

  /** Reads what {@link #writeTask} wrote. {@code taskFactory} creates the task of each command. */
  public static Task readTask(
      ByteReader reader, Function<Arguments, Task> taskFactory, Supplier<byte[]> argumentDecoder) {
    return switch (reader.readEnum(Kind.values())) {
      case COMMAND -> {
        var arguments =
            new Arguments(reader.readList(_ -> argumentDecoder.get()).toArray(byte[][]::new));
        yield taskFactory.apply(arguments);
      }
      case TRANSACTION -> {
        var transaction =
            new Transaction(
                reader.readList(
                    _ ->
                        new WatchedKey(
                            new Key(argumentDecoder.get()),
                            Version.readFrom(reader),
                            reader.readBoolean(),
                            reader.readLong())));
        reader
            .readList(_ -> readTask(reader, taskFactory, argumentDecoder))
            .forEach(transaction::addStep);
        yield transaction;
      }
      case CONSTANT -> {
        var result = new ReplyWriter(false);
        result.writeEncodedReply(reader.readSizedBytes());
        yield new Transaction.ConstantStep(result);
      }
    };
  }
}
