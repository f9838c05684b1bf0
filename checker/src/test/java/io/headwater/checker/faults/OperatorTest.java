package io.headwater.checker.faults;

import static io.headwater.checker.faults.ScriptedSites.NO_REPLY;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.checker.faults.ScriptedSites.Response;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.History;
import io.headwater.checker.promises.CheckReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(120)
class OperatorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Response SWITCHED = new Response(200, "{\"epoch\": 2}");
  private static final Response NOT_JSON = new Response(200, "switched");
  private static final Response UNAVAILABLE = new Response(503, "{\"error\": \"no leader\"}");
  private static final Response ALREADY_SINK =
      new Response(
          409, "{\"error\": \"site-a is a sink; run this command against the source, site-b\"}");

  private ScriptedSites sites;

  @BeforeEach
  void startSites(@TempDir Path directory) throws IOException {
    sites = new ScriptedSites(directory);
  }

  @AfterEach
  void stopSites() throws IOException {
    sites.close();
  }

  @Test
  void committedSwitchoverWithALostReplyIsReported() throws Exception {
    scriptSwitchover(List.of(NO_REPLY));

    assertSwitchoverSucceeds(1);
  }

  @Test
  void lostReplyIsAcceptedIfTheStatusShowsTheCommitOnlyAfterARefusal() throws Exception {
    scriptSwitchover(List.of(NO_REPLY, ALREADY_SINK));

    assertSwitchoverSucceeds(1);
  }

  @Test
  void uncommittedSwitchoverIsRepeated() throws Exception {
    scriptSwitchover(List.of(NO_REPLY, UNAVAILABLE, SWITCHED));

    assertSwitchoverSucceeds(0);
  }

  static List<List<Response>> listErrorReplyScripts() {
    return List.of(
        List.of(UNAVAILABLE),
        List.of(NO_REPLY, UNAVAILABLE),
        List.of(NOT_JSON),
        List.of(NO_REPLY, NOT_JSON));
  }

  @ParameterizedTest
  @MethodSource("listErrorReplyScripts")
  void errorReplyToACommittedSwitchoverFailsTheCheckButChangesTheSource(List<Response> responses)
      throws Exception {
    scriptSwitchover(responses);

    sites.createOperator(TIMEOUT).runSwitchover(sites.siteA, sites.siteB);

    History history = sites.readHistory();
    assertThat(history.listEvents(Event.Failure.class))
        .singleElement()
        .asString()
        .contains("took effect, but failed with")
        .doesNotContain("is a sink");
    assertThat(history.listEvents(Event.SourceChange.class))
        .extracting(Event.SourceChange::epoch)
        .containsExactly(2);
    assertThat(history.listEvents(Event.LostSwitchoverReply.class)).isEmpty();
  }

  @Test
  void recoveryRequiresAllSitesInOnePass() throws Exception {
    Response streaming = createStatus("site-a", "site-b", true);
    AtomicInteger sinkRequestCount =
        sites.setResponses(
            sites.siteA,
            "/v1/status",
            streaming,
            createStatus("site-a", "site-b", false),
            streaming);
    sites.setResponses(
        sites.siteB,
        "/v1/status",
        createStatus("site-b", "site-b", false),
        createStatus("site-b", "site-b", true));

    sites.createOperator(TIMEOUT).awaitRecovery(sites.siteB);

    assertThat(sinkRequestCount).hasValue(3);
  }

  /** The status names site-b as the source once all {@code responses} have been served. */
  private void scriptSwitchover(List<Response> responses) {
    var requestCount = new AtomicInteger();
    sites.setHandler(
        sites.siteA,
        "/v1/switchover",
        () -> {
          int index = requestCount.getAndIncrement();
          return index < responses.size() ? responses.get(index) : ALREADY_SINK;
        });
    sites.setHandler(
        sites.siteA,
        "/v1/status",
        () ->
            createStatus(
                "site-a", requestCount.get() < responses.size() ? "site-a" : "site-b", true));
    sites.setResponses(sites.siteB, "/v1/status", createStatus("site-b", "site-b", true));
  }

  private void assertSwitchoverSucceeds(int expectedLostReplyCount) throws Exception {
    sites.createOperator(TIMEOUT).runSwitchover(sites.siteA, sites.siteB);

    History history = sites.readHistory();
    assertThat(history.listEvents(Event.SourceChange.class))
        .extracting(Event.SourceChange::epoch)
        .containsExactly(2);
    assertThat(history.listEvents(Event.Failure.class)).isEmpty();
    assertThat(CheckReport.checkHistory(history).lostSwitchoverReplyCount())
        .isEqualTo(expectedLostReplyCount);
    assertThat(sites.progressMessages).hasSize(expectedLostReplyCount);
  }

  private static Response createStatus(String site, String source, boolean recovered) {
    return new Response(
        200,
        """
        {"site": "%s", "source": "%s", "role": "%s", "epoch": %d, "state": "%s", "accepting_writes": %b,
         "complete_through": "%s", "lag_seconds": 0, "sinks": [], "nodes": []}
        """
            .formatted(
                site,
                source,
                site.equals(source) ? "source" : "sink",
                source.equals("site-a") ? 1 : 2,
                recovered ? "streaming" : "fullsync",
                recovered,
                Instant.now().plus(Duration.ofHours(1))));
  }
}
