package io.headwater.command;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.MalformedDataException;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.SizeLimitException;
import io.headwater.collection.ValueType;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RdbReaderFuzzTest {
  /** An LZF string, an intset, a hash and a sorted set as listpacks, and a quicklist. */
  @ParameterizedTest
  @CsvSource({
    "00c3050a0061e00000, STRING",
    "0b0c020000000200000001000200, SET",
    "100c0c00000002008161020101ff, HASH",
    "110c0c00000002008161020101ff, SORTED_SET",
    "1201020c0c00000002008161020101ff, LIST"
  })
  void rejectsOrPreservesEveryInput(String sample, ValueType expectedType) {
    assertThat(fuzzParser(RdbReaderFuzzTest::checkRoundTrip, HexFormat.of().parseHex(sample)))
        .contains(expectedType);
  }

  private static ValueType checkRoundTrip(byte[] input) {
    byte[] record;
    try {
      record = RdbReader.decodeValue(ByteBuffer.wrap(input));
    } catch (CommandException | SizeLimitException rejection) {
      throw new MalformedDataException(rejection.getMessage());
    }
    byte[] encoded =
        RdbWriter.encodeRecord(record, type -> new PackedCollection(type, null, record))
            .toByteArray();
    assertThat(RdbReader.decodeValue(ByteBuffer.wrap(encoded))).isEqualTo(record);
    return ValueType.getTypeOf(record);
  }
}
