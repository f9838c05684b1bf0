package io.headwater.frontend.transaction;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.command.Transaction;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.KeylessScriptRunner;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.dispatch.RoutedTask;
import io.headwater.frontend.pubsub.MessageBroker;
import io.headwater.frontend.pubsub.PubSubCommands;
import io.headwater.frontend.pubsub.Publication;
import io.headwater.frontend.scripting.ScriptGroup;
import io.headwater.frontend.scripting.ScriptTask;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.ServerCommands.AsyncHandler;
import io.headwater.frontend.session.ServerCommands.QueryHandler;
import io.headwater.frontend.session.ServerCommands.SessionHandler;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.WorkMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A connection's commands since {@code MULTI}, which {@code EXEC} submits under its {@link
 * Watches}.
 */
public final class TransactionState {
  private static final Set<String> IMMEDIATE_COMMANDS = Set.of("exec", "discard", "quit", "reset");

  private static final Pattern RETRIED_ERROR_CODE =
      Pattern.compile("^(TRYAGAIN|CLUSTERDOWN|LOADING)");
  private static final String ABORT_PREFIX = "EXECABORT Transaction discarded because of:";

  /** The state since {@code MULTI}. */
  private sealed interface Queue {}

  /** Each of {@code steps} adds its command to the transaction at {@code EXEC}. */
  private record Open(List<Consumer<Transaction>> steps) implements Queue {}

  /** A command was refused, so later ones are checked but not kept. */
  private record Aborted() implements Queue {}

  private final Session session;
  private final NodeServices node;
  private final MessageBroker broker;
  private final KeylessScriptRunner queryRunner;
  private final TransactionMemory memory;
  private final Watches watches;
  private final UnguardedKeys unguardedKeys;
  private @Nullable Queue queue;
  private @Nullable ScriptGroup queuedScripts;

  public TransactionState(
      Session session, NodeServices node, MessageBroker broker, KeylessScriptRunner queryRunner) {
    this.session = session;
    this.node = node;
    this.broker = broker;
    this.queryRunner = queryRunner;
    memory =
        new TransactionMemory(session.getConnection().getMemory(), node.limits().maxRequestBytes());
    watches = new Watches(session, node, memory);
    unguardedKeys = watches.getUnguardedKeys();
  }

  /** {@code states} returns the state of a session. */
  public static void addCommands(ServerCommands table, Function<Session, TransactionState> states) {
    table.addSessionCommand(
        "multi", 1, (session, _, reply) -> states.apply(session).startQueueing(reply));
    table.addSessionCommand(
        "discard", 1, (session, _, reply) -> states.apply(session).discardQueue(reply));
    table.addSessionCommand(
        "unwatch",
        1,
        (session, _, reply) -> {
          states.apply(session).resetState();
          reply.writeOk();
        });
    table.addAsyncCommand(
        "exec",
        1,
        Access.NONE,
        KeyPositions.NONE,
        (session, _, request) -> states.apply(session).executeQueue(request));
    table.addAsyncCommand(
        "watch",
        -2,
        Access.NONE,
        KeyPositions.ALL,
        (session, arguments, request) ->
            states.apply(session).watches.watchKeys(arguments, request));
  }

  public Watches getWatches() {
    return watches;
  }

  /** Returns whether {@code command} runs, instead of being queued, after {@code MULTI}. */
  public static boolean runsImmediately(Command command) {
    return IMMEDIATE_COMMANDS.contains(command.name());
  }

  public boolean isQueueing() {
    return queue != null;
  }

  /**
   * After its pipeline, a failed {@code WATCH} concerns only the slots of {@link #unguardedKeys}.
   */
  public void onRequestParsed(Arguments arguments) {
    if (unguardedKeys.coversPipeline()
        && queue == null
        && !session.getConnection().hasUnparsedInput()
        && !arguments.isKeyword(0, "multi")) {
      unguardedKeys.setCoversPipeline(false);
    }
  }

