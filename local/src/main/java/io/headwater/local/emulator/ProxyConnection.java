package io.headwater.local.emulator;

import io.headwater.local.emulator.LinkConditions.Cut;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection, its connection to the target, and the two flows between them.
 *
 * <p>The kernel completes the client's handshake at once, so the emulator models it instead: the
 * target is contacted one round trip later, and never during a cut.
 */
final class ProxyConnection {
  private final Route route;
  private final LinkShaper shaper;
  private final Bootstrap bootstrap;
  private final Consumer<ProxyConnection> closeListener;
  private final Channel client;
  private final Flow clientFlow;
  private final Flow targetFlow;
  private @Nullable Channel target;
  private boolean handshakeInProgress;
  private boolean finished;

  ProxyConnection(
      Route route,
      Channel client,
      LinkShaper shaper,
      Bootstrap bootstrap,
      Consumer<ProxyConnection> closeListener) {
    this.route = route;
    this.client = client;
    this.shaper = shaper;
    this.bootstrap = bootstrap;
    this.closeListener = closeListener;
    clientFlow = new Flow(shaper, route.fromSite(), route.toSite());
    targetFlow = new Flow(shaper, route.toSite(), route.fromSite());
    client.pipeline().addLast(new InputHandler(clientFlow, targetFlow));
    clientFlow.setInput(client);
  }

  /** Brings the connection in line with the shaper's current conditions. */
  void applyConditions() {
    switch (getCut()) {
      case RESET -> resetBothEnds();
      case SILENT -> {
        applyOneWayCut(clientFlow, target);
        applyOneWayCut(targetFlow, target == null ? null : client);
      }
      case NONE -> {
        if (target != null) {
          clientFlow.resume(target);
          targetFlow.resume(client);
        } else if (!handshakeInProgress) {
          handshakeInProgress = true;
          long rttNanos = shaper.getConditions().getRttNanos(route.fromSite(), route.toSite());
          shaper.scheduleAt(System.nanoTime() + rttNanos, this::connectToTarget);
        }
      }
    }
  }

  /** A cut of one direction leaves the other flow of an established connection running. */
  private void applyOneWayCut(Flow flow, @Nullable Channel output) {
    if (output == null
        || shaper.getConditions().getOneWayCut(flow.getFromSite(), flow.getToSite()) != Cut.NONE) {
      flow.suspend();
    } else {
      flow.resume(output);
    }
  }

  void resetBothEnds() {
    finished = true;
    discardData();
    resetChannel(client);
    if (target != null) {
      resetChannel(target);
    }
    closeListener.accept(this);
  }

  private Cut getCut() {
    return shaper.getConditions().getCut(route.fromSite(), route.toSite());
  }

  private void connectToTarget() {
    if (finished || getCut() != Cut.NONE) {
      handshakeInProgress = false;
      return;
    }
    ChannelFuture future =
        bootstrap
            .clone()
            .handler(new InputHandler(targetFlow, clientFlow))
            .connect(route.targetAddress());
    var _ = future.addListener(_ -> finishHandshake(future));
  }

  private void finishHandshake(ChannelFuture future) {
    handshakeInProgress = false;
    if (future.isSuccess()) {
      target = future.channel();
      targetFlow.setInput(target);
    }
    if (finished || (!future.isSuccess() && getCut() == Cut.NONE)) {
      resetBothEnds();
    } else {
      applyConditions();
    }
  }

  private void handleClose(Flow outgoingFlow, Flow incomingFlow) {
    boolean cut = getCut() != Cut.NONE;
    boolean bothEndsClosed = !client.isOpen() && (target == null ? cut : !target.isOpen());
    if (finished || bothEndsClosed) {
      resetBothEnds();
      return;
    }
    if (cut) {
      outgoingFlow.discardData();
    }
    incomingFlow.discardData();
    outgoingFlow.addEndOfStream();
  }

  private void discardData() {
    clientFlow.discardData();
    targetFlow.discardData();
  }

  private static void resetChannel(Channel channel) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      var _ = channel.close();
    }
  }

  /** Passes the events of one end to the flow that leaves it and the flow that arrives at it. */
  private final class InputHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private final Flow outgoingFlow;
    private final Flow incomingFlow;

    InputHandler(Flow outgoingFlow, Flow incomingFlow) {
      this.outgoingFlow = outgoingFlow;
      this.incomingFlow = incomingFlow;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
      if (!finished && data.isReadable()) {
        // A short message must not retain a whole read buffer while it is in flight.
        boolean sparse = data.readableBytes() < data.capacity() / 2;
        outgoingFlow.addData(sparse ? data.copy() : data.retain());
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      incomingFlow.requestProgress();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      handleClose(outgoingFlow, incomingFlow);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        context.fireExceptionCaught(cause);
      }
      var _ = context.close();
    }
  }
}
