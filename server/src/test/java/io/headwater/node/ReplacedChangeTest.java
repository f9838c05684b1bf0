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
