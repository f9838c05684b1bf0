package io.headwater.partition.repair;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.repair.RepairedPartition.ABSENT;
import static io.headwater.partition.repair.RepairedPartition.countRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Keyspace;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.log.DivergenceHook.Verdict;
import io.headwater.partition.log.StoreHeader;
import io.headwater.record.Key;
import io.headwater.storage.Table;
import io.headwater.storage.migration.LegacyRowKeys;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The repairs that releases 0.2.0 and 0.3.0 staged. The bytes are from the encoders of 0.3.0. */
class StagedChangesTest {
  private static final String PREFIX = "x".repeat(200);
  private static final List<Key> KEYS =
      Stream.of("{a}changed", "{a}deleted", "{a}created", "{a}created2", "{b}changed")
          .map(name -> createKey(name))
          .toList();

  /** A row for each of {@link #KEYS}: a delta, a delete, and three whole records. */
  private static final Map<String, String> STAGED_ROWS =
      Map.of(
          "001e0d7a32965adea37b617d6368616e676564",
          "cc010000000000000000010b6bf334f9a91d13c97c76fa0c067ab0daf95d42c05afc15ba21098115"
              + "831c735e01000000000000000101010701a406036e6577",
          "001cc5fff394e774027b617d64656c65746564",
          "000000000000000000010ce116354695ecd80a7becb34a697d36b5010000000000000001020000",
          "001e71d27dc64542197b617d63726561746564",
          "040000000000000000010d936a8b52a2faf6c1ddf02ec23730ddef00000000000000000000000000"
              + "000000000004006e6577",
          "001defd207c8bbd4287b617d6372656174656432",
          "040000000000000000010f781b4d409470535b0445668fc1b1b1a700000000000000000000000000"
              + "000000000004006e6577",
          "0090371e5aa476fd197b627d6368616e676564",
          "040000000000000000010e05ee02c4dd21e58abe30fd83bfc39f3de562ebcf32c0d9df4f04c06cbc"
              + "21c3b2010000000000000001030004006e6577");

  /** A partition header whose state publishes the slot group of the tag {@code {a}}. */
  private static final String PUBLISHING_HEADER =
      "02010180000000000000000114010000000000000000000001000000000000000001000000000000"
          + "0000c003800400";

  private final RepairedPartition partition = new RepairedPartition();

  @BeforeEach
  void stageChanges() {
    partition.writeKeys(List.of(KEYS.get(0)), PREFIX + "old");
    partition.writeKeys(List.of(KEYS.get(1), KEYS.get(4)), "old");
    partition.commitEntry(
        leader ->
            STAGED_ROWS.forEach(
                (rowKey, value) ->
                    leader
                        .getEntryBuilder()
                        .changeRow(
                            Table.STAGED_CHANGES,
                            LegacyRowKeys.convertStagedKey(parseHex(rowKey)),
                            parseHex(value))));
  }

  @Test
  void unpublishedChangesAreDeleted() {
    assertReads(3, PREFIX + "old", "old", ABSENT, ABSENT, "old");

    partition.waitUntilSettled();

    assertReads(3, PREFIX + "old", "old", ABSENT, ABSENT, "old");
    assertThat(countRows(partition.harness.waitForLeader(), Table.STAGED_CHANGES)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void interruptedPublicationStaysVisibleAndIsFinished(Fault fault) {
    partition.verdicts.put(KEYS.get(1), Verdict.LIST);
    partition.commitEntry(
        leader ->
            leader
                .getEntryBuilder()
                .setState(StoreHeader.decodeHeader(parseHex(PUBLISHING_HEADER)).state()));
    fault.injectInto(partition);
    assertReads(4, PREFIX + "new", ABSENT, "new", "new", "old");

    partition.waitUntilSettled();
    partition.runFinisherStep();

    assertReads(4, PREFIX + "new", ABSENT, "new", "new", "old");
    Node leader = partition.harness.waitForLeader();
    assertThat(countRows(leader, Table.STAGED_CHANGES)).isZero();
    assertThat(leader.replica.getAppliedState().getUnpublishedGroups()).isZero();
    assertThat(partition.readListing(leader)).isEqualTo(Map.of(KEYS.get(1), "old"));
  }

  private void assertReads(int keyCount, String... values) {
    for (Node node : partition.harness.nodes) {
      assertThat(KEYS.stream().map(key -> partition.readValue(node, key))).containsExactly(values);
      assertThat(partition.scanKeys(node, 1)).hasSize(keyCount);
      assertThat(partition.runRead(node, List.of(), Keyspace::getKeyCount))
          .isEqualTo(String.valueOf(keyCount));
    }
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text);
  }
}
