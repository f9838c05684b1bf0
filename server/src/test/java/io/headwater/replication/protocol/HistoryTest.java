package io.headwater.replication.protocol;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.RandomHistory.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final int SEED_COUNT = 300;
  private final History root = History.EMPTY.appendBranch(createBranch(1, HistoryPosition.ZERO));

  @Test
  void commonPositionIsTheLastSharedStepOfTwoStates() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      var model = new RandomHistory(random);
      for (int sample = 0; sample < 30; sample++) {
        Snapshot first = model.selectSnapshot();
        Snapshot second = model.selectSnapshot();
        int slotGroup = random.nextInt(Key.SLOT_GROUP_COUNT);
        HistoryPosition expected = RandomHistory.findLastSharedStep(slotGroup, first, second);

        assertThat(
                model
                    .getHistory()
                    .findCommonPosition(slotGroup, first.position(), second.position()))
            .as("seed=%d", seed)
            .isEqualTo(expected);
        assertThat(
                model.getHistory().containsPosition(slotGroup, first.position(), second.position()))
            .as("seed=%d", seed)
            .isEqualTo(expected.equals(second.position()));
      }
    }
  }

  @Test
  void findsEveryStepOfTheHeadByItsVersion() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      var model = new RandomHistory(random);
      int slotGroup = random.nextInt(Key.SLOT_GROUP_COUNT);
      List<HistoryPosition> steps = model.getLastSnapshot().steps().getValue(slotGroup);
      for (HistoryPosition step : steps) {
        assertThat(model.getHistory().findPosition(slotGroup, step.version()))
            .as("seed=%d", seed)
            .isEqualTo(step);
      }
      Version other = model.selectSnapshot().position().version();
      if (other.epoch() != model.getHistory().getLastEpoch()) {
        assertThat(model.getHistory().containsVersion(slotGroup, other))
            .as("seed=%d", seed)
            .isEqualTo(steps.stream().anyMatch(step -> step.version().equals(other)));
      }
    }
  }

  @Test
  void mergeRestoresMissingBranchesAndKeepsTheHead() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      History whole = new RandomHistory(random).getHistory();
      var earlier =
          new History(
              0,
              whole.branches().subList(0, 1 + random.nextInt(whole.branches().size())),
              List.of());

      History merged = earlier.mergeHistory(whole);

      assertThat(merged.getHead()).as("seed=%d", seed).isEqualTo(earlier.getHead());
      assertThat(merged.branches())
          .as("seed=%d", seed)
          .containsExactlyInAnyOrderElementsOf(whole.branches());
      assertThat(merged.periods()).as("seed=%d", seed).isEqualTo(whole.periods());
      assertThat(whole.mergeHistory(earlier)).as("seed=%d", seed).isEqualTo(whole);
    }
  }

  @Test
  void encodingPreservesEveryTree() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = new RandomHistory(new SplittableRandom(seed)).getHistory();

      assertThat(History.readFrom(new ByteReader(encodeHistory(history))))
          .as("seed=%d", seed)
          .isEqualTo(history);
    }
  }

  @Test
  void rejectsOrTraversesEveryEncoding() {
    Set<Integer> lineageLengths =
        fuzzParser(
            input -> History.readFrom(new ByteReader(input)).listLineage(0).size(),
            encodeHistory(root.appendMarker(new Version(1, 5), 7)));

    assertThat(lineageLengths).contains(1, 2);
  }

  @Test
  void equalForksCostOneRun() {
    assertThat(
            encodeHistory(root.appendBranch(createBranch(2, createPosition(1, 100)))).length
                - encodeHistory(root).length)
        .isLessThan(40);
  }

  @Test
  void streamContinuesOnlyAtAForkOfAllGroups() {
    History uniform = root.appendBranch(createBranch(2, createPosition(1, 100)));
    History mixed =
        root.appendBranch(
            new History.Branch(
                2,
                0,
                SlotGroupMap.computeValues(
                    slotGroup -> createPosition(1, slotGroup == 9 ? 90 : 100)),
                SourceTime.UNKNOWN));

    assertThat(uniform.findContinuation(new Version(1, 100))).isEqualTo(new Version(2, 100));
    assertThat(uniform.findContinuation(new Version(1, 99))).isNull();
    assertThat(mixed.findContinuation(new Version(1, 100))).isNull();
    assertThat(mixed.containsVersion(new Version(1, 90))).isTrue();
    assertThat(mixed.containsVersion(new Version(1, 91))).isFalse();
  }

  @Test
  void mergedMarkersContainNoPositionThatARollbackHasLost() {
    History history = appendMarkers(10, new Version(1, Long.MAX_VALUE));

    assertThat(history.branches()).hasSize(1 + MarkerCompaction.MAX_MARKER_COUNT);
    assertThat(history.containsVersion(0, new Version(1, 15))).isTrue();
    assertThat(containsPosition(history, 10, root.getHead().branchId())).isTrue();
    assertThat(containsPosition(history, 11, root.getHead().branchId())).isFalse();
    assertThat(containsPosition(history, 25, 1)).isFalse();
    assertThat(containsPosition(history, 1005, 100)).isTrue();
    assertThat(containsPosition(history, 1015, 100)).isFalse();
  }

  @Test
  void keepsTheMarkersThatASinkHasNotPassed() {
    History history = appendMarkers(10, new Version(1, 30));

    assertThat(containsPosition(history, 30, 2)).isTrue();
    assertThat(history.branches()).hasSize(2 * MarkerCompaction.MAX_MARKER_COUNT);
  }

  @Test
  void mergesMarkersWithoutWritesWhileASinkIsAbsent() {
    assertThat(appendMarkers(0, Version.ZERO).branches())
        .hasSize(1 + MarkerCompaction.MAX_MARKER_COUNT);
  }

  @Test
  void sinkDropsTheMarkersThatItsSourceHasMerged() {
    History source = appendMarkers(10, new Version(1, Long.MAX_VALUE));
    History sink = root.appendMarker(new Version(1, 10), 1);

    assertThat(source.mergeHistory(sink).compactMarkers(Set.of(), Version.ZERO)).isEqualTo(source);
    assertThat(source.mergeHistory(sink).compactMarkers(Set.of(1), Version.ZERO).branches())
        .containsAll(sink.branches());
  }

  private History appendMarkers(long writesPerMarker, Version confirmedPosition) {
    History history = root;
    for (int index = 1; index <= 2 * MarkerCompaction.MAX_MARKER_COUNT; index++) {
      history =
          history
              .appendMarker(new Version(1, writesPerMarker * index), index)
              .compactMarkers(Set.of(), confirmedPosition);
    }
    return history;
  }

  private static boolean containsPosition(History history, long sequence, int branchId) {
    return history.containsPosition(
        0, history.getHead(), new HistoryPosition(new Version(1, sequence), branchId));
  }

  @Test
  void anotherDeploymentSharesNothing() {
    assertThat(root.findCommonPosition(0, root.getHead(), createPosition(7, 3)))
        .isEqualTo(HistoryPosition.ZERO);
  }

  private static HistoryPosition createPosition(long epoch, long sequence) {
    return new HistoryPosition(new Version(epoch, sequence), 0);
  }

  private static History.Branch createBranch(long epoch, HistoryPosition fork) {
    return new History.Branch(epoch, 0, SlotGroupMap.createUniform(fork), SourceTime.UNKNOWN);
  }

  private static byte[] encodeHistory(History history) {
    var writer = new ByteWriter();
    history.writeTo(writer);
    return writer.toByteArray();
  }
}
