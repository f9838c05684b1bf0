package io.headwater.resp;

import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Topology;
import io.headwater.resp.ClientMetrics.Counter;
import io.headwater.security.NodeSecurity;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The listener of the client port. */
public final class RespServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final byte[] PLAINTEXT_REPLY =
      "-ERR this port requires TLS\r\n".getBytes(StandardCharsets.US_ASCII);

  private final ServerState state;
  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, Dispatcher> dispatchers = new HashMap<>();
  private final ConnectionDrainer drainer;
  private final Channel listener;
  private final boolean ownsEventLoops;
  private final ChannelGroup channels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, /* stayClosed= */ true);

  /**
   * Listens on {@code address} and serves clients on {@code threadCount} event loops.
   *
   * @param sharedLoop if not null, it serves the clients instead, and the caller stops it
   * @param topology called on event loops for every batch of requests, so it must be cheap
   * @param security null for plaintext connections without authentication
   * @param metrics a new instance, which the caller may already have given to its readers
   * @throws UncheckedIOException if {@code address} cannot be bound
   */
  public static RespServer start(
      InetSocketAddress address,
      int threadCount,
      @Nullable EventLoop sharedLoop,
      ClientLimits limits,
      @Nullable NodeSecurity security,
      ClientMetrics metrics,
      KeyValueService service,
      Supplier<Topology> topology) {
    return new RespServer(
        address,
        threadCount,
        sharedLoop,
        new ServerState(service, topology, limits, security, metrics));
  }

  /** Starts a server with default limits and its own metrics. */
  public static RespServer start(
      InetSocketAddress address,
      int threadCount,
      KeyValueService service,
      Supplier<Topology> topology) {
    return start(
        address,
        threadCount,
        null,
        ClientLimits.createDefault(),
        null,
        new ClientMetrics(),
        service,
        topology);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Sampling ends with the event loops.
  private RespServer(
      InetSocketAddress address,
      int threadCount,
      @Nullable EventLoop sharedLoop,
      ServerState state) {
    ownsEventLoops = sharedLoop == null;
    this.state = state;
    drainer = new ConnectionDrainer(state.metrics);
    eventLoops =
        sharedLoop != null
            ? sharedLoop
            : new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("client"),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    eventLoops.forEach(loop -> dispatchers.put(loop, new Dispatcher(loop, state)));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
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
      close();
      throw new UncheckedIOException(
          "cannot listen for clients on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          new IOException(bound.cause()));
    }
    long intervalMillis = ClientMetrics.SAMPLE_INTERVAL.toMillis();
    eventLoops.scheduleAtFixedRate(
        state.metrics::takeSample, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns the bound address. */
  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  public ClientMetrics getMetrics() {
    return state.metrics;
  }

  /** Closes the port, and each connection once its client has moved on. Blocks for up to 4 s. */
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
    if (ownsEventLoops) {
      eventLoops
          .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .awaitUninterruptibly();
    } else {
      channels.add(listener);
      channels.close().awaitUninterruptibly();
    }
  }

  /** Builds the pipeline of a new connection. */
  private void acceptConnection(SocketChannel channel) {
    if (state.security != null) {
      state.security.securePublicChannel(channel, PLAINTEXT_REPLY);
    }
    Connection connection =
        new Connection(
            channel, Objects.requireNonNull(dispatchers.get(channel.eventLoop())), state);
    channel.pipeline().addLast(connection);
    drainer.addConnection(connection);
    channels.add(channel);
    channel.closeFuture().addListener(_ -> state.metrics.connectionCount.decrementAndGet());
    if (state.metrics.connectionCount.incrementAndGet() > state.limits.maxConnections()) {
      state.metrics.addCount(Counter.CONNECTIONS_REJECTED, 1);
      connection.closeWithError("ERR max number of clients reached");
    } else {
      state.metrics.addCount(Counter.CONNECTIONS_ACCEPTED, 1);
    }
  }
}
