package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site c is removed while it is ahead of site b, so the promotion of site b does not await it. */
class UnawaitedSinkOfferTest {
  private final TakeoverScript sites = new TakeoverScript("");

  /** The rejoin of site a ends the recording, before or after the writes. */
  @ParameterizedTest
  @CsvSource({"b, false", "b, true", "a, false", "a, true"})
  void discardedExpiryTakesNoSinkBack(String source, boolean writesAfterRejoin) {
    promoteLaggingSite();
    if (writesAfterRejoin) {
      sites.healLinksExcept("c");
    }
    sites.runTransaction("b", "EXPIRE updated 86400");
    sites.runTransaction("b", "EXPIRE deleted 86400");
    sites.healLinksExcept("c");
    if (source.equals("a")) {
      sites.deployment.awaitResult(sites.deployment.getOperations("a-1").promoteSite(false, 0));
      sites.runForSeconds(10);
    }

    addRemovedSink(source);

    assertThat(sites.readKeys("c", "updated")).containsExactly("new");
    assertThat(sites.readKeys("c", "deleted")).containsExactly(TakeoverScript.ABSENT);
    assertThat(sites.listGroups(source, CONFLICT)).contains("updated", "deleted");

    sites.deployment.awaitResult(
        sites.deployment.getOperations(TakeoverScript.getNode(source)).resetSink("c", true, true));
    sites.waitUntilStreaming(source);
  }

  @Test
  void listsAKeyWhoseUnchangedWriteWasDiscarded() {
    promoteLaggingSite();
    sites.healLinksExcept("c");
    sites.runTransaction("b", "SREM members second");
    sites.deployment.awaitResult(sites.deployment.getOperations("a-1").promoteSite(false, 0));
    sites.runForSeconds(10);

    addRemovedSink("a");

    sites.waitUntilStreaming("a");
    assertThat(sites.readKeys("c", "updated")).containsExactly("new");
    assertThat(sites.listGroups("a", CONFLICT)).contains("members");
  }

  @Test
  void writeOfAValueRefusesNoSink() {
    promoteLaggingSite();
    sites.healLinksExcept("c");
    sites.runTransaction("b", "SET updated newest");
    sites.runTransaction("b", "EXPIRE updated 86400");

    addRemovedSink("b");

    sites.waitUntilStreaming("b");
    assertThat(sites.runTransaction("c", "GET updated")).isEqualTo("newest");
    assertThat(sites.listGroups("b", CONFLICT)).containsExactly("updated");
  }

  private void promoteLaggingSite() {
    sites.writeKeys("a", "updated=old");
    sites.writeKeys("a", "deleted=old");
    sites.runTransaction("a", "SADD members first");
    sites.waitUntilStreaming("a");
    sites.setSinkPaused("a", "b", true);
    sites.runForSeconds(5);
    sites.writeKeys("a", "updated=new");
    sites.writeKeys("a", "deleted");
    sites.runTransaction("a", "SADD members second");
    sites.runForSeconds(5);
    sites.removeSink("a", "c");
    sites.promoteIsolatedSite("b");
    assertThat(sites.deployment.getStatus("b-1").sinks()).hasSize(1);
  }

  private void addRemovedSink(String source) {
    var address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
    sites.deployment.awaitResult(
        sites
            .deployment
            .getOperations(TakeoverScript.getNode(source))
            .getMembership()
            .addSink("c", List.of(address)));
    sites.deployment.network.healAll();
    sites.runForSeconds(20);
  }
}
