package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site c replaces a change that it has shown as a sink, and site b takes over without either. */
class ReplacedChangeTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @ParameterizedTest
  @CsvSource({
    "SET key new, SET key newest, newest",
    "SET key new, EXPIRE key 86400, new",
    "SET key new, DEL key, $-1",
    "DEL key, DEL key, $-1",
    "DEL key, SET key newest, newest"
  })
  void formerSourceKeepsWhatItHasShownAsASink(
      String shownCommand, String lostCommand, String expectedValue) {
    loseWrite(shownCommand, lostCommand);

    sites.healLinks("b");

    assertThat(sites.runTransaction("c", "GET key")).isEqualTo(expectedValue);
    assertThat(sites.runTransaction("c", "GET unrelated")).isEqualTo("old");
    assertThat(sites.listGroups("c", LOST)).containsExactly("unrelated");
  }

  @Test
  void writeOfTheNewSourceWins() {
    loseWrite("SET key new", "SET key lost");
    sites.runTransaction("b", "SET key newest");

    sites.healLinks("b");

    assertThat(sites.runTransaction("c", "GET key")).isEqualTo("newest");
    assertThat(sites.listGroups("c", LOST)).containsExactly("key", "unrelated");
  }

  @Test
  void expiryOfTheNewSourceIsRepeated() {
    loseWrite("SET key new", "SET key newest");
    sites.runTransaction("b", "EXPIREAT key 4000000000");

    sites.healLinks("b");

    assertThat(sites.runTransaction("c", "GET key")).isEqualTo("newest");
    assertThat(sites.runTransaction("c", "EXPIRETIME key")).isEqualTo(":4000000000");
  }

  /** Site c expires the key after site b has acknowledged {@code renewal}. */
  @ParameterizedTest
  @CsvSource({"EX 3600, EXPIRE key 86400", "EX 3600, PERSIST key", "GET, PERSIST key"})
  void lostExpiryDeletesNoRenewedKey(String initialOption, String renewal) {
    sites.runTransaction("a", "SET key old " + initialOption);
    sites.waitUntilStreaming("a");
    sites.cutSites("b");
    sites.runTransaction("a", "SET key new EX 90");
    sites.promoteIsolatedSite("c");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 2));
    sites.runTransaction("b", renewal);
    assertThat(sites.runTransaction("c", "EXISTS key")).isEqualTo(":1");
    sites.runForSeconds(90);

    sites.healLinks("b");

    assertThat(sites.runTransaction("b", "EXISTS key")).isEqualTo(":1");
    assertThat(sites.listGroups("c", LOST)).containsExactly("key");
  }

  @Test
  void lostWriteOfAHigherEpochDoesNotSurviveAFlush() {
    sites.cutSites("b");
    sites.runTransaction("a", "SET key new");
    sites.promoteIsolatedSite("b");
    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").promoteSite(false, 2));
    sites.runTransaction("c", "SET key lost");
    sites.healLinksExcept("c");
    UnchangedWriteTest.flushSite(sites, "b");

    sites.deployment.network.healAll();
    sites.waitUntilStreaming("b");

    assertThat(sites.runTransaction("b", "EXISTS key")).isEqualTo(":0");
    assertThat(sites.listGroups("c", LOST)).containsExactly("key");
  }

  @Test
  void lostFlushDeletesNoKeyAtTheSource() {
    loseWrite("SET key new", "TTL key");
    UnchangedWriteTest.flushSite(sites, "c");

    sites.healLinks("b");

    assertThat(sites.runTransaction("b", "GET key")).isEqualTo("old");
    assertThat(sites.listGroups("c", LOST)).anyMatch(group -> group.contains("key"));
  }

  private void loseWrite(String shownCommand, String lostCommand) {
    sites.runTransaction("a", "SET key old");
    sites.runTransaction("a", "SET unrelated old");
    sites.waitUntilStreaming("a");
    sites.cutSites("b");
    sites.runTransaction("a", shownCommand);
    sites.promoteIsolatedSite("c");
    sites.runTransaction("c", lostCommand);
    sites.runTransaction("c", "SET unrelated lost");
    sites.deployment.awaitResult(sites.deployment.getOperations("b-1").promoteSite(false, 2));
  }
}
