package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.node.TakeoverScript.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the promotion of a restored site is refused, and what overrides that. */
final class RestoredSourceTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void noSiteServesTheBackupUntilEverySinkHasAnswered() {
    sites.writeKeys("a", "key=old");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(2);
    sites.deployment.crashNode("c-1");
    sites.cutSites("a");
    sites.deployment.wipeNode("b-1");

    sites.loadSource("a", backup);
    assertThatThrownBy(() -> sites.promoteRestoredSite("a"))
        .hasMessageContainingAll("c does not answer", "--ignore-site c");
    sites.restartSite("a");
    sites.runForSeconds(20);

    assertThat(sites.getReplica("a").isServing()).isFalse();
    assertThat(sites.getReplica("b").isServing()).isFalse();
    sites.deployment.startNode("c-1");
    sites.loadBackup("a", backup, /* asSource= */ true);
    sites.promoteRestoredSite("a");
    // Site b may have served newer values on its former disks.
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").resetSink("b", true, false));
    sites.waitUntilStreaming("a");
    assertThat(sites.readKeys("a", "key")).containsExactly("new");
    assertThat(sites.readKeys("b", "key")).containsExactly("new");
  }

  @Test
  void needsNoDataOfAnEmptySinkOnceTheOtherIsIgnored() {
    Backup backup = sites.createBackup("a");
    sites.deployment.crashNode("c-1");
    sites.cutSites("a");
    sites.deployment.wipeNode("b-1");

    sites.restoreSource("a", backup, "c");

    sites.waitForStatus("a", SiteStatus::acceptingWrites);
  }

  @Test
  void sinkGivesABackupWhileTheSourceWaitsForTheOther() {
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(2);
    sites.deployment.crashNode("c-1");
    sites.loadSource("a", backup);
    assertThatThrownBy(() -> sites.promoteRestoredSite("a"))
        .hasMessageContaining("c does not answer");
    assertThatThrownBy(() -> sites.createBackup("a")).hasMessageContaining("back up another site");

    Backup sinkBackup = sites.createBackup("b");

    sites.deployment.crashNode("b-1");
    sites.restoreSource("a", sinkBackup, "b", "c");
    sites.waitForStatus("a", SiteStatus::acceptingWrites);
    assertThat(sites.readKeys("a", "key")).containsExactly("new");
  }

  @Test
  void workingSourceRefusesTheRestoreUnlessItIsForced() {
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key=new");
    sites.setSinkPaused("a", "b", true);
    sites.loadSource("b", backup);

    assertThatThrownBy(() -> sites.promoteRestoredSite("b"))
        .hasMessageContainingAll("a refuses", "--force");
    sites.writeKeys("a", "key=newer");
    sites.runPromotion("b", PromotionOptions.createRestore(0, /* force= */ true, List.of()));

    assertThat(sites.readKeys("b", "key")).containsExactly("newer");
    assertThatThrownBy(() -> sites.loadBackup("b", backup, /* asSource= */ true))
        .hasMessageContaining("already been restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sinkOfAnotherDeploymentRefusesTheRestoreOnlyIfItHasData(boolean hasData) {
    var origin = new TakeoverScript(new CoreDeployment(2, List.of("a", "b", "c"), 1, 1));
    origin.writeKeys("a", "key=restored");
    Backup backup = origin.createBackup("a");
    if (hasData) {
      sites.writeKeys("a", "key=foreign");
      sites.runForSeconds(2);
      sites.loadSource("a", backup);
      assertThatThrownBy(() -> sites.promoteRestoredSite("a"))
          .hasMessageContainingAll(
              "b holds the data of another deployment", "--ignore-site b --ignore-site c");
      sites.promoteRestoredSite("a", "b", "c");
      sites.runForSeconds(10);
      assertThat(sites.readKeys("b", "key")).containsExactly("foreign");
    } else {
      sites.loadBackup("a", backup, /* asSource= */ true);
      sites.promoteRestoredSite("a");
    }

    for (String sink : List.of("b", "c")) {
      sites.deployment.awaitResult(
          sites.deployment.getOperations("a-1").resetSink(sink, true, false));
    }
    sites.waitUntilStreaming("a");
    assertThat(List.of("a", "b", "c"))
        .flatMap(site -> sites.readKeys(site, "key"))
        .containsExactly("restored", "restored", "restored");
  }

  @Test
  void restoreOfAllSitesUndoesALaterDelete() {
    sites.writeKeys("a", "key=kept");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key");
    sites.runForSeconds(2);
    sites.cutSites("a", "b", "c");
    List.of("a-1", "b-1", "c-1").forEach(sites.deployment::wipeNode);
    sites.runForSeconds(5);

    List.of("b", "c").forEach(sink -> sites.loadBackup(sink, backup, /* asSource= */ false));
    sites.restoreSource("a", backup);
    sites.runForSeconds(20);

    assertThat(List.of("a", "b", "c"))
        .flatMap(site -> sites.readKeys(site, "key"))
        .containsExactly("kept", "kept", "kept");
    assertThat(sites.deployment.getStatus("a-1").promotion().revocable()).isFalse();
  }

  @Test
  void backupOfASiteWithAQuarantinedKeyHoldsTheStateOfItsSource() {
    sites.writeKeys("a", "key=kept");
    sites.runForSeconds(2);
    sites.cutSites("b");
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    assertThat(sites.runTransaction("c", "GET key")).startsWith("-DIVERGED");
    Backup backup = sites.createBackup("c");
    List.of("a-1", "c-1").forEach(sites.deployment::crashNode);

    sites.restoreSource("b", backup, "a", "c");

    assertThat(sites.readKeys("b", "key")).containsExactly("kept");
    assertThat(sites.listLostKeys("b")).isEmpty();
  }
}
