package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.command.Transaction;
import io.headwater.command.WatchedKey;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.resp.ServerCommands.AsyncHandler;
import io.headwater.resp.ServerCommands.QueryHandler;
import io.headwater.resp.ServerCommands.SessionHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A connection's watched keys and the commands queued since {@code MULTI}. */
final class TransactionState {
  private static final Set<String> IMMEDIATE_COMMANDS = Set.of("exec", "discard", "quit", "reset");

  private static final Pattern RETRIED_ERROR_CODE =
      Pattern.compile("^(TRYAGAIN|CLUSTERDOWN|LOADING)");
  private static final String ABORT_PREFIX = "EXECABORT Transaction discarded because of:";

  /** The heap that a queued command or watched key needs beside its arguments. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  final WatchRegistrations registrations = new WatchRegistrations();

  private final Session session;
  private final Map<Key, WatchedKey> watchedKeys = new LinkedHashMap<>();
  private final UnguardedKeys unguardedKeys = new UnguardedKeys();

  /** Each adds its command to the transaction at {@code EXEC}. */
  private @Nullable List<Consumer<Transaction>> queued;

  private @Nullable ScriptGroup queuedScripts;

  /** Whether a {@code WATCH} ran while this node led its slot. */
  private boolean watchedAtLeader;

  /** The slots of {@link #watchedKeys}; several if a library has sent an UNWATCH elsewhere. */
  private final BitSet watchedSlots = new BitSet();

  private boolean movedWatchReported;
  private long movedWatchReportNanos;

  /** Whether the client may repeat a write elsewhere, which later reads must not overtake. */
  private boolean writeRedirected;

  private long chargedBytes;
  private boolean aborted;

  /** Whether a {@code WATCH} failed although the client had already sent further commands. */
  private boolean watchFailed;

  /** Reads the state of keys for {@code WATCH}. */
  private record WatchTask(List<Key> keys, List<WatchedKey> result) implements Task {
    @Override
    public List<Key> getKeys() {
      return keys;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public boolean readsRecords() {
      return false;
    }

    @Override
    public void setPosition(Version position) {
      result.replaceAll(watched -> watched.rebaseAbsence(position));
    }

    @Override
    public void runTask(Keyspace keyspace, ReplyWriter reply) {
      result.clear();
      keys.forEach(key -> result.add(WatchedKey.readFrom(keyspace, key)));
      reply.writeOk();
    }
  }

  TransactionState(Session session) {
    this.session = session;
  }

  static void addCommands(ServerCommands table) {
    table.addSessionCommand(
        "multi", 1, (session, _, reply) -> session.transaction.startQueueing(reply));
    table.addSessionCommand(
        "discard", 1, (session, _, reply) -> session.transaction.discardQueue(reply));
    table.addSessionCommand(
        "unwatch",
        1,
        (session, _, reply) -> {
          session.transaction.resetState();
          reply.writeOk();
        });
    table.addAsyncCommand(
        "exec",
        1,
        Access.NONE,
        KeyPositions.NONE,
        (session, _, request) -> session.transaction.executeQueue(request));
    table.addAsyncCommand(
        "watch",
        -2,
        Access.NONE,
        KeyPositions.ALL,
        (session, arguments, request) -> session.transaction.watchKeys(arguments, request));
  }

  /** Returns whether {@code command} runs, instead of being queued, after {@code MULTI}. */
  static boolean runsImmediately(Command command) {
    return IMMEDIATE_COMMANDS.contains(command.name());
  }

  boolean isQueueing() {
    return queued != null;
  }

  /**
   * After its pipeline, a failed {@code WATCH} concerns only the slots of {@link #unguardedKeys}.
   */
  void onRequestParsed(Arguments arguments) {
    if (watchFailed
        && queued == null
        && !session.connection.hasUnparsedInput()
        && !arguments.isKeyword(0, "multi")) {
      watchFailed = false;
    }
  }

  /** Records a {@code WATCH} that was refused before its keys were known. */
  void recordRejectedWatch() {
    unguardedKeys.addUnknownKeys();
  }

