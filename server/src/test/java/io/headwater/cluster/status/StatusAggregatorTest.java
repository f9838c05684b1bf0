package io.headwater.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.TestDocuments;
import io.headwater.cluster.status.StatusAggregator.Sample;
import io.headwater.record.Version;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.UnresolvedWrite;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StatusAggregatorTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private final CatchUpTracker catchUps = new CatchUpTracker();

  @Test
  void reportsWorstPartitionAndCountsRounds() {
    JsonNode sink = aggregateSink(createSample(1000, 0, true, 2), createSample(200, 0, true, 3));

    assertThat(sink.path("state").asText()).isEqualTo("streaming");
    assertThat(sink.path("lag_seconds").doubleValue()).isEqualTo(1.0);
    assertThat(sink.path("complete_through").asText()).isEqualTo("2027-01-15T07:59:59.000Z");
    assertThat(sink.path("pending_writes").asLong()).isEqualTo(20);
    assertThat(sink.path("fullsync_count").asLong()).isEqualTo(2);
    assertThat(sink.path("queue_overflow_count").asLong()).isEqualTo(5);
  }

  @Test
  void fullsyncCountRisesOnlyOnceNoPartitionHasAGap() {
    aggregateSink(createSample(100, 0, true, 3), createSample(100, 0, true, 4));
    Sample repaired = createSample(100, 0, true, 4);

    JsonNode repairing = aggregateSink(repaired, createSample(State.FULLSYNC, 23_500, 0, true, 4));
    JsonNode current = aggregateSink(repaired, createSample(100, 0, true, 5));

    assertThat(repairing.path("fullsync_count").asLong()).isEqualTo(3);
    assertThat(current.path("fullsync_count").asLong()).isEqualTo(4);
  }

  @Test
  void countsNoProgressInAFullsyncWhoseGapIsUnknown() {
    JsonNode sink =
        aggregateSink(
            createSample(100, 0, true, 1), createSample(State.FULLSYNC, 24_000, 0, true, 1));

    assertThat(sink.path("state").asText()).isEqualTo("fullsync");
    assertThat(sink.path("fullsync_progress").doubleValue()).isEqualTo(0.5);
  }

  @Test
  void agesPartitionThatDidNotAnswer() {
    JsonNode sink = aggregateSink(createSample(100, 0, true, 1), createSample(200, 7000, false, 1));

    assertThat(sink.path("state").asText()).isEqualTo("disconnected");
    assertThat(sink.path("lag_seconds").doubleValue()).isEqualTo(7.2);
    assertThat(sink.path("slowest_partition").asInt()).isEqualTo(1);
    assertThat(sink.path("lagging_partitions").toString()).isEqualTo("[1]");
    assertThat(sink.has("pending_writes")).isFalse();
  }

  @Test
  void treatsUnknownPartitionAsNeverReplicated() {
    JsonNode sink = aggregateSink(createSample(100, 0, true, 1));

    assertThat(sink.path("state").asText()).isEqualTo("disconnected");
    assertThat(sink.required("lag_known").booleanValue()).isFalse();
    assertThat(sink.path("lag_seconds").doubleValue()).isEqualTo(Double.MAX_VALUE);
    assertThat(sink.path("complete_through").asText()).isEqualTo("1970-01-01T00:00:00.000Z");
    assertThat(sink.has("pending_writes")).isFalse();
  }

  /** Aggregates a source of two partitions, the first of which have {@code samples}. */
  private JsonNode aggregateSink(Sample... samples) {
    SortedMap<Integer, Sample> byPartition = new TreeMap<>();
    for (Sample sample : samples) {
      byPartition.put(byPartition.size(), sample);
    }
    SiteStatus status =
        new StatusAggregator(
                "a",
                TestDocuments.createSource(List.of("a", "b"), 2),
                new StatusAggregator.Answers(
                    "a-1",
                    0,
                    byPartition,
                    List.of(),
                    LagReports.Received.NONE,
                    /* lacksLease= */ false,
                    /* automaticConfigured= */ false),
                new LagForecaster(),
                catchUps,
                NOW_MILLIS)
            .buildStatus();
    return Json.decodeValue(Json.encodeValue(status), JsonNode.class).path("sinks").path(0);
  }

  private static Sample createSample(long lagMillis, long ageMillis, boolean fresh, long count) {
    return createSample(State.STREAMING, lagMillis, ageMillis, fresh, count);
  }

  private static Sample createSample(
      State state, long lagMillis, long ageMillis, boolean fresh, long count) {
    var progress =
        new ReplicationStatus.Progress(
            state, "", NOW_MILLIS - ageMillis - lagMillis, lagMillis, 1, null);
    var sink =
        new ReplicationStatus.Sink(
            "b", progress, 10, 0, count, count, 0, UnresolvedWrite.Counts.ZERO);
    return new Sample(
        new ReplicationStatus(
            TestDocuments.FIRST_EPOCH,
            "a",
            Version.ZERO,
            true,
            true,
            null,
            true,
            0,
            0,
            0,
            UnresolvedWrite.Counts.ZERO,
            null,
            List.of(sink),
            null),
        ageMillis,
        fresh);
  }
}
