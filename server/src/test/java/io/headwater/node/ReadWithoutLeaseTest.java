package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import org.junit.jupiter.api.Test;

class ReadWithoutLeaseTest {
  private final TakeoverScript sites = new TakeoverScript("failover = \"automatic\"");

  @Test
  void sourceWithoutALeaseServesAnExpiredKeyUntilItCanDeleteIt() {
    sites.runForSeconds(20);
    sites.runTransaction("a", "SET {p}session token EX 20", "SET {p}profile name");
    sites.cutSites("a", "b", "c");
    sites.runForSeconds(15);
    assertThat(sites.tryTransaction("a", new ReplyWriter(false), "SET probe 1"))
        .isEqualTo(Failure.NO_LEASE);

    assertThat(sites.readKeys("a", "{p}profile", "{p}session"))
        .hasSize(2)
        .doesNotContain(TakeoverScript.ABSENT);

    sites.deployment.network.healAll();
    sites.runForSeconds(30);
    assertThat(sites.readKeys("a", "{p}session")).containsExactly(TakeoverScript.ABSENT);
  }
}
