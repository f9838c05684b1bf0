package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.state.WriteSelection;
import org.junit.jupiter.api.Test;

/** The open bugs of a promotion while a sink that is ahead is unreachable. */
class AdoptionLimitTest {
  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void concurrentTransactionsDuplicateNoItem() {
    sites.writeKeys("a", "{t}seller=sword");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.runTransaction("a", "RENAME {t}seller {t}first");
    sites.promoteIsolatedSite("b");
    sites.runTransaction("b", "RENAME {t}seller {t}second");

    sites.healLinks("b");

    assertThat(sites.listGroups("b", CONFLICT)).containsExactly("{t}first {t}seller");
    assertStillFails(
        4,
        "only once",
        () -> assertThat(sites.readKeys("b", "{t}first", "{t}second")).containsOnlyOnce("sword"));
  }

  @Test
  void refilledSinkShowsNoOlderValue() {
    wipeSinkThatIsAheadOfThePromotedSite();

    sites.healLinksExcept("c");
    sites.healLinks("b");

    assertStillFails(
        7, "older", () -> assertThat(sites.readKeys("c", "key")).containsExactly("newer"));
  }

  @Test
  void sinkThatRefillsAfterTheLostWritesAreAppliedShowsNoOlderValue() {
    wipeSinkThatIsAheadOfThePromotedSite();
    sites.healLinksExcept("c");

    sites.applyWrites(WriteSelection.DEFAULT, /* overwrite= */ false);
    sites.healLinks("b");

    assertThat(sites.readKeys("c", "key")).containsExactly("newer");
  }

  private void wipeSinkThatIsAheadOfThePromotedSite() {
    sites.writeKeys("a", "key=older");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.writeKeys("a", "key=newer");
    sites.promoteIsolatedSite("b");
    assertThat(sites.readKeys("c", "key")).containsExactly("newer");
    sites.deployment.wipeNode("c-1");
  }
}
