package io.headwater.transport;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static io.headwater.transport.ClusterVersionRange.SUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class PeerHandshakeFuzzTest {
  @Test
  void rejectsOrPreservesEveryInput() {
    Set<PeerNetwork.Channel> channels =
        fuzzParser(
            input -> {
              PeerHandshake handshake = PeerHandshake.decode(input);
              assertThat(PeerHandshake.decode(handshake.encode())).isEqualTo(handshake);
              return handshake.channel();
            },
            new PeerHandshake(SUPPORTED, "site-a", 1, 2, PeerNetwork.Channel.CONTROL, 7).encode(),
            new PeerHandshake(SUPPORTED, "b", 300, 0, PeerNetwork.Channel.PUBLISH, -1).encode());

    assertThat(channels).containsExactlyInAnyOrder(PeerNetwork.Channel.values());
  }
}