  /**
   * Makes the {@code EXEC} of an open transaction fail, and returns the reply for {@code error}.
   */
  public String markAborted(CommandException error) {
    if (queue != null) {
      queue = new Aborted();
    }
    String message = String.valueOf(error.getMessage());
    return queue != null && !(watches.getWatchedKeys().isEmpty() && unguardedKeys.isEmpty())
        ? replaceRetriedCode(message)
        : message;
  }

  /**
   * Libraries repeat a transaction without its {@code WATCH}, possibly at another node, so one that
   * watches keys must not get an error that they retry.
   */
  private static String replaceRetriedCode(String error) {
    return RETRIED_ERROR_CODE.matcher(error).replaceFirst(ABORT_PREFIX);
  }

  /** Ends the transaction because of a malformed {@code EXEC}, and returns the error for that. */
  public CommandException abortExec(CommandException cause) {
    resetState();
    return createAbortError(cause);
  }

  private static CommandException createAbortError(CommandException cause) {
    return new CommandException(
        String.valueOf(cause.getMessage()).replaceFirst("ERR", ABORT_PREFIX));
  }

  public void resetState() {
    memory.releaseEntries();
    watches.removeAllKeys();
    queue = null;
    queuedScripts = null;
  }

  /** Queues a command. One that is refused aborts the transaction. */
  public void queueCommand(Request request, Command command, Arguments arguments) {
    long argumentBytes = request.getArgumentBytes();
    try {
      if (command.handler() instanceof SessionHandler
          || command.handler() instanceof AsyncHandler) {
        requireQuery(command, arguments);
        if (queue instanceof Open open) {
          memory.chargeEntry(argumentBytes);
          open.steps.add(
              transaction ->
                  transaction.addConstantStep(evaluateQuery(command, arguments, argumentBytes)));
        }
      } else {
        Task task = ServerCommands.createTask(command, arguments);
        requireLocalRoute(task);
        if (queue instanceof Open open) {
          chargeTask(task, argumentBytes);
          open.steps.add(transaction -> transaction.addStep(task));
        }
      }
    } catch (CommandException error) {
      throw new CommandException(markAborted(error));
    }
    request.getReply().writeStatus("QUEUED");
    session.finishRequest(request);
  }

  /** A script call also retains its script if the cache evicts it. */
  private void chargeTask(Task task, long argumentBytes) {
    if (!(task instanceof ScriptTask call)) {
      memory.chargeEntry(argumentBytes);
      return;
    }
    if (queuedScripts == null) {
      queuedScripts = new ScriptGroup(broker);
    }
    ScriptGroup group = queuedScripts;
    int sourceBytes =
        group.containsScript(call.getScript()) ? 0 : call.getScript().getSource().length;
    memory.chargeEntry(Math.max(argumentBytes, sourceBytes));
    call.joinGroup(group);
  }

  private static void requireQuery(Command command, Arguments arguments) {
    if (PubSubCommands.isPublishCommand(command)) {
      var _ = Publication.parseRequest(arguments);
    } else if (!(command.handler() instanceof QueryHandler) && !command.name().equals("unwatch")) {
      throw new CommandException(
          "ERR Command '" + command.name() + "' not allowed inside a transaction");
    }
  }

  /** Charges the result in place of the {@code argumentBytes} of the queued command. */
  private ReplyWriter evaluateQuery(Command command, Arguments arguments, long argumentBytes) {
    ReplyWriter result = new ReplyWriter(session.getSettings().isResp3());
    if (PubSubCommands.isPublishCommand(command)) {
      broker.deferMessage(arguments, result, result);
    } else if (command.handler() instanceof QueryHandler handler) {
      handler.evaluateQuery(session, arguments, result);
    } else {
      result.writeOk();
    }
    long addedBytes = (long) result.getLength() + result.getPublicationBytes() - argumentBytes;
    if (addedBytes > TransactionMemory.ENTRY_OVERHEAD_BYTES) {
      memory.chargeEntry(addedBytes);
    }
    return result;
  }

