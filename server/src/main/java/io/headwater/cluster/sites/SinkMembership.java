package io.headwater.cluster.sites;

import static io.headwater.cluster.model.OperationException.Kind.INVALID_REQUEST;
import static io.headwater.cluster.model.OperationException.Kind.REFUSED;
import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SinkSettings;
import io.headwater.cluster.model.SinkSettings.EpochOverride;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMember.State;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.config.Address;
import io.headwater.record.Epochs;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Adds and removes sinks. The members change by one site at a time, and a change waits until a
 * majority has stored the previous one in the current epoch. So any two majorities intersect.
 */
public final class SinkMembership {
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(5);

  /** The time in which a running site connects and reports that it refuses the source. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(3);

  private final SiteContext context;
  private final SiteQueries queries;

  public SinkMembership(SiteContext context, SiteQueries queries) {
    this.context = context;
    this.queries = queries;
  }

  /**
   * Lets the site {@code name} follow this source, or changes its addresses. It becomes a member
   * once it is an exact copy. Returns the sinks.
   *
   * @param force whether it must follow even if it has promised a higher epoch, and becomes a
   *     member without a majority for the previous change. At a sink that has stored the removal of
   *     {@code name}, it lets that site connect, so that its own {@code sink add --force} arrives.
   */
  public CompletableFuture<List<String>> addSink(
      String name, List<Address> linkAddresses, boolean force) {
    if (linkAddresses.isEmpty()) {
      throw new OperationException(
          INVALID_REQUEST, "link_addresses is empty; expected the link addresses of " + name);
    }
    return pollDocument(document -> force || !isRemovalPending(document, name))
        .thenCompose(
            document -> {
              SiteEntry known = document.findSite(name);
              long version =
                  SiteEntry.computeNextVersion(
                      known == null ? 0 : known.version(), document.epoch());
              var entry = new SiteEntry(name, version, linkAddresses, List.of(), true);
              return context
                  .metadata()
                  .updateDocument(current -> inviteSite(current, entry, force));
            })
        .thenCompose(
            document ->
                force || document.membership().isMember(name)
                    ? CompletableFuture.completedFuture(document)
                    : requireNoRefusal(name))
        .thenApply(SiteMetadata::listRemoteSites);
  }

  /**
   * Removes the site {@code name}, and returns the sinks once a majority has stored that.
   *
   * @param force whether to wait for no majority, and for no other copy of the synchronous keys
   */
  public CompletableFuture<List<String>> removeSink(String name, boolean force) {
    var removal = new SynchronousRemoval(context, name);
    return pollDocument(document -> force || permitsRemoval(document, name))
        .thenCompose(
            document ->
                force || !permitsRemoval(document, name)
                    ? CompletableFuture.completedFuture(document)
                    : removal.awaitOtherCopy(document))
        .thenCompose(document -> findUnfencedSinceMillis(document, name))
        .thenCompose(
            sinceMillis ->
                context
                    .metadata()
                    .updateDocument(
                        current ->
                            removeSite(removal.requirePause(current), name, force, sinceMillis)))
        .thenCompose(_ -> pollDocument(document -> force || !isRemovalPending(document, name)))
        .thenApply(
            document -> {
              document.requireSource(context.getSiteName());
              if (!force && isRemovalPending(document, name)) {
                throw new OperationException(
                    UNAVAILABLE,
                    "%s gets no further writes, but no majority of %s has stored its removal, so a failover can undo it. That ends by itself once those sites are reachable"
                        .formatted(name, document.membership().listMembers()));
              }
              return document.listRemoteSites();
            });
  }

