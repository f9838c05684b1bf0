package io.headwater.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Semaphore;

/**
 * A handler of listening channels that closes each connection beyond a limit on the accepting
 * thread. On another event loop, a burst of them would hold descriptors while it waits.
 */
@ChannelHandler.Sharable
public final class NettyConnectionLimiter extends ChannelInboundHandlerAdapter {
  private final Semaphore permits;
  private final Runnable onRefusal;

  public NettyConnectionLimiter(int maxConnectionCount, Runnable onRefusal) {
    this.permits = new Semaphore(maxConnectionCount);
    this.onRefusal = onRefusal;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    if (permits.tryAcquire()) {
      var _ = accepted.closeFuture().addListener(_ -> permits.release());
      context.fireChannelRead(accepted);
    } else {
      // The channel has no event loop yet, which close() requires.
      accepted.unsafe().closeForcibly();
      onRefusal.run();
    }
  }
}
