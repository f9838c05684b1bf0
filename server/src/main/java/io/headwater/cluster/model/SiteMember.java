package io.headwater.cluster.model;

import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A site in the membership of the deployment.
 *
 * @param changeRevision the revision that has set {@code state}
 * @param confirmed whether a majority of the other members has stored its addition, or an operator
 *     has forced it. That can precede the commit, which may need this site's own vote.
 * @param incarnation the {@link SiteMetadata#siteId} with which the site was last a voter
 * @param reconciledEpoch the last epoch, since the last change of the members, in which the site
 *     was an exact copy without a quarantined key. All that it has served until then is in the
 *     history of that epoch.
 * @param unfencedSinceMillis if the site did not answer at its removal, its last contact. It may
 *     have been promoted by force since. Null once it has returned, and below cluster version 2.
 */
public record SiteMember(
    String name,
    State state,
    Version changeRevision,
    boolean confirmed,
    long incarnation,
    long reconciledEpoch,
    @Nullable Long unfencedSinceMillis) {
  /** The incarnation of a site that has never been a voter, and so has served nothing. */
  public static final long NO_INCARNATION = 0;

  /** The incarnation of a site that may have been a voter. */
  public static final long UNKNOWN_INCARNATION = -1;

  /** Only a {@link #MEMBER} counts toward a majority, and only its epochs are accepted. */
  public enum State {
    JOINING,
    MEMBER,
    REMOVED
  }

  public SiteMember {
    Objects.requireNonNull(name, "name is required");
    Objects.requireNonNull(state, "state is required");
    Objects.requireNonNull(changeRevision, "change_revision is required");
  }

  public static SiteMember createNew(String name, State state) {
    return new SiteMember(
        name, state, Version.ZERO, /* confirmed= */ false, NO_INCARNATION, Epochs.NONE, null);
  }

  /** Returns whether the site, which now has {@code currentIncarnation}, has lost its disks. */
  public boolean isReplacedBy(long currentIncarnation) {
    return incarnation != NO_INCARNATION
        && incarnation != UNKNOWN_INCARNATION
        && incarnation != currentIncarnation;
  }

  /** Returns whether {@code membership} has admitted this site with other disks. */
  public boolean isReplacedIn(SiteMembership membership) {
    SiteMember current = membership.findSite(name);
    return current != null && isReplacedBy(current.incarnation);
  }

  public SiteMember withState(State value, Version revision) {
    return new SiteMember(
        name,
        value,
        revision,
        /* confirmed= */ false,
        incarnation,
        reconciledEpoch,
        unfencedSinceMillis);
  }

  public SiteMember markConfirmed() {
    return new SiteMember(
        name,
        state,
        changeRevision,
        /* confirmed= */ true,
        incarnation,
        reconciledEpoch,
        unfencedSinceMillis);
  }

  public SiteMember withIncarnation(long value) {
    return new SiteMember(
        name, state, changeRevision, confirmed, value, reconciledEpoch, unfencedSinceMillis);
  }

  public SiteMember withReconciledEpoch(long value) {
    return new SiteMember(
        name, state, changeRevision, confirmed, incarnation, value, unfencedSinceMillis);
  }

  public SiteMember withUnfencedSinceMillis(@Nullable Long value) {
    return new SiteMember(
        name, state, changeRevision, confirmed, incarnation, reconciledEpoch, value);
  }
}
