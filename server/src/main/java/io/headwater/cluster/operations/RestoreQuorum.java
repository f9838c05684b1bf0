package io.headwater.cluster.operations;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.sites.PromotionQuorum;
import io.headwater.cluster.sites.SiteAnswer;
import io.headwater.record.Epochs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether enough sites have answered the probe of a restored {@code candidate}. It has lost
 * its metadata, so each site that may be a member must answer, unless it is in {@code
 * ignoredSites}.
 *
 * @param answers by site, also those that {@code quorum} does not count
 */
record RestoreQuorum(
    String candidate,
    PromotionQuorum quorum,
    Map<String, SiteAnswer> answers,
    List<String> ignoredSites) {
  /**
   * Returns null if the candidate can fork {@code epoch}.
   *
   * @param knownSites the other sites of the candidate's configuration, commands and marker
   *     directory
   */
  PromotionQuorum.@Nullable Refusal findRefusal(long epoch, List<String> knownSites) {
    Set<String> expectedSites = new TreeSet<>(quorum.getMembership().listMembersExcept(candidate));
    // Only a majority proves that no later change of the members has added a removed site again.
    if (!quorum.hasMajority()) {
      expectedSites.addAll(knownSites);
    }
    ignoredSites.forEach(expectedSites::remove);
    List<String> missingSites = expectedSites.stream().filter(this::isMissing).toList();
    if (missingSites.isEmpty()) {
      return quorum.findRefusal(
          epoch,
          Candidacy.Kind.RESTORE,
          quorum.listAnsweringSites().stream().filter(expectedSites::contains).toList());
    }
    return new PromotionQuorum.Refusal(
        "%s. A missing site may have served newer values than the backup holds. Bring it back and repeat the command, or add %s: those writes then become lost writes, and that site answers DIVERGED for their keys until `lost-writes apply` or `discard`"
            .formatted(
                missingSites.stream()
                    .map(
                        site ->
                            site
                                + (answers.containsKey(site)
                                    ? " holds the data of another deployment"
                                    : " does not answer"))
                    .collect(Collectors.joining(", and ")),
                missingSites.stream()
                    .map(site -> "--ignore-site " + site)
                    .collect(Collectors.joining(" "))),
        /* lacksSites= */ true);
  }

  /**
   * A sink that has only followed an unused {@code create} holds nothing that a restore could lose.
   */
  private boolean isMissing(String site) {
    SiteAnswer answer = answers.get(site);
    if (answer == null) {
      return true;
    }
    long rootEpoch = answer.report().epochs().rootEpoch();
    return rootEpoch != Epochs.NONE
        && rootEpoch != quorum.getRootEpoch()
        && !answer.report().partitions().unwritten();
  }
}
