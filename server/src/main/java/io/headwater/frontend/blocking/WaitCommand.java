package io.headwater.frontend.blocking;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.frontend.blocking.SiteWaits.SiteWait;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.ConnectionLoop;
import io.headwater.frontend.connection.ReadAheadBuffer;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.dispatch.WrittenPositions;
import io.headwater.frontend.dispatch.WrittenPositions.PartitionPosition;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.runtime.Futures;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One {@code WAIT numsinks timeout}: replies with the number of sinks that hold every write that
 * the site acknowledged before it. Cluster clients and pools choose its connection themselves, so
 * the writes of that connection do not suffice, and it fails while the site lists lost writes. The
 * connection's own writes are checked too, because an operator may have discarded them.
 */
public final class WaitCommand {
  public static final String LOST_ERROR =
      "ERR a promotion may have lost an earlier write of this connection";

  public static final String SITE_LOST_ERROR =
      "ERR a promotion may have lost a write that this site acknowledged before WAIT; WAIT fails here until the site's lost writes are applied or discarded";

  /** How long after the command's timeout a leader's answer still counts. */
  private static final long ANSWER_GRACE_MILLIS = 1000;

  /** How often the command checks for its timeout and for the end of its connection. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final Session session;
  private final Connection connection;
  private final NodeServices node;
  private final SiteWaits siteWaits;
  private final Request request;
  private final int requiredCount;
  private final long timeoutMillis;

  /** The sinks that are known to hold each position. */
  private final Map<PartitionPosition, Set<String>> sinksByPosition = new HashMap<>();

  /** Null before the start and after the end. */
  private @Nullable SiteWait siteWait;

  private long startNanos;
  private int pendingQueryCount;
  private boolean lost;

  private WaitCommand(
      Session session,
      NodeServices node,
      SiteWaits siteWaits,
      Arguments arguments,
      Request request) {
    this.session = session;
    this.node = node;
    this.siteWaits = siteWaits;
    connection = session.getConnection();
    this.request = request;
    requiredCount = Math.clamp(arguments.parseLong(1), 0, Integer.MAX_VALUE);
    long millis =
        arguments.parseLong(2, Long.MIN_VALUE, "ERR timeout is not an integer or out of range");
    if (millis < 0) {
      throw new CommandException("ERR timeout is negative");
    }
    timeoutMillis = millis == 0 ? Long.MAX_VALUE : millis;
  }

  public static void addCommands(ServerCommands table, NodeServices node, Scheduler scheduler) {
    var siteWaits =
        new SiteWaits(
            node.crossSite(),
            () -> node.getTopology().partitions().size(),
            scheduler,
            node.clock());
    table.addAsyncCommand(
        "wait",
        3,
        Command.Access.NONE,
        Command.KeyPositions.NONE,
        (session, arguments, request) ->
            session
                .getConnection()
                .runBlocking(
                    request,
                    ReadAheadBuffer.Blocker.WAIT,
                    new WaitCommand(session, node, siteWaits, arguments, request)::startWait));
  }

  private void startWait() {
    startNanos = node.clock().getNanoTime();
    session
        .getRouter()
        .getWrittenPositions()
        .listPositions()
        .forEach(written -> sinksByPosition.put(written, new HashSet<>()));
    pendingQueryCount = sinksByPosition.size();
    queryLeaders();
    joinSiteWait(timeoutMillis);
    scheduleCheck();
  }

  private void joinSiteWait(long waitMillis) {
    siteWait = siteWaits.joinWait(new SiteWaits.Condition(requiredCount, waitMillis));
    Futures.endChain(
        siteWait.getResult().thenRunAsync(this::checkProgress, connection.getScheduler()));
  }

  private void scheduleCheck() {
    connection
        .getScheduler()
        .schedule(
            CHECK_INTERVAL,
            () -> {
              checkProgress();
              if (siteWait != null) {
                scheduleCheck();
              }
            });
  }

