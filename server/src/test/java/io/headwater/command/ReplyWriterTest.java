package io.headwater.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyWriterTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 9, 10, 99, 100, 127, 128, 255, 256, 999, 1000, 9999, 10_000, 16_000})
  void encodesBulkStringsOfEachLength(int length) {
    String text = "x".repeat(length);
    String bulk = "$" + length + "\r\n" + text + "\r\n";
    byte[] strings = new ByteWriter().writeString(text).writeString(text).toByteArray();
    var single = new ReplyWriter(/* resp3= */ false);
    var sized = new ReplyWriter(/* resp3= */ false);

    single.writeBulk(text);
    assertThat(sized.tryWriteSizedStrings(strings, 0, strings.length, 2)).isTrue();

    assertThat(new String(single.toByteArray(), ISO_8859_1)).isEqualTo(bulk);
    assertThat(new String(sized.toByteArray(), ISO_8859_1)).isEqualTo(bulk + bulk);
  }
}
