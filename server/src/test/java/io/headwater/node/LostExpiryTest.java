package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.state.WriteSelection;
import org.junit.jupiter.api.Test;

/** A change of expiry is lost while site c, which has a newer value, is awaited. */
class LostExpiryTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void applyingAnEqualStaleRecordTakesNoSinkBack() {
    promoteLaggingSite("SET key 1");
    sites.cutSites("b");
    sites.runTransaction("b", "EXPIRE key 9000");
    sites.runTransaction("b", "PERSIST key");
    sites.promoteIsolatedSite("a");
    sites.healLinksExcept("c");

    sites.deployment.awaitResult(
        sites.getLostWrites("b").applyWrites(WriteSelection.DEFAULT, false));
    sites.healLinks("a");

    assertThat(sites.readKeys("c", "key")).containsExactly("12");
  }

  @Test
  void adoptionRepeatsNoWriteOfALosingRival() {
    promoteLaggingSite("SET key 1 EXAT 4000000000");
    sites.runTransaction("b", "PERSIST key");
    sites.runForSeconds(5);
    sites.cutSites("a");
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").promoteSite(false, 0));
    sites.runTransaction("a", "EXPIRE key 9000");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").forcePromotion(false, 3));
    sites.healLinksExcept("c");
    assertThat(sites.discardWrites("a", WriteSelection.DEFAULT).lostWriteCount()).isPositive();
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").promoteSite(false, 0));

    sites.healLinks("a");

    assertThat(sites.runTransaction("c", "GET key")).isEqualTo("12");
    assertThat(sites.runTransaction("c", "TTL key")).isEqualTo(":-1");
  }

  private void promoteLaggingSite(String initialCommand) {
    sites.runTransaction("a", initialCommand);
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.runTransaction("a", "APPEND key 2");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
  }
}
