package io.headwater.cluster.sites;

import static io.headwater.cluster.model.TestDocuments.FIRST_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.Candidacy.Kind;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.SiteMember.State;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.TestDocuments;
import io.headwater.record.Epochs;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class PromiseRulesTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final PartitionSummary STREAMING_FROM_A =
      new PartitionSummary(
          FIRST_EPOCH, FIRST_EPOCH, FIRST_EPOCH, Epochs.NONE, false, false, false, false, "a");

  private final RandomGenerator random = new SplittableRandom(1);
  private final long secondEpoch = Epochs.createSuccessor(FIRST_EPOCH, random);
  private final long minorityEpoch = Epochs.createMinoritySuccessor(FIRST_EPOCH, random);

  private final SiteMetadata siteA = TestDocuments.createSource(MEMBERS, 1);
  private final SiteMetadata siteB = createSink("b");
  private final SiteMetadata siteC = createSink("c");

  @Test
  void emptySiteTakesTheEpochAndRootOfItsSourceAsLearner() {
    SiteMetadata merged = mergeReport("b", TestDocuments.createEmpty("b", MEMBERS, 1), "a", siteA);

    assertThat(merged.epoch()).isEqualTo(FIRST_EPOCH);
    assertThat(merged.epochs().rootEpoch()).isEqualTo(FIRST_EPOCH);
    assertThat(merged.membership()).isEqualTo(siteA.membership());
    assertThat(merged.voterState().voter()).isFalse();
  }

  @Test
  void emptiedSourceDoesNotPromiseItsFormerEpoch() {
    SiteMetadata emptied = TestDocuments.createEmpty("a", MEMBERS, 1);

    assertThat(mergeReport("a", emptied, "b", siteB).epoch()).isEqualTo(Epochs.NONE);
  }

  @Test
  void sourceIsFencedThroughAThirdSite() {
    SiteMetadata following = mergeReport("c", siteC, "b", promoteSite("b", siteB, secondEpoch));

    SiteMetadata fenced = mergeReport("a", siteA, "c", following);

    assertThat(fenced.epoch()).isEqualTo(secondEpoch);
    assertThat(fenced.sourceSite()).isEqualTo("b");
    assertThat(fenced.toDirective().sourceSinceEpoch()).isEqualTo(Epochs.NONE);
  }

  @Test
  void epochOfARemovedSiteDeposesNoSource() {
    SiteMetadata source = siteA.withMembership(siteA.membership().changeState("c", State.REMOVED));
    SiteMetadata drill = promoteSite("c", siteC, minorityEpoch);
    SiteMetadata uninformedSink = mergeReport("b", siteB, "c", drill);
    SiteMetadata readding =
        source.withMembership(source.membership().changeState("c", State.JOINING));

    assertThat(uninformedSink.epoch()).isEqualTo(minorityEpoch);
    assertThat(mergeReport("a", source, "b", uninformedSink)).isEqualTo(source);
    assertThat(mergeReport("a", readding, "c", drill)).isEqualTo(readding);
    assertThat(new PromiseRules("a").observeEpoch(readding, minorityEpoch, "c"))
        .isEqualTo(readding);
  }

  @Test
  void siteThatMissedAnAdditionFollowsTheAddedSite() {
    SiteMetadata removal = siteA.withMembership(siteA.membership().changeState("c", State.REMOVED));
    SiteMetadata outdated = mergeReport("b", siteB, "a", removal);
    SiteMetadata addition =
        removal.withMembership(removal.membership().changeState("c", State.MEMBER));
    SiteMetadata promoted = promoteSite("c", mergeReport("c", siteC, "a", addition), secondEpoch);
    SiteMetadata formerSource = mergeReport("a", addition, "c", promoted);

    SiteMetadata merged = mergeReport("b", outdated, "a", formerSource);

    assertThat(merged.epoch()).isEqualTo(secondEpoch);
    assertThat(merged.membership().listMembers()).isEqualTo(MEMBERS);
  }

  @Test
  void epochOfAnotherDeploymentIsIgnored() {
    SiteMetadata recreated =
        TestDocuments.createEmpty("a", MEMBERS, 1)
            .createDeployment(EpochRecord.create(FIRST_EPOCH + 1, "a", 1, /* forced= */ false));

    assertThat(mergeReport("b", siteB, "a", recreated)).isEqualTo(siteB);
  }

  @Test
  void streamingSinkRefusesOnlyUnforcedPromises() {
    assertThat(findRefusal("c", siteC, createRequest(Kind.FAILOVER, 0), STREAMING_FROM_A))
        .isEqualTo("it still receives the stream of a");
    assertThat(findRefusal("c", siteC, createRequest(Kind.FORCED, 0), STREAMING_FROM_A)).isNull();
    assertThat(findRefusal("c", siteC, createRequest(Kind.FAILOVER, 0), PartitionSummary.UNKNOWN))
        .isNull();
  }

  @Test
  void sourcePromisesAHandoverOnlyDuringItsDrain() {
    SiteMetadata draining = siteA.withDrain(new SiteMetadata.Drain(5, "b", 0, 1000));
    var rules = new PromiseRules("a");

    SiteMetadata promised =
        rules.answerCandidate(draining, createRequest(Kind.HANDOVER, 5), PartitionSummary.UNKNOWN);

    assertThat(promised.epoch()).isEqualTo(secondEpoch);
    assertThat(
            findRefusal("a", promised, createRequest(Kind.HANDOVER, 5), PartitionSummary.UNKNOWN))
        .isNull();
    assertThat(
            rules.answerCandidate(
                draining, createRequest(Kind.HANDOVER, 4), PartitionSummary.UNKNOWN))
        .isEqualTo(draining);
    assertThat(
            rules.answerCandidate(siteA, createRequest(Kind.HANDOVER, 5), PartitionSummary.UNKNOWN))
        .isEqualTo(siteA);
  }

  @Test
  void delayedRequestIsRefusedAfterAnotherPromotion() {
    SiteMetadata promoted = promoteSite("c", siteC, minorityEpoch);

    assertThat(findRefusal("c", promoted, createRequest(Kind.FORCED, 0), PartitionSummary.UNKNOWN))
        .startsWith("it has promised the epoch 2.01");
  }

  @Test
  void withdrawnEpochFencesNoFurtherSiteAndLetsTheSourceResume() {
    SiteMetadata candidate = storeCandidacy(Kind.FAILOVER, 0);
    SiteMetadata voter =
        new PromiseRules("c")
            .answerCandidate(siteC, createRequest(Kind.FAILOVER, 0), PartitionSummary.UNKNOWN);
    SiteMetadata fencedSource = mergeReport("a", siteA, "c", voter);
    SiteMetadata withdrawn = candidate.endCandidacy(secondEpoch, "refused");

    SiteMetadata informedSource =
        mergeReport("a", mergeReport("a", siteA, "b", withdrawn), "c", voter);

    assertThat(informedSource.epochs().isSource()).isTrue();
    assertThat(fencedSource.epochs().shouldResumeSource("a")).isFalse();
    assertThat(mergeReport("a", fencedSource, "b", withdrawn).epochs().shouldResumeSource("a"))
        .isTrue();
    assertThat(mergeReport("c", voter, "b", withdrawn).epochs().shouldResumeSource("c")).isFalse();
  }

  @Test
  void forkingCandidacyIsNeverWithdrawn() {
    SiteMetadata candidate = storeCandidacy(Kind.FAILOVER, 0);
    Candidacy candidacy = candidate.epochs().candidacy();
    SiteMetadata promised = candidate.promiseEpoch(candidacy.record());
    SiteMetadata forking =
        promised.withEpochs(promised.epochs().withCandidacy(candidacy.markForking()));
    SiteMetadata rival = promoteSite("c", siteC, Epochs.createSuccessor(secondEpoch, random));

    assertThat(mergeReport("b", promised, "c", rival).epochs().isWithdrawn(secondEpoch)).isTrue();
    assertThat(mergeReport("b", forking, "c", rival).epochs().isWithdrawn(secondEpoch)).isFalse();
  }

  @Test
  void resetMakesAForeignSiteALearnerOnce() {
    SiteMetadata foreign = siteB.withEpochs(siteB.epochs().withRootEpoch(FIRST_EPOCH + 1));
    SiteReport raised =
        createReport("a", siteA.raiseEpoch(EpochRecord.create(secondEpoch, "a", 1, false)));
    var rules = new PromiseRules("b");

    SiteMetadata learner = rules.acceptReset(foreign, raised, 9);
    SiteMetadata admitted = learner.withVoterState(learner.voterState().markVoter());

    assertThat(learner.epoch()).isEqualTo(secondEpoch);
    assertThat(learner.epochs().rootEpoch()).isEqualTo(FIRST_EPOCH);
    assertThat(learner.voterState().voter()).isFalse();
    assertThat(rules.acceptReset(admitted, raised, 9)).isEqualTo(admitted);
    assertThat(rules.acceptReset(admitted, raised, 8)).isEqualTo(admitted);
  }

  private SiteMetadata createSink(String site) {
    SiteMetadata learner =
        mergeReport(site, TestDocuments.createEmpty(site, MEMBERS, 1), "a", siteA);
    return learner.withVoterState(learner.voterState().markVoter());
  }

  private SiteMetadata storeCandidacy(Kind kind, long drainId) {
    var record = EpochRecord.create(secondEpoch, "b", 1, kind.isForced());
    return siteB.withEpochs(
        siteB
            .epochs()
            .withCandidacy(
                new Candidacy(record, kind, FIRST_EPOCH, drainId, List.of("a", "c"), false)));
  }

  private SiteReport createRequest(Kind kind, long drainId) {
    return createReport("b", storeCandidacy(kind, drainId));
  }

  private static SiteMetadata promoteSite(String site, SiteMetadata document, long epoch) {
    return document
        .promiseEpoch(EpochRecord.create(epoch, site, 1, !Epochs.hasMajorityLevel(epoch)))
        .beginFork()
        .becomeSource();
  }

  private static String findRefusal(
      String site, SiteMetadata document, SiteReport request, PartitionSummary partitions) {
    return new PromiseRules(site).findRefusal(document, request, partitions);
  }

  private static SiteMetadata mergeReport(
      String site, SiteMetadata document, String sender, SiteMetadata senderDocument) {
    return new PromiseRules(site).mergeReport(document, createReport(sender, senderDocument));
  }

  private static SiteReport createReport(String site, SiteMetadata document) {
    return SiteReport.create(site, document, PartitionSummary.UNKNOWN);
  }
}
