package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SiteQueries;
import io.headwater.cluster.status.RemoteKeyCounts;
import io.headwater.cluster.status.RemoteKeyCounts.KeyCount;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.record.Epochs;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The {@code create} operation, the only way in which an empty partition becomes a source. It calls
 * each partition's leader. Nothing in the metadata permits a creation, so a partition that later
 * loses all its replicas is not created again.
 */
public final class SiteCreation {
  /** The number of partitions of {@code site} that lacked their data and now answer clients. */
  public record Report(String site, int createdPartitionCount) {}

  static final Procedure<String, Boolean> PREPARE_CREATION =
      new Procedure<>("prepare_creation", String.class, Boolean.class, Procedure.Effect.MUTATION);
  static final Procedure<Long, Boolean> CREATE_PARTITION =
      new Procedure<>("create_partition", Long.class, Boolean.class, Procedure.Effect.MUTATION);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final ControlContext context;
  private final MetadataClient metadata;
  private final StatusCollector collector;
  private final CallClient calls;
  private final RemoteKeyCounts keyCounts;
  private final SiteQueries queries;

  SiteCreation(
      ControlContext context,
      MetadataClient metadata,
      StatusCollector collector,
      CallClient calls,
      RemoteKeyCounts keyCounts,
      SiteQueries queries) {
    this.context = context;
    this.metadata = metadata;
    this.collector = collector;
    this.calls = calls;
    this.keyCounts = keyCounts;
    this.queries = queries;
  }

  /**
   * Makes the empty source of a new deployment answer clients. Repeating it is harmless.
   * Thread-safe.
   *
   * @param force whether to serve what the site holds even if it has lost data
   */
  public CompletableFuture<Report> createSite(boolean force) {
    return context.runOperation(
        () ->
            SiteState.readState(metadata, collector)
                .thenCompose(state -> createSite(state, force)));
  }

  private CompletableFuture<Report> createSite(SiteState state, boolean force) {
    SiteMetadata document = state.document();
    List<ReplicationStatus> statuses =
        state.statuses().stream().map(TakeoverStatus::replication).toList();
    List<Integer> partitions =
        document.placement().getPartitions().stream()
            .filter(partition -> isCreatable(statuses.get(partition)))
            .toList();
    if (!force || partitions.isEmpty()) {
      document.requireSource(context.getSiteName());
    }
    if (partitions.isEmpty()) {
      for (ReplicationStatus status : statuses) {
        if (status.loadingCause() != null) {
          throw new OperationException(REFUSED, status.loadingCause().getDescription());
        }
      }
      return CompletableFuture.completedFuture(new Report(context.getSiteName(), 0));
    }
    // Clients may have written to the partitions that an interrupted creation has reached.
    boolean interrupted =
        partitions.stream()
            .map(statuses::get)
            .allMatch(
                status ->
                    status.epoch() == Epochs.NONE
                        && status.sourceSite().equals(context.getSiteName()));
    return force || interrupted
        ? createPartitions(partitions)
        : requireNewDeployment(document, statuses)
            .thenCompose(_ -> calls.callLeaders(PREPARE_CREATION, "", partitions, TIMEOUT))
            .thenApply(CallResults::requireAll)
            .thenCompose(_ -> createPartitions(partitions));
  }

  private static boolean isCreatable(ReplicationStatus status) {
    return status.loadingCause() == LoadingCause.NOT_CREATED
        || status.loadingCause() == LoadingCause.DATA_LOST
        || status.loadingCause() == LoadingCause.REPLICAS_LOST;
  }

  private CompletableFuture<?> requireNewDeployment(
      SiteMetadata document, List<ReplicationStatus> statuses) {
    if (Epochs.getNumber(document.epoch()) > 1
        || statuses.stream().anyMatch(status -> status.position().sequence() > 0)) {
      throw createRefusal(context.getSiteName() + " has been in use and has lost data");
    }
    return CompletableFuture.allOf(
        document.toDirective().remoteSites().stream()
            .map(site -> requireEmptySite(site.name()))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A site that does not answer may not be installed yet. It keeps whatever it holds. */
  private CompletableFuture<?> requireEmptySite(String site) {
    return context
        .pollUntil(
            () -> countKeys(site),
            count -> count.isEmpty() || count.get().exact() || count.get().value() > 0,
            context.computeDeadline(ControlContext.TRANSIENT_STATE_TIMEOUT))
        .thenAccept(answer -> answer.ifPresent(count -> requireNoKeys(site, count)));
  }

  /** A site that has never promised an epoch needs no partition leaders to know that it is new. */
  private CompletableFuture<Optional<KeyCount>> countKeys(String site) {
    return keyCounts
        .countKeys(site)
        .thenCombine(
            queries.requestReport(site),
            (count, report) ->
                report.isPresent() && report.get().getPromise() == Epochs.NONE
                    ? count.map(lowerBound -> new KeyCount(lowerBound.value(), true))
                    : count);
  }

  private static void requireNoKeys(String site, KeyCount count) {
    if (count.value() > 0) {
      throw createRefusal("%s holds %d keys".formatted(site, count.value()));
    } else if (!count.exact()) {
      throw new OperationException(
          REFUSED,
          "%s cannot count all its keys, so the deployment may not be new; repeat this once its status shows no unavailable partition, or add --force"
              .formatted(site));
    }
  }

  private static OperationException createRefusal(String cause) {
    return new OperationException(
        REFUSED,
        "the deployment is not new: %s; promote a sink or restore a backup, or add --force to serve without that data"
            .formatted(cause));
  }

  private CompletableFuture<Report> createPartitions(List<Integer> partitions) {
    String site = context.getSiteName();
    long firstEpoch = Epochs.createSuccessor(Epochs.NONE, context.random());
    long nowMillis = context.clock().getWallTimeMillis();
    return metadata
        .updateDocument(
            current ->
                current.epoch() == Epochs.NONE && current.sourceSite().equals(site)
                    ? current
                        .createDeployment(
                            EpochRecord.create(firstEpoch, site, nowMillis, /* forced= */ false))
                        .raiseClusterVersion(context.network().getClusterVersions().highest())
                    : current)
        .thenCompose(
            document ->
                calls.callLeaders(
                    CREATE_PARTITION,
                    document.sourceSite().equals(site) ? document.epoch() : Epochs.NONE,
                    partitions,
                    TIMEOUT))
        .thenApply(results -> new Report(site, results.requireAll().size()));
  }
}
