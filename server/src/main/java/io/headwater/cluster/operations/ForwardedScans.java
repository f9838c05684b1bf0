package io.headwater.cluster.operations;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.command.PartitionScan;
import io.headwater.command.PartitionScan.UnconfirmedKeyException;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scans a partition on its leader, for a node whose own replica cannot. */
public final class ForwardedScans implements PartitionScan.Forwarder {
  private static final Procedure<PartitionScan, PartitionScan.Page> SCAN_PARTITION =
      new Procedure<>("scan_partition", PartitionScan.class, PartitionScan.Page.class);
  private static final Procedure<PartitionScan, PartitionScan.Page> DELETE_PAGE =
      new Procedure<>(
          "delete_page", PartitionScan.class, PartitionScan.Page.class, Procedure.Effect.MUTATION);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ControlContext context;
  private final CallClient calls;
  private final LeaderDirectory directory;

  public ForwardedScans(ControlContext context, CallClient calls, LeaderDirectory directory) {
    this.context = context;
    this.calls = calls;
    this.directory = directory;
  }

  public static void registerHandler(CallServer server, KeyValueService service) {
    server.registerProcedure(
        SCAN_PARTITION,
        (partition, scan) ->
            scan.runOnLeader(
                service,
                partition,
                failure ->
                    failure == Failure.UNCONFIRMED_READ
                        ? new UnconfirmedKeyException()
                        : new NotLeaderException(partition)));
    server.registerLeasedProcedure(
        DELETE_PAGE,
        (partition, scan, isLeaseValid) ->
            scan.runOnLeader(
                service, partition, _ -> new NotLeaderException(partition), isLeaseValid));
  }

  @Override
  public CompletableFuture<PartitionScan.Page> forwardScan(int partition, PartitionScan scan) {
    return context
        .runOperation(
            () ->
                calls.callLeaders(
                    scan.deletesKeys() ? DELETE_PAGE : SCAN_PARTITION,
                    scan,
                    List.of(partition),
                    TIMEOUT,
                    // Every node probes every partition of a new site, and would repeat each
                    // refused request 20 times a second.
                    directory::hasServingLeader))
        .thenApply(ForwardedScans::requirePage);
  }

  private static PartitionScan.Page requirePage(CallResults<PartitionScan.Page> results) {
    if (results.errors().values().stream()
        .anyMatch(error -> error.endsWith(UnconfirmedKeyException.MESSAGE))) {
      throw new UnconfirmedKeyException();
    }
    return results.requireAll().getFirst();
  }
}
