package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class CutOffSinkExpiryTest {
  /** The sink cannot know whether the source has extended the expiry time. */
  @Test
  void hidesAnExpiredKey() {
    var sites = new TakeoverScript("");
    sites.runTransaction("a", "SET k v EX 10");
    sites.runForSeconds(5);
    sites.cutSites("b");

    String reply = sites.runTransaction("b", "EXISTS k");

    ExpectedFailure.assertStillFails(17, ":1", () -> assertThat(reply).isEqualTo(":0"));
  }
}
