package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.node.TakeoverScript.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site a is restored from a backup while site c is down. */
final class RestoredSourceTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void noSiteServesTheBackupUntilEverySinkIsAdoptedFrom() {
    sites.writeKeys("a", "key=old");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(2);
    sites.deployment.crashNode("c-1");
    sites.cutSites("a");
    sites.deployment.wipeNode("b-1");

    sites.restoreSource("a", backup, 0);
    sites.runForSeconds(20);
    sites.restartSite("a");
    sites.runForSeconds(20);

    assertThat(sites.getReplica("a").isServing()).isFalse();
    assertThat(sites.getReplica("b").isServing()).isFalse();
    sites.deployment.startNode("c-1");
    sites.waitUntilStreaming("a");
    assertThat(sites.readKeys("a", "key")).containsExactly("new");
    assertThat(sites.readKeys("b", "key")).containsExactly("new");
  }

  @Test
  void waitsForNoEmptySinkOnceTheOtherIsPaused() {
    Backup backup = sites.createBackup("a");
    sites.deployment.crashNode("c-1");
    sites.cutSites("a");
    sites.deployment.wipeNode("b-1");
    sites.restoreSource("a", backup, 0);
    sites.runForSeconds(10);

    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").setSinkPaused("c", true));

    sites.waitForStatus("a", SiteStatus::acceptingWrites);
  }

  @Test
  void sinkGivesABackupWhileTheSourceWaitsForTheOther() {
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(2);
    sites.deployment.crashNode("c-1");
    sites.restoreSource("a", backup, 0);
    sites.waitForStatus("b", status -> status.epoch() == 2);
    sites.runForSeconds(5);

    Backup sinkBackup = sites.createBackup("b");

    sites.deployment.crashNode("b-1");
    sites.restoreSource("a", sinkBackup, 2);
    for (String sink : List.of("b", "c")) {
      sites.deployment.awaitResult(sites.deployment.getOperations("a-1").setSinkPaused(sink, true));
    }
    sites.waitForStatus("a", SiteStatus::acceptingWrites);
    assertThat(sites.readKeys("a", "key")).containsExactly("new");
  }
}
