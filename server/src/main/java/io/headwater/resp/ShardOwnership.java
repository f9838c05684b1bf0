package io.headwater.resp;

import io.headwater.command.CommandException;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Confines a sharded subscriber of ioredis to the channels whose slots this node leads. ioredis
 * subscribes again at a slot's new leader and relies on the former one to end its subscription.
 * Other clients keep theirs, because most of them would not subscribe again.
 */
final class ShardOwnership {
  private static final String IOREDIS_SUBSCRIBER_PREFIX = "ioredis-cluster(ssubscriber)";
  private static final long CHECK_INTERVAL_MILLIS = 100;

  private final Session session;

  /** The live set of the connection's shard channels. */
  private final Collection<Key> channels;

  private boolean checkScheduled;
  private @Nullable Topology checkedTopology;

  ShardOwnership(Session session, Collection<Key> channels) {
    this.session = session;
    this.channels = channels;
  }

  /** Fails with {@code MOVED} unless the connection may subscribe to {@code channel} here. */
  void admitChannel(Key channel) {
    Topology topology = session.server.topology.get();
    if (hasMoved(topology, channel)) {
      throw new CommandException(
          Routing.formatRedirect(topology, Slots.computeSlot(channel.getBytes())));
    }
    checkedTopology = null;
    if (isConfined()) {
      scheduleCheck();
    }
  }

  /** Returns whether the client gets the messages of {@code channel} elsewhere. Thread-safe. */
  boolean hasMoved(Topology topology, Key channel) {
    return isConfined()
        && Routing.chooseNode(topology, Slots.computeSlot(channel.getBytes()), false)
            == Routing.Route.REDIRECT;
  }

  private boolean isConfined() {
    return session.name.startsWith(IOREDIS_SUBSCRIBER_PREFIX);
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      session.connection.dispatcher.scheduleTask(this::checkChannels, CHECK_INTERVAL_MILLIS);
    }
  }

  /**
   * After a close, ioredis subscribes again in any case. After a {@code sunsubscribe} message, it
   * does so only if the node that it asks already reports the new leader.
   */
  private void checkChannels() {
    checkScheduled = false;
    Topology topology = session.server.topology.get();
    if (!topology.equals(checkedTopology)
        && channels.stream().anyMatch(channel -> hasMoved(topology, channel))) {
      session.connection.closeAfterReplies();
      session.connection.dispatcher.markChanged(session.connection);
    } else if (!channels.isEmpty()) {
      checkedTopology = topology;
      scheduleCheck();
    }
  }
}