  /** Fails as {@code task} would outside a transaction; without a leader, EXEC waits. */
  private void requireLocalRoute(Task task) {
    int slot = Invocation.computeCommonSlot(task.getKeys(), Invocation.NO_SLOT);
    if (slot == Invocation.NO_SLOT) {
      return;
    }
    Topology topology = node.getTopology();
    boolean followerAllowed = session.getSettings().isReadOnly() && !task.isWrite();
    switch (Routing.chooseRoute(node.limits(), topology, slot, task, followerAllowed)) {
      case READ_ONLY -> throw new CommandException(node.formatFailure(Failure.READ_ONLY, slot));
      case REDIRECT -> {
        if (!watches.isWatchedAtLeader(slot)) {
          throw new CommandException(Routing.formatRedirect(topology, slot));
        }
      }
      case LOCAL, FORWARD, NO_LEADER -> {}
    }
  }

  private void startQueueing(ReplyWriter reply) {
    queue = new Open(new ArrayList<>());
    reply.writeOk();
  }

  private void discardQueue(ReplyWriter reply) {
    if (queue == null) {
      throw new CommandException("ERR DISCARD without MULTI");
    }
    resetState();
    reply.writeOk();
  }

  private void executeQueue(Request request) {
    if (queue == null) {
      throw new CommandException("ERR EXEC without MULTI");
    }
    if (!(queue instanceof Open open)) {
      resetState();
      throw new CommandException("EXECABORT Transaction discarded because of previous errors.");
    }
    var transaction = new Transaction(watches.getWatchedKeys());
    var remainingSteps = new ArrayDeque<>(open.steps);
    queryRunner.runQuery(
        session.getConnection(),
        request,
        () -> addSteps(remainingSteps, transaction, request),
        () -> {
          try {
            startTransaction(request, transaction);
          } catch (CommandException error) {
            session.failRequest(request, error.getMessage());
          }
        });
  }

  /** A later call continues at the step that has exceeded the limit of the {@link WorkMeter}. */
  private static void addSteps(
      Deque<Consumer<Transaction>> steps, Transaction transaction, Request request) {
    try {
      for (; !steps.isEmpty(); steps.remove()) {
        steps.element().accept(transaction);
      }
    } catch (CommandException error) {
      request.getReply().setError(createAbortError(error).getMessage());
    }
  }

  private void startTransaction(Request request, Transaction transaction) {
    if (request.getReply().isError()) {
      request
          .getReply()
          .setError(markAborted(new CommandException(request.getReply().getErrorMessage())));
      resetState();
      session.finishRequest(request);
      return;
    }
    boolean watching = unguardedKeys.coversPipeline() || !watches.getWatchedKeys().isEmpty();
    boolean unguarded =
        unguardedKeys.coversPipeline() || unguardedKeys.sharesSlot(transaction.getKeys());
    memory.transferEntries(request);
    if (watching && !unguarded) {
      submitWatchingTransaction(request, transaction);
      return;
    }
    resetState();
    if (watching) {
      request.getReply().writeNullArray();
      session.finishRequest(request);
    } else if (unguarded && transaction.mayHaveEffect()) {
      // The next user of a pooled connection expects no null, and could take it for a success.
      session.failRequest(request, ABORT_PREFIX + " an earlier WATCH of this connection failed");
    } else {
      session.submitTask(request, transaction);
    }
  }

  private void submitWatchingTransaction(Request request, Transaction transaction) {
    boolean redirectable = !watches.isWatchedAtLeader();
    int slot;
    Runnable watchCanceller;
    try {
      slot = Invocation.computeCommonSlot(transaction.getKeys(), Invocation.NO_SLOT);
      watchCanceller = watches.detachRegistrations();
    } finally {
      resetState();
    }
    Runnable completionHandler =
        () -> {
          watchCanceller.run();
          if (request.getReply().hasErrorCode("MOVED") && !redirectable) {
            // See WatchState.
            request.dropReply();
            request.getReply().writeNullArray();
          } else if (request.getReply().isError()) {
            request.getReply().setError(replaceRetriedCode(request.getReply().getErrorMessage()));
          }
          session.finishRequest(request);
        };
    session
        .getRouter()
        .submitTask(
            slot,
            new RoutedTask(
                request, transaction, session.getSettings().isReadOnly(), completionHandler));
  }
}
