package io.headwater.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;

/** The options that all listening sockets of a node share. */
public final class NettyListeners {
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int MAX_ACCEPTS_PER_ITERATION = 512;

  private NettyListeners() {}

  /** Returns a bootstrap whose listener empties its accept queue even on a busy event loop. */
  public static ServerBootstrap createBootstrap(NettyConnectionLimiter limiter) {
    // With epoll, Netty's test for more data compares a descriptor with 1, so it accepts only once.
    var allocator = new ServerChannelRecvByteBufAllocator();
    allocator.maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION);
    allocator.respectMaybeMoreData(false);
    return new ServerBootstrap()
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
        .option(ChannelOption.RECVBUF_ALLOCATOR, allocator)
        .handler(limiter);
  }
}
