package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site d adopts the lost transaction of its rival b before the newest sink, c, returns. */
class RivalExpiryTest {
  private final CoreDeployment deployment =
      new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, "");
  private final TakeoverScript sites = new TakeoverScript(deployment);

  @Test
  void rivalsReadTakesNoSinkBack() {
    adoptRivalTransaction("SET {p}profile v2", "TTL {p}profile", "TTL {p}profile");

    reconnectSites();

    assertThat(sites.runTransaction("c", "GET {p}profile")).isEqualTo("v2");
  }

  @ParameterizedTest
  @CsvSource({
    "SET {p}profile v2, '', TTL {p}profile, v2, :4000000000",
    "SET {p}profile v2, '', EXPIREAT {p}profile 4000000001, v2, :4000000001",
    "SET {p}profile v2 EXAT 4000000009, NX, TTL {p}profile, v2, :4000000009",
    "DEL {p}profile, '', TTL {p}profile, $-1, :-2"
  })
  void rivalsExpiryTakesNoSinkBack(
      String newestCommand,
      String condition,
      String winnerCommand,
      String expectedValue,
      String expectedTime) {
    adoptRivalTransaction(
        newestCommand, ("EXPIREAT {p}profile 4000000000 " + condition).strip(), winnerCommand);

    reconnectSites();

    assertThat(sites.runTransaction("c", "GET {p}profile")).isEqualTo(expectedValue);
    assertThat(sites.runTransaction("c", "EXPIRETIME {p}profile")).isEqualTo(expectedTime);
  }

  /** Sites a and b have the adopted expiry from the stream of site d, which is then lost. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void rivalsExpiryTakesNoSinkBackAtALaterSource(String source) {
    adoptRivalTransaction("SET {p}profile v2", "EXPIREAT {p}profile 4000000000", "TTL {p}profile");
    sites.cutSites("d");
    deployment.awaitResult(deployment.getOperations(source + "-1").forcePromotion(false, 5));

    sites.healLinksExcept("d");

    assertThat(sites.runTransaction("c", "GET {p}profile")).isEqualTo("v2");
    assertThat(sites.runTransaction("c", "EXPIRETIME {p}profile")).isEqualTo(":4000000000");
  }

  private void adoptRivalTransaction(
      String newestCommand, String rivalCommand, String winnerCommand) {
    sites.runTransaction("a", "SET {p}profile v1");
    sites.runForSeconds(5);
    sites.cutSites("d");
    sites.runTransaction("a", "INCR {p}gold", "INCR {p}items");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.runTransaction("a", newestCommand);
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "INCR {p}gold", rivalCommand);
    sites.promoteIsolatedSite("d");
    deployment.network.healAll();
    sites.cutSites("b", "c");
    sites.runForSeconds(20);
    sites.runTransaction("d", winnerCommand);
    sites.healLinksExcept("c");
    assertThat(sites.runTransaction("d", "GET {p}gold")).as("adopted transaction").isEqualTo("2");
  }

  private void reconnectSites() {
    deployment.network.healAll();
    sites.waitUntilStreaming("d");
  }
}
