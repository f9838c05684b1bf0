package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Reads keys from every node of a site in turn, and fails if a key's version decreases, if a
 * deleted key returns, or if a key that is never deleted is absent. Failed reads are ignored. The
 * keys must exist at the site from the start, with values in the format of {@link ExpectedData}.
 */
public final class MonotonicReadMonitor implements AutoCloseable {
  /** Orders a delete after every value, because these tests never recreate a deleted key. */
  private static final long DELETED = Long.MAX_VALUE;

  private static final Duration READ_INTERVAL = Duration.ofMillis(20);

  private final SiteClient site;
  private final List<String> keys;
  private final Set<String> deletableKeys;
  private final Map<String, Long> highestVersions = new HashMap<>();
  private final CompletableFuture<Void> reader;
  private volatile boolean stopped;

  public MonotonicReadMonitor(SiteClient site, List<String> keys, List<String> deletableKeys) {
    this.site = site;
    this.keys = keys;
    this.deletableKeys = Set.copyOf(deletableKeys);
    reader = CompletableFuture.runAsync(this::runReader, Thread::startVirtualThread);
  }

  /** Stops, throws any violation, and then checks that every node answers every key. */
  public void stopAndCheck() {
    stopped = true;
    reader.join();
    for (InetSocketAddress node : site.getNodes()) {
      TestDeployment.awaitCondition().until(() -> readFromNode(node));
    }
  }

  @Override
  public void close() {
    stopped = true;
  }

  private void runReader() {
    while (!stopped) {
      for (InetSocketAddress node : site.getNodes()) {
        readFromNode(node);
        LockSupport.parkNanos(READ_INTERVAL.toNanos());
      }
    }
  }

  /** Returns whether all reads succeeded. */
  private boolean readFromNode(InetSocketAddress node) {
    List<Reply> replies = SiteClient.sendPipelined(keys, key -> site.sendToNode(node, "GET", key));
    for (int i = 0; i < keys.size(); i++) {
      if (replies.get(i).isSuccess()) {
        checkValue(node, keys.get(i), SiteClient.decodeValue(replies.get(i).getBytes()));
      }
    }
    return replies.stream().allMatch(Reply::isSuccess);
  }

  private void checkValue(InetSocketAddress node, String key, String value) {
    assertThat(value != null || deletableKeys.contains(key))
        .withFailMessage("%s is absent at %s, but was never deleted", key, node)
        .isTrue();
    long version = value == null ? DELETED : ExpectedData.parseVersion(value);
    assertThat(version)
        .as("version of %s at %s (%d means deleted)", key, node, DELETED)
        .isGreaterThanOrEqualTo(highestVersions.getOrDefault(key, 0L));
    highestVersions.put(key, version);
  }
}
