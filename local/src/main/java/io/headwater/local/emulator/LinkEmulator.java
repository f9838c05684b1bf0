package io.headwater.local.emulator;

import io.netty.bootstrap.Bootstrap;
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
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The proxies of all routes, on one event loop. The public methods are thread-safe and block. */
public final class LinkEmulator implements AutoCloseable {
  /** Small, because bytes in a socket buffer wait outside the emulated link buffer. */
  private static final int SOCKET_BUFFER_BYTES = 32 << 10;

  /**
   * Linux sizes a send buffer from the segment size. With loopback's 64 KiB segments, a node's
   * socket holds 3.3 MiB of backlog instead of 1.3 MiB; see journal/decisions/link-emulator.md.
   */
  private static final int ETHERNET_SEGMENT_BYTES = 1460;

  private static final ChannelOption<Integer> TCP_MAXSEG =
      new IntegerUnixChannelOption("TCP_MAXSEG", /* level= */ 6, /* optname= */ 2);

  private final boolean epoll = Epoll.isAvailable();
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1,
          new DefaultThreadFactory("link-emulator"),
          epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  private final EventLoop eventLoop = group.next();
  private final Set<ProxyConnection> connections = new LinkedHashSet<>();
  private final Bootstrap bootstrap = createBootstrap();
  private final LinkShaper shaper;

  /** Binds the listen port of every route, or throws an exception that names the port. */
  public LinkEmulator(int siteCount, List<Route> routes, LinkConditions conditions)
      throws IOException {
    shaper = new LinkShaper(eventLoop, siteCount, conditions);
    for (Route route : routes) {
      ChannelFuture future = bindRoute(route).awaitUninterruptibly();
      if (!future.isSuccess()) {
        close();
        throw new IOException(
            "cannot listen on port " + route.listenPort() + ": " + future.cause().getMessage(),
            future.cause());
      }
    }
  }

  /** Applies {@code conditions} to existing and new connections before it returns. */
  public void setConditions(LinkConditions conditions) {
    runOnEventLoop(
        () -> {
          if (!conditions.equals(shaper.getConditions())) {
            shaper.setConditions(conditions);
            List.copyOf(connections).forEach(ProxyConnection::applyConditions);
          }
        });
  }

  /** Returns the payload bytes delivered so far, indexed by sending and then by receiving site. */
  public long[][] getDeliveredBytes() {
    return eventLoop.submit(shaper::copyDeliveredBytes).syncUninterruptibly().getNow();
  }

  @Override
  public void close() {
    runOnEventLoop(() -> List.copyOf(connections).forEach(ProxyConnection::resetBothEnds));
    var _ = group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void runOnEventLoop(Runnable task) {
    var _ = eventLoop.submit(task).syncUninterruptibly();
  }

  private Bootstrap createBootstrap() {
    Bootstrap result =
        new Bootstrap()
            .group(group)
            .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.TCP_NODELAY, true);
    return epoll ? result.option(TCP_MAXSEG, ETHERNET_SEGMENT_BYTES) : result;
  }

  private ChannelFuture bindRoute(Route route) {
    ServerBootstrap server =
        new ServerBootstrap()
            .group(group)
            .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    var connection =
                        new ProxyConnection(route, channel, shaper, bootstrap, connections::remove);
                    connections.add(connection);
                    connection.applyConditions();
                  }
                });
    if (epoll) {
      server.option(TCP_MAXSEG, ETHERNET_SEGMENT_BYTES);
    }
    return server.bind(route.listenAddress());
  }
}
