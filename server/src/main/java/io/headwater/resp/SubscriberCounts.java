package io.headwater.resp;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.GlobPattern;
import io.headwater.command.MissingInputException;
import io.headwater.record.Key;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of a sink's node, which travel with a forwarded script: its messages are
 * published at that node, so its {@code PUBLISH} must count those. If the script needs a count that
 * was left out, the source discards its run, and the sink sends it again with more.
 *
 * <pre>
 * list of (kind:u8 | name:bytes | count:varint) | coverage:u8 | nonce:u64, unless all are covered
 * </pre>
 */
final class SubscriberCounts {
  static final SubscriberCounts EMPTY = new SubscriberCounts(List.of(), 0);

  /** The bound on names in each transmission of a script, apart from those that it names itself. */
  private static final List<Integer> MAX_BYTES_BY_ATTEMPT = List.of(4 << 10, 4 << 10, 4 << 20);

  private static final int MAX_CANDIDATE_COUNT = 256;

  /** The channels whose absence from {@link #counts} means that they have no subscriber. */
  private enum Coverage {
    /** Patterns may be missing too, so no count is known. */
    NONE,
    CANDIDATES,
    ALL
  }

  private record Subscription(SubscriptionKind kind, Key name) {}

  private final Map<Subscription, Integer> counts = new LinkedHashMap<>();

  /** The keys and arguments of the script. */
  private final List<byte[]> candidates;

  private final int attemptIndex;
  private Coverage coverage = Coverage.ALL;

  /** Distinguishes the request for more counts from an error that the script has returned. */
  private long nonce = ThreadLocalRandom.current().nextLong();

  private int byteCount;

  private SubscriberCounts(List<byte[]> candidates, int attemptIndex) {
    this.candidates = candidates;
    this.attemptIndex = attemptIndex;
  }

  /** Returns no count, for a script that is unlikely to publish. */
  static SubscriberCounts createUnknown(List<byte[]> candidates) {
    var result = new SubscriberCounts(candidates, 0);
    result.coverage = Coverage.NONE;
    return result;
  }

  static SubscriberCounts collectCounts(MessageBroker broker, List<byte[]> candidates) {
    return new SubscriberCounts(candidates, 0).addSubscriptions(broker, List.of());
  }

  /** Returns the counts for the next transmission, or null if {@code error} is final. */
  @Nullable SubscriberCounts extendCounts(MessageBroker broker, String error, boolean speculative) {
    String prefix = formatErrorPrefix();
    // Only the first task of a batch may carry the largest list.
    int attemptCount = MAX_BYTES_BY_ATTEMPT.size() - (speculative ? 1 : 0);
    if (!error.startsWith(prefix) || attemptIndex + 1 >= attemptCount) {
      return null;
    }
    List<Key> requestedChannels =
        Arrays.stream(error.substring(prefix.length()).split(",", -1))
            .map(name -> new Key(HexFormat.of().parseHex(name)))
            .toList();
    return new SubscriberCounts(candidates, attemptIndex + 1)
        .addSubscriptions(broker, requestedChannels);
  }

  /** Returns the request for the counts of {@code channels}; see {@link #extendCounts}. */
  MissingInputException createRequest(Collection<Key> channels) {
    return new MissingInputException(
        channels.stream()
            .limit(MAX_CANDIDATE_COUNT)
            .map(channel -> HexFormat.of().formatHex(channel.getBytes()))
            .collect(Collectors.joining(",", formatErrorPrefix(), "")));
  }

  private String formatErrorPrefix() {
    return "ERR forwarded script %x did not take effect: the source lacks the subscriber counts of "
        .formatted(nonce);
  }

  byte[] encodeCounts() {
    ByteWriter output =
        new ByteWriter()
            .writeList(
                counts.entrySet(),
                (entry, writer) ->
                    writer
                        .writeEnum(entry.getKey().kind)
                        .writeSizedBytes(entry.getKey().name.getBytes())
                        .writeVarint(entry.getValue()))
            .writeEnum(coverage);
    return (coverage == Coverage.ALL ? output : output.writeLong(nonce)).toByteArray();
  }

  static SubscriberCounts decodeCounts(byte[] encoded, List<byte[]> candidates) {
    var result = new SubscriberCounts(candidates, 0);
    var reader = new ByteReader(encoded);
    for (int remaining = reader.readVarintAsInt(); remaining > 0; remaining--) {
      result.counts.put(
          new Subscription(
              reader.readEnum(SubscriptionKind.values()), new Key(reader.readSizedBytes())),
          reader.readVarintAsInt());
    }
    result.coverage = reader.readEnum(Coverage.values());
    if (result.coverage != Coverage.ALL) {
      result.nonce = reader.readLong();
    }
    return result;
  }

  /** Returns an empty value if the sink has left out subscriptions that may match. */
  OptionalInt countReceivers(Publication publication) {
    Key channel = publication.channel();
    var subscription =
        new Subscription(
            publication.sharded() ? SubscriptionKind.SHARD_CHANNEL : SubscriptionKind.CHANNEL,
            channel);
    boolean known =
        switch (coverage) {
          case NONE -> false;
          case CANDIDATES ->
              counts.containsKey(subscription) || streamCandidates().anyMatch(channel::equals);
          case ALL -> true;
        };
    if (!known) {
      return OptionalInt.empty();
    }
    int receiverCount = counts.getOrDefault(subscription, 0);
    for (Map.Entry<Subscription, Integer> entry : counts.entrySet()) {
      if (!publication.sharded()
          && entry.getKey().kind == SubscriptionKind.PATTERN
          && new GlobPattern(entry.getKey().name.getBytes()).matchesText(channel.getBytes())) {
        receiverCount += entry.getValue();
      }
    }
    return OptionalInt.of(receiverCount);
  }

  private Stream<Key> streamCandidates() {
    return candidates.stream()
        .filter(name -> name.length <= Publication.MAX_CHANNEL_BYTES)
        .limit(MAX_CANDIDATE_COUNT)
        .map(Key::new);
  }

  private SubscriberCounts addSubscriptions(MessageBroker broker, List<Key> requestedChannels) {
    for (SubscriptionKind kind :
        List.of(SubscriptionKind.CHANNEL, SubscriptionKind.SHARD_CHANNEL)) {
      Stream.concat(
              requestedChannels.stream(),
              streamCandidates().filter(broker.getSubscribers(kind)::containsKey))
          .forEach(name -> addCount(broker, kind, name));
    }
    if (!addKind(broker, SubscriptionKind.PATTERN)) {
      coverage = Coverage.NONE;
    } else if (!addKind(broker, SubscriptionKind.CHANNEL)
        || !addKind(broker, SubscriptionKind.SHARD_CHANNEL)) {
      coverage = Coverage.CANDIDATES;
    }
    return this;
  }

  /** Returns whether all subscriptions of {@code kind} were within the bound. */
  private boolean addKind(MessageBroker broker, SubscriptionKind kind) {
    for (Key name : broker.getSubscribers(kind).keySet()) {
      if (byteCount >= MAX_BYTES_BY_ATTEMPT.get(attemptIndex)) {
        return false;
      }
      addCount(broker, kind, name);
      byteCount += name.getBytes().length + 3;
    }
    return true;
  }

  private void addCount(MessageBroker broker, SubscriptionKind kind, Key name) {
    counts.put(
        new Subscription(kind, name),
        broker.getSubscribers(kind).getOrDefault(name, Set.of()).size());
  }
}
