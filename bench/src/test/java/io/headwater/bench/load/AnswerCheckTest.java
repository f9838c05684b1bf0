package io.headwater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.bench.recording.LoadRecording;
import io.headwater.client.Reply;
import io.headwater.workload.GameData;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Checks of answers and lag against a simulated site whose contents each test controls. */
class AnswerCheckTest {
  private static final int SINK_INDEX = 1;
  private static final int PLAYER_COUNT = 1000;
  private static final long START_MILLIS = 1_000_000;

  private final GameData data = new GameData(1, ValueFormat.JSON);
  private final KeyTable keys =
      new KeyTable(
          data,
          new WorkloadConfig(1, PLAYER_COUNT, WorkloadConfig.Writers.ZIPF, ValueFormat.JSON),
          1,
          2);
  private final LoadRecording recording = LoadRecording.createEmpty(List.of("source", "sink"));
  private final RunClock clock = new RunClock(Instant.now().minusMillis(START_MILLIS));
  private final Map<ByteBuffer, Object> siteValues = new HashMap<>();
  private final Queue<Runnable> replies = new ArrayDeque<>();
  private final CheckedReader source = createReader(KeyHistory.SOURCE_INDEX);
  private final CheckedReader sink = createReader(SINK_INDEX);

  @Test
  void sourceMustReturnAVersionFromTheLastAcknowledgedToTheLastSent() {
    KeyHistory history = issueVersions(KeyKind.PROFILE, 7, 3);
    history.raiseMinVersion(KeyHistory.SOURCE_INDEX, 2);
    assertThat(readValue(source, history, data.buildProfile(7, 1))).isFalse();
    assertThat(readValue(source, history, data.buildProfile(7, 4))).isFalse();
    assertThat(readValue(source, history, null)).isFalse();
    assertThat(readValue(source, history, data.buildProfile(7, 2))).isTrue();
    assertThat(readValue(source, history, data.buildProfile(7, 3))).isTrue();
    assertThat(recording.wrongAnswers().getExamples())
        .satisfiesExactly(
            error -> assertThat(error).contains("at version 1, expected a version from 2 to 3"),
            error -> assertThat(error).contains("never written"),
            error -> assertThat(error).contains("absent"));
  }

  @Test
  void sinkMayBeStaleButMustNotGoBack() {
    KeyHistory history = issueVersions(KeyKind.PROFILE, 7, 5000);
    history.raiseMinVersion(KeyHistory.SOURCE_INDEX, 5000);
    assertThat(readValue(sink, history, data.buildProfile(7, 0))).isTrue();
    assertThat(readValue(sink, history, data.buildProfile(7, 4000))).isTrue();
    assertThat(readValue(sink, history, data.buildProfile(7, 3999))).isFalse();
  }

  @Test
  void concurrentReadsMayCompleteInEitherOrder() {
    KeyHistory history = issueVersions(KeyKind.PROFILE, 7, 2);
    for (int version : new int[] {2, 1}) {
      storeValue(history, data.buildProfile(7, version));
      sink.readKey(history, _ -> {});
    }
    deliverReplies();
    assertThat(recording.wrongAnswers().getCount()).isZero();
  }

  @Test
  void sinkMustNotReviveADeletedKey() {
    KeyHistory history = issueVersions(KeyKind.MATCH, 7, 1);
    assertThat(readValue(sink, history, data.buildMatch(7))).isTrue();
    assertThat(readValue(sink, history, null)).isTrue();
    assertThat(readValue(sink, history, data.buildMatch(7))).isFalse();
  }

  @Test
  void inventoryMustNotMixVersions() {
    KeyHistory history = issueVersions(KeyKind.INVENTORY, 7, 100);
    history.raiseMinVersion(KeyHistory.SOURCE_INDEX, 98);
    keys.issueNextVersion(history);
    byte[][] fields = data.buildInventoryFields(7, 101);
    assertThat(readValue(sink, history, Arrays.asList(fields))).isTrue();
    fields[1] = data.buildInventoryFields(7, 0)[1];
    assertThat(readValue(sink, history, Arrays.asList(fields))).isFalse();
  }

