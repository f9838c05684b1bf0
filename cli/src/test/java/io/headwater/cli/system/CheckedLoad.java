package io.headwater.cli.system;

import io.headwater.client.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Clients that read, set and delete random keys as fast as the source answers, and check each read.
 * Every key belongs to one client.
 */
final class CheckedLoad implements AutoCloseable {
  private static final int CLIENT_COUNT = 1024;

  private final SiteClient source;
  private final ExpectedData data;
  private final List<String> keys;
  private final int valueBytes;
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private final AtomicLong successCount = new AtomicLong();
  private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
  private volatile boolean stopped;

  /** Starts the clients. Nothing else may write to {@code keys} until {@link #stop} returns. */
  CheckedLoad(SiteClient source, ExpectedData data, List<String> keys, int valueBytes, long seed) {
    this.source = source;
    this.data = data;
    this.keys = keys;
    this.valueBytes = valueBytes;
    var seeds = new SplittableRandom(seed);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientIndex = index;
      SplittableRandom random = seeds.split();
      clients.add(
          CompletableFuture.runAsync(
              () -> runClient(clientIndex, random), Thread::startVirtualThread));
    }
  }

  String describeOutcomes() {
    return "successCount=" + successCount + " errorCounts=" + errorCounts;
  }

  long countErrors(String prefix) {
    return errorCounts.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Stops the clients, waits for their last replies, and throws if any read was wrong. */
  void stop() {
    stopped = true;
    clients.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    stopped = true;
  }

  private void runClient(int clientIndex, SplittableRandom random) {
    while (!stopped) {
      String key =
          keys.get(clientIndex + CLIENT_COUNT * random.nextInt(keys.size() / CLIENT_COUNT));
      int percentile = random.nextInt(100);
      Reply reply;
      if (percentile < 60 || !data.isWritable(key)) {
        reply = readKey(key);
      } else {
        reply = (percentile < 95 ? data.sendSet(key, valueBytes) : data.sendDelete(key)).join();
      }
      if (reply.isSuccess()) {
        successCount.incrementAndGet();
      } else {
        errorCounts.merge(reply.error().replaceAll("\\d", ""), 1L, Long::sum);
      }
    }
  }

  private Reply readKey(String key) {
    Reply reply = source.sendCommand("GET", key).join();
    if (reply.isSuccess()) {
      data.assertMatches(
          Stream.of(key), Collections.singletonMap(key, SiteClient.decodeValue(reply.getBytes())));
    }
    return reply;
  }
}