  /**
   * Makes the {@code EXEC} of an open transaction fail, and returns the reply for {@code error}.
   */
  String markAborted(CommandException error) {
    aborted = queued != null;
    String message = String.valueOf(error.getMessage());
    return aborted && !(watchedKeys.isEmpty() && unguardedKeys.isEmpty())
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
  CommandException abortExec(CommandException cause) {
    resetState();
    return createAbortError(cause);
  }

  private static CommandException createAbortError(CommandException cause) {
    return new CommandException(
        String.valueOf(cause.getMessage()).replaceFirst("ERR", ABORT_PREFIX));
  }

  void resetState() {
    session.connection.memory.chargeBytes(-chargedBytes);
    chargedBytes = 0;
    watchedKeys.clear();
    registrations.cancelCurrentGroup();
    unguardedKeys.removeAllKeys();
    queued = null;
    queuedScripts = null;
    watchedAtLeader = false;
    watchedSlots.clear();
    movedWatchReported = false;
    writeRedirected = false;
    aborted = false;
    watchFailed = false;
  }

  /** Queues a command. One that is refused aborts the transaction. */
  void queueCommand(Request request, Command command, Arguments arguments) {
    List<Consumer<Transaction>> steps = Objects.requireNonNull(queued);
    try {
      if (command.handler() instanceof SessionHandler
          || command.handler() instanceof AsyncHandler) {
        requireQuery(command, arguments);
        if (chargeEntry(request.argumentBytes)) {
          long argumentBytes = request.argumentBytes;
          steps.add(
              transaction ->
                  transaction.addConstantStep(evaluateQuery(command, arguments, argumentBytes)));
        }
      } else {
        Task task = session.server.createTask(command, arguments);
        requireLocalRoute(task);
        if (task instanceof ScriptTask call
            ? chargeScriptCall(call, request.argumentBytes)
            : chargeEntry(request.argumentBytes)) {
          steps.add(transaction -> transaction.addStep(task));
        }
      }
    } catch (CommandException error) {
      throw new CommandException(markAborted(error));
    }
    request.reply.writeStatus("QUEUED");
    session.connection.finishRequest(request);
  }

  /** Like {@link #chargeEntry}. A call also retains its script if the cache evicts it. */
  private boolean chargeScriptCall(ScriptTask call, long argumentBytes) {
    if (queuedScripts == null) {
      queuedScripts = new ScriptGroup(session.server.broker);
    }
    ScriptGroup group = queuedScripts;
    int sourceBytes =
        group.containsScript(call.getScript()) ? 0 : call.getScript().getSource().length;
    boolean kept = chargeEntry(Math.max(argumentBytes, sourceBytes));
    if (kept) {
      call.joinGroup(group);
    }
    return kept;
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
    ReplyWriter result = new ReplyWriter(session.resp3);
    if (PubSubCommands.isPublishCommand(command)) {
      session.server.broker.deferMessage(arguments, result, result);
    } else if (command.handler() instanceof QueryHandler handler) {
      handler.evaluateQuery(session, arguments, result);
    } else {
      result.writeOk();
    }
    long addedBytes = (long) result.getLength() + result.getPublicationBytes() - argumentBytes;
    if (addedBytes > ENTRY_OVERHEAD_BYTES) {
      chargeEntry(addedBytes);
    }
    return result;
  }

  /** Fails as {@code task} would outside a transaction; without a leader, EXEC waits. */
  private void requireLocalRoute(Task task) {
    int slot = Invocation.computeCommonSlot(task.getKeys(), Invocation.NO_SLOT);
    if (slot == Invocation.NO_SLOT) {
      return;
    }
    Topology topology = session.server.topology.get();
    boolean followerAllowed = session.readOnly && !task.isWrite();
    switch (Routing.chooseRoute(session.server.limits, topology, slot, task, followerAllowed)) {
      case READ_ONLY ->
          throw new CommandException(
              Routing.formatFailure(session.server, Failure.READ_ONLY, slot));
      case REDIRECT -> {
        if (!isWatchedAtLeader(slot)) {
          throw new CommandException(Routing.formatRedirect(topology, slot));
        }
      }
      case LOCAL, FORWARD, NO_LEADER -> {}
    }
  }

  /**
   * Returns whether this node led {@code slot} when it watched a key of it. A transaction then
   * aborts after a leader change, because libraries follow a redirect without repeating the {@code
   * WATCH}.
   */
  private boolean isWatchedAtLeader(int slot) {
    return watchedAtLeader && watchedSlots.get(slot);
  }

  boolean allowsFollowerReads(Topology topology) {
    return !writeRedirected && hasWatchMoved(topology);
  }

  /**
   * Returns whether this node has stopped leading the slot of a watched key. A library that learns
   * this sends the transaction to the new leader, without its {@code WATCH}.
   */
  private boolean hasWatchMoved(Topology topology) {
    return watchedAtLeader
        && watchedSlots.stream()
            .anyMatch(slot -> Routing.chooseNode(topology, slot, false) != Routing.Route.LOCAL);
  }

  /**
   * Replaces an {@code error} that would reveal {@link #hasWatchMoved} only to the library. The
   * first replacement reaches the application. Libraries handle the later ones without updating
   * their slot map, so that a connection with a forgotten watch remains usable.
   */
  String replaceRoutingError(RoutedTask routed, String error) {
    if (watchedKeys.isEmpty() || !(error.startsWith("MOVED") || error.startsWith("CLUSTERDOWN"))) {
      return error;
    }
    boolean watchMoved = hasWatchMoved(session.server.topology.get());
    if (watchMoved && !movedWatchReported) {
      movedWatchReported = true;
      movedWatchReportNanos = System.nanoTime();
      return "ERR the command did not run: the leader changed after WATCH; repeat the transaction from its WATCH";
    }
    writeRedirected |= routed.belongsToWrite();
    if (!watchMoved) {
      return error;
    }
    if (error.startsWith("MOVED")) {
      return error.replaceFirst("MOVED", "ASK");
    }
    // Only CLUSTERDOWN makes a library leave a node that is cut off from its peers.
    boolean expired =
        System.nanoTime() - movedWatchReportNanos > session.server.limits.stallTimeout().toNanos();
    return expired ? error : error.replaceFirst("CLUSTERDOWN", "TRYAGAIN");
  }

  private boolean isLocalLeader(int slot) {
    return Routing.chooseNode(session.server.topology.get(), slot, false) == Routing.Route.LOCAL;
  }

  /** Charges an entry of {@code bytes}, and returns false if it need not be kept. */
  private boolean chargeEntry(long bytes) {
    if (aborted) {
      return false;
    }
    long entryBytes = bytes + ENTRY_OVERHEAD_BYTES;
    int limit = session.server.limits.maxRequestBytes();
    if (chargedBytes + entryBytes > limit) {
      throw CommandException.createSizeError("transaction", chargedBytes + entryBytes, limit);
    }
    if (!session.connection.memory.tryCharge(entryBytes, true)) {
      throw new CommandException(Routing.MEMORY_ERROR);
    }
    chargedBytes += entryBytes;
    return true;
  }

  private void startQueueing(ReplyWriter reply) {
    queued = new ArrayList<>();
    reply.writeOk();
  }

  private void discardQueue(ReplyWriter reply) {
    if (queued == null) {
      throw new CommandException("ERR DISCARD without MULTI");
    }
    resetState();
    reply.writeOk();
  }

  private void executeQueue(Request request) {
    if (queued == null) {
      throw new CommandException("ERR EXEC without MULTI");
    }
    if (aborted) {
      resetState();
      throw new CommandException("EXECABORT Transaction discarded because of previous errors.");
    }
    var transaction = new Transaction(watchedKeys.values());
    var remainingSteps = new ArrayDeque<>(queued);
    session.server.keylessScriptRunner.runQuery(
        session.connection,
        request,
        () -> addSteps(remainingSteps, transaction, request),
        () -> {
          try {
            startTransaction(request, transaction);
          } catch (CommandException error) {
            request.reply.setError(error.getMessage());
            session.connection.finishRequest(request);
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
      request.reply.setError(createAbortError(error).getMessage());
    }
  }

  private void startTransaction(Request request, Transaction transaction) {
    if (request.reply.isError()) {
      request.reply.setError(markAborted(new CommandException(request.reply.getErrorMessage())));
      resetState();
      session.connection.finishRequest(request);
      return;
    }
    boolean watching = watchFailed || !watchedKeys.isEmpty();
    boolean unguarded = watchFailed || unguardedKeys.sharesSlot(transaction.getKeys());
    request.argumentBytes += chargedBytes;
    chargedBytes = 0;
    if (watching && !unguarded) {
      submitWatchingTransaction(request, transaction);
      return;
    }
    resetState();
    if (watching) {
      request.reply.writeNullArray();
      session.connection.finishRequest(request);
    } else if (unguarded && transaction.mayHaveEffect()) {
      // The next user of a pooled connection expects no null, and could take it for a success.
      request.reply.setError(ABORT_PREFIX + " an earlier WATCH of this connection failed");
      session.connection.finishRequest(request);
    } else {
      session.submitTask(request, transaction);
    }
  }

  private void submitWatchingTransaction(Request request, Transaction transaction) {
    boolean redirectable = !watchedAtLeader;
    int slot;
    Runnable watchCanceller;
    try {
      slot = Invocation.computeCommonSlot(transaction.getKeys(), Invocation.NO_SLOT);
      watchCanceller = registrations.detachCurrentGroup();
    } finally {
      resetState();
    }
    Runnable completionHandler =
        () -> {
          watchCanceller.run();
          if (request.reply.hasErrorCode("MOVED") && !redirectable) {
            // See isWatchedAtLeader.
            request.dropReply();
            request.reply.writeNullArray();
          } else if (request.reply.isError()) {
            request.reply.setError(replaceRetriedCode(request.reply.getErrorMessage()));
          }
          session.connection.finishRequest(request);
        };
    session.connection.submitTask(
        slot, new RoutedTask(request, transaction, session.readOnly, completionHandler));
  }

  private void watchKeys(Arguments arguments, Request request) {
    Connection connection = session.connection;
    boolean failedBefore = watchFailed;
    watchFailed |= connection.hasUnparsedInput();
    List<Key> keys;
    try {
      keys = KeyPositions.ALL.extractKeys(arguments);
    } catch (CommandException error) {
      recordRejectedWatch();
      throw error;
    }
    List<Key> newKeys = keys.stream().filter(key -> !watchedKeys.containsKey(key)).toList();
    int slot;
    try {
      slot = Invocation.computeCommonSlot(keys, Invocation.NO_SLOT);
      // The replica has a second entry for each key.
      chargeEntry(request.argumentBytes + 2L * keys.size() * ENTRY_OVERHEAD_BYTES);
    } catch (CommandException error) {
      unguardedKeys.addKeys(newKeys);
      throw error;
    }
    int partition = Routing.getPartition(session.server.topology.get(), slot);
    registrations.addRegistration(session.server.service.registerWatch(partition, newKeys));
    WatchTask task = new WatchTask(keys, new ArrayList<>());
    boolean sentToLeader = !session.readOnly || isLocalLeader(slot);
    Runnable failureHandler =
        () -> {
          watchFailed = failedBefore || connection.hasUnparsedInput();
          unguardedKeys.addKeys(newKeys);
        };
    Runnable completionHandler =
        () -> {
          if (request.abandoned) {
            // The client has got an error, and may have begun another transaction.
          } else if (request.reply.isError()) {
            failureHandler.run();
          } else {
            watchFailed = failedBefore;
            unguardedKeys.removeKeys(keys);
            watchedAtLeader |= sentToLeader || isLocalLeader(slot);
            watchedSlots.set(slot);
            task.result.forEach(watched -> watchedKeys.putIfAbsent(watched.key(), watched));
          }
          connection.finishRequest(request);
        };
    request.timeoutHandler = failureHandler;
    connection.runAlone(
        request,
        () ->
            connection.submitTask(
                slot, new RoutedTask(request, task, session.readOnly, completionHandler)));
  }
}
