package io.headwater.replication.takeover;

import io.headwater.replication.state.SiteDirective;
import java.util.List;

/**
 * A promotion, as each partition of its candidate sees it.
 *
 * @param members the sites whose answers count, {@code candidateSite} included
 * @param knownEpochs the epochs that some answering site has heard of
 * @param forced whether the operator accepts the loss of what a missing or contradicted sink has
 *     shown
 * @param usesLearners whether learners are donors too, as in a promotion without a majority
 * @param ignoresDonors whether the candidate continues from its own state
 */
public record PromotionRequest(
    long epoch,
    String candidateSite,
    List<String> members,
    List<SiteDirective.KnownEpoch> knownEpochs,
    boolean forced,
    boolean usesLearners,
    boolean ignoresDonors) {}
