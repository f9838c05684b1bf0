package io.headwater.raft;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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
        createSamples());

    assertThat(types).containsExactlyInAnyOrder(Message.class.getPermittedSubclasses());
  }

  /** Returns an append with an entry, and each type's message in which all fields are 0. */
  private static byte[][] createSamples() {
    List<byte[]> samples = new ArrayList<>();
    samples.add(
        new byte[] {
          MessageCodec.FORMAT_VERSION, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 1, 1, 1, 0, 1, 7
        });
    for (int type = 1; type <= Message.class.getPermittedSubclasses().length; type++) {
      byte[] header = {MessageCodec.FORMAT_VERSION, 0, 0, 0, 0, 0, (byte) type};
      IntStream.range(header.length, 32)
          .mapToObj(length -> Arrays.copyOf(header, length))
          .filter(MessageCodecFuzzTest::isValidBatch)
          .forEach(samples::add);
    }
    return samples.toArray(byte[][]::new);
  }

  private static boolean isValidBatch(byte[] batch) {
    try {
      reencodeBatch(batch, new ArrayList<>());
      return true;
    } catch (MalformedDataException _) {
      return false;
    }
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