  @Test
  void finalVersionMayOmitOnlyWritesThatNoSiteHasAcknowledgedOrReturned() {
    KeyHistory history = issueVersions(KeyKind.PROFILE, 7, 4);
    history.raiseMinVersion(KeyHistory.SOURCE_INDEX, 2);
    assertThat(keys.findFinalVersion(KeyKind.PROFILE, 7, history.getHash(2))).isEqualTo(2);
    assertThat(keys.findFinalVersion(KeyKind.PROFILE, 7, history.getHash(1))).isEqualTo(4);
    history.raiseMinVersion(SINK_INDEX, 3);
    assertThat(keys.findFinalVersion(KeyKind.PROFILE, 7, history.getHash(2))).isEqualTo(4);
    history.raiseMinVersion(KeyHistory.SOURCE_INDEX, 4);
    assertThat(keys.findFinalVersion(KeyKind.PROFILE, 7, history.getHash(3))).isEqualTo(4);
  }

  @Test
  void lagIsTheAgeOfTheOldestMissingWriteWhateverTheOrderOfRepair() {
    LagProbe probe = createProbe(2 * PLAYER_COUNT, 400);
    assertThat(measureLagSeconds(probe)).isBetween(600L, 660L);
    storeValue(keys.getHistory(KeyKind.PROFILE, 400), data.buildProfile(400, 1));
    assertThat(measureLagSeconds(probe)).isZero();
    assertThat(recording.wrongAnswers().getCount()).isZero();
  }

  @Test
  void discardingSamplesKeepsSomeOfEveryAge() {
    LagProbe probe = createProbe(100, 16 * 20);
    assertThat(measureLagSeconds(probe)).isBetween(680L, 740L);
  }

  /** One write per second from time 0; the sink has all of them but that of {@code missingId}. */
  private LagProbe createProbe(int maxSampleCount, int missingId) {
    var probe = new LagProbe(sink, clock, recording.sites().get(SINK_INDEX), maxSampleCount);
    for (int id = 0; id < PLAYER_COUNT; id++) {
      KeyHistory history = issueVersions(KeyKind.PROFILE, id, 1);
      storeValue(history, data.buildProfile(id, id == missingId ? 0 : 1));
      probe.addSample(history, 1, id * 1000L);
    }
    return probe;
  }

  private long measureLagSeconds(LagProbe probe) {
    for (int poll = 0; poll < 100; poll++) {
      probe.measureLag();
      deliverReplies();
    }
    return Math.ceilDiv(probe.measureLag(), 1000);
  }

  private KeyHistory issueVersions(KeyKind kind, long id, int count) {
    KeyHistory history = keys.getHistory(kind, id);
    for (int index = 0; index < count; index++) {
      keys.issueNextVersion(history);
    }
    return history;
  }

  private boolean readValue(CheckedReader reader, KeyHistory history, Object value) {
    List<Boolean> results = new ArrayList<>();
    storeValue(history, value);
    reader.readKey(history, results::add);
    deliverReplies();
    return results.getFirst();
  }

  private void storeValue(KeyHistory history, Object value) {
    siteValues.put(ByteBuffer.wrap(history.kind.buildKey(data, history.id)), value);
  }

  private void deliverReplies() {
    while (!replies.isEmpty()) {
      replies.remove().run();
    }
  }

  private CheckedReader createReader(int siteIndex) {
    return new CheckedReader(siteIndex, this::executeRead, data, clock, recording);
  }

  private void executeRead(byte[][] command, Consumer<Reply> callback) {
    var reply = new Reply(Reply.Outcome.SUCCEEDED, siteValues.get(ByteBuffer.wrap(command[1])), "");
    replies.add(() -> callback.accept(reply));
  }
}
