package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.node.TakeoverScript.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site c is promoted in a drill and backed up. That backup is later restored at the source a. */
class RestoreOfRivalBackupTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void needsForceToReplaceWhatASinkHasServed() {
    loadBackupOfDrill(/* writesAfterDrill= */ true);

    assertThatThrownBy(() -> sites.promoteRestoredSite("a", "c"))
        .hasMessageContainingAll("b has served", "--force");
    assertThat(sites.readKeys("b", "key")).containsExactly("real");

    sites.runPromotion("a", PromotionOptions.createRestore(0, /* force= */ true, List.of("c")));
    sites.runForSeconds(30);
    assertThat(sites.readKeys("a", "key")).containsExactly("drill");
    assertThat(sites.listLostKeys("b")).containsExactly("key");
  }

  @Test
  void needsNoForceIfTheBackupContainsAllThatTheSinkHasServed() {
    loadBackupOfDrill(/* writesAfterDrill= */ false);

    sites.promoteRestoredSite("a", "c");

    assertThat(sites.readKeys("a", "key")).containsExactly("drill");
  }

  private void loadBackupOfDrill(boolean writesAfterDrill) {
    sites.writeKeys("a", "key=old");
    sites.runForSeconds(5);
    sites.cutSites("c");
    sites.deployment.awaitResult(sites.deployment.getOperations("c-1").forcePromotion(false, 0));
    sites.writeKeys("c", "key=drill");
    Backup backup = sites.createBackup("c");
    sites.deployment.crashNode("c-1");
    if (writesAfterDrill) {
      sites.writeKeys("a", "key=real");
    }
    sites.runForSeconds(5);
    sites.loadSource("a", backup);
  }
}
