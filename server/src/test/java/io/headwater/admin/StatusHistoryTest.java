package io.headwater.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class StatusHistoryTest {
  private static final SiteStatus STATUS =
      Json.decodeValue(
          "{\"complete_through\": \"1970-01-01T00:00:00.000Z\", \"sinks\": [], \"nodes\": []}"
              .getBytes(StandardCharsets.UTF_8),
          SiteStatus.class);

  @Test
  void keepsOneSamplePerTwoSecondsOfFrequentRequests() {
    assertThat(listSampleTimes(LongStream.range(0, 100).map(index -> 100 * index)))
        .containsExactly(0L, 1000L, 3000L, 5000L, 7000L, 9000L);
  }

  @Test
  void keepsEachRefreshAlthoughSomeWaitForASilentNode() {
    assertThat(listSampleTimes(LongStream.of(800, 2000, 4800, 6000, 8000, 28_000)))
        .containsExactly(800L, 2000L, 4800L, 6000L, 8000L, 28_000L);
  }

  private static List<Long> listSampleTimes(LongStream timesMillis) {
    var history = new StatusHistory();
    timesMillis.forEach(
        timeMillis -> history.addSample(STATUS, timeMillis, timeMillis * 1_000_000));
    byte[] body = history.answerQuery(new QueryStringDecoder("/v1/history")).body();
    return Json.decodeValue(body, StatusHistory.Samples.class).samples().stream()
        .map(StatusHistory.Sample::timeMillis)
        .toList();
  }
}
