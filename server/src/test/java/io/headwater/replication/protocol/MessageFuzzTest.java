package io.headwater.replication.protocol;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.record.LeafRange;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MessageFuzzTest {
  @Test
  void rejectsOrPreservesEveryInput() {
    Set<Message.Type> types =
        fuzzParser(
            input -> {
              byte[] encoded = Message.decodeMessage(input).encodeMessage();
              assertThat(Message.decodeMessage(encoded).encodeMessage()).isEqualTo(encoded);
              return new ByteReader(encoded).readEnum(Message.Type.values());
            },
            new byte[64],
            new SinkMessage.CopyRequest(1, HistoryPosition.ZERO, new Coverage(), 0, 1)
                .encodeMessage(),
            new SourceMessage.VersionRequest(1, new BitSet(), new TreeMap<>(Map.of(2, (byte) 7)), 9)
                .encodeMessage(),
            new SourceMessage.Sketch(1, new SketchRange(LeafRange.ALL), new byte[40], 3, 4096)
                .encodeMessage());

    assertThat(types).containsExactlyInAnyOrder(Message.Type.values());
  }
}
