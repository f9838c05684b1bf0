package io.headwater.cluster.sites;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.Candidacy.Kind;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.EpochState;
import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.record.Epochs;
import io.headwater.replication.takeover.DonorSelection;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the answers of some sites let {@code candidate} fork. The probe and the promise
 * use the same rules, so that a promotion that would be refused fences no site.
 */
public final class PromotionQuorum {
  /**
   * Why the candidate cannot fork.
   *
   * @param lacksSites whether further answers can end the refusal
   */
  public record Refusal(String message, boolean lacksSites) {}

  private final String candidate;
  private final SiteAnswer own;
  private final SiteMembership membership;
  private final List<Integer> partitions;
  private final Map<String, String> handshakeRefusals;

  /** The answers of the candidate and of the other members. */
  private final SortedMap<String, SiteAnswer> answers = new TreeMap<>();

  /** The sites that have answered, but for which the candidate is not a member. */
  private final Set<String> refusingSites = new TreeSet<>();

  /**
   * @param allAnswers by site, with that of {@code candidate}
   * @param partitions those that have to fork
   */
  public PromotionQuorum(
      String candidate, Map<String, SiteAnswer> allAnswers, List<Integer> partitions) {
    this(candidate, allAnswers, partitions, Map.of());
  }

  /**
   * {@code handshakeRefusals} has, by site, why it refuses connections. It affects only messages.
   */
  public PromotionQuorum(
      String candidate,
      Map<String, SiteAnswer> allAnswers,
      List<Integer> partitions,
      Map<String, String> handshakeRefusals) {
    this.handshakeRefusals = handshakeRefusals;
    this.candidate = candidate;
    this.partitions = partitions;
    own = Objects.requireNonNull(allAnswers.get(candidate));

    EpochState ownEpochs = own.report().epochs().withRootEpoch(getRootEpoch());
    List<SiteAnswer> related =
        allAnswers.values().stream()
            .filter(
                answer ->
                    answer.report().site().equals(candidate)
                        || !answer.report().epochs().isForeignTo(ownEpochs))
            .toList();
    // A learner may have followed a removed site.
    membership =
        related.stream()
            .map(SiteAnswer::report)
            .filter(SiteReport::isVoter)
            .map(SiteReport::membership)
            .reduce(
                own.report().membership(),
                (first, second) -> second.revision().isAfter(first.revision()) ? second : first);
    for (SiteAnswer answer : related) {
      SiteReport report = answer.report();
      if (report.site().equals(candidate)) {
        answers.put(candidate, answer);
      } else if (!report.membership().acceptsSite(candidate, membership)) {
        refusingSites.add(report.site());
      } else if (membership.isMember(report.site())) {
        answers.put(report.site(), answer);
      }
    }
  }

  /** Returns the newest members that the candidate or a voter knows. */
  public SiteMembership getMembership() {
    return membership;
  }

  /** Returns the deployment of the candidate's data. */
  public long getRootEpoch() {
    long stored = own.report().partitions().rootEpoch();
    return stored != Epochs.NONE ? stored : own.report().epochs().rootEpoch();
  }

  public long getIncarnation() {
    return own.report().incarnation();
  }

  public List<SiteReport> listReports() {
    return answers.values().stream().map(SiteAnswer::report).toList();
  }

  /** Returns the other members that have answered. */
  public List<String> listAnsweringSites() {
    return answers.keySet().stream().filter(site -> !site.equals(candidate)).toList();
  }

  /** Returns the sites that may have been promoted in an epoch that no answer knows. */
  public List<SiteMember> listUnansweredSites() {
    Stream<SiteMember> removedSites =
        membership.sites().stream()
            .filter(
                site -> site.state() != SiteMember.State.MEMBER && !site.name().equals(candidate))
            .filter(site -> site.unfencedSinceMillis() != null);
    return Stream.concat(listUnansweredMembers().stream(), removedSites).toList();
  }

  /** Returns the members that have not answered, or have lost their disks and what those knew. */
  private List<SiteMember> listUnansweredMembers() {
    return membership.sites().stream()
        .filter(site -> site.state() == SiteMember.State.MEMBER && !site.name().equals(candidate))
        .filter(
            site -> {
              SiteAnswer answer = answers.get(site.name());
              return answer == null || site.isReplacedBy(answer.report().incarnation());
            })
        .toList();
  }

