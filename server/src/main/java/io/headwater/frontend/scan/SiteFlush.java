package io.headwater.frontend.scan;

import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.PartitionScan;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.dispatch.RetryPolicy;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code FLUSHALL}. It has every partition's leader delete its keys page by page, as ordinary
 * writes. It covers the whole site, so a leader change between the calls of a cluster client omits
 * no partition. Confined to the connection's event loop; it continues if the connection closes.
 */
public final class SiteFlush {
  private static final int PAGE_KEY_COUNT = 512;
  private static final int MAX_CONCURRENT_PARTITIONS = 16;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Session session;
  private final NodeServices node;
  private final PartitionScan.Forwarder forwarder;
  private final Request request;
  private int partitionCount;
  private int nextPartition;
  private int finishedCount;

  /** The error reply, once a partition has failed. No further page starts then. */
  private @Nullable String error;

  private SiteFlush(
      Session session, Request request, NodeServices node, PartitionScan.Forwarder forwarder) {
    this.session = session;
    this.node = node;
    this.forwarder = forwarder;
    this.request = request;
  }

  public static void addCommands(
      ServerCommands table, NodeServices node, PartitionScan.Forwarder forwarder) {
    for (String name : List.of("flushall", "flushdb")) {
      table.addAsyncCommand(
          name,
          -1,
          Access.WRITE,
          KeyPositions.NONE,
          (session, arguments, request) -> {
            boolean hasMode = arguments.getCount() > 1 && arguments.getKeyword(1).matches("a?sync");
            arguments.requireAtMost(hasMode ? 2 : 1);
            session
                .getConnection()
                .getSequencer()
                .runAfterEffects(
                    request, new SiteFlush(session, request, node, forwarder)::startFlush);
          });
    }
  }

  private void startFlush() {
    Topology topology = node.getTopology();
    if (topology.sink()) {
      session.failRequest(request, node.formatFailure(Failure.READ_ONLY, 0));
      return;
    }
    partitionCount = topology.partitions().size();
    while (nextPartition < Math.min(partitionCount, MAX_CONCURRENT_PARTITIONS)) {
      deletePage(nextPartition++, 0);
    }
  }

  private void deletePage(int partition, long cursor) {
    deletePage(partition, cursor, node.clock().getNanoTime());
  }

  private void deletePage(int partition, long cursor, long firstAttemptNanos) {
    var scan = new PartitionScan(cursor, PAGE_KEY_COUNT, null, null, /* deletesKeys= */ true);
    Futures.endChain(
        forwarder
            .forwardScan(partition, scan)
            .whenCompleteAsync(
                (page, failure) -> {
                  if (failure == null
                      && page.deferred()
                      && node.clock().getNanoTime() - firstAttemptNanos
                          < RetryPolicy.RETRY_LONGER.getTimeout(node.limits()).toNanos()) {
                    session
                        .getConnection()
                        .getScheduler()
                        .schedule(
                            RETRY_DELAY, () -> deletePage(partition, cursor, firstAttemptNanos));
                    return;
                  }
                  if (failure != null || page.deferred()) {
                    error =
                        "ERR the flush is incomplete: partition "
                            + partition
                            + " accepts no writes; repeat the command";
                  } else if (page.position() != null) {
                    session
                        .getRouter()
                        .getWrittenPositions()
                        .recordWrite(partition, page.position());
                  }
                  if (error == null && page.nextCursor() != 0) {
                    deletePage(partition, page.nextCursor());
                  } else {
                    finishPartition();
                  }
                },
                session.getConnection().getScheduler()));
  }

  private void finishPartition() {
    finishedCount++;
    if (error == null && nextPartition < partitionCount) {
      deletePage(nextPartition++, 0);
    } else if (finishedCount == nextPartition) {
      if (error == null) {
        request.getReply().writeOk();
      } else {
        request.getReply().setError(error);
      }
      session.finishRequest(request);
    }
  }
}
