package io.headwater.cluster.sites;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.EpochState;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.VoterState;
import io.headwater.cluster.model.WaitCause;
import io.headwater.record.Epochs;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the metadata of the site {@code localSite} changes with what other sites report or request.
 * All changes are idempotent, and a delayed report undoes nothing.
 */
public record PromiseRules(String localSite) {
  /** Each site costs every node two threads, also after its removal and until a restart. */
  public static final int MAX_SITE_COUNT = 64;

  /** Promises {@code epoch}, which a partition has heard of from a member. */
  public SiteMetadata observeEpoch(SiteMetadata document, long epoch, String sourceSite) {
    // Without a promise, the site has lost its metadata, and the epoch is its partitions' own.
    boolean accepted =
        document.membership().isMember(sourceSite)
            && (document.epoch() == Epochs.NONE
                || !namesLostIncarnation(document, epoch, sourceSite));
    return epoch > document.epoch() && accepted && !document.epochs().isWithdrawn(epoch)
        ? followEpoch(document, EpochRecord.create(epoch, sourceSite, 0, /* forced= */ false))
        : document;
  }

  /**
   * Takes the epochs, members and addresses of {@code report}. A site that is not a member can only
   * add to the known epochs, once it has promised the same epoch.
   */
  public SiteMetadata mergeReport(SiteMetadata document, SiteReport report) {
    EpochState reported = report.epochs();
    // Without its root, an epoch may be that of another deployment.
    if (reported.rootEpoch() == Epochs.NONE || reported.isForeignTo(document.epochs())) {
      return document;
    }
    if (!acceptsSite(document, report, report.site())) {
      return report.getPromise() == document.epoch() ? mergeRecords(document, report) : document;
    }

    SiteMetadata result = mergeRecords(mergeAddresses(document, report), report);
    EpochState known = result.epochs();
    EpochRecord highest =
        reported.listActiveEpochs().reversed().stream()
            .filter(record -> !known.isWithdrawn(record.epoch()))
            .findFirst()
            .orElse(null);
    if (highest == null
        || !acceptsEpoch(result, report, highest)
        || namesLostIncarnation(result, highest.epoch(), highest.sourceSite())) {
      return result;
    }

    result = mergeRecords(followEpoch(result, highest), report);
    if (lacksDeployment(document)) {
      result = result.withEpochs(result.epochs().withRootEpoch(reported.rootEpoch()));
    }
    // A learner may have followed a removed site.
    boolean trusted = report.isVoter() || reported.isSource() || document.epoch() == Epochs.NONE;
    return trusted && report.membership().revision().epoch() <= result.epoch()
        ? mergeMembership(result, report.membership())
        : result;
  }

  public SiteMetadata mergeReports(SiteMetadata document, Collection<SiteReport> reports) {
    SiteMetadata result = document;
    for (SiteReport report : reports) {
      result = report.site().equals(localSite) ? result : mergeReport(result, report);
    }
    return result;
  }

  /**
   * Asks for a promotion while {@code reports} show that the source of the highest epoch has lost
   * its disks, at that site and at its sinks.
   */
  SiteMetadata recordLostSource(SiteMetadata document, Collection<SiteReport> reports) {
    if (document.epochs().candidacy() != null || document.epochs().isSource()) {
      return document;
    }
    String lostSource = null;
    for (SiteReport report : reports) {
      EpochState reported = report.epochs();
      if (hasLostEpoch(document.epochs(), report.site(), reported, report.isVoter())) {
        lostSource = report.site();
      } else if (hasLostEpoch(
          reported, localSite, document.epochs(), document.voterState().voter())) {
        lostSource = localSite;
      }
    }
    if (lostSource == null) {
      return document.needsPromotion() ? document.withWaitCause(null) : document;
    }
    return document.withWaitCause(
        new WaitCause(
            "there is no source, because %s has lost its data; run `promote` at a sink, or restore a backup"
                .formatted(lostSource),
            WaitCause.Command.PROMOTE));
  }

  /** Returns whether {@code site}, which is in {@code own}, lacks its epoch in {@code follower}. */
  private static boolean hasLostEpoch(
      EpochState follower, String site, EpochState own, boolean voter) {
    return !voter
        && own.candidacy() == null
        && own.promise() < follower.promise()
        && follower.sourceSite().equals(site)
        && !follower.isWithdrawn(follower.promise());
  }

