package io.headwater.cluster.metadata;

import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.EpochState;
import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SinkSettings;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.VoterState;
import io.headwater.config.Address;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads site metadata of version 2, which releases 0.1.0 to 0.3.0 have stored. */
final class MetadataMigration {
  /** A second site has accepted {@code epoch} if it equals {@code baseEpoch}. */
  record Claim(long epoch, long baseEpoch) {}

  record Site(
      String name,
      long version,
      boolean removed,
      List<Address> linkAddresses,
      List<Address> formerAddresses,
      boolean overridesConfig) {}

  record Sink(String name, boolean paused) {}

  /** A drain ends with its coordinator's process, so it is not read. */
  record Document(
      long revision,
      long siteId,
      SiteLayout layout,
      long epoch,
      String sourceSite,
      @Nullable Claim ownClaim,
      List<Site> sites,
      List<Sink> remoteSites,
      @Nullable PromotionReport promotion) {}

  /** Version 1 of {@link StoredMetadata}. */
  record StoredDocument(int nodeId, Document document, List<Integer> partitions) {}

  private MetadataMigration() {}

  /**
   * Returns {@code document} of the site {@code siteName} in version 3. The source completes the
   * incarnations from the sites' reports, and each site reads the root epoch from its partitions.
   */
  static SiteMetadata migrateDocument(Document document, String siteName) {
    boolean source = document.epoch() != Epochs.NONE && document.sourceSite().equals(siteName);
    return new SiteMetadata(
        document.revision(),
        document.siteId(),
        /* clusterVersion= */ 1,
        document.layout(),
        migrateEpochs(document, source),
        migrateMembership(document, siteName, source),
        VoterState.create(document.epoch() != Epochs.NONE),
        document.sites().stream()
            .map(
                site ->
                    new SiteEntry(
                        site.name(),
                        site.version(),
                        site.linkAddresses(),
                        site.formerAddresses(),
                        site.overridesConfig()))
            .toList(),
        document.remoteSites().stream()
            .filter(Sink::paused)
            .map(sink -> SinkSettings.createDefault(sink.name()).withPaused(true))
            .toList(),
        null,
        null,
        document.promotion());
  }

  private static EpochState migrateEpochs(Document document, boolean source) {
    Claim claim = document.ownClaim();
    boolean unratified =
        source
            && claim != null
            && claim.epoch() == document.epoch()
            && claim.baseEpoch() != claim.epoch();
    var record =
        new EpochRecord(
            document.epoch(),
            document.sourceSite(),
            /* baseEpoch= */ Epochs.NONE,
            /* startMillis= */ 0,
            /* forced= */ unratified,
            /* legacy= */ true,
            /* withdrawn= */ false,
            /* orphaned= */ false);
    return new EpochState(
        document.epoch(),
        document.sourceSite(),
        source ? document.epoch() : Epochs.NONE,
        Epochs.NONE,
        document.epoch() == Epochs.NONE ? List.of() : List.of(record),
        null,
        List.of());
  }

  private static SiteMembership migrateMembership(
      Document document, String siteName, boolean source) {
    long incarnation =
        document.epoch() == Epochs.NONE
            ? SiteMember.NO_INCARNATION
            : SiteMember.UNKNOWN_INCARNATION;
    // Only the first epoch proves that no sink has missed a forced promotion or a restore.
    boolean reconciled =
        source
            && Epochs.getNumber(document.epoch()) == 1
            && document.sites().stream().allMatch(site -> site.version() == 0 && !site.removed());
    List<SiteMember> members = new ArrayList<>();
    members.add(
        SiteMember.createNew(siteName, SiteMember.State.MEMBER).withIncarnation(incarnation));
    for (Site site : document.sites()) {
      members.add(
          new SiteMember(
              site.name(),
              site.removed() ? SiteMember.State.REMOVED : SiteMember.State.MEMBER,
              new Version(Epochs.NONE, site.version()),
              /* confirmed= */ false,
              incarnation,
              reconciled ? document.epoch() : Epochs.NONE,
              /* unfencedSinceMillis= */ null));
    }
    // The sites' lists may differ, and the source's must win.
    var revision = new Version(document.epoch(), source ? 1 : 0);
    return new SiteMembership(revision, revision, members, FailoverState.INITIAL);
  }
}
