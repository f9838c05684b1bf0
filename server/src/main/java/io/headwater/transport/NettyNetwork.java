package io.headwater.transport;

import io.headwater.runtime.DescriptorBudget;
import io.headwater.runtime.EventExecutorScheduler;
import io.headwater.runtime.PollListener;
import io.headwater.runtime.Scheduler;
import io.headwater.security.NodeSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Network} over TCP, with epoll where it is available and NIO elsewhere. Connections run
 * on schedulers from {@link #createScheduler}. {@link NettyConnection} describes the wire format.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  /** Netty would adapt this size to the acknowledgements, and read an append in several calls. */
  private static final int READ_BYTES = 64 << 10;

  private static final int MAX_READS_PER_POLL = 16;

  private final boolean usesEpoll;
  private final @Nullable NodeSecurity security;
  private final Consumer<Throwable> fatalErrorHandler;
  private final List<NettyScheduler> schedulers = new CopyOnWriteArrayList<>();

  private final NettyConnectionLimiter limiter =
      new NettyConnectionLimiter(
          DescriptorBudget.readProcessLimit().getNodeConnectionCount(), () -> {});

  /** Owns the listening sockets, so that any other scheduler can wait in {@link #listen}. */
  private final NettyScheduler acceptScheduler;

  /**
   * @param fatalErrorHandler gets each exception that escapes a task or a listener
   */
  public NettyNetwork(Consumer<Throwable> fatalErrorHandler) {
    this(fatalErrorHandler, null);
  }

  /** Creates a network whose connections use mutual TLS, unless {@code security} is null. */
  public NettyNetwork(Consumer<Throwable> fatalErrorHandler, @Nullable NodeSecurity security) {
    this(fatalErrorHandler, security, Epoll.isAvailable());
  }

  NettyNetwork(
      Consumer<Throwable> fatalErrorHandler, @Nullable NodeSecurity security, boolean usesEpoll) {
    this.security = security;
    this.usesEpoll = usesEpoll;
    this.fatalErrorHandler = fatalErrorHandler;
    this.acceptScheduler = createEventLoopScheduler("accept");
  }

  /** Returns a new event loop, whose tasks must not block. {@link #close} stops it. */
  public EventExecutorScheduler createScheduler(String threadName) {
    return createEventLoopScheduler(threadName);
  }

  /**
   * @throws UncheckedIOException if {@code address} cannot be bound
   */
  @Override
  public void listen(String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
    NettyScheduler owner = requireEventLoop(scheduler);
    ChannelFuture binding =
        NettyListeners.createBootstrap(limiter)
            .group(acceptScheduler.eventLoop, owner.eventLoop)
            .channel(usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childHandler(
                createInitializer(
                    channel -> {
                      var connection = new NettyConnection(owner);
                      configureChannel(channel, connection);
                      owner.runInline(() -> connection.setListener(acceptor.apply(connection)));
                    }))
            .bind(resolveAddress(parseAddress(address)))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on %s: %s".formatted(address, describeFailure(binding.cause())),
          new IOException(binding.cause()));
    }
  }

  @Override
  public Connection connect(String address, Scheduler scheduler, Listener listener) {
    NettyScheduler owner = requireEventLoop(scheduler);
    InetSocketAddress unresolved = parseAddress(address);
    var connection = new NettyConnection(owner);
    connection.setListener(listener);
    Runnable resolveAndConnect =
        () -> {
          InetSocketAddress resolved = resolveAddress(unresolved);
          owner.execute(() -> openChannel(resolved, owner, connection));
        };
    if (NetUtil.createByteArrayFromIpAddressString(unresolved.getHostString()) != null) {
      resolveAndConnect.run();
    } else {
      // A DNS lookup blocks, which the event loop must not.
      Thread.ofPlatform().name("dns-lookup").daemon().start(resolveAndConnect);
    }
    return connection;
  }

  /** Closes all sockets and stops all schedulers. Listeners get no further call. */
  @Override
  public void close() {
    schedulers.forEach(NettyScheduler::close);
  }

  static String describeFailure(Throwable failure) {
    return failure.getMessage() == null ? failure.getClass().getSimpleName() : failure.getMessage();
  }

  private void openChannel(
      InetSocketAddress address, NettyScheduler owner, NettyConnection connection) {
    var _ =
        new Bootstrap()
            .group(owner.eventLoop)
            .channel(usesEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .disableResolver()
            .handler(createInitializer(channel -> configureChannel(channel, connection)))
            .connect(address)
            .addListener(
                result -> {
                  if (!result.isSuccess()) {
                    connection.fail(describeFailure(result.cause()));
                  }
                });
  }

  /** Configures every accepted and opened channel. */
  private void configureChannel(Channel channel, NettyConnection connection) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel
        .config()
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(MAX_READS_PER_POLL));
    channel.config().setWriteBufferWaterMark(WRITE_BUFFER_LIMITS);
    if (security != null) {
      security.secureNodeChannel(channel, /* accepted= */ channel.parent() != null);
    }
    channel.pipeline().addLast(connection);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        action.accept(channel);
      }
    };
  }

  private NettyScheduler createEventLoopScheduler(String threadName) {
    var eventLoop =
        new NettyPollingEventLoop(
            null,
            new ThreadPerTaskExecutor(new DefaultThreadFactory(threadName, /* daemon= */ true)),
            usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    var scheduler = new NettyScheduler(eventLoop, fatalErrorHandler);
    schedulers.add(scheduler);
    return scheduler;
  }

  /** Returns event loops that use epoll where it is available. The caller stops them. */
  public static EventLoopGroup createEventLoopGroup(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadName),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory factory, Object... arguments) {
        return new NettyPollingEventLoop(this, executor, factory);
      }
    };
  }

  /**
   * While {@code scheduler} runs in batches, makes {@code eventLoops} poll too, on its thread if
   * that has time to spare.
   *
   * @param eventLoops a result of {@link #createEventLoopGroup}
   */
  public static void sharePolling(Scheduler scheduler, EventLoopGroup eventLoops) {
    for (var eventLoop : eventLoops) {
      ((NettyPollingEventLoop) eventLoop).setPrimaryLoop(requireEventLoop(scheduler).eventLoop);
    }
  }

  /** Sets the one listener of the polls between the batches of {@code scheduler}. */
  public static void setPollListener(Scheduler scheduler, PollListener listener) {
    requireEventLoop(scheduler).eventLoop.setListener(listener);
  }

  /** Limits the time between two polls of {@code scheduler}. */
  public static void setMaxPollPeriod(Scheduler scheduler, Duration period) {
    requireEventLoop(scheduler).eventLoop.setMaxPollPeriodNanos(period.toNanos());
  }

  /** Multiplies the intervals that {@code scheduler} gets in {@link Scheduler#scheduleBatch}. */
  public static void setBatchIntervalFactor(Scheduler scheduler, double factor) {
    requireEventLoop(scheduler).eventLoop.setBatchIntervalFactor(factor);
  }

  /** Returns the event loop behind a result of {@link #createScheduler}. */
  public static EventLoop getEventLoop(Scheduler scheduler) {
    return requireEventLoop(scheduler).eventLoop;
  }

  private static NettyScheduler requireEventLoop(Scheduler scheduler) {
    if (scheduler instanceof NettyScheduler eventLoopScheduler) {
      return eventLoopScheduler;
    }
    throw new IllegalArgumentException(
        "scheduler=" + scheduler + " does not come from NettyNetwork.createScheduler");
  }

  private static InetSocketAddress parseAddress(String address) {
    int separatorIndex = address.lastIndexOf(':');
    String port = address.substring(separatorIndex + 1);
    if (separatorIndex < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65535) {
      throw new IllegalArgumentException("address=" + address + " is not of the form host:port");
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, separatorIndex), Integer.parseInt(port));
  }

  /** Returns an unresolved address if the lookup fails, which makes bind and connect fail. */
  private static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }
}