  private SiteMetadata inviteSite(SiteMetadata document, SiteEntry entry, boolean force) {
    String name = entry.name();
    if (force
        && !document.sourceSite().equals(context.getSiteName())
        && !document.membership().isMember(name)
        && document.findSite(name) != null) {
      return document.putSite(entry).withMembership(document.membership().suspendRemoval(name));
    }
    // Any empty site can be restored as the source, and must know its sinks before that.
    if (document.epoch() != Epochs.NONE || name.equals(context.getSiteName())) {
      requireOtherSite(document, name);
    }
    SiteEntry known = document.findSite(name);
    if (known == null && document.sites().size() >= PromiseRules.MAX_SITE_COUNT) {
      throw new OperationException(
          REFUSED,
          "a deployment can use at most %d names of other sites"
              .formatted(PromiseRules.MAX_SITE_COUNT));
    }
    if (!force && isRemovalPending(document, name)) {
      throw createPendingError(document);
    }

    SiteMetadata result =
        known == null || entry.version() > known.version() ? document.putSite(entry) : document;
    SiteMembership membership = result.membership();
    if (document.epoch() == Epochs.NONE) {
      return result.withMembership(
          membership.changeState(name, State.MEMBER).updateSite(name, SiteMember::markConfirmed));
    }
    if (!membership.isMember(name)) {
      // No promotion has asked a removed site what it has served.
      long sinceEpoch = document.epochs().sourceSinceEpoch();
      membership =
          membership
              .changeState(name, State.JOINING)
              .updateSite(
                  name,
                  site ->
                      site.reconciledEpoch() < sinceEpoch
                          ? site.withReconciledEpoch(Epochs.NONE)
                          : site);
    }
    return result
        .withMembership(membership)
        .updateSinkSettings(
            name,
            sink ->
                force && sink.epochOverride() == null
                    ? sink.withEpochOverride(new EpochOverride(Epochs.NONE, 0))
                    : sink);
  }

  /** The document is read last, because the site may have promised a raise of this source. */
  private CompletableFuture<SiteMetadata> requireNoRefusal(String name) {
    return context
        .control()
        .pollUntil(
            () -> queries.requestReport(name),
            Optional::isPresent,
            context.control().computeDeadline(REFUSAL_TIMEOUT))
        .thenCompose(
            report ->
                context
                    .metadata()
                    .readDocument()
                    .thenApply(
                        document -> {
                          WaitCause refusal =
                              report
                                  .map(present -> SourceRules.findWaitCause(document, present))
                                  .orElse(null);
                          if (refusal != null
                              && refusal.requiredCommand() == WaitCause.Command.SINK_ADD_FORCE) {
                            throw new OperationException(REFUSED, refusal.cause());
                          }
                          return document;
                        }));
  }

  /**
   * Returns the last contact of the member {@code name}, unless it proves by an answer that it has
   * no epoch that this source does not know.
   */
  private CompletableFuture<OptionalLong> findUnfencedSinceMillis(
      SiteMetadata document, String name) {
    SiteMember site = document.membership().findSite(name);
    if (site == null
        || site.state() != State.MEMBER
        || name.equals(context.getSiteName())
        || !document.epochs().isSource()
        || document.clusterVersion() < ClusterVersionRange.RELEASE_0_5) {
      return CompletableFuture.completedFuture(OptionalLong.empty());
    }
    long earliestMillis =
        Math.min(
            document.epochs().findEarliestContactMillis(site),
            context.control().clock().getWallTimeMillis());
    SinkSettings settings = document.getSinkSettings(name);
    if (settings.readmissionMillis() == null
        && document.epochs().unansweredSites().stream()
            .anyMatch(unanswered -> unanswered.name().equals(name))) {
      return CompletableFuture.completedFuture(
          OptionalLong.of(
              Objects.requireNonNullElse(settings.lastContactMillis(), earliestMillis)));
    }
    return queries
        .requestReport(name)
        .thenCombine(
            queries.getContactTimes().requestTimes(),
            (report, times) -> {
              if (report.isEmpty()) {
                return OptionalLong.of(times.getOrDefault(name, earliestMillis));
              }
              return report.get().getPromise() > document.epoch()
                  ? OptionalLong.of(earliestMillis)
                  : OptionalLong.empty();
            });
  }

