package io.headwater.cluster;

import io.headwater.binary.ByteReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks another site how many keys it holds. The leaders of partition 0 exchange the messages. After
 * its header, a request holds its identifier, and a reply that identifier and a {@link KeyCount}.
 */
final class RemoteKeyCounts {
  /** A lower bound, which is {@code exact} if every partition of the site answered. */
  record KeyCount(long value, boolean exact) {
    static final KeyCount UNKNOWN = new KeyCount(0, false);
  }

  private static final Procedure<String, KeyCount> COUNT_KEYS =
      new Procedure<>("count_remote_keys", String.class, KeyCount.class);
  private static final Duration RETRY_PERIOD = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ControlContext context;
  private final CallClient calls;
  private final StatusCollector collector;
  private final LocalNode node;
  private final Map<Long, CompletableFuture<KeyCount>> requests = new HashMap<>();

  RemoteKeyCounts(
      ControlContext context, CallClient calls, StatusCollector collector, LocalNode node) {
    this.context = context;
    this.calls = calls;
    this.collector = collector;
    this.node = node;
  }

  void registerHandlers(CallServer server) {
    server.registerProcedure(
        COUNT_KEYS,
        (_, site) -> {
          long requestId = context.random().nextLong();
          var result = new CompletableFuture<KeyCount>();
          requests.put(requestId, result);
          sendRequest(site, requestId, context.computeDeadline(TIMEOUT));
          return result;
        });
  }

  /** The result is {@link KeyCount#UNKNOWN} if {@code site} does not answer. */
  CompletableFuture<KeyCount> countKeys(String site) {
    return calls
        .callLeaders(COUNT_KEYS, site, List.of(0), TIMEOUT.multipliedBy(2))
        .thenApply(results -> results.values().getOrDefault(0, KeyCount.UNKNOWN));
  }

  void handleRequest(String remoteSite, ByteReader reader) {
    long requestId = reader.readLong();
    var _ =
        collector
            .getSiteStatus()
            .thenAccept(
                status -> node.sendSiteMessage(remoteSite, () -> encodeReply(requestId, status)));
  }

  void handleReply(ByteReader reader) {
    completeRequest(reader.readLong(), new KeyCount(reader.readVarint(), reader.readBoolean()));
  }

  private void sendRequest(String site, long requestId, long deadlineNanos) {
    if (requests.containsKey(requestId)
        && !context.hasPassed(deadlineNanos)
        && node.sendSiteMessage(
            site,
            () ->
                SiteMessageType.KEY_COUNT_REQUEST
                    .beginMessage()
                    .writeLong(requestId)
                    .toByteArray())) {
      context.scheduler().schedule(RETRY_PERIOD, () -> sendRequest(site, requestId, deadlineNanos));
    } else {
      completeRequest(requestId, KeyCount.UNKNOWN);
    }
  }

  private void completeRequest(long requestId, KeyCount count) {
    CompletableFuture<KeyCount> request = requests.remove(requestId);
    if (request != null) {
      request.complete(count);
    }
  }

  private static byte[] encodeReply(long requestId, SiteStatus status) {
    return SiteMessageType.KEY_COUNT_REPLY
        .beginMessage()
        .writeLong(requestId)
        .writeVarint(status.keyCount())
        .writeBoolean(status.unavailablePartitions().isEmpty())
        .toByteArray();
  }
}