  /** Takes {@code reported} if it has a higher revision, or has been committed since. */
  public static SiteMetadata mergeMembership(SiteMetadata document, SiteMembership reported) {
    SiteMembership own = document.membership();
    boolean newlyCommitted =
        reported.revision().equals(own.revision())
            && reported.committedRevision().isAfter(own.committedRevision());
    return newlyCommitted || reported.revision().isAfter(own.revision())
        ? document.withMembership(reported)
        : document;
  }

  /**
   * Makes this site a learner of the source that has sent {@code report}, whatever it has followed,
   * if that source has ordered a new reset.
   *
   * @param resetId 0 if it has ordered none
   */
  SiteMetadata acceptReset(SiteMetadata document, SiteReport report, long resetId) {
    long lastResetId =
        report.site().equals(document.sourceSite()) ? document.voterState().resetId() : 0;
    return resetId > lastResetId && report.getPromise() >= document.epoch()
        ? joinDeployment(document, report, resetId)
        : document;
  }

  /**
   * Follows the source that has sent {@code report}, even if it is not one of this site's members.
   */
  SiteMetadata acceptForcedAddition(SiteMetadata document, SiteReport report) {
    EpochRecord current = report.epochs().findRecord(report.getPromise());
    return current != null
            && report.epochs().isSource()
            && report.getPromise() > document.epoch()
            && document.epoch() != Epochs.NONE
            && !report.epochs().isForeignTo(document.epochs())
        ? document.promiseEpoch(current).withMembership(report.membership())
        : document;
  }

  /** A former source that was created again, and has had no write, has nothing to lose. */
  SiteMetadata abandonUnwrittenDeployment(
      SiteMetadata document, SiteReport report, PartitionSummary partitions) {
    EpochRecord root = document.epochs().findRecord(document.epochs().rootEpoch());
    return partitions.unwritten()
            && root != null
            && root.sourceSite().equals(localSite)
            && report.epochs().isForeignTo(document.epochs())
            && report.getPromise() >= document.epoch()
            && Epochs.getNumber(report.getPromise()) > Epochs.getNumber(root.epoch())
        ? joinDeployment(document, report, 0)
        : document;
  }

  /**
   * Returns why this site does not promise the candidacy of {@code request}, or null if it does.
   * {@code document} has merged {@code request}.
   */
  @Nullable String findRefusal(
      SiteMetadata document, SiteReport request, PartitionSummary partitions) {
    Candidacy candidacy = Objects.requireNonNull(request.epochs().candidacy());
    EpochState own = document.epochs();
    if (own.promise() == candidacy.getEpoch()) {
      return null;
    }
    if (request.epochs().isForeignTo(own)) {
      return "it holds the data of another deployment";
    }
    if (!acceptsSite(document, request, request.site())) {
      return request.site() + " is not one of its members";
    }
    if (own.isWithdrawn(candidacy.getEpoch())) {
      return "the epoch is withdrawn";
    }
    if (own.promise() > candidacy.getEpoch() || own.getLastActiveEpoch() > candidacy.baseEpoch()) {
      return "it has promised the epoch %s of %s meanwhile"
          .formatted(Epochs.formatEpoch(own.promise()), own.sourceSite());
    }
    if (own.candidacy() != null && own.candidacy().getEpoch() > candidacy.getEpoch()) {
      return "it is a candidate for the higher epoch "
          + Epochs.formatEpoch(own.candidacy().getEpoch());
    }
    if (candidacy.kind() == Candidacy.Kind.HANDOVER && !document.hasDrain(candidacy.drainId())) {
      return "its drain has ended";
    }
    if (candidacy.kind() == Candidacy.Kind.AUTOMATIC && !document.isFailoverDue()) {
      return "it has heard from %s within replication.failover_timeout".formatted(own.sourceSite());
    }
    return candidacy.kind().yieldsToSource() && own.promise() == candidacy.baseEpoch()
        ? findActiveSource(partitions, request.site())
        : null;
  }

  /** Describes a source, other than {@code candidate}, that works by {@code partitions}. */
  static @Nullable String findActiveSource(PartitionSummary partitions, String candidate) {
    if (partitions.acceptingWrites()) {
      return "it is the source and accepts writes";
    }
    String source = partitions.streamingSource();
    return source == null || source.equals(candidate)
        ? null
        : "it still receives the stream of " + source;
  }

