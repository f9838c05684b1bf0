package io.headwater.node;

import static io.headwater.node.TakeoverScript.ABSENT;
import static io.headwater.replication.state.WriteSelection.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.lostwrites.ApplyResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 609. Keys expire at site a after a cut, while site b extends them. */
class LostExpiryTest {
  private TakeoverScript sites;

  @ParameterizedTest
  @ValueSource(strings = {"", "queue_max_bytes = \"64KiB\""})
  void listsNoExpiryOfAReplicatedRecord(String replicationSettings) {
    startAndCutSource(replicationSettings);
    sites.writeKeys("a", "large=" + "x".repeat(100 << 10));
    failOverAndExtendSession();

    assertThat(sites.listLostKeys("a")).containsExactly("large");
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.runTransaction("a", "GET {s}session")).isEqualTo("token");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEL {s}session", "EXPIRE {s}session 1", "SET {s}session other EX 1"})
  void listsTheEndOfAKeyThatALostWriteHasChanged(String command) {
    startAndCutSource("");
    sites.runTransaction("a", command);
    failOverAndExtendSession();

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 1, 0, 0));
    assertThat(sites.applyWrites(DEFAULT, true)).isEqualTo(new ApplyResult(1, 0, 0, 0));
    assertThat(sites.readKeys("b", "{s}session")).containsExactly(ABSENT);
  }

  @Test
  void groupsATransactionWhoseKeyHasExpiredSince() {
    startAndCutSource("");
    sites.runTransaction("a", "SET {s}session other EX 1", "SET {s}owner ann");
    failOverAndExtendSession();

    assertThat(sites.applyWrites(DEFAULT, false)).isEqualTo(new ApplyResult(0, 2, 0, 0));
  }

  private void startAndCutSource(String replicationSettings) {
    sites = new TakeoverScript(replicationSettings);
    sites.runTransaction("a", "SET {s}session token EX 60");
    sites.runTransaction("a", "SET {s}abandoned token EX 60");
    sites.runForSeconds(2);
    sites.cutSites("a");
  }

  /** The restart shows that site a has stored the cause of its deletes. */
  private void failOverAndExtendSession() {
    sites.promoteIsolatedSite("b");
    assertThat(sites.runTransaction("b", "EXPIRE {s}session 1800")).isEqualTo(":1");
    sites.runForSeconds(60);
    sites.restartSite("a");
    sites.healLinks("b");
  }
}
