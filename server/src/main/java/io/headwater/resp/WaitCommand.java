package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.resp.WrittenPositions.PartitionPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * One {@code WAIT numsinks timeout}: replies with the number of sinks that hold all acknowledged
 * writes of its connection.
 */
final class WaitCommand {
  static final String LOST_ERROR =
      "ERR a promotion may have lost an earlier write of this connection";

  private final Connection connection;
  private final Request request;
  private final int requiredCount;
  private final long timeoutMillis;

  /** The highest number of sinks that is known to hold each position. */
  private final Map<PartitionPosition, Integer> sinkCounts = new HashMap<>();

  private long startNanos;
  private int pendingQueryCount;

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
                request, new WaitCommand(session, arguments, request)::startWait));
  }

  private void startWait() {
    startNanos = System.nanoTime();
    connection.writtenPositions.listPositions().forEach(written -> sinkCounts.put(written, 0));
    queryLeaders(List.copyOf(sinkCounts.keySet()));
  }

  private void queryLeaders(List<PartitionPosition> positions) {
    if (positions.isEmpty()) {
      finishWait();
      return;
    }
    pendingQueryCount = positions.size();
    long queryMillis =
        Math.clamp(getRemainingMillis(), 0, ConfirmationQuery.MAX_TIMEOUT.toMillis());
    for (PartitionPosition written : positions) {
      var _ =
          connection
              .server
              .crossSite
              .awaitConfirmations(
                  written.partition(),
                  new ConfirmationQuery(written.position(), requiredCount, queryMillis))
              .exceptionally(_ -> 0)
              .thenAcceptAsync(
                  sinkCount -> receiveCount(written, sinkCount), connection.channel.eventLoop());
    }
  }

  private void receiveCount(PartitionPosition written, int sinkCount) {
    sinkCounts.merge(
        written,
        sinkCount,
        (known, _) -> sinkCount == ConfirmationQuery.LOST ? sinkCount : Math.max(known, sinkCount));
    // A loss is reported once, so that a pooled connection remains usable.
    if (sinkCount == ConfirmationQuery.LOST
        || sinkCount >= connection.server.crossSite.getSinkCount()) {
      connection.writtenPositions.removePosition(written);
    }
    if (--pendingQueryCount > 0 || !connection.isOpen()) {
      return;
    }
    List<PartitionPosition> unconfirmed =
        sinkCounts.entrySet().stream()
            .filter(entry -> entry.getValue() < requiredCount)
            .map(Map.Entry::getKey)
            .toList();
    if (unconfirmed.isEmpty()
        || sinkCounts.containsValue(ConfirmationQuery.LOST)
        || getRemainingMillis() <= 0) {
      finishWait();
    } else if (connection.isEnding()) {
      // The commands behind this one must not run before its condition holds.
      connection.closeAfterReplies();
      finishWait();
    } else {
      connection.dispatcher.scheduleTask(
          () -> queryLeaders(unconfirmed), Dispatcher.RETRY_INTERVAL_MILLIS);
    }
  }

  private long getRemainingMillis() {
    return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void finishWait() {
    if (sinkCounts.containsValue(ConfirmationQuery.LOST)) {
      request.reply.setError(LOST_ERROR);
    } else {
      request.reply.writeInteger(
          sinkCounts.values().stream()
              .reduce(connection.server.crossSite.getSinkCount(), Math::min));
    }
    connection.finishRequest(request);
  }
}
