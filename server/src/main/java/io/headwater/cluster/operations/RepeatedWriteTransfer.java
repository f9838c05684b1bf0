package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.lostwrites.RepeatedWrites;
import io.headwater.replication.lostwrites.RepeatedWrites.Page;
import io.headwater.replication.state.WriteSelection;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Copies the {@link RepeatedWrites} of all sites to the source. Only the source that repeated a
 * write and the site that listed it have its row, and an overwrite would repeat it at any other.
 */
final class RepeatedWriteTransfer {
  record ReadRequest(int partition, byte[] lastHash) {}

  record AddRequest(int partition, Page page) {}

  private record Transfer(String source, Set<String> silentSites) {}

  private static final Procedure<ReadRequest, Page> READ_PAGE =
      new Procedure<>("read_repeated_writes", ReadRequest.class, Page.class);
  private static final Procedure<AddRequest, Boolean> ADD_PAGE =
      new Procedure<>("add_repeated_writes", AddRequest.class, Boolean.class);
  private static final Procedure<Boolean, Boolean> HAS_ORPHANED_EPOCH =
      new Procedure<>("has_orphaned_epoch", Boolean.class, Boolean.class);

  /** Covers an election at the other site. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final SiteContext context;

  /** Also answers other sites. */
  RepeatedWriteTransfer(SiteContext context) {
    this.context = context;
    context
        .remoteCalls()
        .registerProcedure(READ_PAGE, request -> callLeader(READ_PAGE, request, request.partition));
    context
        .remoteCalls()
        .registerProcedure(ADD_PAGE, request -> callLeader(ADD_PAGE, request, request.partition));
    context
        .remoteCalls()
        .registerProcedure(
            HAS_ORPHANED_EPOCH, _ -> CompletableFuture.completedFuture(hasOrphanedEpoch()));
  }

  static void registerHandlers(CallServer server, IntFunction<ReplicationControl> controls) {
    server.registerProcedure(
        READ_PAGE,
        (partition, request) -> controls.apply(partition).readRepeatedWrites(request.lastHash));
    server.registerProcedure(
        ADD_PAGE,
        (partition, request) -> controls.apply(partition).addRepeatedWrites(request.page));
  }

  /** Even an unchanged source has deleted its rows if the asking site was removed meanwhile. */
  CompletableFuture<Void> copyRows(WriteSelection selection) {
    SiteMetadata document = context.getDocument();
    String source = document.sourceSite();
    List<String> laterSources =
        listLaterEpochs(document, selection).stream().map(EpochRecord::sourceSite).toList();
    if (laterSources.isEmpty() || document.clusterVersion() < ClusterVersionRange.RELEASE_0_5) {
      return CompletableFuture.allOf();
    }
    var transfer = new Transfer(source, new TreeSet<>());
    return CompletableFuture.allOf(
            Stream.concat(Stream.of(context.getSiteName()), document.listRemoteSites().stream())
                .filter(site -> !site.equals(source))
                .map(site -> copySite(transfer, site))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ ->
                transfer.silentSites.equals(Set.of(laterSources.getFirst()))
                    ? hasLostFormerSource(document, laterSources.getFirst())
                    : CompletableFuture.completedFuture(true))
        .thenAccept(
            needsAllSources -> {
              if (needsAllSources) {
                requireAnswers(transfer.silentSites, laterSources);
              }
            });
  }

  /**
   * The first source after the incident, {@code firstSource}, never held the lost writes. So
   * another site has run each apply there, and its rows stand in for those of that source. Returns
   * whether such a site is removed or emptied.
   */
  private CompletableFuture<Boolean> hasLostFormerSource(
      SiteMetadata document, String firstSource) {
    return document.epochs().listActiveEpochs().stream()
        .map(EpochRecord::sourceSite)
        .distinct()
        .filter(site -> !site.equals(firstSource) && !site.equals(context.getSiteName()))
        .map(
            site ->
                document.listRemoteSites().contains(site)
                    ? mayHaveLostDisks(site)
                    : CompletableFuture.completedFuture(true))
        .reduce(
            CompletableFuture.completedFuture(false),
            (first, second) -> first.thenCombine(second, Boolean::logicalOr));
  }

  /** Only a former source itself knows that it had other disks in one of its epochs. */
  private CompletableFuture<Boolean> mayHaveLostDisks(String site) {
    return site.equals(context.getSiteName())
        ? CompletableFuture.completedFuture(hasOrphanedEpoch())
        : context
            .remoteCalls()
            .callSite(site, HAS_ORPHANED_EPOCH, true)
            .thenApply(reply -> reply.orElse(true));
  }

