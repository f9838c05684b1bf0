package io.headwater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.AdminClient.ReplyLostException;
import java.io.EOFException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpTimeoutException;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

/** The classification of transport errors. No test opens a connection. */
class AdminClientTest {
  private final AdminClient client = new AdminClient("127.0.0.1:7001");

  @Test
  void errorBeforeTheRequestWasSentIsNoLostReply() {
    assertThat(
            Stream.of(
                    new ConnectException("refused"),
                    new HttpConnectTimeoutException("connect timed out"),
                    new SSLHandshakeException("unknown certificate"))
                .map(client::convertTransportError))
        .doesNotHaveAnyElementsOfTypes(ReplyLostException.class);
  }

  @Test
  void errorAfterTheRequestWasSentIsALostReply() {
    assertThat(
            Stream.of(new EOFException("closed"), new HttpTimeoutException("request timed out"))
                .map(client::convertTransportError))
        .hasOnlyElementsOfType(ReplyLostException.class);
  }
}
