package io.headwater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.headwater.client.Reply.Outcome;
import io.headwater.client.Reply.ServerError;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous, pipelined Redis Cluster client with one connection per node. It also works with
 * a server that has no cluster support.
 *
 * <p>A command is routed by its first argument, the key. It is retried only if it provably had no
 * effect; see {@link Outcome}. Every command gets exactly one {@link Reply}, and futures never
 * complete exceptionally. Commands that one thread sends to one node arrive in order, but perhaps
 * over several connections, so a transaction needs {@link #sendSequence}.
 *
 * <p>All methods but {@link #selectLeader} and {@link #listKnownReplicas} are thread-safe.
 * Callbacks run on the client's event loop, possibly before the sending method returns, and must
 * not block.
 */
public final class ClusterClient implements AutoCloseable {
  /** Learns for how long a node can still start a command after its timeout. */
  public interface TimeoutListener {
    /** Precedes the command's {@link Reply}. The node may have the command in its input. */
    void onTimeout();

    /** Follows once the node or the network has ended that connection, or the client is closed. */
    void onConnectionClosed();
  }

  /** The delay of a retry or a reconnection, and the period of timeout checks and refreshes. */
  private static final long TICK_MILLIS = 20;

  private static final long TICK_NANOS = MILLISECONDS.toNanos(TICK_MILLIS);
  private static final byte[][] CLUSTER_SLOTS = encodeCommand("CLUSTER", "SLOTS");
  private static final List<String> RETRYABLE_ERRORS =
      List.of("MOVED ", "TRYAGAIN", "CLUSTERDOWN", "LOADING");

  private final List<InetSocketAddress> seeds;
  private final ClientOptions options;
  private final IoEventLoop eventLoop;
  private final boolean ownsEventLoop;
  private final Future<?> ticker;
  private final ChannelGroup openChannels;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final SlotMap slotMap = new SlotMap();
  private final Map<InetSocketAddress, NodeConnection> connections = new HashMap<>();
  private final Map<InetSocketAddress, Long> connectionCounts = new HashMap<>();
  private List<Request> delayedRequests = new ArrayList<>();
  private boolean slotMapStale = true;
  private int refreshesInFlight;
  private int seedCounter;
  private int replicaCounter;
  private boolean closed;

  /** Creates a client with its own thread. It connects on demand. */
  public ClusterClient(List<InetSocketAddress> seeds, ClientOptions options) {
    this(seeds, options, createEventLoop("cluster-client"), true);
  }

  /** Creates a client on a loop from {@link #createEventLoop}, which the caller shuts down. */
  public ClusterClient(
      List<InetSocketAddress> seeds, ClientOptions options, IoEventLoop eventLoop) {
    this(seeds, options, eventLoop, false);
  }

  private ClusterClient(
      List<InetSocketAddress> seeds,
      ClientOptions options,
      IoEventLoop eventLoop,
      boolean ownsEventLoop) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds must contain at least one address");
    }
    this.seeds = List.copyOf(seeds);
    this.options = options;
    this.eventLoop = eventLoop;
    this.ownsEventLoop = ownsEventLoop;
    openChannels = new DefaultChannelGroup(eventLoop);
    ticker = eventLoop.scheduleWithFixedDelay(this::handleTick, 0, TICK_MILLIS, MILLISECONDS);
  }

  /** Returns an event loop on a daemon thread. */
  public static IoEventLoop createEventLoop(String threadName) {
    return new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(threadName, true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
        .next();
  }

  /** Parses {@code HOST:PORT}. */
  public static InetSocketAddress parseAddress(String address) {
    int colon = address.lastIndexOf(':');
    if (colon < 1 || !address.substring(colon + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException("address '" + address + "' must have the form HOST:PORT");
    }
    return new InetSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  public static byte[][] encodeCommand(String... arguments) {
    return Arrays.stream(arguments)
        .map(argument -> argument.getBytes(StandardCharsets.UTF_8))
        .toArray(byte[][]::new);
  }

  public static int computeSlot(byte[] key) {
    return SlotMap.computeSlot(key);
  }

  /** Sends {@code command} to the leader of its key. The caller must not modify it afterwards. */
  public void sendToLeader(byte[][] command, Consumer<Reply> callback) {
    submitRequest(new Request(command, callback, null, false));
  }

  public CompletableFuture<Reply> sendToLeader(String... command) {
    var result = new CompletableFuture<Reply>();
    sendToLeader(encodeCommand(command), result::complete);
    return result;
  }

  /**
   * Sends a read to the replicas of its key in turn, the leader included; without {@link
   * ClientOptions#replicaReads}, to the leader.
   */
  public void sendToReplica(byte[][] command, Consumer<Reply> callback) {
    submitRequest(new Request(command, callback, null, options.replicaReads()));
  }

  /** Sends {@code command} to {@code node} once, without redirection or retry. */
  public void sendToNode(InetSocketAddress node, byte[][] command, Consumer<Reply> callback) {
    submitRequest(new Request(command, callback, node, false));
  }

  /** The same, but a timeout closes only the sending side of the connection. */
  public void sendToNode(
      InetSocketAddress node,
      byte[][] command,
      Consumer<Reply> callback,
      TimeoutListener timeoutListener) {
    var request = new Request(command, callback, node, false);
    request.timeoutListener = timeoutListener;
    submitRequest(request);
  }

  public CompletableFuture<Reply> sendToNode(InetSocketAddress node, String... command) {
    var result = new CompletableFuture<Reply>();
    sendToNode(node, encodeCommand(command), result::complete);
    return result;
  }

  /**
   * Sends {@code commands} to {@code node} once, consecutively on one connection. The node receives
   * a prefix of them, so no command of a transaction arrives without those before it.
   */
  public List<CompletableFuture<Reply>> sendSequence(
      InetSocketAddress node, List<byte[][]> commands) {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    List<Request> requests = new ArrayList<>();
    for (byte[][] command : commands) {
      replies.add(new CompletableFuture<>());
      requests.add(new Request(command, replies.getLast()::complete, node, false));
    }
    submitAction(
        requests.stream().mapToLong(request -> request.sizeBytes).sum(),
        () -> {
          if (closed) {
            requests.forEach(this::dispatchRequest);
          } else {
            NodeConnection connection = getConnection(node);
            requests.forEach(request -> connection.sendCommand(request.command, request));
          }
        },
        cause -> requests.forEach(request -> request.failRequest(Outcome.NOT_APPLIED, cause)));
    return replies;
  }

  /**
   * Returns how many connections to {@code node} were opened. The commands between two equal counts
   * shared one connection, which {@code WATCH} requires.
   */
  public CompletableFuture<Long> getConnectionCount(InetSocketAddress node) {
    return CompletableFuture.supplyAsync(() -> connectionCounts.getOrDefault(node, 0L), eventLoop);
  }

  /** Returns the known nodes of {@code key}, leader first; empty until its slot is known. */
  public CompletableFuture<List<InetSocketAddress>> findNodes(byte[] key) {
    return CompletableFuture.supplyAsync(
        () -> List.copyOf(slotMap.getNodes(computeSlot(key))), eventLoop);
  }

  /** Returns the nodes now known to hold {@code key}, leader first. Call it on the event loop. */
  public List<InetSocketAddress> listKnownReplicas(byte[] key) {
    return slotMap.getNodes(computeSlot(key));
  }

  /** Returns the node that a write of {@code key} would go to now. Call it on the event loop. */
  public InetSocketAddress selectLeader(byte[] key) {
    List<InetSocketAddress> nodes = listKnownReplicas(key);
    return nodes.isEmpty() ? seeds.get(seedCounter) : nodes.getFirst();
  }

  /**
   * Asks one seed for the slot map, and returns the nodes known to lead a slot afterwards. The list
   * is empty if no seed has supplied a map.
   */
  public CompletableFuture<List<InetSocketAddress>> refreshSlots() {
    var result = new CompletableFuture<List<InetSocketAddress>>();
    eventLoop.execute(() -> requestSlotMap(() -> result.complete(slotMap.listLeaders())));
    return result;
  }

  /**
   * Finds the nodes that have answered no waiting command for {@code minSilence}. If the slot map
   * lists only other leaders, their commands fail without a call of a {@link TimeoutListener};
   * otherwise the map is refreshed. Call it on the event loop.
   */
  public void disconnectReplacedNodes(Duration minSilence) {
    long nowNanos = System.nanoTime();
    List<InetSocketAddress> silentNodes =
        connections.entrySet().stream()
            .filter(entry -> entry.getValue().measureSilenceNanos(nowNanos) > minSilence.toNanos())
            .map(Map.Entry::getKey)
            .toList();
    List<InetSocketAddress> leaders = silentNodes.isEmpty() ? List.of() : slotMap.listLeaders();
    for (InetSocketAddress node : silentNodes) {
      if (leaders.isEmpty() || leaders.contains(node)) {
        slotMapStale = true;
      } else {
        getConnection(node).failConnection("silent, and no longer a leader");
      }
    }
  }

  /** Closes the connections and fails unfinished commands. */
  @Override
  public void close() {
    ticker.cancel(false);
    if (eventLoop.inEventLoop()) {
      failAllRequests();
    } else if (!eventLoop.isShuttingDown()) {
      eventLoop.submit(this::failAllRequests).syncUninterruptibly();
    }
    if (ownsEventLoop) {
      var _ = eventLoop.shutdownGracefully(0, 1, SECONDS);
    }
  }

  private void failAllRequests() {
    closed = true;
    List.copyOf(connections.values()).forEach(entry -> entry.failConnection("client closed"));
    var _ = openChannels.close();
    dispatchDelayedRequests();
  }

  private void submitRequest(Request request) {
    submitAction(
        request.sizeBytes,
        () -> dispatchRequest(request),
        cause -> request.failRequest(Outcome.NOT_APPLIED, cause));
  }

  /**
   * Runs {@code action}, which sends {@code sizeBytes}, on the event loop, or reports a refusal.
   */
  private void submitAction(long sizeBytes, Runnable action, Consumer<String> onRefusal) {
    if (pendingBytes.addAndGet(sizeBytes) > options.maxPendingBytes()) {
      onRefusal.accept("commands exceed maxPendingBytes=" + options.maxPendingBytes());
    } else if (eventLoop.inEventLoop()) {
      action.run();
    } else {
      try {
        eventLoop.execute(action);
      } catch (RejectedExecutionException _) {
        onRefusal.accept("client closed");
      }
    }
  }

  private void dispatchRequest(Request request) {
    if (closed) {
      request.failRequest(Outcome.NOT_APPLIED, "client closed");
      return;
    }
    request.lastNode = request.fixedNode != null ? request.fixedNode : selectNode(request);
    getConnection(request.lastNode).sendCommand(request.command, request);
  }

  private InetSocketAddress selectNode(Request request) {
    List<InetSocketAddress> nodes =
        request.command.length < 2 ? List.of() : slotMap.getNodes(computeSlot(request.command[1]));
    if (nodes.isEmpty()) {
      return seeds.get(seedCounter);
    }
    return nodes.get(request.replicaAllowed ? Math.floorMod(replicaCounter++, nodes.size()) : 0);
  }

  private NodeConnection getConnection(InetSocketAddress node) {
    NodeConnection connection = connections.get(node);
    if (connection == null
        || (connection.hasFailed()
            && System.nanoTime() - connection.getFailureNanos() > TICK_NANOS)) {
      connection = new NodeConnection(node, eventLoop, options, openChannels);
      connections.put(node, connection);
      connectionCounts.merge(node, 1L, Long::sum);
    }
    return connection;
  }

  private void handleTick() {
    long nowNanos = System.nanoTime();
    for (NodeConnection connection : List.copyOf(connections.values())) {
      connection.checkTimeout(nowNanos);
    }
    // A paused seed holds its refresh until the timeout, so the other seeds are asked meanwhile.
    if (slotMapStale && refreshesInFlight < 4 * seeds.size()) {
      requestSlotMap(() -> {});
    }
    dispatchDelayedRequests();
  }

  private void dispatchDelayedRequests() {
    if (!delayedRequests.isEmpty()) {
      List<Request> requests = delayedRequests;
      delayedRequests = new ArrayList<>();
      requests.forEach(this::dispatchRequest);
    }
  }

  private void requestSlotMap(Runnable onCompletion) {
    slotMapStale = false;
    refreshesInFlight++;
    seedCounter = (seedCounter + 1) % seeds.size();
    InetSocketAddress seed = seeds.get(seedCounter);
    sendToNode(
        seed,
        CLUSTER_SLOTS,
        reply -> {
          refreshesInFlight--;
          try {
            if (reply.isSuccess()) {
              slotMap.applyRanges(reply.getList(), seed);
            }
          } finally {
            onCompletion.run();
          }
        });
  }

  private final class Request implements NodeConnection.ResultHandler {
    private final byte[][] command;
    private final Consumer<Reply> callback;
    private final @Nullable InetSocketAddress fixedNode;
    private final int sizeBytes;
    private final boolean replicaAllowed;
    private InetSocketAddress lastNode = seeds.getFirst();
    private @Nullable TimeoutListener timeoutListener;
    private int failureCount;
    private long firstFailureNanos;

    Request(
        byte[][] command,
        Consumer<Reply> callback,
        @Nullable InetSocketAddress fixedNode,
        boolean replicaAllowed) {
      this.command = command;
      this.callback = callback;
      this.fixedNode = fixedNode;
      this.replicaAllowed = replicaAllowed;
      sizeBytes = NodeConnection.estimateEncodedBytes(command);
    }

    @Override
    public void onReply(@Nullable Object value) {
      if (!(value instanceof ServerError(String error))) {
        completeRequest(new Reply(Outcome.SUCCEEDED, value, ""));
      } else if (RETRYABLE_ERRORS.stream().anyMatch(error::startsWith)) {
        slotMapStale = true;
        boolean redirected = error.startsWith("MOVED ") && applyRedirection(error);
        retryRequest(error, redirected && failureCount == 0);
      } else {
        failRequest(error.startsWith("READONLY") ? Outcome.NOT_APPLIED : Outcome.UNKNOWN, error);
      }
    }

    @Override
    public void onFailure(Outcome outcome, String cause) {
      slotMapStale = true;
      if (outcome == Outcome.NOT_APPLIED) {
        retryRequest(cause, false);
      } else {
        failRequest(outcome, cause);
      }
    }

    @Override
    public @Nullable Runnable onTimeout() {
      if (timeoutListener == null) {
        return null;
      }
      timeoutListener.onTimeout();
      return timeoutListener::onConnectionClosed;
    }

    /** Returns false if {@code error} is malformed. */
    private boolean applyRedirection(String error) {
      try {
        slotMap.applyRedirection(error, lastNode);
        return true;
      } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
        return false;
      }
    }

    private void retryRequest(String cause, boolean immediately) {
      long nowNanos = System.nanoTime();
      if (failureCount++ == 0) {
        firstFailureNanos = nowNanos;
      }
      if (closed
          || fixedNode != null
          || nowNanos - firstFailureNanos >= options.retryDuration().toNanos()) {
        failRequest(Outcome.NOT_APPLIED, cause);
      } else if (immediately) {
        dispatchRequest(this);
      } else {
        delayedRequests.add(this);
      }
    }

    private void failRequest(Outcome outcome, String cause) {
      completeRequest(new Reply(outcome, null, cause));
    }

    private void completeRequest(Reply reply) {
      pendingBytes.addAndGet(-sizeBytes);
      try {
        callback.accept(reply);
      } catch (RuntimeException exception) {
        // A faulty callback must not fail the other commands of the connection.
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
      }
    }
  }
}
