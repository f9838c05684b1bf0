package io.headwater.simulation.sites;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each script passes on the real classes, and fails in the named checker without one takeover rule.
 */
final class RemovedRuleTest {
  private static final String SELECTION = "replication.takeover.DonorSelection";
  private static final String DIVERGENCE = "replication.state.GroupState$Divergence";

  @Test
  void catchesARepairThatIsVisibleBeforeItsPublication() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.stream.GroupRepairs", "keepsPublishedState", RemovedRuleTest::returnFalse)
        .assertCaught(
            ExactGroups.class,
            PromotionRuleTest.class,
            "promotionTakesNothingFromAnUnfinishedRepair");
  }

  @Test
  void catchesACandidateThatShowsACopyBeforeItsFork() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.stream.GroupRepairs",
            "holdGroups",
            code ->
                code.aload(0)
                    .lload(1)
                    .invokevirtual(
                        ClassDesc.of("io.headwater.replication.stream.GroupRepairs"),
                        "publishGroups",
                        MethodTypeDesc.ofDescriptor("(J)V"))
                    .return_())
        .assertCaught(
            ExactGroups.class,
            PromotionRuleTest.class,
            "candidateShowsNothingThatItHasCopiedBeforeItsFork");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "copiesWhatTheOtherSinkHasShown",
        "keepsShownWritesAndRefusesNoKeyAfterAnEarlierForcedPromotion"
      })
  void catchesAPromotionWithoutCatchUp(String testName) throws ReflectiveOperationException {
    ClassDesc request = ClassDesc.of("io.headwater.replication.takeover.PromotionRequest");
    new MethodReplacingLoader(
            SELECTION,
            "selectDonor",
            code ->
                code.aload(0)
                    .getfield(ClassDesc.of("io.headwater." + SELECTION), "request", request)
                    .invokevirtual(
                        request, "candidateSite", MethodTypeDesc.of(ConstantDescs.CD_String))
                    .areturn())
        .addReplacement(SELECTION, "findContradictedSink", RemovedRuleTest::returnNull)
        .assertCaught(PromotionKeepsShownWrites.class, PromotionRuleTest.class, testName);
  }

  @Test
  void catchesAPromotionWithoutAQuorum() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "cluster.sites.PromotionQuorum", "hasMajority", RemovedRuleTest::returnTrue)
        .addReplacement("cluster.sites.PromotionQuorum", "findRefusal", RemovedRuleTest::returnNull)
        .addReplacement(SELECTION, "findMissingMembers", RemovedRuleTest::returnNull)
        .assertCaught(
            PromotionKeepsShownWrites.class,
            PromotionRuleTest.class,
            "refusesAPromotionWithoutAMajorityAndChangesNothing");
  }

  @Test
  void catchesAMajorityThatLacksTheLastSourceAndItsSink() throws ReflectiveOperationException {
    new MethodReplacingLoader(SELECTION, "findMissingMembers", RemovedRuleTest::returnNull)
        .assertCaught(
            PromotionKeepsShownWrites.class,
            PromotionRuleTest.class,
            "repeatedPromotionStillNeedsForceWithoutTheSinkOfTheLastSource");
  }

  @Test
  void catchesAReportWithoutTheKnownEpochs() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.protocol.History", "mergePeriods", code -> code.aload(0).areturn())
        .assertCaught(
            LossWithinReportedWindow.class,
            PromotionRuleTest.class,
            "reportsAWindowForAnEpochOfWhichOnlyThePromiseIsLeft");
  }

  @Test
  void catchesAForcedEpochThatOutranksAMajority() throws ReflectiveOperationException {
    ClassDesc epochs = ClassDesc.of("io.headwater.record.Epochs");

    new MethodReplacingLoader(
            "record.Epochs",
            "createMinoritySuccessor",
            code ->
                code.loadConstant(9L)
                    .lconst_1()
                    .aload(2)
                    .invokestatic(
                        epochs,
                        "createEpoch",
                        MethodTypeDesc.ofDescriptor("(JJLjava/util/random/RandomGenerator;)J"))
                    .lreturn())
        .assertCaught(
            MajoritySourceWins.class,
            PromotionRuleTest.class,
            "majorityOutranksEarlierForcedPromotions");
  }

  @Test
  void catchesALostWriteThatIsNotListed() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.lostwrites.DivergedKeys", "listKey", CodeBuilder::return_)
        .assertCaught(
            NoSilentLoss.class,
            PromotionRuleTest.class,
            "sinkThatHasPromisedTakesNoChangeOfTheFormerSource");
  }

  @Test
  void catchesASinkThatDoesNotQuarantine() throws ReflectiveOperationException {
    new MethodReplacingLoader(DIVERGENCE, "shownPositionLost", RemovedRuleTest::returnFalse)
        .assertCaught(
            MonotonicSinkReads.class,
            QuarantineRuleTest.class,
            "refusesOnlyTheKeyThatItHasShownUntilADiscard");
  }

  @Test
  void catchesAFormerSourceThatIgnoresWhatItHasShown() throws ReflectiveOperationException {
    new MethodReplacingLoader(DIVERGENCE, "shownPositionLost", RemovedRuleTest::returnFalse)
        .assertCaught(
            MonotonicSinkReads.class,
            QuarantineRuleTest.class,
            "formerSourceRefusesAKeyThatItHasShownAsASink");
  }

  @Test
  void catchesAValueThatAThirdBranchRevives() throws ReflectiveOperationException {
    new MethodReplacingLoader(DIVERGENCE, "shownPositionLost", RemovedRuleTest::returnFalse)
        .assertCaught(
            NoReplacedValueReturns.class,
            QuarantineRuleTest.class,
            "refusesAValueWhoseDeleteItHasShownTwoPromotionsAgo");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sinkThatHasPromisedTakesNoChangeOfTheFormerSource",
        "keepsShownWritesAndRefusesNoKeyAfterAnEarlierForcedPromotion"
      })
  void catchesAQuarantineOfASourcesOwnWrite(String testName) throws ReflectiveOperationException {
    new MethodReplacingLoader(DIVERGENCE, "shownPositionLost", RemovedRuleTest::returnTrue)
        .assertCaught(NoRefusalWithoutForce.class, PromotionRuleTest.class, testName);
  }

  @Test
  void catchesAReadThatIgnoresTheQuarantine() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "partition.read.ReadKeyspace", "isQuarantined", RemovedRuleTest::returnFalse)
        .assertCaught(
            MonotonicSinkReads.class,
            QuarantineRuleTest.class,
            "refusesOnlyTheKeyThatItHasShownUntilADiscard");
  }

  @Test
  void catchesADiscardThatReleasesNoKey() throws ReflectiveOperationException {
    new MethodReplacingLoader("partition.repair.Quarantine", "releaseKey", CodeBuilder::return_)
        .addReplacement("partition.repair.Quarantine", "releaseAllKeys", CodeBuilder::return_)
        .assertCaught(
            Convergence.class,
            QuarantineRuleTest.class,
            "keepsRefusingAKeyThatTheNewSourceHasWritten");
  }

  @Test
  void catchesAnAdmissionWithoutTheOtherMembers() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "cluster.sites.AdmissionRules", "findRegressionCause", RemovedRuleTest::returnNull)
        .assertCaught(
            MonotonicSinkReads.class,
            MembershipRuleTest.class,
            "emptiedSiteServesNothingOfADeposedSource");
  }

  @Test
  void catchesAnAdmissionWithoutReconciliation() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "cluster.sites.AdmissionRules", "isReconciled", RemovedRuleTest::returnTrue)
        .assertCaught(
            MonotonicSinkReads.class,
            MembershipRuleTest.class,
            "siteThatLostItsQuarantineWithItsDisksNeedsAReset");
  }

  @Test
  void catchesALearnerThatAnswers() throws ReflectiveOperationException {
    new MethodReplacingLoader("partition.Replica", "isServing", RemovedRuleTest::returnTrue)
        .assertCaught(
            NoAnswerWithoutData.class,
            MembershipRuleTest.class,
            "emptiedSiteServesNothingOfADeposedSource");
  }

  @Test
  void catchesReusedVersionsWithoutAMarker() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.protocol.History", "appendMarker", code -> code.aload(0).areturn())
        .assertCaught(
            MonotonicSinkReads.class,
            QuarantineRuleTest.class,
            "keepsPromiseThreeAfterASourceOnOlderDisksHasFedTheOtherSink");
  }

  @Test
  void catchesASourceThatIgnoresItsLease() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.state.WriteLease", "permitsWrites", RemovedRuleTest::returnTrue)
        .assertCaught(
            ExclusiveWriters.class,
            AutomaticFailoverTest.class,
            "promotionByAnOperatorWaitsForTheLeaseOfASourceWithASlowClock");
  }

  @Test
  void catchesAVoteThatPassesBeforeItsLastGrantHasEnded() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "cluster.failover.LeaseVoter", "hasLastGrantEnded", RemovedRuleTest::returnTrue)
        .assertCaught(
            ExclusiveWriters.class,
            AutomaticFailoverTest.class,
            "promotionByAnOperatorWaitsForTheLeaseOfASourceWithASlowClock");
  }

  @Test
  void catchesAMemberThatHasNotCaughtUp() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "cluster.sites.CatchUpBarrier", "hasCaughtUp", RemovedRuleTest::returnTrue)
        .assertCaught(
            SynchronousWritesSurvive.class,
            MemberCatchUpTest.class,
            "readdedSinkIsNoMemberBeforeItHasTheConfirmedWrites");
  }

  @Test
  void catchesALeaseFromALearner() throws ReflectiveOperationException {
    new MethodReplacingLoader("cluster.failover.LeaseVoter", "hasVote", RemovedRuleTest::returnTrue)
        .assertCaught(
            ExclusiveWriters.class,
            MemberCatchUpTest.class,
            "emptiedSinkGrantsNoLeaseToARemovedSource");
  }

  @Test
  void catchesAnAdmissionBelowTheServedEpoch() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "cluster.sites.AdmissionRules", "isUnknownEpoch", RemovedRuleTest::returnFalse)
        .assertCaught(
            MonotonicSinkReads.class,
            MemberCatchUpTest.class,
            "removedSourceDoesNotAdmitAnEmptiedSinkThatHasServedALaterEpoch");
  }

  @Test
  void catchesAReadOfAnUnconfirmedFork() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.synchronous.PendingWrites", "recordFork", CodeBuilder::return_)
        .assertCaught(
            SynchronousWritesSurvive.class,
            SynchronousKeysTest.class,
            "newSourceShowsAKeyOnlyOnceASinkHasItsFork");
  }

  @Test
  void catchesAFormerSourceThatContinuesDroppedWrites() throws ReflectiveOperationException {
    new MethodReplacingLoader(SELECTION, "findDroppedWrites", RemovedRuleTest::returnNull)
        .assertCaught(
            SynchronousWritesSurvive.class,
            SynchronousKeysTest.class,
            "formerSourceOfTwoSitesNeedsForceToContinueAWriteThatItsSuccessorHasDropped");
  }

  @Test
  void catchesABackupThatIgnoresTheLease() throws ReflectiveOperationException {
    new MethodReplacingLoader(
            "replication.backup.BackupSnapshot", "hasLease", RemovedRuleTest::returnTrue)
        .assertCaught(
            Backups.class,
            AutomaticFailoverTest.class,
            "backupOfAReplacedSourceIsCompleteOnlyThroughItsLastContact");
  }

  private static void returnFalse(CodeBuilder code) {
    code.iconst_0().ireturn();
  }

  private static void returnTrue(CodeBuilder code) {
    code.iconst_1().ireturn();
  }

  private static void returnNull(CodeBuilder code) {
    code.aconst_null().areturn();
  }
}
