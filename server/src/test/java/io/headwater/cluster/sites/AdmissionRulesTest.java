package io.headwater.cluster.sites;

import static io.headwater.cluster.model.TestDocuments.FIRST_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.SinkSettings.Approval;
import io.headwater.cluster.model.SiteMember.State;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.TestDocuments;
import io.headwater.cluster.model.VoterState;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.model.WaitCause.Command;
import io.headwater.record.Epochs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The source "a" decides on the learner "c"; "b" is the other member. */
final class AdmissionRulesTest {
  private static final long FORMER_INCARNATION = 5;
  private static final long NEW_INCARNATION = 6;

  private final SiteMetadata created = TestDocuments.createSource(List.of("a", "b", "c"), 1);
  private final SiteMetadata settled = admitSite(admitSite(created, "b"), "c");

  @Test
  void firstSinkOfADeploymentNeedsNoOtherSite() {
    AdmissionRules rules = createRules(created, Map.of());

    assertThat(rules.listRequiredReports()).isEmpty();
    assertThat(rules.findRefusal()).isNull();
  }

  @Test
  void admissionIsRepeatedWithoutReportsIfItsReplyWasLost() {
    SiteMetadata recorded =
        createRules(settled, Map.of("b", createVoter(settled))).recordProgress();

    assertThat(createRules(settled, Map.of()).findRefusal().cause()).contains("until b confirms");
    assertThat(createRules(recorded, Map.of()).findRefusal()).isNull();
  }

  @Test
  void unknownServedEpochNeedsAResetUnlessTheAdmissionWasRecordedBeforeARaise() {
    SiteMetadata recorded =
        createRules(settled, Map.of("b", createVoter(settled))).recordProgress();
    var raise = EpochRecord.create(Epochs.getHighestEpoch(2), "a", 1, /* forced= */ false);

    assertThat(findRefusalAfterUnknownEpoch(settled.raiseEpoch(raise)).requiredCommand())
        .isEqualTo(Command.SINK_RESET);
    assertThat(findRefusalAfterUnknownEpoch(recorded.raiseEpoch(raise))).isNull();
  }

  @Test
  void memberWithAnotherPromiseConfirmsNothing() {
    SiteMetadata later =
        settled.promiseEpoch(EpochRecord.create(Epochs.getHighestEpoch(2), "b", 1, false));

    assertThat(createRules(settled, Map.of("b", createVoter(later))).findRefusal().cause())
        .contains("until b confirms");
  }

  @Test
  void onlyAForcedEpochSinceTheReconciliationNeedsAReset() {
    long epoch = Epochs.getHighestEpoch(2);
    SiteMetadata unforced =
        settled.raiseEpoch(EpochRecord.create(epoch, "a", 1, /* forced= */ false));
    SiteMetadata forced = settled.raiseEpoch(EpochRecord.create(epoch, "a", 1, /* forced= */ true));
    SiteMetadata approved =
        forced.updateSinkSettings("c", sink -> sink.withApproval(Approval.RESET));

    assertThat(createRules(unforced, Map.of("b", createVoter(unforced))).findRefusal()).isNull();
    assertThat(
            createRules(forced, Map.of("b", createVoter(forced))).findRefusal().requiredCommand())
        .isEqualTo(Command.SINK_RESET);
    assertThat(createRules(approved, Map.of("b", createVoter(forced))).findRefusal()).isNull();
  }

  @Test
  void sourceShowsTheCommandThatALearnerPartitionOfAJoiningSiteNeeds() {
    SiteMetadata joining =
        settled.withMembership(settled.membership().changeState("c", State.JOINING));
    var cause = new WaitCause("c is a learner", Command.SINK_RESET);
    long epoch = joining.epoch();
    var partitions =
        new PartitionSummary(
            epoch, epoch, epoch, Epochs.NONE, /* hasLearner= */ true, false, false, false, null);
    var report =
        new SiteReport(
            "c",
            FORMER_INCARNATION,
            joining.clusterVersion(),
            joining.epochs(),
            joining.membership(),
            VoterState.create(/* voter= */ true).withWaitCause(cause),
            List.of(),
            partitions);

    assertThat(SourceRules.findWaitCause(joining, report)).isEqualTo(cause);
  }

  @Test
  void pendingRemovalNeedsAForcedReset() {
    SiteMetadata removing =
        settled.withMembership(settled.membership().changeState("b", State.REMOVED));

    assertThat(createRules(removing, Map.of()).findRefusal().requiredCommand())
        .isEqualTo(Command.SINK_RESET_FORCE);
  }

  @Test
  void joiningSiteIsAdmittedOnceAMajorityOfTheOthersHasStoredItsMembership() {
    SiteMetadata withSink = admitSite(created, "b");
    SiteMembership joining = withSink.membership().changeState("c", State.JOINING).markCommitted();
    SiteMetadata invited = withSink.withMembership(joining);
    SiteMetadata added = createRules(invited, Map.of("b", createVoter(invited))).recordProgress();

    assertThat(added.membership().isMember("c")).isTrue();
    assertThat(createRules(added, Map.of("b", createVoter(invited))).findRefusal().cause())
        .contains("has stored its addition");
    assertThat(createRules(added, Map.of("b", createVoter(added))).findRefusal()).isNull();
  }

  private static SiteMetadata admitSite(SiteMetadata source, String name) {
    return source.withMembership(
        source
            .membership()
            .updateSite(
                name,
                site -> site.withIncarnation(FORMER_INCARNATION).withReconciledEpoch(FIRST_EPOCH)));
  }

  private static AdmissionRules createRules(SiteMetadata source, Map<String, SiteReport> reports) {
    return new AdmissionRules(
        source,
        createReport("c", NEW_INCARNATION, /* voter= */ false, source),
        0,
        List.of(),
        /* caughtUp= */ true,
        reports);
  }

  private static WaitCause findRefusalAfterUnknownEpoch(SiteMetadata source) {
    return new AdmissionRules(
            source,
            createReport("c", NEW_INCARNATION, /* voter= */ false, source),
            0,
            List.of(Epochs.getHighestEpoch(5)),
            /* caughtUp= */ true,
            Map.of("b", createVoter(source)))
        .findRefusal();
  }

  private static SiteReport createVoter(SiteMetadata source) {
    return createReport("b", FORMER_INCARNATION, /* voter= */ true, source);
  }

  /** Returns the report of a site that has the epochs and members of {@code source}. */
  private static SiteReport createReport(
      String site, long incarnation, boolean voter, SiteMetadata source) {
    return new SiteReport(
        site,
        incarnation,
        source.clusterVersion(),
        source.epochs(),
        source.membership(),
        VoterState.create(voter),
        List.of(),
        PartitionSummary.UNKNOWN);
  }
}
