package io.headwater.frontend.pubsub;

import io.headwater.command.Arguments;
import io.headwater.command.GlobPattern;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.runtime.Futures;
import io.headwater.transport.PeerNetwork;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of this node's connections. Every publication goes to all nodes of the site, so
 * a subscription does not depend on leaders (journal/decisions/client-commands.md). Thread-safe.
 */
public final class MessageBroker implements AutoCloseable {
  /** Messages of other nodes are dropped while this many bytes await their delivery. */
  private static final long MAX_RECEIVED_BYTES = 32 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  /** The {@link WorkMeter} cost of encoding a message and writing it to one socket. */
  private static final int RECEIVER_UNITS = 8 << 10;

  @FunctionalInterface
  private interface SubscriberVisitor {
    void visitSubscriber(Subscriptions subscriber, SubscriptionKind kind, Key name);
  }

  private final PeerNetwork peers;
  private final Supplier<Topology> topologies;
  private final Executor deliveryExecutor;
  private final FanOutPacer pacer;
  private final Map<SubscriptionKind, Map<Key, Set<Subscriptions>>> subscribersByKind =
      new EnumMap<>(SubscriptionKind.class);
  private final AtomicLong receivedBytes = new AtomicLong();

  /** Delivers a message that would delay an event loop, and those that follow it. */
  private final ExecutorService costlyMessageExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("publish").daemon().factory());

  private final AtomicInteger queuedMessageCount = new AtomicInteger();

  /** {@code deliveryExecutor} delivers the messages of other nodes, and must keep their order. */
  public MessageBroker(
      PeerNetwork peers,
      Supplier<Topology> topologies,
      Executor deliveryExecutor,
      FanOutPacer pacer) {
    this.pacer = pacer;
    this.peers = peers;
    this.topologies = topologies;
    this.deliveryExecutor = deliveryExecutor;
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      subscribersByKind.put(kind, new ConcurrentHashMap<>());
    }
    peers.setReceiver(PeerNetwork.Channel.PUBLISH, (_, message) -> receiveMessage(message));
  }

  private Map<Key, Set<Subscriptions>> getSubscribers(SubscriptionKind kind) {
    return Objects.requireNonNull(subscribersByKind.get(kind));
  }

  /**
   * Returns the channels or patterns that have a subscriber. The caller must not modify the result.
   */
  public Set<Key> getNames(SubscriptionKind kind) {
    return getSubscribers(kind).keySet();
  }

  public int countSubscribers(SubscriptionKind kind, Key name) {
    return getSubscribers(kind).getOrDefault(name, Set.of()).size();
  }

  public boolean hasSubscribers() {
    return !subscribersByKind.values().stream().allMatch(Map::isEmpty);
  }

  synchronized void addSubscriber(SubscriptionKind kind, Key name, Subscriptions subscriber) {
    getSubscribers(kind).computeIfAbsent(name, _ -> ConcurrentHashMap.newKeySet(1)).add(subscriber);
  }

  synchronized void removeSubscriber(SubscriptionKind kind, Key name, Subscriptions subscriber) {
    getSubscribers(kind)
        .computeIfPresent(
            name,
            (_, subscribers) ->
                subscribers.remove(subscriber) && subscribers.isEmpty() ? null : subscribers);
  }

  /**
   * Sends {@code publication} to the site, and passes the number of its receivers at this node to
   * {@code onDelivered}, on the scheduler of {@code publisher}.
   */
  public void publishMessage(
      Connection publisher, Publication publication, IntConsumer onDelivered) {
    CompletableFuture<Integer> delivery = sendMessage(publication);
    if (delivery.isDone()) {
      onDelivered.accept(delivery.join());
      return;
    }
    Runnable endDelivery = publisher.getSequencer().beginDelivery(publication.countBytes());
    Futures.endChain(
        delivery.whenCompleteAsync(
            (receiverCount, failure) -> {
              if (failure == null) {
                onDelivered.accept(receiverCount);
              } else {
                publisher.closeAfterFailure(failure);
              }
              endDelivery.run();
            },
            publisher.getScheduler()));
  }

  private CompletableFuture<Integer> sendMessage(Publication publication) {
    Topology topology = topologies.get();
    byte[] message = publication.encodeMessage();
    for (Topology.Node node : topology.nodes()) {
      if (node.reachable() && !Routing.isLocal(topology, node)) {
        peers.send(node.nodeId(), PeerNetwork.Channel.PUBLISH, message);
      }
    }
    return deliverMessage(publication);
  }

  /**
   * Runs a {@code PUBLISH} of a transaction or script: attaches its message to {@code carrier}, and
   * writes the current number of receivers to {@code reply}.
   */
  public void deferMessage(Arguments arguments, ReplyWriter carrier, ReplyWriter reply) {
    Publication publication = Publication.attachMessage(arguments, carrier);
    reply.writeInteger(visitReceivers(publication, findPatterns(publication), (_, _, _) -> {}));
  }

  @Override
  public void close() {
    costlyMessageExecutor.shutdownNow();
  }

  private void receiveMessage(byte[] message) {
    if (receivedBytes.get() > MAX_RECEIVED_BYTES) {
      return;
    }
    Publication publication = Publication.decodeMessage(message);
    long chargedBytes = (long) message.length + MESSAGE_OVERHEAD_BYTES;
    receivedBytes.addAndGet(chargedBytes);
    deliveryExecutor.execute(
        () -> {
          Futures.endChain(
              deliverMessage(publication)
                  .whenComplete((_, _) -> receivedBytes.addAndGet(-chargedBytes)));
        });
  }

  private CompletableFuture<Integer> deliverMessage(Publication publication) {
    SubscriberVisitor delivery =
        (subscriber, kind, name) -> subscriber.addMessage(kind, name, publication);
    List<Key> patterns = queuedMessageCount.get() == 0 ? tryFindPatterns(publication) : null;
    if (patterns != null) {
      return CompletableFuture.completedFuture(visitReceivers(publication, patterns, delivery));
    }
    SubscriberVisitor pacedDelivery =
        (subscriber, kind, name) -> {
          pacer.awaitCapacity(publication.countBytes());
          delivery.visitSubscriber(subscriber, kind, name);
        };
    queuedMessageCount.incrementAndGet();
    return CompletableFuture.supplyAsync(
            () -> visitReceivers(publication, findPatterns(publication), pacedDelivery),
            costlyMessageExecutor)
        .whenComplete((_, _) -> queuedMessageCount.decrementAndGet());
  }

  /** Returns null if the matching and delivery are too costly for an event loop. */
  private @Nullable List<Key> tryFindPatterns(Publication publication) {
    List<Key> patterns = new ArrayList<>();
    try {
      WorkMeter.runWithLimit(
          WorkMeter.EVENT_LOOP_UNITS,
          () -> {
            patterns.addAll(findPatterns(publication));
            long units = RECEIVER_UNITS + publication.countBytes();
            visitReceivers(publication, patterns, (_, _, _) -> WorkMeter.chargeWork(units));
          });
      return patterns;
    } catch (TimeSliceException _) {
      return null;
    }
  }

  private List<Key> findPatterns(Publication publication) {
    Set<Key> patterns = getSubscribers(SubscriptionKind.PATTERN).keySet();
    byte[] channel = publication.channel().getBytes();
    return publication.sharded() || patterns.isEmpty()
        ? List.of()
        : patterns.stream()
            .filter(pattern -> new GlobPattern(pattern.getBytes()).matchesText(channel))
            .toList();
  }

  /** Returns the number of subscriptions that match {@code publication}. */
  private int visitReceivers(
      Publication publication, List<Key> patterns, SubscriberVisitor visitor) {
    Key channel = publication.channel();
    if (publication.sharded()) {
      return visitSubscribers(SubscriptionKind.SHARD_CHANNEL, channel, visitor);
    }
    int receiverCount = visitSubscribers(SubscriptionKind.CHANNEL, channel, visitor);
    for (Key pattern : patterns) {
      receiverCount += visitSubscribers(SubscriptionKind.PATTERN, pattern, visitor);
    }
    return receiverCount;
  }

  private int visitSubscribers(SubscriptionKind kind, Key name, SubscriberVisitor visitor) {
    int subscriberCount = 0;
    for (Subscriptions subscriber : getSubscribers(kind).getOrDefault(name, Set.of())) {
      visitor.visitSubscriber(subscriber, kind, name);
      subscriberCount++;
    }
    return subscriberCount;
  }
}
