package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The writes of a leader that is below {@code storage.min_free_bytes}. */
class LowDiskSpaceTest {
  @Test
  void acceptsOnlyWritesThatShrinkAValueWithoutALargeRewrite() {
    var sites = new TakeoverScript("");
    sites.runTransaction("a", "HSET hash a 1 b 2");
    sites.runTransaction("a", "RPUSH list a b");
    sites.runTransaction("a", "RPUSH large" + (" " + "x".repeat(40_000)).repeat(5));
    sites.deployment.hosts.get("a-1").disk.setFreeBytes(1 << 20);
    sites.runForSeconds(5);

    for (String command : List.of("HSET hash c 3", "SET string v", "LPOP large")) {
      assertThat(sites.tryTransaction("a", new ReplyWriter(false), command))
          .isEqualTo(Failure.DISK_FULL);
    }
    assertThat(sites.runTransaction("a", "HDEL hash a")).isEqualTo(":1");
    assertThat(sites.runTransaction("a", "LPOP list")).isEqualTo("a");
    assertThat(sites.runTransaction("a", "LTRIM large 0 1")).isEqualTo("+OK");
  }
}
