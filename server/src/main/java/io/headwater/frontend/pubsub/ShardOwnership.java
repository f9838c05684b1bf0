package io.headwater.frontend.pubsub;

import io.headwater.command.CommandException;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.session.ClientSettings;
import io.headwater.frontend.topology.ClientProfile;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.time.Duration;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Confines a client that {@link ClientProfile#followsShardLeaders} to the channels whose slots this
 * node leads.
 */
final class ShardOwnership {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private final Connection connection;
  private final ClientSettings settings;
  private final NodeServices node;

  /** The live set of the connection's shard channels. */
  private final Collection<Key> channels;

  private boolean checkScheduled;
  private @Nullable Topology checkedTopology;

  ShardOwnership(
      Connection connection, ClientSettings settings, NodeServices node, Collection<Key> channels) {
    this.connection = connection;
    this.settings = settings;
    this.node = node;
    this.channels = channels;
  }

  /** Fails with {@code MOVED} unless the connection may subscribe to {@code channel} here. */
  void admitChannel(Key channel) {
    Topology topology = node.getTopology();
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
    return settings.getProfile().followsShardLeaders();
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      connection.getScheduler().schedule(CHECK_INTERVAL, this::checkChannels);
    }
  }

  /**
   * After a close, ioredis subscribes again in any case. After a {@code sunsubscribe} message, it
   * does so only if the node that it asks already reports the new leader.
   */
  private void checkChannels() {
    checkScheduled = false;
    Topology topology = node.getTopology();
    if (!topology.equals(checkedTopology)
        && channels.stream().anyMatch(channel -> hasMoved(topology, channel))) {
      connection.closeAfterReplies();

    } else if (!channels.isEmpty()) {
      checkedTopology = topology;
      scheduleCheck();
    }
  }
}
