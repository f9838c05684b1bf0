package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Address;
import io.headwater.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c is ahead of the promoted site b, which removes it before its offer and adds it again. */
class ReaddedSinkAbsentKeyTest {
  @ParameterizedTest
  @ValueSource(strings = {"SADD set member", "SREM absent member", "DEL absent"})
  void unchangedWriteOfAnAbsentKeyRefusesNoSink(String command) {
    var sites = new TakeoverScript("");
    sites.runTransaction("a", "SADD set member");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.writeKeys("a", "created=1");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    sites.removeSink("b", "c");
    sites.runTransaction("b", command);

    var address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
    sites.deployment.awaitResult(
        sites.deployment.getOperations("b-1").getMembership().addSink("c", List.of(address)));
    sites.deployment.network.healAll();
    sites.runForSeconds(20);

    List<String> values = sites.readKeys("b", "created");
    ExpectedFailure.assertStillFailsIf(
        command.contains("absent"),
        304,
        TakeoverScript.ABSENT,
        () -> assertThat(values).containsExactly("1"));
  }
}