  private SiteMetadata removeSite(
      SiteMetadata document, String name, boolean force, OptionalLong unfencedSinceMillis) {
    requireOtherSite(document, name);
    // An emptied site would refuse the connections of name, which may be the current source.
    if (document.epoch() == Epochs.NONE) {
      throw new OperationException(
          REFUSED,
          "%s has no epoch; run `sink remove` at the source, or here after `create` or `restore`"
              .formatted(context.getSiteName()));
    }
    if (document.findSite(name) == null) {
      throw new OperationException(
          INVALID_REQUEST,
          "unknown sink \"%s\"; expected one of %s".formatted(name, document.listRemoteSites()));
    }
    if (!force && !permitsRemoval(document, name)) {
      throw createPendingError(document);
    }
    SiteMetadata.Drain drain = document.drain();
    SiteMembership membership = document.membership();
    if (unfencedSinceMillis.isPresent()) {
      membership =
          membership.updateSite(
              name, site -> site.withUnfencedSinceMillis(unfencedSinceMillis.getAsLong()));
    }
    return document
        .withMembership(membership.changeState(name, State.REMOVED))
        .updateSinkSettings(name, SinkSettings::clearOrders)
        .withDrain(drain != null && drain.target().equals(name) ? null : drain);
  }

  private void requireOtherSite(SiteMetadata document, String name) {
    document.requireSource(context.getSiteName());
    if (name.equals(context.getSiteName())) {
      throw new OperationException(INVALID_REQUEST, name + " is the source; expected another site");
    }
    if (document.epoch() != Epochs.NONE && !document.epochs().isSource()) {
      throw new OperationException(
          REFUSED, "the promotion of %s has not finished".formatted(context.getSiteName()));
    }
  }

  /** The source of two sites needs no majority for its epoch, as its promotion has needed none. */
  private static boolean permitsRemoval(SiteMetadata document, String name) {
    SiteMembership membership = document.membership();
    return !document.epochs().isSource()
        || !membership.isMember(name)
        || membership.isCommitted()
        || (membership.listMembers().size() == 2
            && !membership.hasPendingChange(document.epochs().sourceSinceEpoch()));
  }

  private static boolean isRemovalPending(SiteMetadata document, String name) {
    SiteMembership membership = document.membership();
    return document.epochs().isSource()
        && membership.hasState(name, State.REMOVED)
        && membership.hasPendingChange(document.epochs().sourceSinceEpoch());
  }

  private static OperationException createPendingError(SiteMetadata document) {
    return new OperationException(
        REFUSED,
        "no majority of %s has confirmed this source's epoch and its last change of the members. Repeat the command once they are reachable, or add --force, after which the unreachable sites can have a source of their own"
            .formatted(document.membership().listMembers()));
  }

  /**
   * Waits for the end of this site's promotion, and for {@code condition}, which needs a majority.
   * The wait is longer if a majority is connected.
   */
  private CompletableFuture<SiteMetadata> pollDocument(Predicate<SiteMetadata> condition) {
    Predicate<SiteMetadata> isReady =
        document -> !isFinishingPromotion(document) && condition.test(document);
    return context
        .pollDocument(isReady, MAJORITY_TIMEOUT)
        .thenCompose(
            document ->
                isReady.test(document)
                    ? CompletableFuture.completedFuture(document)
                    : isMajorityConnected(document)
                        .thenCompose(
                            connected ->
                                context.pollDocument(
                                    isReady,
                                    connected
                                        ? ControlContext.TRANSIENT_STATE_TIMEOUT
                                        : Duration.ZERO)));
  }

  private CompletableFuture<Boolean> isMajorityConnected(SiteMetadata document) {
    return context
        .collector()
        .getSiteStatus()
        .thenApply(
            status ->
                document
                    .membership()
                    .isMajority(
                        document.membership().listMembers().stream()
                            .filter(
                                site ->
                                    site.equals(context.getSiteName())
                                        || status.isConnectedTo(site))
                            .toList()));
  }

  private static boolean isFinishingPromotion(SiteMetadata document) {
    return !document.epochs().isSource() && document.epochs().hasCandidacy(document.epoch());
  }
}
