package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.forwarding.Confirmation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Timeouts of an hour end at once when the server's clock advances. */
class InjectedClockTest {
  @AutoClose private final TestServer server = new TestServer();

  @Test
  void blockedPopTimesOut() throws IOException {
    WireClient client = server.connectClient();
    client.sendCommands("BLPOP a 3600");
    await().until(() -> server.service.submitCallCount.get() >= 2);

    server.clockOffsetNanos.set(Duration.ofHours(1).toNanos());

    assertThat(client.readReplies(1)).containsExactly("*-1");
  }

  @Test
  void waitTimesOut() throws IOException {
    server.crossSite.siteConfirmer = _ -> Confirmation.NONE;
    WireClient client = server.connectClient();
    client.sendCommands("WAIT 1 3600000");
    await().until(() -> !server.crossSite.siteQueries.isEmpty());

    server.clockOffsetNanos.set(Duration.ofHours(1).toNanos());

    assertThat(client.readReplies(1)).containsExactly(":0");
  }
}
