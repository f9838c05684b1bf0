package io.headwater.resp;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.GlobPattern;
import io.headwater.record.Key;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The subscriptions of a sink's node, which travel with a forwarded script: its messages are
 * published at that node, so its {@code PUBLISH} must count those.
 */
final class SubscriberCounts {
  static final SubscriberCounts EMPTY = new SubscriberCounts();

  /** Bounds what a script adds to the link, apart from its last name. */
  private static final int MAX_BYTES = 4 << 10;

  private static final int MAX_CANDIDATE_COUNT = 256;

  private record Subscription(SubscriptionKind kind, Key name) {}

  private final Map<Subscription, Integer> counts = new LinkedHashMap<>();
  private int byteCount;

  private SubscriberCounts() {}

  /**
   * Returns a list of {@code kind:u8 | name:bytes | count:varint}. If not all subscriptions fit, it
   * prefers the channels among {@code candidates}, and then patterns.
   */
  static byte[] encodeCounts(MessageBroker broker, List<byte[]> candidates) {
    List<Key> names =
        candidates.stream()
            .filter(name -> name.length <= Publication.MAX_CHANNEL_BYTES)
            .limit(MAX_CANDIDATE_COUNT)
            .map(Key::new)
            .toList();
    var result = new SubscriberCounts();
    result.addCounts(broker, SubscriptionKind.CHANNEL, names);
    result.addCounts(broker, SubscriptionKind.SHARD_CHANNEL, names);
    for (SubscriptionKind kind :
        List.of(
            SubscriptionKind.PATTERN, SubscriptionKind.CHANNEL, SubscriptionKind.SHARD_CHANNEL)) {
      result.addCounts(broker, kind, broker.getSubscribers(kind).keySet());
    }
    return new ByteWriter()
        .writeList(
            result.counts.entrySet(),
            (entry, writer) ->
                writer
                    .writeEnum(entry.getKey().kind)
                    .writeSizedBytes(entry.getKey().name.getBytes())
                    .writeVarint(entry.getValue()))
        .toByteArray();
  }

  static SubscriberCounts decodeCounts(byte[] encoded) {
    var result = new SubscriberCounts();
    var reader = new ByteReader(encoded);
    for (int remaining = reader.readVarintAsInt(); remaining > 0; remaining--) {
      result.counts.put(
          new Subscription(
              reader.readEnum(SubscriptionKind.values()), new Key(reader.readSizedBytes())),
          reader.readVarintAsInt());
    }
    return result;
  }

  int countReceivers(Publication publication) {
    Key channel = publication.channel();
    if (publication.sharded()) {
      return counts.getOrDefault(new Subscription(SubscriptionKind.SHARD_CHANNEL, channel), 0);
    }
    int receiverCount = counts.getOrDefault(new Subscription(SubscriptionKind.CHANNEL, channel), 0);
    for (Map.Entry<Subscription, Integer> entry : counts.entrySet()) {
      if (entry.getKey().kind == SubscriptionKind.PATTERN
          && new GlobPattern(entry.getKey().name.getBytes()).matchesText(channel.getBytes())) {
        receiverCount += entry.getValue();
      }
    }
    return receiverCount;
  }

  private void addCounts(MessageBroker broker, SubscriptionKind kind, Collection<Key> names) {
    for (Key name : names) {
      if (byteCount >= MAX_BYTES) {
        return;
      }
      int count = broker.getSubscribers(kind).getOrDefault(name, Set.of()).size();
      if (count > 0 && counts.put(new Subscription(kind, name), count) == null) {
        byteCount += name.getBytes().length + 3;
      }
    }
  }
}
