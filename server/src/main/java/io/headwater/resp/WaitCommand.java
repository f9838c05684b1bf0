package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.resp.SiteWaits.SiteWait;
import io.headwater.resp.WrittenPositions.PartitionPosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One {@code WAIT numsinks timeout}: replies with the number of sinks that hold every write that
 * the site acknowledged before it. Cluster clients and pools choose its connection themselves, so
 * the writes of that connection do not suffice. Those are checked too, because a promotion may have
 * lost them earlier.
 */
final class WaitCommand {
  static final String LOST_ERROR =
      "ERR a promotion may have lost an earlier write of this connection";

  static final String SITE_LOST_ERROR =
      "ERR a promotion has lost a write that this site acknowledged before WAIT";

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
    joinSiteWait(timeoutMillis);
  }

  private void joinSiteWait(long waitMillis) {
    queryLeaders(
        connection.server.siteWaits.joinWait(new SiteWaits.Condition(requiredCount, waitMillis)));
  }

  /** One round. It ends soon even without a timeout, so that the command notices a close. */
  private void queryLeaders(SiteWait siteWait) {
    pendingQueryCount = sinksByPosition.size() + 1;
    long remainingMillis = Math.clamp(getRemainingMillis(), 0, Integer.MAX_VALUE);
    long queryMillis = Math.min(remainingMillis, ConfirmationQuery.MAX_TIMEOUT.toMillis());
    for (PartitionPosition written : sinksByPosition.keySet()) {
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
                  confirmation -> {
                    receiveConfirmation(written, confirmation);
                    finishQuery(siteWait);
                  },
                  connection.channel.eventLoop());
    }
    var _ =
        siteWait
            .getResult()
            .copy()
            .completeOnTimeout(
                Confirmation.NONE, ConfirmationQuery.MAX_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .thenRunAsync(() -> finishQuery(siteWait), connection.channel.eventLoop());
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
  }

  private void finishQuery(SiteWait siteWait) {
    if (--pendingQueryCount > 0) {
      return;
    }
    boolean siteAnswered = siteWait.getResult().isDone();
    Confirmation site = siteWait.getResult().getNow(Confirmation.NONE);
    Set<String> sinkNames = new HashSet<>(connection.server.crossSite.getSinkNames());
    sinkNames.retainAll(site.sinkNames());
    boolean siteInsufficient = siteAnswered && sinkNames.size() < requiredCount;
    sinksByPosition.values().forEach(sinkNames::retainAll);
    long remainingMillis = getRemainingMillis();
    if (lost || site.lost()) {
      request.reply.setError(lost ? LOST_ERROR : SITE_LOST_ERROR);
    } else if (siteAnswered
        ? sinkNames.size() >= requiredCount || remainingMillis <= 0
        : remainingMillis <= -ANSWER_GRACE_MILLIS) {
      request.reply.writeInteger(sinkNames.size());
    } else if (connection.isEnding()) {
      // The commands behind this one must not run before its condition holds.
      connection.closeAfterReplies();
      request.reply.setError("ERR WAIT ended before its timeout: the connection is closing");
    } else if (siteInsufficient) {
      // A sink that had confirmed the writes has been removed.
      siteWait.leaveWait();
      joinSiteWait(remainingMillis);
      return;
    } else {
      connection.dispatcher.scheduleTask(
          () -> queryLeaders(siteWait), Dispatcher.RETRY_INTERVAL_MILLIS);
      return;
    }
    siteWait.leaveWait();
    if (connection.isOpen()) {
      connection.finishRequest(request);
    }
  }

  private long getRemainingMillis() {
    return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