  /** Queries each position of the connection's own writes. */
  private void queryLeaders() {
    long queryMillis =
        Math.clamp(getRemainingMillis(), 0, ConfirmationQuery.MAX_TIMEOUT.toMillis());
    for (PartitionPosition written : sinksByPosition.keySet()) {
      Futures.endChain(
          node.crossSite()
              .awaitConfirmations(
                  written.partition(),
                  new ConfirmationQuery(written.position(), requiredCount, queryMillis))
              .exceptionally(Futures.returnOnFailure(Confirmation.NONE))
              .thenAcceptAsync(
                  confirmation -> receiveConfirmation(written, confirmation),
                  connection.getScheduler()));
    }
  }

  private void receiveConfirmation(PartitionPosition written, Confirmation confirmation) {
    if (siteWait == null) {
      return;
    }
    Objects.requireNonNull(sinksByPosition.get(written)).addAll(confirmation.sinkNames());
    WrittenPositions writtenPositions = session.getRouter().getWrittenPositions();
    if (confirmation.lost()) {
      // A loss is reported once, so that a pooled connection remains usable.
      lost = true;
      writtenPositions.removePosition(written);
    } else if (confirmation.sinkNames().containsAll(node.crossSite().getSinkNames())) {
      writtenPositions.removeIfSuperseded(written);
    }
    pendingQueryCount--;
    checkProgress();
  }

  private void checkProgress() {
    SiteWait joinedWait = siteWait;
    long remainingMillis = getRemainingMillis();
    boolean answersOverdue = remainingMillis <= -ANSWER_GRACE_MILLIS;
    if (joinedWait == null || (pendingQueryCount > 0 && !answersOverdue && connection.isOpen())) {
      return;
    }
    boolean siteAnswered = joinedWait.getResult().isDone();
    Confirmation site = joinedWait.getResult().getNow(Confirmation.NONE);
    int sinkCount = countSinks(site.sinkNames());
    if (lost || site.lost()) {
      request.getReply().setError(lost ? LOST_ERROR : SITE_LOST_ERROR);
    } else if (answersOverdue
        || (siteAnswered && (sinkCount >= requiredCount || remainingMillis <= 0))) {
      request.getReply().writeInteger(sinkCount);
    } else if (connection.isEnding()
        && timeoutMillis - remainingMillis >= ConfirmationQuery.MAX_TIMEOUT.toMillis()) {
      // The commands behind this one must not run before its condition holds.
      connection.closeAfterReplies();
      request.getReply().setError("ERR WAIT ended before its timeout: the connection is closing");
    } else {
      continueWait(joinedWait, remainingMillis);
      return;
    }
    joinedWait.leaveWait();
    siteWait = null;
    session.finishRequest(request);
  }

  private void continueWait(SiteWait joinedWait, long remainingMillis) {
    Set<String> sinkNames = node.crossSite().getSinkNames();
    boolean siteAnswered = joinedWait.getResult().isDone();
    Confirmation site = joinedWait.getResult().getNow(Confirmation.NONE);
    if (siteAnswered
        && remainingMillis > 0
        && site.sinkNames().stream().filter(sinkNames::contains).count() < requiredCount) {
      // A sink that had confirmed the writes has been removed.
      joinedWait.leaveWait();
      joinSiteWait(remainingMillis);
    }
    if (pendingQueryCount == 0
        && !sinksByPosition.isEmpty()
        && (siteAnswered || countSinks(sinkNames) < requiredCount)) {
      pendingQueryCount = sinksByPosition.size();
      connection.getScheduler().schedule(ConnectionLoop.RETRY_INTERVAL, this::queryLeaders);
    }
  }

  /** Returns how many of {@code candidates} are sinks that hold the connection's own writes. */
  private int countSinks(Set<String> candidates) {
    Set<String> sinkNames = new HashSet<>(node.crossSite().getSinkNames());
    sinkNames.retainAll(candidates);
    sinksByPosition.values().forEach(sinkNames::retainAll);
    return sinkNames.size();
  }

  private long getRemainingMillis() {
    return timeoutMillis - TimeUnit.NANOSECONDS.toMillis(node.clock().getNanoTime() - startNanos);
  }
}
