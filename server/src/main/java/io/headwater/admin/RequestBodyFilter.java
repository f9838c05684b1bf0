package io.headwater.admin;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates a request by its headers, and discards the body of one that is refused or needs no
 * password. Other bodies are copied, because a decoded chunk retains its whole input buffer.
 */
final class RequestBodyFilter extends MessageToMessageDecoder<HttpObject> {
  private final BiFunction<HttpRequest, String, @Nullable AdminResponse> authenticator;
  private @Nullable AdminResponse refusal;
  private boolean discardingBody;

  /** {@code authenticator} is {@link AdminAuthentication#findRefusal}. */
  RequestBodyFilter(BiFunction<HttpRequest, String, @Nullable AdminResponse> authenticator) {
    this.authenticator = authenticator;
  }

  /**
   * Returns the response that refuses the completed {@code request}, or null if it is permitted.
   * Its user may have been removed while the body arrived.
   */
  @Nullable AdminResponse findRefusal(HttpRequest request, String path) {
    return refusal != null ? refusal : authenticator.apply(request, path);
  }

  @Override
  protected void decode(ChannelHandlerContext context, HttpObject message, List<Object> output) {
    if (message.decoderResult().isFailure()) {
      output.add(ReferenceCountUtil.retain(message));
    } else if (message instanceof HttpRequest request) {
      String path = new QueryStringDecoder(request.uri()).rawPath();
      refusal = authenticator.apply(request, path);
      discardingBody = refusal != null || AdminApi.isHealthCheck(path);
      output.add(request);
    } else if (!discardingBody && message instanceof HttpContent chunk) {
      output.add(chunk.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(chunk.content()))));
    } else if (message instanceof LastHttpContent) {
      output.add(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }
}