  /**
   * Returns {@code forkMembership} with what this fork changes about the sites:
   *
   * <ul>
   *   <li>A majority that has accepted the candidate undoes a removal that it has heard of since.
   *   <li>A site outside the members was not asked what it has served, so it is not reconciled.
   *       After a {@code forced} fork no site is: it can have been in an epoch above this one.
   *   <li>If the epoch is {@code forced}, a site that looks new may have served reads, of which
   *       only a missing or emptied site knew. The exception is a restore in which all sites answer
   *       and are empty: that equals a new deployment.
   * </ul>
   */
  SiteMembership recordVoters(SiteMembership forkMembership, boolean forced) {
    SiteMembership result =
        membership.isMember(candidate) && hasMajority()
            ? forkMembership.changeState(candidate, SiteMember.State.MEMBER)
            : forkMembership;
    boolean allEmpty =
        listUnansweredMembers().isEmpty()
            && listReports().stream()
                .allMatch(report -> report.membership().revision().epoch() == Epochs.NONE);
    for (SiteMember site : result.sites()) {
      SiteMember updated =
          site.state() == SiteMember.State.MEMBER && !forced
              ? site
              : site.withReconciledEpoch(Epochs.NONE);
      if (site.incarnation() == SiteMember.NO_INCARNATION && !site.name().equals(candidate)) {
        SiteAnswer answer = answers.get(site.name());
        if (answer != null && answer.report().isVoter()) {
          updated = updated.withIncarnation(answer.report().incarnation());
        } else if (forced && (answer == null || !allEmpty)) {
          updated = updated.withIncarnation(SiteMember.UNKNOWN_INCARNATION);
        }
      }
      result = result.putSite(updated);
    }
    return result;
  }

  /** Returns the epochs that the answers know and that none has withdrawn, in ascending order. */
  public List<EpochRecord> listActiveEpochs() {
    EpochState merged = own.report().epochs();
    for (SiteReport report : listReports()) {
      EpochState reported = report.epochs();
      merged =
          reported.promise() > merged.promise()
              ? reported.mergeRecords(merged.knownEpochs())
              : merged.mergeRecords(reported.knownEpochs());
    }
    return merged.listActiveEpochs();
  }

  /** Returns the epoch that a new one must exceed. A backup's epoch may be a legacy one. */
  public long getSuccessorFloor() {
    long promised =
        listReports().stream()
            .mapToLong(report -> report.epochs().getSuccessorFloor())
            .reduce(Epochs.NONE, Math::max);
    for (SiteReport report : listReports()) {
      // A candidate refuses every lower epoch.
      Candidacy rival = report.epochs().candidacy();
      if (rival != null && !report.site().equals(candidate)) {
        promised = Math.max(promised, rival.getEpoch());
      }
    }
    long stored =
        answers.values().stream()
            .flatMap(answer -> answer.partitions().values().stream())
            .mapToLong(answer -> Math.max(answer.promise(), answer.history().getLastEpoch()))
            .reduce(Epochs.NONE, Math::max);
    return stored > promised ? Epochs.getHighestEpoch(Epochs.getNumber(stored)) : promised;
  }

  /** Returns whether a majority of the members has answered as voters, in every partition. */
  public boolean hasMajority() {
    return partitions.stream().allMatch(partition -> membership.isMajority(listVoters(partition)));
  }

  /** Returns the members that have not answered for every partition, and may still do so. */
  public List<String> listIncompleteSites() {
    return membership.listMembers().stream()
        .filter(site -> !refusingSites.contains(site) && !isComplete(site))
        .toList();
  }

  /**
   * Returns the members, other than the candidate and the last source, that have not answered for
   * every partition. A forced promotion loses what only they have served.
   */
  public List<String> listMissingSinks(long epoch) {
    String source =
        listActiveEpochs().stream()
            .filter(record -> record.epoch() < epoch)
            .reduce((_, later) -> later)
            .map(EpochRecord::sourceSite)
            .orElse("");
    return listIncompleteSites().stream()
        .filter(site -> !site.equals(source) && !site.equals(candidate))
        .toList();
  }

  /**
   * Returns the sites, the candidate included, of which every partition has promised {@code epoch}.
   */
  FailoverState.Fence computeFence(long epoch) {
    return new FailoverState.Fence(
        epoch,
        answers.entrySet().stream()
            .filter(
                entry ->
                    isComplete(entry.getKey())
                        && entry.getValue().partitions().values().stream()
                            .allMatch(answer -> answer.promise() >= epoch))
            .map(Map.Entry::getKey)
            .toList());
  }

