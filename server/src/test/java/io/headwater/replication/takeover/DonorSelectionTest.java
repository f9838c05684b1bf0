package io.headwater.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Json;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.HistoryPosition;
import io.headwater.replication.protocol.RandomHistory;
import io.headwater.replication.protocol.RandomHistory.Snapshot;
import io.headwater.replication.protocol.SlotGroupMap;
import io.headwater.replication.protocol.SourcePeriod;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.SinkProgress;
import io.headwater.replication.state.SiteDirective.KnownEpoch;
import io.headwater.replication.takeover.DonorSelection.Cause;
import io.headwater.replication.takeover.DonorSelection.Choice;
import io.headwater.replication.takeover.DonorSelection.Refusal;
import io.headwater.replication.takeover.PartitionAnswer.Group;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DonorSelectionTest {
  private static final int SEED_COUNT = 1000;
  private static final List<String> THREE_SITES = List.of("a", "b", "c");
  private static final List<String> FIVE_SITES = List.of("a", "b", "c", "d", "e");
  private static final long EPOCH = 99;

  /** Site a is the source of epoch 1. */
  private final History root = appendEpoch(History.EMPTY, 1, "a", HistoryPosition.ZERO);

  @Test
  void choiceHasTheHighestEpochAndKeepsWhatTheCandidateHasShown() {
    Set<Cause> causes = EnumSet.noneOf(Cause.class);
    int copyingCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      var model = new RandomHistory(random);
      Map<String, SlotGroupMap<Snapshot>> states = new TreeMap<>();
      Map<String, PartitionAnswer> answers = new TreeMap<>();
      for (String site : THREE_SITES) {
        SlotGroupMap<Snapshot> state = model.selectSnapshots();
        states.put(site, state);
        answers.put(
            site,
            createAnswer(
                model.getHistory(),
                false,
                SlotGroupMap.computeValues(
                    slotGroup -> createShownGroup(state.getValue(slotGroup).position()))));
      }
      boolean forced = random.nextBoolean();
      switch (DonorSelection.selectDonors(createRequest("b", THREE_SITES, forced), answers)) {
        case Refusal refusal -> causes.add(refusal.cause());
        case Choice choice -> {
          copyingCount += choice.copies().isEmpty() ? 0 : 1;
          SlotGroupMap.listSlotGroups()
              .forEach(slotGroup -> checkGroup(choice, slotGroup, states, forced));
        }
      }
    }
    assertThat(causes).containsExactlyInAnyOrder(Cause.SHOWN_DATA_LOST, Cause.SINK_CONTRADICTED);
    assertThat(copyingCount).isGreaterThan(SEED_COUNT / 10);
  }

  private static void checkGroup(
      Choice choice, int slotGroup, Map<String, SlotGroupMap<Snapshot>> states, boolean forced) {
    String donor =
        choice.copies().stream()
            .filter(copy -> SlotGroups.containsGroup(copy.slotGroups(), slotGroup))
            .map(DonorSelection.Copy::donorSite)
            .findAny()
            .orElse("b");
    Snapshot chosen = states.get(donor).getValue(slotGroup);
    List<HistoryPosition> steps = chosen.steps().getValue(slotGroup);
    assertThat(choice.forks().getValue(slotGroup)).isEqualTo(chosen.position());
    assertThat(steps).contains(states.get("b").getValue(slotGroup).position());
    for (SlotGroupMap<Snapshot> state : states.values()) {
      HistoryPosition position = state.getValue(slotGroup).position();
      assertThat(position.getEpoch()).isLessThanOrEqualTo(chosen.position().getEpoch());
      if (!forced && position.getEpoch() == chosen.position().getEpoch()) {
        assertThat(steps).contains(position);
      }
    }
  }

  @Test
  void copiesEachGroupFromTheSiteThatIsAheadInIt() {
    Map<String, PartitionAnswer> answers =
        Map.of(
            "b",
            createSink(root, createPosition(1, 10)),
            "c",
            createAnswer(
                root,
                false,
                SlotGroupMap.computeValues(
                    slotGroup -> createShownGroup(createPosition(1, slotGroup < 2 ? 20 : 5)))));

    Choice choice =
        (Choice) DonorSelection.selectDonors(createRequest("b", THREE_SITES, false), answers);

    assertThat(choice.copies())
        .containsExactly(new DonorSelection.Copy("c", 0b11, createPosition(1, 20)));
    assertThat(choice.forks().getValue(2)).isEqualTo(createPosition(1, 10));
  }

  @Test
  void versionsThatOlderDisksHaveAssignedAgainDoNotCoverASink() {
    Map<String, PartitionAnswer> answers =
        Map.of(
            "b",
            createSink(root, createPosition(1, 10)),
            "c",
            createSink(
                root.appendMarker(new Version(1, 5), 7),
                new HistoryPosition(new Version(1, 20), 7)));

    assertThat(findRefusal(createRequest("c", THREE_SITES, false), answers))
        .returns(Cause.SINK_CONTRADICTED, Refusal::cause)
        .returns("b", Refusal::alternativeSite);
    assertThat(findRefusal(createRequest("b", THREE_SITES, false), answers))
        .returns(true, Refusal::needsForce);
    Choice forced =
        (Choice) DonorSelection.selectDonors(createRequest("b", THREE_SITES, true), answers);
    assertThat(forced.copies()).isEmpty();
  }

  @Test
  void needsTheSourceOfEveryLaterEpochIfTwoMembersAreMissing() {
    // Site b has forked epoch 2 and fed only d. Site c has been refused in epoch 3.
    Map<String, PartitionAnswer> answers =
        Map.of(
            "a",
            createSink(root, createPosition(1, 10)),
            "c",
            createSink(root, createPosition(1, 10)),
            "e",
            createSink(root, createPosition(1, 10)));
    List<KnownEpoch> known =
        List.of(new KnownEpoch(2, "b", 0, false, false), new KnownEpoch(3, "c", 0, false, false));

    assertThat(
            findRefusal(
                new PromotionRequest(EPOCH, "c", FIVE_SITES, known, false, false, false), answers))
        .returns(Cause.MEMBERS_MISSING, Refusal::cause);
    assertThat(
            findRefusal(
                new PromotionRequest(
                    EPOCH, "c", FIVE_SITES, known.subList(1, 2), false, false, false),
                answers))
        .isNull();
  }

  @Test
  void learnerCountsAsMissingAndDonatesOnlyOnRequest() {
    Map<String, PartitionAnswer> answers =
        Map.of(
            "b",
            createSink(root, createPosition(1, 10)),
            "c",
            createAnswer(
                root,
                true,
                SlotGroupMap.createUniform(
                    new Group(createPosition(1, 20), false, HistoryPosition.ZERO))));

    assertThat(findRefusal(createRequest("b", THREE_SITES, false), answers))
        .returns(Cause.MEMBERS_MISSING, Refusal::cause);
    assertThat(
            ((Choice) DonorSelection.selectDonors(createRequest("b", THREE_SITES, true), answers))
                .copies())
        .isEmpty();
    assertThat(
            ((Choice)
                    DonorSelection.selectDonors(
                        new PromotionRequest(EPOCH, "b", THREE_SITES, List.of(), true, true, false),
                        answers))
                .copies())
        .hasSize(1);
  }

  @Test
  void refusesACandidateWhoseLeadALaterEpochLacks() {
    Map<String, PartitionAnswer> answers =
        Map.of(
            "b",
            createSink(root, createPosition(1, 10)),
            "c",
            createSink(appendEpoch(root, 2, "c", createPosition(1, 8)), createPosition(2, 9)));

    assertThat(findRefusal(createRequest("b", THREE_SITES, true), answers))
        .returns(Cause.SHOWN_DATA_LOST, Refusal::cause)
        .returns("c", Refusal::alternativeSite);
    assertThat(findRefusal(createRequest("c", THREE_SITES, false), answers)).isNull();
    assertThat(
            findRefusal(
                new PromotionRequest(EPOCH, "b", THREE_SITES, List.of(), true, true, true),
                answers))
        .isNull();
  }

  @Test
  void inexactGroupIsNoDonorAndIsForkedOnlyByForce() {
    PartitionAnswer inexact =
        createAnswer(
            root,
            false,
            SlotGroupMap.createUniform(
                new Group(createPosition(1, 10), true, createPosition(1, 20))));
    Map<String, PartitionAnswer> uncovered =
        Map.of("b", inexact, "c", createSink(root, createPosition(1, 15)));

    assertThat(findRefusal(createRequest("b", THREE_SITES, false), uncovered))
        .returns(true, Refusal::needsForce);
    assertThat(findRefusal(createRequest("c", THREE_SITES, false), uncovered))
        .returns(true, Refusal::needsForce);
    assertThat(
            ((Choice) DonorSelection.selectDonors(createRequest("b", THREE_SITES, true), uncovered))
                .copies())
        .isEmpty();
    assertThat(
            findRefusal(
                createRequest("b", THREE_SITES, false),
                Map.of("b", inexact, "c", createSink(root, createPosition(1, 20)))))
        .isNull();
  }

  @Test
  void copiesNothingFromAnInexactGroupThatIsAhead() {
    var inexact = new Group(createPosition(1, 10), true, HistoryPosition.ZERO);
    Map<String, PartitionAnswer> answers =
        Map.of(
            "b",
            createSink(root, createPosition(1, 5)),
            "c",
            createAnswer(root, false, SlotGroupMap.createUniform(inexact)));

    assertThat(
            ((Choice) DonorSelection.selectDonors(createRequest("b", THREE_SITES, true), answers))
                .copies())
        .isEmpty();
  }

  @Test
  void ignoresOtherDeploymentsAndSitesOutsideTheMembership() {
    Map<String, PartitionAnswer> answers =
        Map.of(
            "b",
            createSink(root, createPosition(1, 10)),
            "c",
            createSink(
                appendEpoch(History.EMPTY, 5, "c", HistoryPosition.ZERO), createPosition(5, 3)),
            "d",
            createSink(root, createPosition(1, 30)));

    assertThat(
            ((Choice) DonorSelection.selectDonors(createRequest("b", THREE_SITES, true), answers))
                .copies())
        .isEmpty();
  }

  @Test
  void refusesACandidateWithoutDataOrWithQuarantinedKeys() {
    PartitionAnswer empty =
        createAnswer(
            History.EMPTY,
            true,
            SlotGroupMap.createUniform(createShownGroup(HistoryPosition.ZERO)));
    PartitionAnswer sink = createSink(root, createPosition(1, 10));
    var quarantined =
        new PartitionAnswer(
            EPOCH, false, 3, root, sink.groups(), SourceTime.UNKNOWN, 0, List.of(), 0);

    assertThat(findRefusal(createRequest("b", THREE_SITES, true), Map.of("b", empty)))
        .returns(Cause.NO_DATA, Refusal::cause);
    assertThat(findRefusal(createRequest("b", THREE_SITES, true), Map.of("b", empty, "c", sink)))
        .isNull();
    assertThat(
            findRefusal(createRequest("b", THREE_SITES, true), Map.of("b", quarantined, "c", sink)))
        .returns(Cause.QUARANTINED_KEYS, Refusal::cause)
        .returns("c", Refusal::alternativeSite);
  }

  @Test
  void answerSurvivesItsJsonEncoding() {
    var time = new SourceTime(1, 5000, 3, 3);
    var answer =
        new PartitionAnswer(
            EPOCH,
            true,
            3,
            root,
            createSink(root, createPosition(1, 10)).groups(),
            time,
            7,
            List.of(new SinkProgress("c", 4, time)),
            0b101);

    assertThat(Json.decodeValue(Json.encodeValue(answer), PartitionAnswer.class)).isEqualTo(answer);
  }

  private static Refusal findRefusal(
      PromotionRequest request, Map<String, PartitionAnswer> answers) {
    return DonorSelection.selectDonors(request, answers) instanceof Refusal refusal
        ? refusal
        : null;
  }

  private static PromotionRequest createRequest(
      String candidate, List<String> members, boolean forced) {
    return new PromotionRequest(EPOCH, candidate, members, List.of(), forced, false, false);
  }

  private static History appendEpoch(
      History history, long epoch, String source, HistoryPosition fork) {
    return history
        .appendBranch(
            new History.Branch(epoch, 0, SlotGroupMap.createUniform(fork), SourceTime.UNKNOWN))
        .mergePeriods(List.of(SourcePeriod.createOpen(epoch, source, 0)));
  }

  private static HistoryPosition createPosition(long epoch, long sequence) {
    return new HistoryPosition(new Version(epoch, sequence), 0);
  }

  private static Group createShownGroup(HistoryPosition position) {
    return new Group(position, false, position);
  }

  private static PartitionAnswer createSink(History history, HistoryPosition position) {
    return createAnswer(history, false, SlotGroupMap.createUniform(createShownGroup(position)));
  }

  private static PartitionAnswer createAnswer(
      History history, boolean learner, SlotGroupMap<Group> groups) {
    return new PartitionAnswer(
        EPOCH, learner, 0, history, groups, SourceTime.UNKNOWN, 0, List.of(), 0);
  }
}
