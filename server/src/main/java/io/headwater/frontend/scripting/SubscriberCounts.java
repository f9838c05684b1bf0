package io.headwater.frontend.scripting;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.GlobPattern;
import io.headwater.command.MissingInputException;
import io.headwater.frontend.pubsub.MessageBroker;
import io.headwater.frontend.pubsub.Publication;
import io.headwater.frontend.pubsub.SubscriptionKind;
import io.headwater.record.Key;
import io.headwater.script.ScriptCall;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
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
  static final SubscriberCounts EMPTY = new SubscriberCounts();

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

  /** At the source, the channels whose counts the scripts of one batch have lacked. */
  private final Set<Key> requestedChannels = new LinkedHashSet<>();

  private Coverage coverage = Coverage.ALL;

  /** Distinguishes the request for more counts from an error that the script has returned. */
  private long nonce = ThreadLocalRandom.current().nextLong();

  private int remainingBytes;

  private SubscriberCounts() {}

  /** Returns no count, for scripts that are unlikely to publish. */
  static SubscriberCounts createUnknown() {
    var result = new SubscriberCounts();
    result.coverage = Coverage.NONE;
    return result;
  }

  /**
   * Returns the counts of {@code requestedChannels}, of the names that {@code calls} have as keys
   * or arguments, and of about {@code maxBytes} of other names.
   */
  static SubscriberCounts collectCounts(
      MessageBroker broker, List<ScriptCall> calls, List<Key> requestedChannels, int maxBytes) {
    var result = new SubscriberCounts();
    result.remainingBytes = maxBytes;
    result.addSubscriptions(broker, calls, requestedChannels);
    return result;
  }

  /** Adds the {@code channels} whose counts one script call has lacked. */
  void addRequestedChannels(Collection<Key> channels) {
    channels.stream().limit(MAX_CANDIDATE_COUNT).forEach(requestedChannels::add);
  }

  /** Returns the request for the counts of all {@link #requestedChannels}. */
  MissingInputException createRequest() {
    return new MissingInputException(
        requestedChannels.stream()
            .map(channel -> HexFormat.of().formatHex(channel.getBytes()))
            .collect(Collectors.joining(",", formatErrorPrefix(nonce), "")));
  }

  /** Returns the channels of a {@link #createRequest}, or null if {@code error} is none. */
  static @Nullable List<Key> parseRequest(String error, long nonce) {
    String prefix = formatErrorPrefix(nonce);
    return error.startsWith(prefix)
        ? Arrays.stream(error.substring(prefix.length()).split(",", -1))
            .map(name -> new Key(HexFormat.of().parseHex(name)))
            .toList()
        : null;
  }

  long getNonce() {
    return nonce;
  }

  private static String formatErrorPrefix(long nonce) {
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

  static SubscriberCounts decodeCounts(byte[] encoded) {
    var result = new SubscriberCounts();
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
  OptionalInt countReceivers(Publication publication, ScriptCall call) {
    Key channel = publication.channel();
    var subscription =
        new Subscription(
            publication.sharded() ? SubscriptionKind.SHARD_CHANNEL : SubscriptionKind.CHANNEL,
            channel);
    boolean known =
        switch (coverage) {
          case NONE -> false;
          case CANDIDATES ->
              counts.containsKey(subscription) || streamCandidates(call).anyMatch(channel::equals);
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

  private static Stream<Key> streamCandidates(ScriptCall call) {
    return Stream.concat(call.keys().stream(), call.arguments().stream())
        .filter(name -> name.length <= Publication.MAX_CHANNEL_BYTES)
        .limit(MAX_CANDIDATE_COUNT)
        .map(Key::new);
  }

  private void addSubscriptions(MessageBroker broker, List<ScriptCall> calls, List<Key> channels) {
    for (SubscriptionKind kind :
        List.of(SubscriptionKind.CHANNEL, SubscriptionKind.SHARD_CHANNEL)) {
      Stream.concat(
              channels.stream(),
              calls.stream()
                  .flatMap(SubscriberCounts::streamCandidates)
                  .filter(broker.getNames(kind)::contains))
          .forEach(name -> addCount(broker, kind, name));
    }
    if (!addKind(broker, SubscriptionKind.PATTERN)) {
      coverage = Coverage.NONE;
    } else if (!addKind(broker, SubscriptionKind.CHANNEL)
        || !addKind(broker, SubscriptionKind.SHARD_CHANNEL)) {
      coverage = Coverage.CANDIDATES;
    }
  }

  /** Returns whether all subscriptions of {@code kind} were within the bound. */
  private boolean addKind(MessageBroker broker, SubscriptionKind kind) {
    for (Key name : broker.getNames(kind)) {
      if (remainingBytes <= 0) {
        return false;
      }
      addCount(broker, kind, name);
      remainingBytes -= name.getBytes().length + 3;
    }
    return true;
  }

  private void addCount(MessageBroker broker, SubscriptionKind kind, Key name) {
    counts.put(new Subscription(kind, name), broker.countSubscribers(kind, name));
  }
}