  private boolean hasOrphanedEpoch() {
    return context.getDocument().epochs().listActiveEpochs().stream()
        .anyMatch(EpochRecord::orphaned);
  }

  /**
   * Returns whether another site may have applied writes of {@code selection} without a row that
   * {@link #copyRows} finds. Only one source that has had this site as its sink ever since is sure
   * to have them all: an earlier one may be gone, or have lost its disks.
   */
  CompletableFuture<Boolean> mayLackRows(WriteSelection selection) {
    SiteMetadata document = context.getDocument();
    List<EpochRecord> laterEpochs = listLaterEpochs(document, selection);
    if (document.sites().size() < 2 || laterEpochs.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    SiteMember local = document.membership().findSite(context.getSiteName());
    boolean unproven =
        laterEpochs.stream().map(EpochRecord::sourceSite).distinct().count() > 1
            || local == null
            || local.changeRevision().epoch() >= laterEpochs.getFirst().epoch()
            || document.clusterVersion() < ClusterVersionRange.RELEASE_0_5;
    // A second epoch of one source is a raise, or a restore on new disks.
    return unproven || laterEpochs.size() == 1
        ? CompletableFuture.completedFuture(unproven)
        : mayHaveLostDisks(laterEpochs.getFirst().sourceSite());
  }

  private static List<EpochRecord> listLaterEpochs(
      SiteMetadata document, WriteSelection selection) {
    return document.epochs().listActiveEpochs().stream()
        .filter(record -> followsIncident(document, record, selection))
        .toList();
  }

  private static void requireAnswers(Set<String> silentSites, List<String> laterSources) {
    for (String site : silentSites) {
      if (laterSources.contains(site)) {
        throw new OperationException(
            UNAVAILABLE,
            "%s does not answer, and may have repeated these writes as an earlier source; repeat the command once it is reachable, or after `sink remove %1$s`"
                .formatted(site));
      }
    }
  }

  /** Of several epochs with the selected number, only the first cannot follow a lost one. */
  private static boolean followsIncident(
      SiteMetadata document, EpochRecord record, WriteSelection selection) {
    if (selection.epoch() == WriteSelection.NO_EPOCH) {
      return selection.lastIncidentEpoch() != Epochs.NONE
          && record.epoch() > selection.lastIncidentEpoch();
    }
    return Epochs.getNumber(record.epoch()) > selection.epoch()
        || document.epochs().listActiveEpochs().stream()
            .anyMatch(
                lost ->
                    Epochs.getNumber(lost.epoch()) == selection.epoch()
                        && lost.epoch() < record.epoch());
  }

  private CompletableFuture<Void> copySite(Transfer transfer, String site) {
    return CompletableFuture.allOf(
        context.getPartitions().stream()
            .map(partition -> copyPages(transfer, site, new ReadRequest(partition, new byte[0])))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> copyPages(Transfer transfer, String site, ReadRequest request) {
    int partition = request.partition;
    return callSite(site, READ_PAGE, request, partition)
        .thenCompose(
            page -> {
              if (page.isEmpty()) {
                transfer.silentSites.add(site);
              }
              if (page.isEmpty() || page.get().rows().isEmpty()) {
                return CompletableFuture.allOf();
              }
              var next = new ReadRequest(partition, page.get().rows().getLast().hash());
              return addPage(transfer.source, new AddRequest(partition, page.get()))
                  .thenCompose(_ -> copyPages(transfer, site, next));
            });
  }

  private CompletableFuture<Boolean> addPage(String source, AddRequest request) {
    return callSite(source, ADD_PAGE, request, request.partition)
        .thenApply(
            reply ->
                reply.orElseThrow(
                    () ->
                        new OperationException(
                            UNAVAILABLE, "the source %s does not answer".formatted(source))));
  }

  private <A, R> CompletableFuture<Optional<R>> callSite(
      String site, Procedure<A, R> procedure, A request, int partition) {
    return site.equals(context.getSiteName())
        ? callLeader(procedure, request, partition).thenApply(Optional::of)
        : context.remoteCalls().callSite(site, procedure, request, TIMEOUT);
  }

  private <A, R> CompletableFuture<R> callLeader(
      Procedure<A, R> procedure, A request, int partition) {
    return context
        .calls()
        .callLeaders(procedure, request, List.of(partition), TIMEOUT)
        .thenApply(results -> results.requireAll().getFirst());
  }
}
