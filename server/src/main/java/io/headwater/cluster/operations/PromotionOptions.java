package io.headwater.cluster.operations;

import io.headwater.cluster.model.Candidacy.Kind;
import java.util.List;

/**
 * The operator's options for a promotion.
 *
 * @param dryRun whether to change nothing, and report the loss window as of now
 * @param aboveEpoch 0, or an epoch number seen elsewhere that the new epoch must exceed. With
 *     {@code force}, no other site's data is copied then, except by a restore.
 * @param force whether to skip the drain, replace a working source, and do without missing sites
 * @param restore whether the site holds a backup. Every other member must then answer.
 * @param ignoredSites the members that need not answer a restore
 */
public record PromotionOptions(
    boolean dryRun, int aboveEpoch, boolean force, boolean restore, List<String> ignoredSites) {
  static final PromotionOptions DEFAULT = createPromotion(false, 0, false);

  static PromotionOptions createPromotion(boolean dryRun, int aboveEpoch, boolean force) {
    return new PromotionOptions(dryRun, aboveEpoch, force, /* restore= */ false, List.of());
  }

  /** Returns the options of the promotion that ends {@code restore --as source}. */
  public static PromotionOptions createRestore(
      int aboveEpoch, boolean force, List<String> ignoredSites) {
    return new PromotionOptions(
        /* dryRun= */ false, aboveEpoch, force, /* restore= */ true, ignoredSites);
  }

  /** Returns the kind of the candidacy if no source is drained. */
  Kind getKind() {
    if (force) {
      return aboveEpoch > 0 && !restore ? Kind.FORCED_WITHOUT_DONORS : Kind.FORCED;
    }
    return restore ? Kind.RESTORE : Kind.FAILOVER;
  }
}
