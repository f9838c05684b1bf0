package io.headwater.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestBodyFilterTest {
  @ParameterizedTest
  @CsvSource({"/v1/status, x", "/healthz, ''"})
  void retainsNoInputBufferAndNoBodyOfAHealthCheck(String path, String expectedBody) {
    var channel =
        new EmbeddedChannel(
            new HttpServerCodec(),
            new RequestBodyFilter(new AdminAuthentication(null)::findRefusal),
            new HttpObjectAggregator(1000));
    channel.writeInbound(
        encodeText("POST " + path + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"));
    ByteBuf chunk = encodeText("1;" + "e".repeat(4000) + "\r\nx\r\n");

    channel.writeInbound(chunk);

    assertThat(chunk.refCnt()).isZero();
    channel.writeInbound(encodeText("0\r\n\r\n"));
    FullHttpRequest request = channel.readInbound();
    assertThat(request.content().toString(US_ASCII)).isEqualTo(expectedBody);
    request.release();
  }

  @Test
  void refusesARequestWhoseUserWasRemovedWhileItsBodyArrived() {
    var refusal = new AtomicReference<AdminResponse>();
    var filter = new RequestBodyFilter((_, _) -> refusal.get());
    var channel = new EmbeddedChannel(new HttpServerCodec(), filter, new HttpObjectAggregator(10));
    channel.writeInbound(encodeText("POST /v1/node/add HTTP/1.1\r\nContent-Length: 2\r\n\r\n"));
    refusal.set(AdminResponse.createError(HttpResponseStatus.UNAUTHORIZED, "removed"));

    channel.writeInbound(encodeText("{}"));

    FullHttpRequest request = channel.readInbound();
    assertThat(filter.findRefusal(request, request.uri())).isSameAs(refusal.get());
    request.release();
  }

  private static ByteBuf encodeText(String text) {
    return Unpooled.copiedBuffer(text, US_ASCII);
  }
}
