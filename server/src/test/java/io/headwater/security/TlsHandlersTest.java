package io.headwater.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class TlsHandlersTest {
  @Test
  void eventLoopDelegatesTheWorkOfAHandshake() throws NoSuchAlgorithmException {
    List<Runnable> delegatedTasks = new ArrayList<>();
    var server = new EmbeddedChannel();
    new TlsHandlers(delegatedTasks::add).addHandlers(server, createContext(false));
    var client = new EmbeddedChannel(createContext(true).newHandler(server.alloc()));
    ByteBuf clientHello = client.readOutbound();

    server.writeInbound(clientHello);

    assertThat(delegatedTasks).hasSize(1);
    assertThat(server.pipeline().get(SslHandler.class).handshakeFuture().isDone()).isFalse();
  }

  private static SslContext createContext(boolean client) throws NoSuchAlgorithmException {
    return new JdkSslContext(
        SSLContext.getDefault(),
        client,
        /* ciphers= */ null,
        IdentityCipherSuiteFilter.INSTANCE,
        /* apn= */ null,
        ClientAuth.NONE,
        /* protocols= */ null,
        /* startTls= */ false);
  }
}
