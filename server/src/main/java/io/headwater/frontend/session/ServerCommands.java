package io.headwater.frontend.session;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.frontend.connection.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The rows of the command table that need a connection or the topology. */
public final class ServerCommands {

  /** A command that replies at once. */
  @FunctionalInterface
  public interface SessionHandler extends Command.Handler {
    void runCommand(Session session, Arguments arguments, ReplyWriter reply);
  }

  /** A {@link SessionHandler} that changes nothing, so that a transaction may contain it. */
  @FunctionalInterface
  public interface QueryHandler extends SessionHandler {

    /** Writes the result or the error. */
    default void evaluateQuery(Session session, Arguments arguments, ReplyWriter reply) {
      try {
        runCommand(session, arguments, reply);
      } catch (CommandException error) {
        reply.setError(error.getMessage());
      }
    }
  }

  /** A query that, outside a transaction, first refreshes its data. */
  public interface PreparedQueryHandler extends QueryHandler {
    /** Runs once earlier requests are answered. The result must complete normally, and soon. */
    CompletableFuture<?> prepareQuery(Session session, Arguments arguments);
  }

  /** A command that calls {@link Session#finishRequest} itself, unless it throws. */
  @FunctionalInterface
  public interface AsyncHandler extends Command.Handler {
    void startCommand(Session session, Arguments arguments, Request request);
  }

  /** A command that runs as a task, like a data command, but needs the server's state. */
  @FunctionalInterface
  public interface TaskHandler extends Command.Handler {
    Task createTask(Arguments arguments);
  }

  private final String category;
  private final List<Command> commands;

  /** Appends the commands of one ACL {@code category} to {@code commands}. */
  public ServerCommands(String category, List<Command> commands) {
    this.category = category;
    this.commands = commands;
  }

  /** Returns the task of a data command or a script. */
  public static Task createTask(Command command, Arguments arguments) {
    return command.handler() instanceof TaskHandler handler
        ? handler.createTask(arguments)
        : new Invocation(command, arguments);
  }

  public void addQuery(String name, int arity, QueryHandler handler) {
    addSessionCommand(name, arity, handler);
  }

  public void addSessionCommand(String name, int arity, SessionHandler handler) {
    commands.add(new Command(name, arity, Access.NONE, KeyPositions.NONE, category, handler));
  }

  /** Adds a command that waits until the connection's earlier commands have taken effect. */
  public void addOrderedCommand(String name, int arity, KeyPositions keys, SessionHandler handler) {
    addAsyncCommand(
        name,
        arity,
        Access.NONE,
        keys,
        (session, arguments, request) ->
            session
                .getConnection()
                .getSequencer()
                .runInOrder(
                    request, () -> handler.runCommand(session, arguments, request.getReply())));
  }

  public void addTaskCommand(
      String name, int arity, Access access, KeyPositions keys, TaskHandler handler) {
    commands.add(new Command(name, arity, access, keys, category, handler));
  }

  public void addAsyncCommand(
      String name, int arity, Access access, KeyPositions keys, AsyncHandler handler) {
    commands.add(new Command(name, arity, access, keys, category, handler));
  }
}
