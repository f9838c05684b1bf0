package io.headwater.resp;

import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.PartitionScan;
import io.headwater.config.ClientLimits;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code FLUSHALL}. It has every partition's leader delete its keys page by page, as ordinary
 * writes. It covers the whole site, so a leader change between the calls of a cluster client omits
 * no partition. Confined to the connection's event loop; it continues if the connection closes.
 */
final class SiteFlush {
  private static final int PAGE_KEY_COUNT = 512;
  private static final int MAX_CONCURRENT_PARTITIONS = 16;
  private static final int RETRY_DELAY_MILLIS = 50;

  private final Connection connection;
  private final Request request;
  private int partitionCount;
  private int nextPartition;
  private int finishedCount;

  /** The error reply, once a partition has failed. No further page starts then. */
  private @Nullable String error;

  private SiteFlush(Connection connection, Request request) {
    this.connection = connection;
    this.request = request;
  }

  static void addCommands(ServerCommands table) {
    for (String name : List.of("flushall", "flushdb")) {
      table.addAsyncCommand(
          name,
          -1,
          Access.WRITE,
          KeyPositions.NONE,
          (session, arguments, request) -> {
            boolean hasMode = arguments.getCount() > 1 && arguments.getKeyword(1).matches("a?sync");
            arguments.requireAtMost(hasMode ? 2 : 1);
            session.connection.runAfterEffects(
                request, new SiteFlush(session.connection, request)::startFlush);
          });
    }
  }

  private void startFlush() {
    Topology topology = connection.server.topology.get();
    if (topology.sink()) {
      request.reply.setError(Routing.formatFailure(connection.server, Failure.READ_ONLY, 0));
      connection.finishRequest(request);
      return;
    }
    partitionCount = topology.partitions().size();
    while (nextPartition < Math.min(partitionCount, MAX_CONCURRENT_PARTITIONS)) {
      deletePage(nextPartition++, 0);
    }
  }

  private void deletePage(int partition, long cursor) {
    deletePage(partition, cursor, System.nanoTime());
  }

  private void deletePage(int partition, long cursor, long firstAttemptNanos) {
    var scan = new PartitionScan(cursor, PAGE_KEY_COUNT, null, null, /* deletesKeys= */ true);
    var _ =
        connection
            .server
            .scanForwarder
            .forwardScan(partition, scan)
            .whenCompleteAsync(
                (page, failure) -> {
                  ClientLimits limits = connection.server.limits;
                  if (failure == null
                      && page.deferred()
                      && System.nanoTime() - firstAttemptNanos
                          < limits.holdTimeout().plus(limits.stallTimeout()).toNanos()) {
                    connection.dispatcher.scheduleTask(
                        () -> deletePage(partition, cursor, firstAttemptNanos), RETRY_DELAY_MILLIS);
                    return;
                  }
                  if (failure != null || page.deferred()) {
                    error =
                        "ERR the flush is incomplete: partition "
                            + partition
                            + " accepts no writes; repeat the command";
                  } else if (page.position() != null) {
                    connection.writtenPositions.recordWrite(partition, page.position());
                  }
                  if (error == null && page.nextCursor() != 0) {
                    deletePage(partition, page.nextCursor());
                  } else {
                    finishPartition();
                  }
                },
                connection.channel.eventLoop());
  }

  private void finishPartition() {
    finishedCount++;
    if (error == null && nextPartition < partitionCount) {
      deletePage(nextPartition++, 0);
    } else if (finishedCount == nextPartition) {
      if (error == null) {
        request.reply.writeOk();
      } else {
        request.reply.setError(error);
      }
      connection.finishRequest(request);
    }
  }
}
