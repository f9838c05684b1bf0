package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.testing.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What adoption evidence adds to a log entry, which the partition's thread encodes and applies. */
class EvidenceCostTest {
  private static final int KEY_COUNT = 1000;

  private final TakeoverScript sites = new TakeoverScript("");

  @Test
  void expiryDoesNotLogTheEarlierCommandsOfItsKey() {
    runForEachKey("a", "SADD {slot}%d member");
    sites.promoteIsolatedSite("b");
    runForEachKey("b", "SREM {slot}%d " + "x".repeat(3200));
    var disk = sites.deployment.hosts.get("b-1").disk;
    long initialBytes = disk.getUsedBytes();

    assertThat(runForEachKey("b", "EXPIRE {slot}%d 9000")).isEqualTo(":1");

    long bytesPerKey = (disk.getUsedBytes() - initialBytes) / KEY_COUNT;
    ExpectedFailure.assertStillFails(
        369,
        "log bytes per key",
        () -> assertThat(bytesPerKey).as("log bytes per key").isLessThan(2000));
  }

  private String runForEachKey(String site, String format) {
    return sites.runTransaction(
        site, IntStream.range(0, KEY_COUNT).mapToObj(format::formatted).toArray(String[]::new));
  }
}
