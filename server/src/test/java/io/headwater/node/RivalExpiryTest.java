package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site d adopts the lost transaction of its rival b before the newest sink, c, returns. */
class RivalExpiryTest {
  @Test
  void rivalsReadTakesNoSinkBack() {
    assertThat(readAfterAdoption("TTL {p}profile")).isEqualTo("v2");
  }

  @Test
  void rivalsExpiryTakesNoSinkBack() {
    String value = readAfterAdoption("EXPIRE {p}profile 86400");

    ExpectedFailure.assertStillFails(376, "v1", () -> assertThat(value).isEqualTo("v2"));
  }

  private static String readAfterAdoption(String rivalCommand) {
    var deployment = new CoreDeployment(1, List.of("a", "b", "c", "d"), 1, 1, "");
    var sites = new TakeoverScript(deployment);
    sites.runTransaction("a", "SET {p}profile v1");
    sites.runForSeconds(5);
    sites.cutSites("d");
    sites.runTransaction("a", "INCR {p}gold", "INCR {p}items");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.runTransaction("a", "SET {p}profile v2");
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "INCR {p}gold", rivalCommand);
    sites.promoteIsolatedSite("d");
    deployment.network.healAll();
    sites.cutSites("b", "c");
    sites.runForSeconds(20);
    sites.healLinksExcept("c");
    deployment.network.healAll();
    sites.waitUntilStreaming("d");
    return sites.runTransaction("c", "GET {p}profile");
  }
}
