package io.headwater.node;

import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Address;
import io.headwater.replication.state.WriteSelection;
import io.headwater.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c is ahead of the promoted site b, which removes it before its offer and adds it again. */
class ReaddedSinkAbsentKeyTest {
  private TakeoverScript sites;

  @ParameterizedTest
  @ValueSource(strings = {"SADD set member", "SREM absent member", "DEL absent"})
  void unchangedWriteOfAnAbsentKeyRefusesNoSink(String command) {
    removeNewestSink("");
    sites.runTransaction("b", command);

    addNewestSink("b");

    assertThat(sites.readKeys("b", "created")).containsExactly("1");
    sites.waitUntilStreaming("b");
  }

  /** The source keeps its tombstones only while site a has lost writes. */
  @Test
  void purgedDeleteOfAnAbsentKeyRefusesNoSink() {
    removeNewestSink("");
    sites.discardWrites("a", WriteSelection.DEFAULT);
    sites.runTransaction("b", "DEL absent");
    sites.runForSeconds(10);

    addNewestSink("b");

    List<String> values = sites.readKeys("b", "created");
    ExpectedFailure.assertStillFails(
        304, TakeoverScript.ABSENT, () -> assertThat(values).containsExactly("1"));
  }

  @Test
  void listsALostDeleteOfAnAbsentKey() {
    removeNewestSink("");
    sites.cutSites("b");
    sites.runTransaction("b", "DEL deleted");
    sites.promoteIsolatedSite("a");
    sites.healLinksExcept("c");

    addNewestSink("a");

    assertThat(sites.listGroups("b", LOST)).containsExactly("deleted");
  }

  /** Site a gets the evidence by the stream or, after an overflow, with the rows of its gap. */
  @ParameterizedTest
  @CsvSource({
    "b, false, false",
    "a, false, false",
    "a, true, false",
    "b, false, true",
    "a, false, true",
    "a, true, true"
  })
  void writeOfAnAbsentKeyAppliesOnlyToThatKey(String source, boolean overflows, boolean deletes) {
    removeNewestSink("queue_max_bytes = \"16KiB\"");
    if (overflows) {
      sites.cutSites("a");
    }
    if (deletes) {
      sites.runTransaction("b", "DEL deleted");
    }
    sites.runTransaction("b", "SREM members removed");
    if (overflows) {
      IntStream.range(0, 1500).forEach(index -> sites.writeKeys("b", "key" + index + "=1"));
    }
    sites.healLinksExcept("c");
    if (source.equals("a")) {
      sites.promoteIsolatedSite("a");
      sites.healLinksExcept("c");
    }

    addNewestSink(source);

    List<String> created = sites.readKeys(source, "created");
    if (deletes && source.equals("a")) {
      assertThat(sites.readKeys(source, "deleted")).containsExactly(TakeoverScript.ABSENT);
      assertThat(sites.listGroups(source, CONFLICT)).anyMatch(group -> group.contains("created"));
      ExpectedFailure.assertStillFails(
          304, TakeoverScript.ABSENT, () -> assertThat(created).containsExactly("1"));
      return;
    }
    assertThat(created).containsExactly("1");
    sites.waitUntilStreaming(source);
    assertThat(sites.runTransaction("c", "EXISTS deleted")).isEqualTo(deletes ? ":0" : ":1");
    assertThat(sites.runTransaction("c", "SMEMBERS members")).isEqualTo("*1 kept");
    assertThat(sites.listGroups(source, CONFLICT))
        .isEqualTo(deletes ? List.of("deleted", "members") : List.of("members"));
  }

  private void removeNewestSink(String settings) {
    sites = new TakeoverScript(settings);
    sites.runTransaction("a", "SADD set member");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.writeKeys("a", "created=1");
    sites.writeKeys("a", "deleted=1");
    sites.runTransaction("a", "SADD members kept removed");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    sites.removeSink("b", "c");
  }

  private void addNewestSink(String source) {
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
