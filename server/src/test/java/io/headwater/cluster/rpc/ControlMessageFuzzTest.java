package io.headwater.cluster.rpc;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ControlMessageFuzzTest {
  @Test
  void rejectsOrPreservesEveryInput() {
    var outcome = new ControlMessage.Outcome(1, ControlMessage.Code.DONE, new byte[3]);

    Set<Class<?>> types =
        fuzzParser(
            input -> {
              ControlMessage message = ControlMessage.decode(input);
              assertThat(ControlMessage.decode(message.encode()).encode())
                  .isEqualTo(message.encode());
              return message.getClass();
            },
            new ControlMessage.Response(1, List.of(outcome)).encode());

    assertThat(types)
        .contains(
            ControlMessage.Heartbeat.class,
            ControlMessage.Request.class,
            ControlMessage.Response.class);
  }
}
