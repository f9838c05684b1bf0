package io.headwater.cluster.failover;

import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.FailoverState.Mode;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.sites.BackgroundStep;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteReport;
import io.headwater.cluster.sites.SiteSupervisor;
import io.headwater.config.FailoverConfig;
import io.headwater.record.Version;
import io.headwater.replication.state.WriteLease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The entry to this package. At the source, it moves the {@link Mode} to the configured one. */
public final class FailoverSupervisor {
  /** Of two sites, neither has a majority without the other. */
  private static final int MIN_MEMBER_COUNT = 3;

  private static final Duration ENFORCEMENT_INTERVAL = Duration.ofMillis(500);

  private final SiteContext context;
  private final SiteSupervisor sites;
  private final FailoverConfig config;
  private final LeaseVoter voter;
  private final LeaseRenewal renewal;
  private final FailoverElection election;
  private final BackgroundStep enforcement;

  /** The last change of the mode after which every partition is known to require a lease. */
  private Version enforcedRevision = Version.ZERO;

  public FailoverSupervisor(SiteContext context, SiteSupervisor sites, WriteLease lease) {
    this.context = context;
    this.sites = sites;
    config = context.control().config().replication().failover();
    voter = new LeaseVoter(context, config);
    renewal = new LeaseRenewal(context, voter, lease, config.getLeaseMillis());
    election = new FailoverElection(context, voter, config.maxLag());
    enforcement = new BackgroundStep(context.control(), "the change to automatic failover");
  }

  public void registerHandlers(CallServer server) {
    renewal.registerHandlers(server);
    election.registerHandlers();
  }

  /** {@code promoteSite} makes this site the source, if its failover is still due. */
  public void handleTick(Supplier<CompletableFuture<?>> promoteSite) {
    SiteMetadata document = context.getDocument();
    FailoverState failover = document.membership().failover();
    voter.handleTick();
    renewal.handleTick(failover.requiresLease() || isAutomaticConfigured(document));
    election.handleTick(promoteSite);
    if (context.isCoordinator()
        && document.epochs().isSource()
        && document.drain() == null
        && failover.mode() == Mode.LEASED
        && !enforcedRevision.equals(failover.changeRevision())) {
      enforcement.startIfDue(
          ENFORCEMENT_INTERVAL,
          () ->
              sites
                  .getQueries()
                  .enforceLease(document, context.getPartitions())
                  .thenRun(() -> enforcedRevision = failover.changeRevision()));
    }
  }

  /** Returns {@code document} with the changes of the vote and the mode that are due. */
  public SiteMetadata computeDocument(SiteMetadata document) {
    if (!context.isCoordinator()) {
      return document;
    }
    SiteMetadata result = voter.computeDocument(document);
    return result.epochs().isSource()
        ? result.withMembership(result.membership().changeFailoverMode(selectMode(result)))
        : result;
  }

  private Mode selectMode(SiteMetadata document) {
    FailoverState failover = document.membership().failover();
    boolean automatic = isAutomaticConfigured(document);
    return switch (failover.mode()) {
      case MANUAL ->
          automatic && !document.epochs().isRevocable() && renewal.isRenewed()
              ? Mode.LEASED
              : Mode.MANUAL;
      case LEASED -> {
        if (!isModeStored(document)) {
          yield Mode.LEASED;
        }
        if (!automatic) {
          yield Mode.MANUAL;
        }
        yield enforcedRevision.equals(failover.changeRevision()) ? Mode.AUTOMATIC : Mode.LEASED;
      }
      case AUTOMATIC -> automatic ? Mode.AUTOMATIC : Mode.LEASED;
    };
  }

  private boolean isAutomaticConfigured(SiteMetadata document) {
    return config.automatic() && document.membership().listMembers().size() >= MIN_MEMBER_COUNT;
  }

  /** Returns whether every later promotion with a majority will know the mode. */
  private boolean isModeStored(SiteMetadata document) {
    SiteMembership membership = document.membership();
    Stream<String> storingSites =
        sites.getReports().stream()
            .filter(
                report ->
                    report.isVoter()
                        && report.getPromise() == document.epoch()
                        && report.membership().failover().equals(membership.failover()))
            .map(SiteReport::site);
    return membership.isMajority(
        Stream.concat(Stream.of(context.getSiteName()), storingSites).toList());
  }
}
