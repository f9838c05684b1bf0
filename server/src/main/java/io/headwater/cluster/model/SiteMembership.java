package io.headwater.cluster.model;

import io.headwater.cluster.model.SiteMember.State;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sites of the deployment. Only the source changes them; the others copy the highest revision.
 *
 * @param revision the source's epoch and a counter
 * @param committedRevision a revision that a majority of the members has stored
 * @param sites by name, with the local site and the removed ones
 */
public record SiteMembership(
    Version revision, Version committedRevision, List<SiteMember> sites, FailoverState failover) {
  public SiteMembership {
    Objects.requireNonNull(revision, "revision is required");
    Objects.requireNonNull(committedRevision, "committed_revision is required");
    Objects.requireNonNull(failover, "failover is required");
    sites = sites.stream().sorted(Comparator.comparing(SiteMember::name)).toList();
  }

  public @Nullable SiteMember findSite(String name) {
    return sites.stream().filter(site -> site.name().equals(name)).findAny().orElse(null);
  }

  public boolean hasState(String name, State state) {
    SiteMember site = findSite(name);
    return site != null && site.state() == state;
  }

  public boolean isMember(String name) {
    return hasState(name, State.MEMBER);
  }

  public List<String> listMembers() {
    return sites.stream().map(SiteMember::name).filter(this::isMember).toList();
  }

  public List<String> listMembersExcept(String name) {
    return listMembers().stream().filter(member -> !member.equals(name)).toList();
  }

  public boolean isMajority(Collection<String> names) {
    List<String> members = listMembers();
    return 2 * members.stream().filter(names::contains).count() > members.size();
  }

  /**
   * Returns whether {@code names} commit the last change. An addition also needs a majority of the
   * previous members, because either of two sites can be promoted alone.
   */
  public boolean isCommitQuorum(Collection<String> names) {
    Version lastChange = getLastChange();
    List<String> previous =
        sites.stream()
            .filter(site -> site.state() == State.MEMBER)
            .filter(
                site ->
                    !site.changeRevision().isAfter(committedRevision)
                        || !site.changeRevision().equals(lastChange))
            .map(SiteMember::name)
            .toList();
    return isMajority(names)
        && (previous.isEmpty()
            || 2 * previous.stream().filter(names::contains).count() > previous.size());
  }

  /** Returns whether {@code name} is a member that may serve the source's writes. */
  public boolean isConfirmedMember(String name) {
    SiteMember site = findSite(name);
    return site != null && (site.confirmed() || isCommittedMember(name));
  }

  /** Returns whether {@code name} is a member that every promotion without force will know. */
  public boolean isCommittedMember(String name) {
    SiteMember site = findSite(name);
    return site != null
        && site.state() == State.MEMBER
        && !site.changeRevision().isAfter(committedRevision);
  }

  /** Returns whether {@code name} is a member here, or has become one since in {@code other}. */
  public boolean acceptsSite(String name, SiteMembership other) {
    SiteMember known = findSite(name);
    SiteMember reported = other.findSite(name);
    return isMember(name)
        || (reported != null
            && reported.state() == State.MEMBER
            && reported
                .changeRevision()
                .isAfter(known == null ? Version.ZERO : known.changeRevision()));
  }

  /** Returns the revision of the last addition or removal of a member. */
  public Version getLastChange() {
    return sites.stream()
        .filter(site -> site.state() != State.JOINING)
        .map(SiteMember::changeRevision)
        .reduce(Version.ZERO, Version::max);
  }

  /** Returns whether a change since {@code sinceEpoch} awaits its majority. */
  public boolean hasPendingChange(long sinceEpoch) {
    return getLastChange().epoch() >= sinceEpoch && getLastChange().isAfter(committedRevision);
  }

  /** Returns whether a majority has stored the last change, and the epoch of {@link #revision}. */
  public boolean isCommitted() {
    return committedRevision.epoch() == revision.epoch()
        && !getLastChange().isAfter(committedRevision);
  }

  /** Returns the first revision of {@code epoch}, unless this one is later. */
  public SiteMembership enterEpoch(long epoch) {
    return new SiteMembership(
        Version.max(revision, new Version(epoch, 0)), committedRevision, sites, failover);
  }

  public SiteMembership markCommitted() {
    return new SiteMembership(revision, revision, sites, failover);
  }

  /** Sets {@code mode} in the next revision, unless that changes nothing. */
  public SiteMembership changeFailoverMode(FailoverState.Mode mode) {
    return mode == failover.mode()
        ? this
        : withFailover(new FailoverState(mode, revision.getNext(), failover.fence()));
  }

  public SiteMembership recordFence(FailoverState.Fence fence) {
    return withFailover(new FailoverState(failover.mode(), failover.changeRevision(), fence));
  }

  private SiteMembership withFailover(FailoverState value) {
    return new SiteMembership(revision.getNext(), committedRevision, sites, value);
  }

  /** Adds or replaces {@code site} in the next revision, unless that changes nothing. */
  public SiteMembership putSite(SiteMember site) {
    return sites.contains(site)
        ? this
        : new SiteMembership(
            revision.getNext(),
            committedRevision,
            Stream.concat(
                    sites.stream().filter(other -> !other.name().equals(site.name())),
                    Stream.of(site))
                .toList(),
            failover);
  }

  /** Like {@link #putSite}; does nothing if {@code name} is unknown. */
  public SiteMembership updateSite(String name, UnaryOperator<SiteMember> change) {
    SiteMember site = findSite(name);
    return site == null ? this : putSite(change.apply(site));
  }

  /**
   * Makes {@code name} a member of its own deployment. Its revision of change stays, so the sites
   * that have removed it still ignore it.
   */
  public SiteMembership retainCandidate(String name) {
    return isMember(name)
        ? this
        : updateSite(name, site -> site.withState(State.MEMBER, site.changeRevision()));
  }

  /** Makes the removed site {@code name} a joining one, until any higher revision arrives. */
  public SiteMembership suspendRemoval(String name) {
    return new SiteMembership(
        revision,
        committedRevision,
        updateSite(name, site -> site.withState(State.JOINING, site.changeRevision())).sites,
        failover);
  }

  /**
   * Gives {@code name} the {@code state}. If that changes the members, none of the others is
   * reconciled any more: one that misses the change may follow a site that is not a member.
   */
  public SiteMembership changeState(String name, State state) {
    if (hasState(name, state)) {
      return this;
    }
    SiteMembership result = this;
    if (isMember(name) || state == State.MEMBER) {
      for (String member : listMembersExcept(name)) {
        result = result.updateSite(member, site -> site.withReconciledEpoch(Epochs.NONE));
      }
    }
    SiteMember site = Objects.requireNonNullElse(findSite(name), SiteMember.createNew(name, state));
    return result.putSite(site.withState(state, result.revision.getNext()));
  }
}
