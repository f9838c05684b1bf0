package io.headwater.frontend;

import io.headwater.command.PartitionScan;
import io.headwater.config.ClientLimits;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.frontend.connection.AdmissionControl;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.frontend.connection.ConnectionContext;
import io.headwater.frontend.connection.ConnectionDrainer;
import io.headwater.frontend.connection.SocketConnection;
import io.headwater.frontend.dispatch.Dispatcher;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.scan.ScanScope;
import io.headwater.frontend.scripting.ForwardedTaskFactory;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Clock;
import io.headwater.runtime.DescriptorBudget;
import io.headwater.security.NodeSecurity;
import io.headwater.transport.NettyConnectionLimiter;
import io.headwater.transport.NettyListeners;
import io.headwater.transport.PeerNetwork;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listener of the client port. */
public final class RespServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RespServer.class);

  /** Excess connections that get an error reply at one time. Further ones are only closed. */
  private static final int MAX_REFUSAL_COUNT = 256;

  private static final byte[] PLAINTEXT_REPLY =
      "-ERR this port requires TLS\r\n".getBytes(StandardCharsets.US_ASCII);

  final ServerState state;
  private final Map<EventExecutor, Function<SocketChannel, SocketConnection>> connectionFactories =
      new HashMap<>();
  private final ClientMetrics metrics;
  private final ConnectionDrainer drainer;
  private final int maxConnectionCount;
  final Channel listener;
  private final Future<?> samplingTask;
  private final Future<?> scanScopeTask;

  /**
   * Listens on {@code address} and serves clients on {@code eventLoops}.
   *
   * @param eventLoops epoll loops where available, else NIO; the caller stops them after {@link
   *     #close}
   * @param topology called on event loops for every batch of requests, so it must be cheap
   * @param security null for plaintext connections without authentication
   * @param metrics a new instance, which the caller may already have given to its readers
   * @throws UncheckedIOException if {@code address} cannot be bound
   */
  public static RespServer start(
      InetSocketAddress address,
      EventLoopGroup eventLoops,
      ClientLimits limits,
      @Nullable NodeSecurity security,
      ClientMetrics metrics,
      KeyValueService service,
      CrossSiteService crossSite,
      PartitionScan.Forwarder scanForwarder,
      PeerNetwork peers,
      Supplier<Topology> topology,
      Clock clock) {
    var node = new NodeServices(service, crossSite, topology, limits, metrics, clock);
    return new RespServer(
        address,
        eventLoops,
        new ServerState(
            node, security, scanForwarder, peers, new EventLoopScheduler(eventLoops.next())));
  }

  private RespServer(InetSocketAddress address, EventLoopGroup eventLoops, ServerState state) {
    this.state = state;
    metrics = state.node.metrics();
    ClientLimits limits = state.node.limits();
    state
        .node
        .crossSite()
        .acceptForwardedBatches(() -> new ForwardedTaskFactory(state.scripts)::createTask);
    drainer = new ConnectionDrainer(metrics, state.node.clock());
    var readAheadBytes = new AtomicLong();
    eventLoops.forEach(
        loop -> connectionFactories.put(loop, createConnectionFactory(loop, readAheadBytes)));
    DescriptorBudget descriptors = DescriptorBudget.readProcessLimit();
    int socketCount = descriptors.getClientConnectionCount();
    int refusalCount = Math.min(socketCount / 8, MAX_REFUSAL_COUNT);
    maxConnectionCount = Math.min(limits.maxConnections(), socketCount - refusalCount);
    if (maxConnectionCount < limits.maxConnections()) {
      LOGGER.warn(
          "accepting {} client connections instead of clients.max_connections = {}, because the limit on open files (ulimit -n) is {}",
          maxConnectionCount,
          limits.maxConnections(),
          descriptors.limit());
    }
    ChannelFuture bound =
        NettyListeners.createBootstrap(
                new NettyConnectionLimiter(
                    maxConnectionCount + refusalCount,
                    () -> metrics.addCount(Counter.CONNECTIONS_REJECTED, 1)))
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = bound.channel();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen for clients on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          new IOException(bound.cause()));
    }
    scanScopeTask =
        eventLoops.scheduleWithFixedDelay(
            state.scanScope::releasePartitions,
            ScanScope.POLL_INTERVAL_MILLIS,
            ScanScope.POLL_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    long intervalMillis = ClientMetrics.SAMPLE_INTERVAL.toMillis();
    samplingTask =
        eventLoops.scheduleAtFixedRate(
            metrics::takeSample, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns the bound address. */
  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Closes the port, and each connection once its client has moved on. Blocks for up to 9 s. */
  public void drainConnections() {
    listener.close().awaitUninterruptibly();
    try {
      drainer.drainConnections();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Closes the port and all connections. The outcome of unanswered writes is unknown. */
  @Override
  public void close() {
    samplingTask.cancel(false);
    scanScopeTask.cancel(false);
    listener.close().awaitUninterruptibly();
    drainer.closeConnections();
    state.close();
  }

  private Function<SocketChannel, SocketConnection> createConnectionFactory(
      EventExecutor loop, AtomicLong readAheadBytes) {
    NodeServices node = state.node;
    var dispatcher = new Dispatcher(new EventLoopScheduler(loop), node);
    var context =
        new ConnectionContext(
            dispatcher, node.clock(), node.limits(), node.metrics(), readAheadBytes);
    dispatcher.scheduleRepeatedly(
        AdmissionControl.ADJUSTMENT_PERIOD,
        () -> context.admissionControl().adjustLimit(node.metrics().getWorkerQueueingDelay()));
    return channel ->
        new SocketConnection(
            channel, context, connection -> new ClientSession(state, dispatcher, connection));
  }

  /** Builds the pipeline of a new connection. */
  private void acceptConnection(SocketChannel channel) {
    if (state.security != null) {
      state.security.securePublicChannel(channel, PLAINTEXT_REPLY);
    }
    SocketConnection connection =
        Objects.requireNonNull(connectionFactories.get(channel.eventLoop())).apply(channel);
    channel.pipeline().addLast(connection);
    drainer.addConnection(connection);
    channel.closeFuture().addListener(_ -> metrics.addConnections(-1));
    if (metrics.addConnections(1) + metrics.getBusyClosedConnectionCount() > maxConnectionCount) {
      metrics.addCount(Counter.CONNECTIONS_REJECTED, 1);
      connection.closeWithError("ERR max number of clients reached");
    } else {
      metrics.addCount(Counter.CONNECTIONS_ACCEPTED, 1);
    }
  }
}
