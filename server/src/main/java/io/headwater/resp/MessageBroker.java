package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.GlobPattern;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.transport.PeerNetwork;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The subscriptions of this node's connections. Every publication goes to all nodes of the site, so
 * a subscription does not depend on leaders (journal/client-commands.md). Thread-safe.
 */
final class MessageBroker {
  /** Messages of other nodes are dropped while this many bytes await their delivery. */
  private static final long MAX_RECEIVED_BYTES = 32 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  @FunctionalInterface
  private interface SubscriberVisitor {
    void visitSubscriber(Subscriptions subscriber, SubscriptionKind kind, Key name);
  }

  private final PeerNetwork peers;
  private final Supplier<Topology> topologies;
  private final Executor deliveryExecutor;
  private final Map<SubscriptionKind, Map<Key, Set<Subscriptions>>> subscribersByKind =
      new EnumMap<>(SubscriptionKind.class);
  private final AtomicLong receivedBytes = new AtomicLong();

  /** {@code deliveryExecutor} delivers the messages of other nodes, and must keep their order. */
  MessageBroker(PeerNetwork peers, Supplier<Topology> topologies, Executor deliveryExecutor) {
    this.peers = peers;
    this.topologies = topologies;
    this.deliveryExecutor = deliveryExecutor;
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      subscribersByKind.put(kind, new ConcurrentHashMap<>());
    }
    peers.setReceiver(PeerNetwork.Channel.PUBLISH, (_, message) -> receiveMessage(message));
  }

  /** Returns the subscribers by channel or pattern. The caller must not modify the result. */
  Map<Key, Set<Subscriptions>> getSubscribers(SubscriptionKind kind) {
    return Objects.requireNonNull(subscribersByKind.get(kind));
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
   * Sends {@code publication} to the site, and returns the number of its receivers at this node.
   */
  int publishMessage(Publication publication) {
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
  void deferMessage(Arguments arguments, ReplyWriter carrier, ReplyWriter reply) {
    Publication publication = Publication.parseRequest(arguments);
    carrier.addPublication(publication.encodeMessage());
    reply.writeInteger(visitReceivers(publication, (_, _, _) -> {}));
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
          receivedBytes.addAndGet(-chargedBytes);
          deliverMessage(publication);
        });
  }

  private int deliverMessage(Publication publication) {
    return visitReceivers(
        publication, (subscriber, kind, name) -> subscriber.addMessage(kind, name, publication));
  }

  /** Returns the number of subscriptions that match {@code publication}. */
  private int visitReceivers(Publication publication, SubscriberVisitor visitor) {
    Key channel = publication.channel();
    if (publication.sharded()) {
      return visitSubscribers(SubscriptionKind.SHARD_CHANNEL, channel, visitor);
    }
    int receiverCount = visitSubscribers(SubscriptionKind.CHANNEL, channel, visitor);
    for (Key pattern : getSubscribers(SubscriptionKind.PATTERN).keySet()) {
      if (new GlobPattern(pattern.getBytes()).matchesText(channel.getBytes())) {
        receiverCount += visitSubscribers(SubscriptionKind.PATTERN, pattern, visitor);
      }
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
