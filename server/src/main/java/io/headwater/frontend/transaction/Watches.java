package io.headwater.frontend.transaction;

import io.headwater.command.Arguments;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.command.WatchedKey;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.dispatch.RoutedTask;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The keys that a connection watches, and those that its client may wrongly consider watched. */
public final class Watches {
  /** Reads the state of keys for {@code WATCH}. */
  private record WatchTask(List<Key> keys, List<WatchedKey> result) implements Task {
    @Override
    public List<Key> getKeys() {
      return keys;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public boolean readsRecords() {
      return false;
    }

    @Override
    public void setPosition(Version position) {
      result.replaceAll(watched -> watched.rebaseAbsence(position));
    }

    @Override
    public void runTask(Keyspace keyspace, ReplyWriter reply) {
      result.clear();
      keys.forEach(key -> result.add(WatchedKey.readFrom(keyspace, key)));
      reply.writeOk();
    }
  }

  private final Session session;
  private final NodeServices node;
  private final TransactionMemory memory;
  private final WatchRegistrations registrations = new WatchRegistrations();
  private final Map<Key, WatchedKey> watchedKeys = new LinkedHashMap<>();
  private final UnguardedKeys unguardedKeys = new UnguardedKeys();

  /** The slots of {@link #watchedKeys}; several if a library has sent an UNWATCH elsewhere. */
  private final BitSet watchedSlots = new BitSet();

  private WatchState state = new WatchState.Unwatched();

  Watches(Session session, NodeServices node, TransactionMemory memory) {
    this.session = session;
    this.node = node;
    this.memory = memory;
  }

  /** Records a {@code WATCH} that was refused before its keys were known. */
  public void recordRejectedWatch() {
    unguardedKeys.addUnknownKeys();
  }

  /** Ends the registrations of submitted transactions too. Call it when the connection closes. */
  public void cancelAllRegistrations() {
    registrations.cancelAllGroups();
  }

  public boolean allowsFollowerReads(Topology topology) {
    return hasWatchMoved(topology) && !state.writeRedirected();
  }

  /**
   * Replaces an {@code error} that would reveal {@link #hasWatchMoved} only to the library. The
   * first replacement reaches the application. Libraries handle the later ones without updating
   * their slot map, so that a connection with a forgotten watch remains usable.
   */
  public String replaceRoutingError(String error, boolean belongsToWrite) {
    if (watchedKeys.isEmpty() || !(error.startsWith("MOVED") || error.startsWith("CLUSTERDOWN"))) {
      return error;
    }
    long nowNanos = node.clock().getNanoTime();
    boolean watchMoved = hasWatchMoved(node.getTopology());
    if (watchMoved && state instanceof WatchState.AtLeader) {
      state = new WatchState.MoveReported(state.writeRedirected(), nowNanos);
      return "ERR the command did not run: the leader changed after WATCH; repeat the transaction from its WATCH";
    }
    if (belongsToWrite) {
      state = state.addRedirectedWrite();
    }
    if (!watchMoved || !(state instanceof WatchState.MoveReported reported)) {
      return error;
    }
    if (error.startsWith("MOVED")) {
      return error.replaceFirst("MOVED", "ASK");
    }
    // Only CLUSTERDOWN makes a library leave a node that is cut off from its peers.
    boolean expired = nowNanos - reported.reportNanos() > node.limits().stallTimeout().toNanos();
    return expired ? error : error.replaceFirst("CLUSTERDOWN", "TRYAGAIN");
  }

  Collection<WatchedKey> getWatchedKeys() {
    return watchedKeys.values();
  }

  UnguardedKeys getUnguardedKeys() {
    return unguardedKeys;
  }

  /** Returns whether a transaction must abort after a leader change; see {@link WatchState}. */
  boolean isWatchedAtLeader() {
    return state.isWatchedAtLeader();
  }

  boolean isWatchedAtLeader(int slot) {
    return isWatchedAtLeader() && watchedSlots.get(slot);
  }

  /** See {@link WatchRegistrations#detachCurrentGroup}. */
  Runnable detachRegistrations() {
    return registrations.detachCurrentGroup();
  }

  void removeAllKeys() {
    watchedKeys.clear();
    registrations.cancelCurrentGroup();
    unguardedKeys.removeAllKeys();
    watchedSlots.clear();
    state = new WatchState.Unwatched();
  }

  void watchKeys(Arguments arguments, Request request) {
    Connection connection = session.getConnection();
    boolean failedBefore = unguardedKeys.coversPipeline();
    unguardedKeys.setCoversPipeline(failedBefore || connection.hasUnparsedInput());
    List<Key> keys;
    try {
      keys = KeyPositions.ALL.extractKeys(arguments);
    } catch (CommandException error) {
      recordRejectedWatch();
      throw error;
    }
    List<Key> newKeys = keys.stream().filter(key -> !watchedKeys.containsKey(key)).toList();
    int slot;
    try {
      slot = Invocation.computeCommonSlot(keys, Invocation.NO_SLOT);
      // The replica has a second entry for each key.
      memory.chargeEntry(
          request.getArgumentBytes() + 2L * keys.size() * TransactionMemory.ENTRY_OVERHEAD_BYTES);
    } catch (CommandException error) {
      unguardedKeys.addKeys(newKeys);
      throw error;
    }
    int partition = Routing.getPartition(node.getTopology(), slot);
    registrations.addRegistration(node.service().registerWatch(partition, newKeys));
    WatchTask task = new WatchTask(keys, new ArrayList<>());
    boolean followerAllowed = session.getSettings().isReadOnly();
    boolean sentToLeader = !followerAllowed || isLocalLeader(node.getTopology(), slot);
    Runnable failureHandler =
        () -> {
          unguardedKeys.setCoversPipeline(failedBefore || connection.hasUnparsedInput());
          unguardedKeys.addKeys(newKeys);
        };
    Runnable completionHandler =
        () -> {
          if (request.hasTimedOut()) {
            // The client has got an error, and may have begun another transaction.
          } else if (request.getReply().isError()) {
            failureHandler.run();
          } else {
            unguardedKeys.setCoversPipeline(failedBefore);
            unguardedKeys.removeKeys(keys);
            state = state.addWatch(sentToLeader || isLocalLeader(node.getTopology(), slot));
            watchedSlots.set(slot);
            task.result.forEach(watched -> watchedKeys.putIfAbsent(watched.key(), watched));
          }
          session.finishRequest(request);
        };
    request.setTimeoutHandler(failureHandler);
    var routed = new RoutedTask(request, task, followerAllowed, completionHandler);
    connection.getSequencer().runAlone(request, () -> session.getRouter().submitTask(slot, routed));
  }

  /**
   * Returns whether this node has stopped leading the slot of a watched key. A library that learns
   * this sends the transaction to the new leader, without its {@code WATCH}.
   */
  private boolean hasWatchMoved(Topology topology) {
    return isWatchedAtLeader()
        && watchedSlots.stream().anyMatch(slot -> !isLocalLeader(topology, slot));
  }

  private static boolean isLocalLeader(Topology topology, int slot) {
    return Routing.chooseNode(topology, slot, false) == Routing.Route.LOCAL;
  }
}
