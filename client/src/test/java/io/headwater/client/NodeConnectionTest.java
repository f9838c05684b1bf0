package io.headwater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply.Outcome;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class NodeConnectionTest {
  private record Failure(Outcome outcome, String cause) {}

  /** Without the refusal, the client would read its own command as the reply. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void refusesASocketThatConnectedToItself() throws Exception {
    var eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    // A bound socket that does not listen keeps other processes from taking the port.
    try (var reservation = new Socket()) {
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var address = (InetSocketAddress) reservation.getLocalSocketAddress();
      IoEventLoop eventLoop = eventLoops.next();
      var connection =
          new NodeConnection(
              address,
              eventLoop,
              ClientOptions.DEFAULT,
              new BindingChannelGroup(eventLoop, address));
      var handler = new FailureRecorder();

      eventLoop.execute(
          () -> connection.sendCommand(ClusterClient.encodeCommand("GET", "key"), handler));

      Failure failure = handler.failure.get();
      assertThat(failure.outcome()).isEqualTo(Outcome.NOT_APPLIED);
      assertThat(failure.cause()).endsWith("the socket connected to itself");
    } finally {
      eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).sync();
    }
  }

  /**
   * Sets the source address of each channel. Netty connects in a later task of the event loop, so
   * the bind precedes the connect.
   */
  private static final class BindingChannelGroup extends DefaultChannelGroup {
    private final InetSocketAddress sourceAddress;

    BindingChannelGroup(IoEventLoop eventLoop, InetSocketAddress sourceAddress) {
      super(eventLoop);
      this.sourceAddress = sourceAddress;
    }

    @Override
    public boolean add(Channel channel) {
      channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
      var _ = channel.bind(sourceAddress);
      return super.add(channel);
    }
  }

  private static final class FailureRecorder implements NodeConnection.ResultHandler {
    final CompletableFuture<Failure> failure = new CompletableFuture<>();

    @Override
    public void onReply(Object value) {
      failure.completeExceptionally(new AssertionError("unexpected reply: " + value));
    }

    @Override
    public void onFailure(Outcome outcome, String cause) {
      failure.complete(new Failure(outcome, cause));
    }
  }
}
