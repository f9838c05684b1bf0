package io.headwater.frontend.scripting;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.Command.Access;
import io.headwater.command.Task;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.script.Script;
import java.util.Arrays;
import java.util.IdentityHashMap;

/**
 * At the source, creates the tasks of one forwarded batch. Its script calls share their sources and
 * {@link SubscriberCounts}, so each is hashed or decoded once.
 */
public final class ForwardedTaskFactory {
  private final ScriptContext context;
  private final IdentityHashMap<byte[], Script> scriptsBySource = new IdentityHashMap<>(1);
  private byte[] lastEncodedCounts = new byte[0];
  private SubscriberCounts lastCounts = SubscriberCounts.EMPTY;

  public ForwardedTaskFactory(ScriptContext context) {
    this.context = context;
  }

  /** A script call can have two arguments before it: an empty one, and its counts. */
  public Task createTask(Arguments forwarded) {
    boolean hasCounts = forwarded.getBytes(0).length == 0;
    Arguments arguments =
        hasCounts ? new Arguments(forwarded.getRemaining(2).toArray(byte[][]::new)) : forwarded;
    Command command = context.commands().get().resolveCommand(arguments);
    boolean write = command.name().equals("eval");
    if (!write && !command.name().equals("eval_ro")) {
      return ServerCommands.createTask(command, arguments);
    }
    ScriptTask task =
        ScriptCommands.createCall(
            context, arguments, write ? Access.WRITE : Access.READ, this::getScript);
    task.setForwardedCounts(hasCounts ? getCounts(forwarded.getBytes(1)) : SubscriberCounts.EMPTY);
    return task;
  }

  private Script getScript(Arguments arguments) {
    return scriptsBySource.computeIfAbsent(
        arguments.getBytes(1), _ -> ScriptCommands.addScript(context, arguments, 1));
  }

  private SubscriberCounts getCounts(byte[] encodedCounts) {
    if (!Arrays.equals(encodedCounts, lastEncodedCounts)) {
      lastEncodedCounts = encodedCounts;
      lastCounts = SubscriberCounts.decodeCounts(encodedCounts);
    }
    return lastCounts;
  }
}
