package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site c is ahead of the promoted site b, which removes it before its offer and adds it again. */
class ReaddedSinkOfferTest {
  @Test
  void unchangedWriteOfAnotherKeyRefusesNoSink() {
    var sites = new TakeoverScript("");
    sites.runTransaction("a", "SADD set member");
    sites.runForSeconds(5);
    sites.cutSites("b");
    sites.writeKeys("a", "created=1");
    sites.promoteIsolatedSite("b");
    sites.healLinksExcept("c");
    sites.removeSink("b", "c");
    sites.runTransaction("b", "SADD set member");

    var address = Address.parse(sites.deployment.configs.addresses().apply("c-1/link"));
    sites.deployment.awaitResult(
        sites.deployment.getOperations("b-1").getMembership().addSink("c", List.of(address)));
    sites.deployment.network.healAll();
    sites.runForSeconds(20);

    assertThat(sites.readKeys("b", "created")).containsExactly("1");
  }
}
