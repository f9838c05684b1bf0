package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.ValueType;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The writes of a leader that is below {@code storage.min_free_bytes}. */
class LowDiskSpaceTest {
  @Test
  void acceptsOnlyWritesThatShrinkAValueWithoutALargeRewrite() {
    var sites = new TakeoverScript("");
    sites.runTransaction("a", "HSET hash a 1 b 2");
    sites.runTransaction("a", "RPUSH list a b");
    // A list of an earlier release, which its next write rewrites whole.
    var large =
        new CollectionEdit(new PackedCollection(ValueType.LIST, null, null))
            .insertElements(0, Collections.nCopies(5, new byte[40_000]))
            .createCollection();
    sites.deployment.awaitResult(sites.deployment.submitRecord("a-1", "large", large.getRecord()));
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
