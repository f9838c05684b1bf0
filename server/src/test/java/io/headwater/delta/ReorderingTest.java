package io.headwater.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.link.compression.Effort;
import io.headwater.link.compression.FrameMeasurement;
import io.headwater.link.compression.GameTraffic;
import io.headwater.link.compression.ShopAccounts;
import io.headwater.link.compression.ShopAccounts.Format;
import io.headwater.record.Version;
import io.headwater.workload.GameData;
import io.headwater.workload.ValueFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReorderingTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** Stores hold such deltas; those of version 1 since release 0.1.0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"a\":41,\"b\":\"x\"} | 011a02180179 | {\"a\":42,\"b\":\"y\"}",
        "{\"a\":41, \"b\":[1,2,3]} | 02000102000101000202004e02 | {\"b\":[3,1,2], \"a\":42}"
      })
  void appliesStoredDeltas(String base, String delta, String expected) {
    assertThat(Deltas.applyDelta(createRecord(base), HexFormat.of().parseHex(delta)))
        .asString(UTF_8)
        .isEqualTo("\0" + expected);
  }

  @ParameterizedTest
  @CsvSource({
    "02000101010101, memberCount=2",
    "0200010100020101, memberCount=3",
    "02000001000101, outside its range",
    "02000101000102, number=2"
  })
  void rejectsReorderingThatDoesNotFitBase(String delta, String expectedMessage) {
    assertThatThrownBy(
            () -> Deltas.applyDelta(createRecord("[1,2]"), HexFormat.of().parseHex(delta)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void reordersMembersWhoseNamesDifferOnlyInANumber(int firstNumber) {
    List<String> members = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      members.add("\"item%d\":%d".formatted(firstNumber * (1 + index), random.nextInt(100)));
    }
    byte[] base = createRecord("{" + String.join(",", members) + "}");
    Collections.shuffle(members, random);
    byte[] target = createRecord("{" + String.join(",", members) + "}");

    byte[] delta = Deltas.encodeDelta(base, target);

    assertThat(Deltas.applyDelta(base, delta)).isEqualTo(target);
    assertThat(delta.length).isLessThan(2 * members.size() + 16);
  }

  /** The three changed values of a write take 6 bytes in JSON. */
  @ParameterizedTest
  @CsvSource({
    "JSON, 16",
    "INDENTED_JSON, 16",
    "MESSAGE_PACK, 20",
    "PROTOBUF, 30",
    "PROPERTIES, 16"
  })
  void shuffledMapsCostLittleMoreThanTheEntropyOfTheirOrder(Format format, int maxExtraBytes) {
    ShopAccounts accounts = new ShopAccounts(format, true);
    FrameMeasurement result =
        FrameMeasurement.measureFrames(accounts.buildStreamFrames(30), 24, Effort.FAST);
    assertThat(result.getBytesPerStatement())
        .isLessThan(accounts.getOrderEntropyBytes() + maxExtraBytes);
  }

  @ParameterizedTest
  @EnumSource
  void restoresAndComposesShuffledRecordsWithArbitraryEdits(Format format) {
    ShopAccounts accounts = new ShopAccounts(format, true);
    assertRestoresVersions(
        () ->
            random.nextBoolean()
                ? accounts.writeAccount(0)
                : RandomInputs.editBytes(random, accounts.writeAccount(0)));
  }

  @Test
  void patchCopiesThePartsThatWereNotReordered() {
    GameData data = new GameData(1, ValueFormat.UNORDERED);
    byte[] patch =
        assertRestoresVersions(
            () -> GameTraffic.createRecord(data.buildProfile(0, random.nextInt(4))));
    assertThat(patch).hasSizeLessThan(data.buildProfile(0, 0).length / 3);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "XML")
  void reportsCorruptReorderingsAsMalformedAndTransfersThemExactly(Format format) {
    ShopAccounts accounts = new ShopAccounts(format, true);
    byte[] base = accounts.writeAccount(0);
    byte[] delta = Deltas.encodeDelta(base, accounts.writeAccount(0));
    List<Statement> statements = new ArrayList<>();
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 2000; iteration++) {
      byte[] corrupt = iteration % 2 == 0 ? RandomInputs.editBytes(random, delta) : delta;
      statements.add(
          new Statement(
              Statement.Kind.DELTA, null, Version.ZERO, null, OptionalInt.empty(), corrupt));
      try {
        Deltas.applyDelta(
            iteration % 2 == 0 ? base : RandomInputs.editBytes(random, base), corrupt);
      } catch (MalformedDataException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(1000);
    FrameMeasurement.measureFrames(
        List.of(List.of(new Packet(0, 1, 0, new byte[0], statements))), 0, Effort.MAXIMUM);
  }

  /** The bytes open an array in JSON and in MessagePack. */
  @ParameterizedTest
  @ValueSource(ints = {'[', 0x91})
  void treatsTooDeeplyNestedValueAsOneLine(int openingByte) {
    byte[] value = new byte[Reordering.MAX_BASE_BYTES];
    Arrays.fill(value, (byte) openingByte);
    assertThat(MemberParser.parseRecord(GameTraffic.createRecord(value)).getNodeCount())
        .isEqualTo(2);
  }

  /** Checks each delta between the records of {@code versions}, and returns the last patch. */
  private static byte[] assertRestoresVersions(Supplier<byte[]> versions) {
    byte[] base = versions.get();
    byte[] previous = base;
    byte[] patch = Deltas.encodeDelta(base, base);
    for (int count = 0; count < 1000; count++) {
      byte[] next = versions.get();
      byte[] delta = Deltas.encodeDelta(previous, next);
      patch =
          Patches.composePatches(List.of(patch, Patches.createPatch(previous.length, delta, next)));
      assertThat(next)
          .isEqualTo(Deltas.applyDelta(previous, delta))
          .isEqualTo(Deltas.applyDelta(base, patch));
      previous = next;
    }
    return patch;
  }

  private static byte[] createRecord(String value) {
    return GameTraffic.createRecord(value.getBytes(UTF_8));
  }
}
