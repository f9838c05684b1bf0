package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.resp.WrittenPositions.PartitionPosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One {@code WAIT numsinks timeout}: replies with the number of sinks that hold all acknowledged
 * writes of its connection.
 */
final class WaitCommand {
  static final String LOST_ERROR =
      "ERR a promotion may have lost an earlier write of this connection";

  /** How long after the command's timeout a leader's answer still counts. */
  private static final long ANSWER_GRACE_MILLIS = 1000;

  private final Connection connection;
  private final Request request;
  private final int requiredCount;
  private final long timeoutMillis;

  /** The sinks that are known to hold each position. */
  private final Map<PartitionPosition, Set<String>> sinksByPosition = new HashMap<>();

  private long startNanos;
  private int pendingQueryCount;
  private boolean lost;

  private WaitCommand(Session session, Arguments arguments, Request request) {
    this.connection = session.connection;
    this.request = request;
    requiredCount = Math.clamp(arguments.parseLong(1), 0, Integer.MAX_VALUE);
    long millis =
        arguments.parseLong(2, Long.MIN_VALUE, "ERR timeout is not an integer or out of range");
    if (millis < 0) {
      throw new CommandException("ERR timeout is negative");
    }
    timeoutMillis = millis == 0 ? Long.MAX_VALUE : millis;
  }

  static void addCommands(ServerCommands table) {
    table.addAsyncCommand(
        "wait",
        3,
        Command.Access.NONE,
        Command.KeyPositions.NONE,
        (session, arguments, request) ->
            session.connection.runBlocking(
                request,
                ReadAheadBuffer.Blocker.WAIT,
                new WaitCommand(session, arguments, request)::startWait));
  }

  private void startWait() {
    startNanos = System.nanoTime();
    connection
        .writtenPositions
        .listPositions()
        .forEach(written -> sinksByPosition.put(written, new HashSet<>()));
    queryLeaders();
  }

  private void queryLeaders() {
    Set<PartitionPosition> positions = sinksByPosition.keySet();
    if (positions.isEmpty()) {
      finishWait();
      return;
    }
    pendingQueryCount = positions.size();
    long remainingMillis = Math.clamp(getRemainingMillis(), 0, Integer.MAX_VALUE);
    long queryMillis = Math.min(remainingMillis, ConfirmationQuery.MAX_TIMEOUT.toMillis());
    for (PartitionPosition written : positions) {
      var _ =
          connection
              .server
              .crossSite
              .awaitConfirmations(
                  written.partition(),
                  new ConfirmationQuery(written.position(), requiredCount, queryMillis))
              .exceptionally(_ -> Confirmation.NONE)
              .completeOnTimeout(
                  Confirmation.NONE, remainingMillis + ANSWER_GRACE_MILLIS, TimeUnit.MILLISECONDS)
              .thenAcceptAsync(
                  confirmation -> receiveConfirmation(written, confirmation),
                  connection.channel.eventLoop());
    }
  }

  private void receiveConfirmation(PartitionPosition written, Confirmation confirmation) {
    Objects.requireNonNull(sinksByPosition.get(written)).addAll(confirmation.sinkNames());
    if (confirmation.lost()) {
      // A loss is reported once, so that a pooled connection remains usable.
      lost = true;
      connection.writtenPositions.removePosition(written);
    } else if (confirmation.sinkNames().containsAll(connection.server.crossSite.getSinkNames())) {
      connection.writtenPositions.removeIfSuperseded(written);
    }
    if (--pendingQueryCount > 0 || !connection.isOpen()) {
      return;
    }
    if (lost || countSinks() >= requiredCount || getRemainingMillis() <= 0) {
      finishWait();
    } else if (connection.isEnding()) {
      // The commands behind this one must not run before its condition holds.
      connection.closeAfterReplies();
      // After TRYAGAIN, a library would repeat WAIT on a connection that has no writes to wait for.
      request.reply.setError("ERR WAIT ended before its timeout: the connection is closing");
      connection.finishRequest(request);
    } else {
      connection.dispatcher.scheduleTask(this::queryLeaders, Dispatcher.RETRY_INTERVAL_MILLIS);
    }
  }

  private int countSinks() {
    Set<String> sinkNames = new HashSet<>(connection.server.crossSite.getSinkNames());
    sinksByPosition.values().forEach(sinkNames::retainAll);
    return sinkNames.size();
  }

  private long getRemainingMillis() {
    return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void finishWait() {
    if (lost) {
      request.reply.setError(LOST_ERROR);
    } else {
      request.reply.writeInteger(countSinks());
    }
    connection.finishRequest(request);
  }
}
