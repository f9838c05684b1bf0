package io.headwater.admin;

import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.runtime.DescriptorBudget;
import io.headwater.runtime.Futures;
import io.headwater.security.NodeSecurity;
import io.headwater.transport.NettyConnectionLimiter;
import io.headwater.transport.NettyListeners;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP server of the admin API. A connection ends with its first response, except after a
 * successful step of a backup or restore.
 */
public final class AdminServer implements AutoCloseable {
  private interface RequestRouter {
    CompletableFuture<AdminResponse> handleRequest(
        HttpMethod method, QueryStringDecoder uri, byte[] body);
  }

  /** Holds one part of a backup chunk. */
  private static final int MAX_BODY_BYTES = 384 << 10;

  private static final int MAX_RUNNING_REQUESTS = 256;
  private static final int IO_TIMEOUT_SECONDS = 10;

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("admin", /* daemon= */ true), NioIoHandler.newFactory());
  private final NodeConfig config;
  private final @Nullable NodeSecurity security;
  private final BrowserGuard guard;
  private final AdminAuthentication authentication;

  /** Null until the server listens. */
  private volatile @Nullable RequestRouter router;

  private int runningRequestCount;

  /** The server listens from the first call of {@link #serveMigration} or {@link #serveApi}. */
  public AdminServer(NodeConfig config, @Nullable NodeSecurity security) {
    this.config = config;
    this.security = security;
    authentication = new AdminAuthentication(security);
    guard =
        new BrowserGuard(
            security == null ? "http" : "https",
            List.of(
                config.getLocalNode().addresses().admin().host(),
                config.node().listenAddresses().admin().host()));
  }

  /**
   * Answers every request with the {@code progress} of the store's migration, until {@link
   * #serveApi}.
   *
   * @throws UncheckedIOException if the admin address cannot be bound
   */
  public void serveMigration(Supplier<String> progress) {
    var api = new MigrationApi(progress);
    serveRequests(
        (_, uri, _) -> CompletableFuture.completedFuture(api.handleRequest(uri.rawPath())));
  }

  /**
   * Serves the admin API.
   *
   * @throws UncheckedIOException if the admin address cannot be bound
   */
  public void serveApi(
      SiteOperations operations,
      BooleanSupplier readiness,
      ClientMetrics clientMetrics,
      LongSupplier backgroundBytesPerSecond) {
    var api =
        new AdminApi(
            operations,
            readiness,
            new MetricsExporter(
                config.node().name(), clientMetrics, backgroundBytesPerSecond, security));
    api.addDashboard(operations);
    serveRequests(api::handleRequest);
  }

  private void serveRequests(RequestRouter nextRouter) {
    boolean listening = router != null;
    router = nextRouter;
    if (listening) {
      return;
    }
    Address address = config.node().listenAddresses().admin();
    ChannelFuture binding =
        NettyListeners.createBootstrap(
                new NettyConnectionLimiter(
                    DescriptorBudget.readProcessLimit().getAdminConnectionCount(), () -> {}))
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on %s: %s".formatted(address, binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
  }

  @Override
  public void close() {
    var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void acceptConnection(Channel channel) {
    authentication.secureChannel(channel);
    var bodyFilter = new RequestBodyFilter(authentication::findRefusal);
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IO_TIMEOUT_SECONDS),
            new WriteTimeoutHandler(IO_TIMEOUT_SECONDS),
            new HttpServerCodec(),
            bodyFilter,
            new HttpObjectAggregator(MAX_BODY_BYTES, /* closeOnExpectationFailed= */ true),
            new RequestHandler(bodyFilter));
  }

  private CompletableFuture<AdminResponse> handleRequest(
      FullHttpRequest request, RequestBodyFilter bodyFilter) {
    if (!request.decoderResult().isSuccess()) {
      return rejectRequest(HttpResponseStatus.BAD_REQUEST, "malformed HTTP request");
    }
    var uri = new QueryStringDecoder(request.uri());
    String path = uri.rawPath();
    // This check is first, because other errors describe the API.
    AdminResponse refusal = bodyFilter.findRefusal(request, path);
    if (refusal != null) {
      return CompletableFuture.completedFuture(refusal);
    }
    String violation = guard.findViolation(request, path);
    if (violation != null) {
      return rejectRequest(HttpResponseStatus.FORBIDDEN, violation);
    }
    if (runningRequestCount > MAX_RUNNING_REQUESTS) {
      return rejectRequest(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "more than " + MAX_RUNNING_REQUESTS + " requests are running on this node");
    }
    return Objects.requireNonNull(router)
        .handleRequest(request.method(), uri, ByteBufUtil.getBytes(request.content()));
  }

  private static CompletableFuture<AdminResponse> rejectRequest(
      HttpResponseStatus status, String message) {
    return CompletableFuture.completedFuture(AdminResponse.createError(status, message));
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final RequestBodyFilter bodyFilter;
    private boolean received;

    /** A pipelined request gets no response, so the connection must close. */
    private boolean pipelined;

    RequestHandler(RequestBodyFilter bodyFilter) {
      this.bodyFilter = bodyFilter;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (received) {
        pipelined = true;
        return;
      }
      received = true;
      // An operation lasts as long as its transfer.
      context.pipeline().remove(ReadTimeoutHandler.class);
      runningRequestCount++;
      boolean reusable = HttpUtil.isKeepAlive(request) && AdminApi.isTransferStep(request.uri());
      Futures.endChain(
          handleRequest(request, bodyFilter)
              .thenAcceptAsync(
                  response -> sendResponse(context, response, reusable), context.executor()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    private void sendResponse(
        ChannelHandlerContext context, AdminResponse response, boolean reusable) {
      runningRequestCount--;
      var message =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(response.body()));
      message
          .headers()
          .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
          .set(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
          .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
          .set("X-Content-Type-Options", "nosniff");
      if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
        message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, AdminAuthentication.CHALLENGE);
      }
      if (reusable
          && !pipelined
          && response.status().equals(HttpResponseStatus.OK)
          && context.channel().isActive()) {
        received = false;
        context.pipeline().addFirst(new ReadTimeoutHandler(IO_TIMEOUT_SECONDS));
        var _ = context.writeAndFlush(message);
      } else {
        HttpUtil.setKeepAlive(message, false);
        var _ = context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
      }
    }
  }
}
