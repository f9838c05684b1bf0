package io.headwater.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RdbReaderTest {
  @ParameterizedTest
  @CsvSource({"16378, 7fff", "16378, 00ffff", "2097146, 7fffff", "2097146, 00ffffff"})
  void readsBothWidthsOfABackLength(int elementBytes, String backLength) {
    String element = "78".repeat(elementBytes);
    String entries =
        "f0%08x%s%s816202ff".formatted(Integer.reverseBytes(elementBytes), element, backLength);
    int listpackBytes = 6 + entries.length() / 2;

    assertThat(
            decodeHex(
                "12010280%08x%08x0200%s"
                    .formatted(listpackBytes, Integer.reverseBytes(listpackBytes), entries)))
        .isEqualTo(decodeHex("010280%08x%s0162".formatted(elementBytes, element)));
  }

  /** A wrong total length, element count and back length. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0d00000002008161020101ff",
        "0c00000003008161020101ff",
        "0c00000002008161030101ff"
      })
  void rejectsInconsistentListpack(String listpack) {
    assertThatThrownBy(() -> decodeHex("1201020c" + listpack))
        .hasMessage(CollectionLoader.FORMAT_ERROR);
  }

  private static byte[] decodeHex(String value) {
    return RdbReader.decodeValue(ByteBuffer.wrap(HexFormat.of().parseHex(value)));
  }
}
