package io.headwater.frontend.pubsub;

import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.session.ClientSettings;
import io.headwater.record.Key;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one connection, and the messages that await its socket. Any thread may call
 * {@link #addMessage} and {@link #isSubscribed}; the other methods run on the connection's event
 * loop.
 */
public final class Subscriptions {
  /** A connection with a longer backlog of messages is closed. */
  public static final int MAX_BACKLOG_BYTES = 16 << 20;

  /** The heap that a subscription needs beside its name. */
  private static final int SUBSCRIPTION_OVERHEAD_BYTES = 320;

  private final Connection connection;
  private final ClientSettings settings;
  private final NodeServices node;
  private final MessageBroker broker;
  private final Map<SubscriptionKind, Set<Key>> namesByKind = new EnumMap<>(SubscriptionKind.class);
  private final ShardOwnership shardOwnership;
  private volatile int subscriptionCount;

  /** The encoded messages. Their {@code backlogBytes} are charged to the connection. */
  private volatile @Nullable ReplyWriter backlog;

  private long backlogBytes;
  private boolean overflowed;

  public Subscriptions(
      Connection connection, ClientSettings settings, NodeServices node, MessageBroker broker) {
    this.connection = connection;
    this.settings = settings;
    this.node = node;
    this.broker = broker;
    shardOwnership =
        new ShardOwnership(connection, settings, node, getNames(SubscriptionKind.SHARD_CHANNEL));
  }

  public boolean isSubscribed() {
    return subscriptionCount > 0;
  }

  public boolean hasBacklog() {
    return backlog != null;
  }

  /** Subscribes to {@code names}, and writes a confirmation for each. */
  synchronized void addNames(SubscriptionKind kind, List<Key> names, ReplyWriter reply) {
    if (kind == SubscriptionKind.SHARD_CHANNEL) {
      names.forEach(shardOwnership::admitChannel);
    }
    Set<Key> subscribed = getNames(kind);
    long addedBytes =
        names.stream()
            .distinct()
            .filter(name -> !subscribed.contains(name))
            .mapToLong(Subscriptions::computeHeapBytes)
            .sum();
    if (!connection.getMemory().tryCharge(addedBytes, false)) {
      throw new CommandException(ClientErrors.MEMORY_ERROR);
    }
    for (Key name : names) {
      if (subscribed.add(name)) {
        broker.addSubscriber(kind, name, this);
      }
      confirmChange(kind.subscribeCommand, kind, name, reply);
    }
  }

  /** Unsubscribes from {@code names}, or from all of {@code kind} if there are none. */
  synchronized void removeNames(SubscriptionKind kind, List<Key> names, ReplyWriter reply) {
    List<Key> removedNames = names.isEmpty() ? List.copyOf(getNames(kind)) : names;
    if (removedNames.isEmpty()) {
      confirmChange(kind.unsubscribeCommand, kind, null, reply);
    }
    // A RESP2 client takes whatever follows the last confirmation for the reply to a command.
    connection.writeMessages();
    for (Key name : removedNames) {
      removeName(kind, name);
      confirmChange(kind.unsubscribeCommand, kind, name, reply);
    }
  }

  /** Ends all subscriptions without a confirmation, and discards the backlog. */
  public synchronized void removeAllNames() {
    namesByKind.forEach(
        (kind, names) -> List.copyOf(names).forEach(name -> removeName(kind, name)));
    var _ = takeBacklog();
  }

  /** Queues {@code publication} if the subscription to {@code name} still exists. */
  synchronized void addMessage(SubscriptionKind kind, Key name, Publication publication) {
    if (overflowed
        || !getNames(kind).contains(name)
        || (publication.sharded() && shardOwnership.hasMoved(node.getTopology(), name))) {
      return;
    }

    ReplyWriter messages = backlog;
    if (messages == null) {
      messages = new ReplyWriter(settings.isResp3());
      backlog = messages;
      connection.scheduleMessages();
    }
    messages.writePushHeader(kind == SubscriptionKind.PATTERN ? 4 : 3);
    messages.writeBulk(kind.messageType);
    if (kind == SubscriptionKind.PATTERN) {
      messages.writeBulk(name.getBytes());
    }
    messages.writeBulk(publication.channel().getBytes());
    messages.writeBulk(publication.payload());
    long addedBytes = messages.getHeapBytes() - backlogBytes;
    // When memory is short, the subscribers above their share are closed first.
    boolean essential =
        backlogBytes == 0
            || connection.getMemory().fitsShare(addedBytes, node.metrics().getConnectionCount());
    if (messages.getLength() <= MAX_BACKLOG_BYTES
        && connection.getMemory().tryCharge(addedBytes, essential)) {
      setBacklogBytes(messages.getHeapBytes());
    } else {
      overflowed = true;
      var _ = takeBacklog();
      connection
          .getScheduler()
          .execute(
              () ->
                  connection.closeAsStalled(
                      "its unread messages exceed "
                          + MAX_BACKLOG_BYTES
                          + " bytes or the memory for clients"));
    }
  }

  /** Removes the queued messages and returns them, or null if there are none. */
  public synchronized @Nullable ReplyWriter takeBacklog() {
    ReplyWriter messages = backlog;
    backlog = null;
    connection.getMemory().chargeBytes(-backlogBytes);
    setBacklogBytes(0);
    return messages;
  }

  private void setBacklogBytes(long bytes) {
    node.metrics().addUnsentMessageBytes(bytes - backlogBytes);
    backlogBytes = bytes;
  }

  private void removeName(SubscriptionKind kind, Key name) {
    if (getNames(kind).remove(name)) {
      broker.removeSubscriber(kind, name, this);
      connection.getMemory().chargeBytes(-computeHeapBytes(name));
      updateCount();
    }
  }

  private void confirmChange(
      String command, SubscriptionKind kind, @Nullable Key name, ReplyWriter reply) {
    updateCount();
    int shardCount = getNames(SubscriptionKind.SHARD_CHANNEL).size();
    reply.writePushHeader(3);
    reply.writeBulk(command);
    reply.writeBulk(name == null ? null : name.getBytes());
    reply.writeInteger(
        kind == SubscriptionKind.SHARD_CHANNEL ? shardCount : subscriptionCount - shardCount);
  }

  private void updateCount() {
    subscriptionCount = namesByKind.values().stream().mapToInt(Set::size).sum();
  }

  private Set<Key> getNames(SubscriptionKind kind) {
    return namesByKind.computeIfAbsent(kind, _ -> new LinkedHashSet<>());
  }

  private static long computeHeapBytes(Key name) {
    return (long) name.getBytes().length + SUBSCRIPTION_OVERHEAD_BYTES;
  }
}
