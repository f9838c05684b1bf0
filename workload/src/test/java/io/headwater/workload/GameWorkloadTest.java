package io.headwater.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import io.headwater.workload.WorkloadConfig.Writers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GameWorkloadTest {
  /** Published results, the peers' included, are comparable only while these checksums hold. */
  @ParameterizedTest
  @CsvSource({"ZIPF,JSON,1311424874", "UNIFORM,JSON,641958363", "ZIPF,INCOMPRESSIBLE,2245121227"})
  void producesTheReferenceValues(Writers writers, ValueFormat format, long expectedChecksum) {
    var workload = new GameWorkload(new WorkloadConfig(42, 100_000, writers, format));
    var checksum = new CRC32();
    for (int index = 0; index < 20_000; index++) {
      Write write = workload.nextWrite();
      checksum.update(workload.buildKey(write));
      if (write.type() != WriteType.DEL_MATCH) {
        checksum.update(workload.buildValue(write));
      }
    }
    assertThat(checksum.getValue()).isEqualTo(expectedChecksum);
  }

  @ParameterizedTest
  @EnumSource
  void changedFieldsTransformAnInventoryIntoALaterVersion(ValueFormat format) {
    var data = new GameData(7, format);
    Map<ByteBuffer, ByteBuffer> inventory = indexFields(data.buildInventoryFields(3, 0));
    for (int version = 1; version < 300; version++) {
      byte[][] changedFields = data.buildChangedFields(3, version - 1, version);
      assertThat(changedFields.length / 2).isBetween(1, 3);
      inventory.putAll(indexFields(changedFields));
      assertThat(inventory).isEqualTo(indexFields(data.buildInventoryFields(3, version)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void profileVersionsAreDistinctAndReproducible(ValueFormat format) {
    var data = new GameData(7, format);
    Set<ByteBuffer> profiles = new HashSet<>();
    for (int version = 0; version < 1000; version++) {
      assertThat(profiles.add(ByteBuffer.wrap(data.buildProfile(5, version)))).isTrue();
    }
    assertThat(profiles).contains(ByteBuffer.wrap(new GameData(7, format).buildProfile(5, 617)));
  }

  @Test
  void variantsKeepTheContentOfTheJsonProfile() throws IOException {
    String json = formatProfile(ValueFormat.JSON);
    String unordered = formatProfile(ValueFormat.UNORDERED);
    assertThat(unordered).isNotEqualTo(json);
    assertThat(unordered.split("[,{}]", -1)).containsExactlyInAnyOrder(json.split("[,{}]", -1));
    assertThat(formatProfile(ValueFormat.NOISY))
        .contains("requestId", "position", "signature")
        .endsWith(unordered.substring(1));
    byte[] deflated = new GameData(7, ValueFormat.DEFLATED).buildProfile(5, 3);
    assertThat(new InflaterInputStream(new ByteArrayInputStream(deflated))).hasContent(json);
  }

  @Test
  void textFormatHasOneLineForEachScalar() {
    String profile = formatProfile(ValueFormat.TEXT);
    assertThat(profile.lines()).allMatch(line -> line.matches("[\\w.]+=[\\w.-]+"));
    assertThat(profile).contains("\nheroes.2.talents.3=", "\nwallet.gold=", "\nrecentMatches.0=");
  }

  @Test
  void binaryFormatUsesTagsAndLengthPrefixes() {
    byte[] item = new GameData(7, ValueFormat.BINARY).buildInventoryFields(5, 0)[1];
    assertThat(item).startsWith((1 << 3) | 2, Integer.BYTES);
    assertThat(item[2 + Integer.BYTES]).isEqualTo((byte) (2 << 3));
  }

  @ParameterizedTest
  @EnumSource
  void streamsUseDisjointIds(Writers writers) {
    var workload =
        new GameWorkload(
            new WorkloadConfig(1, 1001, writers, ValueFormat.JSON),
            2,
            3,
            GameData.KeyMapper.IDENTITY);
    for (int index = 0; index < 10_000; index++) {
      assertThat(workload.nextWrite().id() % 3).isEqualTo(2);
      assertThat(workload.sampleReader() % 3).isEqualTo(2);
    }
  }

  @Test
  void sessionsEndAfterTheConfiguredMeanNumberOfWrites() {
    var workload =
        new GameWorkload(
            new WorkloadConfig(1, 1_000_000, Writers.SESSIONS, ValueFormat.JSON, 1000, 180));
    Set<Long> players = new HashSet<>();
    for (int index = 0; index < 360_000; index++) {
      Write write = workload.nextWrite();
      if (write.type() == WriteType.SET_PROFILE || write.type() == WriteType.HSET_INVENTORY) {
        players.add(write.id());
      }
    }
    assertThat(players).hasSizeBetween(2850, 3150); // 1,000 initial sessions + 360,000 / 180
  }

  @Test
  void rejectsMoreSessionsThanHalfOfThePlayers() {
    assertThatThrownBy(() -> new WorkloadConfig(1, 10, Writers.SESSIONS, ValueFormat.JSON, 6, 180))
        .hasMessageContaining("concurrentPlayerCount=6");
  }

  private static String formatProfile(ValueFormat format) {
    return new String(new GameData(7, format).buildProfile(5, 3), StandardCharsets.US_ASCII);
  }

  private static Map<ByteBuffer, ByteBuffer> indexFields(byte[][] fields) {
    Map<ByteBuffer, ByteBuffer> valuesByName = new HashMap<>();
    for (int index = 0; index < fields.length; index += 2) {
      valuesByName.put(ByteBuffer.wrap(fields[index]), ByteBuffer.wrap(fields[index + 1]));
    }
    return valuesByName;
  }
}
