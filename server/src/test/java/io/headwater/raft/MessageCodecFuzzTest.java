package io.headwater.raft;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MessageCodecFuzzTest {
  @Test
  void rejectsOrPreservesEveryInput() {
    Set<Class<?>> types = new HashSet<>();
    fuzzParser(
        input -> {
          List<Class<?>> batchTypes = new ArrayList<>();
          byte[] encoded = reencodeBatch(input, batchTypes);
          assertThat(reencodeBatch(encoded, new ArrayList<>())).isEqualTo(encoded);
          types.addAll(batchTypes);
          return Set.copyOf(batchTypes);
        },
        new byte[] {
          MessageCodec.FORMAT_VERSION, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 1, 1, 1, 0, 1, 7
        },
        new byte[] {MessageCodec.FORMAT_VERSION, 0, 0, 0, 0, 0, 4, 0, 0, 0, 0, 0, 0, 0, 0, 0},
        new byte[] {MessageCodec.FORMAT_VERSION, 0, 0, 0, 0, 0, 5, 0},
        new byte[] {MessageCodec.FORMAT_VERSION, 0, 0, 0, 0, 0, 10, 0, 0, 0});

    assertThat(types).containsExactlyInAnyOrder(Message.class.getPermittedSubclasses());
  }

  private static byte[] reencodeBatch(byte[] batch, List<Class<?>> types) {
    var writer = new ByteWriter().writeByte(MessageCodec.FORMAT_VERSION);
    MessageCodec.readBatch(
        batch,
        (groupId, incarnation, term, recoveryPosition, message) -> {
          types.add(message.getClass());
          MessageCodec.writeMessage(writer, groupId, incarnation, term, recoveryPosition, message);
        });
    return writer.toByteArray();
  }
}