  private boolean isComplete(String site) {
    SiteAnswer answer = answers.get(site);
    return answer != null && answer.partitions().keySet().containsAll(partitions);
  }

  /** Describes a source that works, according to an answer, or returns null. */
  public @Nullable String findActiveSource() {
    for (SiteReport report : listReports()) {
      String cause = PromiseRules.findActiveSource(report.partitions(), candidate);
      if (cause != null && !report.site().equals(candidate) && isInLastEpoch(report)) {
        return "%s refuses the promotion, because %s".formatted(report.site(), cause);
      }
    }
    return null;
  }

  /**
   * Returns null if every partition can fork {@code epoch}.
   *
   * @param requiredSites the sites that must answer even for an epoch without a majority
   */
  public @Nullable Refusal findRefusal(long epoch, Kind kind, List<String> requiredSites) {
    if (!kind.isForced() && !membership.isMember(candidate)) {
      return new Refusal(
          "%s is not a member of the deployment. Promote a member, or add --force to make it the source of a separate one"
              .formatted(candidate),
          /* lacksSites= */ false);
    }
    String uninformedSite = kind == Kind.RESTORE || !hasMajority() ? null : findUninformedSite();
    if (uninformedSite != null) {
      return new Refusal(
          "%s does not answer, and may not know that %s was added, so it can still be promoted alone. Bring it back and repeat the command, or run `sink remove %1$s --force` at the source"
              .formatted(uninformedSite, candidate),
          /* lacksSites= */ true);
    }
    PromotionRequest request = createRequest(epoch, kind);
    for (int partition : partitions) {
      Refusal refusal = findRefusal(partition, request, kind, requiredSites);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  /** A restore has waited for every site that the operator has not excluded. */
  public PromotionRequest createRequest(long epoch, Kind kind) {
    return new PromotionRequest(
        epoch,
        candidate,
        Stream.concat(Stream.of(candidate), membership.listMembersExcept(candidate).stream())
            .toList(),
        listActiveEpochs().stream()
            .filter(record -> record.epoch() < epoch)
            .map(EpochRecord::toKnownEpoch)
            .toList(),
        /* forced= */ kind.isForced() || kind == Kind.RESTORE,
        /* usesLearners= */ !Epochs.hasMajorityLevel(epoch),
        /* ignoresDonors= */ kind == Kind.FORCED_WITHOUT_DONORS);
  }

  /** Returns the answers for {@code partition} by site. */
  public SortedMap<String, PartitionAnswer> getAnswers(int partition) {
    SortedMap<String, PartitionAnswer> result = new TreeMap<>();
    answers.forEach(
        (site, answer) -> {
          PartitionAnswer partitionAnswer = answer.partitions().get(partition);
          if (partitionAnswer != null) {
            result.put(site, partitionAnswer);
          }
        });
    return result;
  }

  private @Nullable Refusal findRefusal(
      int partition, PromotionRequest request, Kind kind, List<String> requiredSites) {
    SortedMap<String, PartitionAnswer> partitionAnswers = getAnswers(partition);
    PartitionAnswer ownAnswer = partitionAnswers.get(candidate);
    if (ownAnswer == null) {
      return new Refusal(describeMissingPartition(partition, candidate), /* lacksSites= */ true);
    }
    DonorSelection.Refusal selection =
        DonorSelection.selectDonors(request, partitionAnswers) instanceof DonorSelection.Refusal r
            ? r
            : null;
    if (selection != null && !selection.needsForce()) {
      return new Refusal(describeSelection(partition, selection), /* lacksSites= */ false);
    }
    if (ownAnswer.learner() && !kind.isForced() && kind != Kind.RESTORE) {
      return new Refusal(
          "partition %d of %s is a learner: it has not been admitted since it was emptied, reset or seeded. Promote another site, or add --force to accept that it may lack values that it has served before"
              .formatted(partition, candidate),
          /* lacksSites= */ false);
    }

    boolean lacksMajority =
        !membership.isMajority(listVoters(partition))
            && (Epochs.hasMajorityLevel(request.epoch()) || needsMajority(kind));
    boolean lacksRequiredSite =
        !kind.isForced()
            && requiredSites.stream()
                .anyMatch(site -> membership.isMember(site) && !partitionAnswers.containsKey(site));
    if (lacksMajority
        || lacksRequiredSite
        || (selection != null && selection.cause() == DonorSelection.Cause.MEMBERS_MISSING)) {
      return new Refusal(describeMissingSites(partition, kind), /* lacksSites= */ true);
    }
    return selection == null
        ? null
        : new Refusal(describeSelection(partition, selection), /* lacksSites= */ false);
  }

  /**
   * Returns a silent member that may not know that the candidate has become the third one, or null.
   * The site that has added the candidate knows.
   */
  private @Nullable String findUninformedSite() {
    SiteMember member = membership.findSite(candidate);
    if (member == null
        || !membership.isMember(candidate)
        || membership.isConfirmedMember(candidate)
        || membership.listMembers().size() != 3) {
      return null;
    }
    EpochRecord addition = own.report().epochs().findRecord(member.changeRevision().epoch());
    return membership.listMembers().stream()
        .filter(site -> !answers.containsKey(site))
        .filter(site -> addition == null || !addition.sourceSite().equals(site))
        .findFirst()
        .orElse(null);
  }

  /** With two sites, no other sink can have served more than the candidate. */
  private boolean needsMajority(Kind kind) {
    return switch (kind) {
      case HANDOVER, AUTOMATIC, RAISE -> true;
      case FAILOVER, REPLACEMENT -> membership.listMembers().size() > 2;
      case RESTORE, FORCED, FORCED_WITHOUT_DONORS -> false;
    };
  }

  private List<String> listVoters(int partition) {
    return getAnswers(partition).entrySet().stream()
        .filter(entry -> !entry.getValue().learner())
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isInLastEpoch(SiteReport report) {
    return listActiveEpochs().stream().allMatch(record -> record.epoch() <= report.getPromise());
  }

  private String describeSelection(int partition, DonorSelection.Refusal refusal) {
    String alternative =
        refusal.alternativeSite() == null
            ? ""
            : "promote %s instead, or ".formatted(refusal.alternativeSite());
    String remedy =
        switch (refusal.cause()) {
          case NO_DATA -> "promote a site that has completed a fullsync, or restore a backup";
          case QUARANTINED_KEYS ->
              "run `lost-writes apply` or `lost-writes discard` at %s first, with --partial if it has no source"
                  .formatted(candidate);
          case SHOWN_DATA_LOST ->
              "run `promote --force --above-epoch N` at %s, which ignores the other sites' data"
                  .formatted(candidate);
          case UNCONFIRMED_WRITES ->
              "bring that site back, or run `promote --force` at %s, after which they take effect"
                  .formatted(candidate);
          case MEMBERS_MISSING, SINK_CONTRADICTED ->
              "run `promote --force` at %s, after which those values become lost writes"
                  .formatted(candidate);
        };
    return "in partition %d, %s; %s%s".formatted(partition, refusal.message(), alternative, remedy);
  }

  private static String describeMissingPartition(int partition, String site) {
    return "partition %d of %s has no leader or is stalled (see `status` there)"
        .formatted(partition, site);
  }

  private String describeMissingSites(int partition, Kind kind) {
    var descriptions = new TreeSet<String>();
    for (String site : membership.listMembersExcept(candidate)) {
      PartitionAnswer answer = getAnswers(partition).get(site);
      if (refusingSites.contains(site)) {
        descriptions.add("%s has removed %s".formatted(site, candidate));
      } else if (!answers.containsKey(site)) {
        String refusal = handshakeRefusals.get(site);
        descriptions.add(
            refusal == null
                ? site + " does not answer"
                : "%s refuses the connections of %s (%s)".formatted(site, candidate, refusal));
      } else if (answer == null) {
        descriptions.add(describeMissingPartition(partition, site));
      } else if (answer.learner() && kind != Kind.RESTORE) {
        descriptions.add(site + " is a learner, so it does not count");
      }
    }
    return "too few of the %d sites take part: %s. A missing sink may have served newer values than %s holds. Bring it back and repeat the command, or run `promote --force` at %3$s: those writes then become lost writes, and that sink answers DIVERGED for their keys until `lost-writes apply` or `discard`"
        .formatted(membership.listMembers().size(), String.join(", and ", descriptions), candidate);
  }
}
