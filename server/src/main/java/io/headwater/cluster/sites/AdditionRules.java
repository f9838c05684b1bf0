package io.headwater.cluster.sites;

import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import java.util.Collection;
import java.util.List;

/**
 * Decides when a site that was added to the source with {@code document} may serve reads. Before
 * that, a promotion without force could lack what it has served.
 *
 * @param reports recent reports of other sites
 */
record AdditionRules(SiteMetadata document, Collection<SiteReport> reports) {
  /** Returns {@code membership} with the additions that {@link #isConfirmed} accepts. */
  SiteMembership confirmAdditions(SiteMembership membership) {
    SiteMembership result = membership;
    for (String site : membership.listMembersExcept(document.sourceSite())) {
      if (!membership.isConfirmedMember(site) && isConfirmed(membership, site)) {
        result = result.updateSite(site, SiteMember::markConfirmed);
      }
    }
    return result;
  }

  /** Returns whether every promotion will know that {@code site} is a member, or that is waived. */
  boolean isConfirmed(SiteMembership membership, String site) {
    SiteMember member = membership.findSite(site);
    if (member == null || member.state() != SiteMember.State.MEMBER) {
      return false;
    }
    List<String> others = membership.listMembersExcept(site);
    long storedCount =
        reports.stream()
            .filter(
                report ->
                    others.contains(report.site())
                        && report.isVoter()
                        && report.getPromise() == document.epoch()
                        && report.membership().revision().epoch() == document.epoch()
                        && !member.changeRevision().isAfter(report.membership().revision()))
            .count();
    return membership.isConfirmedMember(site)
        || document.getSinkSettings(site).isForcedAddition()
        || 2 * (storedCount + 1) > others.size()
        || (others.size() == 2 && wasAddedByOtherMember(member, others));
  }

  /** That member has stored the addition, even if it is lost now. */
  private boolean wasAddedByOtherMember(SiteMember member, List<String> others) {
    EpochRecord addition = document.epochs().findRecord(member.changeRevision().epoch());
    return addition != null
        && !addition.sourceSite().equals(document.sourceSite())
        && others.contains(addition.sourceSite());
  }
}