  /** Merges {@code request}, and promises its candidacy unless there is a {@link #findRefusal}. */
  SiteMetadata answerCandidate(
      SiteMetadata document, SiteReport request, PartitionSummary partitions) {
    SiteMetadata merged = mergeReport(document, request);
    if (findRefusal(merged, request, partitions) != null) {
      return merged;
    }
    Candidacy candidacy = Objects.requireNonNull(request.epochs().candidacy());
    SiteMetadata result = mergeRecords(merged.promiseEpoch(candidacy.record()), request);
    return lacksDeployment(merged)
        ? result.withEpochs(result.epochs().withRootEpoch(request.epochs().rootEpoch()))
        : result;
  }

  /** A source that raises its epoch switches only once a majority has promised that. */
  private static SiteMetadata followEpoch(SiteMetadata document, EpochRecord record) {
    Candidacy candidacy = document.epochs().candidacy();
    if (candidacy == null || candidacy.getEpoch() != record.epoch()) {
      return document.promiseEpoch(record);
    }
    return candidacy.kind() == Candidacy.Kind.RAISE
        ? document
        : document.promiseEpoch(candidacy.record());
  }

  private SiteMetadata joinDeployment(SiteMetadata document, SiteReport report, long resetId) {
    EpochState reported = report.epochs();
    EpochRecord current = reported.findRecord(reported.promise());
    if (!reported.isSource() || current == null) {
      return document;
    }
    return mergeAddresses(document, report)
        .promiseEpoch(current)
        .withEpochs(
            new EpochState(
                reported.promise(),
                reported.sourceSite(),
                Epochs.NONE,
                reported.rootEpoch(),
                reported.knownEpochs(),
                null,
                List.of()))
        .withMembership(report.membership())
        .withVoterState(VoterState.createLearner(resetId))
        .withPromotion(null);
  }

  /**
   * A majority that has promised an epoch shows that no majority had stored the removal of its
   * candidate. A learner serves nothing until all members confirm its source, so it may follow any.
   */
  private boolean acceptsEpoch(SiteMetadata document, SiteReport report, EpochRecord record) {
    return acceptsSite(document, report, record.sourceSite())
        || (((Epochs.hasMajorityLevel(record.epoch()) && !record.legacy())
                || !document.voterState().voter())
            && report.membership().isMember(record.sourceSite())
            && report.membership().revision().epoch() >= record.epoch());
  }

  /** A learner does not become the source of an epoch that it has started on its former disks. */
  private boolean namesLostIncarnation(SiteMetadata document, long epoch, String sourceSite) {
    return sourceSite.equals(localSite)
        && epoch > document.epoch()
        && !document.voterState().voter()
        && !document.epochs().hasCandidacy(epoch);
  }

  /** A voter without a root was migrated, and has yet to read the root from its partitions. */
  private static boolean lacksDeployment(SiteMetadata document) {
    return document.epochs().rootEpoch() == Epochs.NONE && !document.voterState().voter();
  }

  /** A learner may follow a site that is no member, and then takes its members and its raises. */
  private boolean acceptsSite(SiteMetadata document, SiteReport report, String site) {
    boolean followed =
        !document.voterState().voter()
            && document.epoch() != Epochs.NONE
            && site.equals(document.sourceSite());
    return site.equals(localSite)
        || followed
        || document.membership().acceptsSite(site, report.membership());
  }

  private static SiteMetadata mergeRecords(SiteMetadata document, SiteReport report) {
    return document.withEpochs(document.epochs().mergeRecords(report.epochs().knownEpochs()));
  }

  private SiteMetadata mergeAddresses(SiteMetadata document, SiteReport report) {
    SiteMetadata result = document;
    for (SiteEntry entry : report.sites()) {
      SiteEntry known = result.findSite(entry.name());
      // A site that only a sink's configuration lists does not become part of the deployment.
      boolean newer =
          known == null
              ? report.membership().findSite(entry.name()) != null
                  && report.membership().revision().epoch() != Epochs.NONE
                  && result.sites().size() < MAX_SITE_COUNT
              : entry.version() > known.version();
      if (newer && !entry.name().equals(localSite)) {
        result = result.putSite(entry);
      }
    }
    return result;
  }
}
