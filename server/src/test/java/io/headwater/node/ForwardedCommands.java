package io.headwater.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.CommandTable;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.command.TaskBatch;
import io.headwater.forwarding.ForwardedBatch;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A batch that a test forwards, and its outcome. */
final class ForwardedCommands implements ForwardedBatch, TaskBatch {
  private static final CommandTable COMMANDS = new CommandTable(List.of());

  /** The replies, with spaces for their line ends, or the name of the failure. */
  final CompletableFuture<String> outcome = new CompletableFuture<>();

  long maxReplyBytes = 4 << 10;
  boolean containsScript;
  boolean cancelled;
  int requiredReplyBytes;
  Version position;

  private final List<Task> tasks;
  private final List<ReplyWriter> replies;

  ForwardedCommands(Task... tasks) {
    this.tasks = List.of(tasks);
    this.replies = Stream.generate(() -> new ReplyWriter(false)).limit(tasks.length).toList();
  }

  ForwardedCommands(String... commands) {
    this(Stream.of(commands).map(ForwardedCommands::parseCommand).toArray(Task[]::new));
  }

  /** The arguments of {@code command} are separated by spaces. */
  static Task parseCommand(String command) {
    var arguments =
        new Arguments(
            Stream.of(command.split(" "))
                .map(text -> text.getBytes(ISO_8859_1))
                .toArray(byte[][]::new));
    return createTask(arguments);
  }

  static Task createTask(Arguments arguments) {
    return new Invocation(COMMANDS.resolveCommand(arguments), arguments);
  }

  @Override
  public TaskBatch getTasks() {
    return this;
  }

  @Override
  public long getMaxReplyBytes() {
    return maxReplyBytes;
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public void onSuccess(int executedCount, int nextReplyBytes, Version writtenPosition) {
    requiredReplyBytes = nextReplyBytes;
    position = writtenPosition;
    outcome.complete(
        replies.stream()
            .limit(executedCount)
            .map(reply -> new String(reply.toByteArray(), ISO_8859_1).replace("\r\n", " "))
            .collect(Collectors.joining())
            .strip());
  }

  @Override
  public void onFailure(Failure failure) {
    outcome.complete(failure.name());
  }

  @Override
  public List<Key> getKeys() {
    return tasks.stream().flatMap(task -> task.getKeys().stream()).distinct().toList();
  }

  @Override
  public boolean containsScript() {
    return containsScript;
  }

  @Override
  public int getTaskCount() {
    return tasks.size();
  }

  @Override
  public Task getTask(int index) {
    return tasks.get(index);
  }

  @Override
  public ReplyWriter getReply(int index) {
    return replies.get(index);
  }

  @Override
  public boolean tryChargeReply(int index) {
    return true;
  }
}
