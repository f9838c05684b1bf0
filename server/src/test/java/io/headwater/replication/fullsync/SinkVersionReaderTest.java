package io.headwater.replication.fullsync;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SourceMessage.VersionRequest;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.PartitionView;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SinkVersionReaderTest {
  private static final int KEY_COUNT = 128;
  private static final int RECORD_BYTES = 16 << 10;
  private static final Version VERSION = new Version(1, 1);

  private static final int BASE_ID = 0x1234;
  private static final int PATCH_BYTES = 4 << 10;

  @Test
  void answerHasAllVersionsButBoundedSignaturesAndRecords() {
    SinkVersionReader.Answer answer = readAnswer(new TreeMap<>());

    assertThat(answer.keyVersions())
        .hasSize(KEY_COUNT)
        .allMatch(held -> held.version().equals(VERSION));
    assertThat(answer.keyVersions().stream().mapToInt(held -> held.signatures().length).sum())
        .isBetween(1, 33 << 10);
    assertThat(answer.records()).hasSize(16);
  }

  @Test
  void patchesReplaceSignaturesOnlyForTheTaggedBaseAndWithinABound() {
    SortedMap<Integer, Byte> baseTags = new TreeMap<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      baseTags.put(index, VersionRequest.computeBaseTag(index == 0 ? BASE_ID + 1 : BASE_ID));
    }

    SinkVersionReader.Answer answer = readAnswer(baseTags);

    assertThat(answer.patches())
        .extracting(patch -> patch.version().sequence())
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 32).boxed().toList());
    assertThat(answer.keyVersions().get(0).signatures()).isNotEmpty();
    assertThat(answer.keyVersions().get(1).signatures()).isEmpty();
    assertThat(answer.keyVersions().get(33).signatures()).isNotEmpty();
  }

  private static SinkVersionReader.Answer readAnswer(SortedMap<Integer, Byte> baseTags) {
    var metadata = new KeyMetadata(VERSION, Version.ZERO, new RecordHash(1, 1), RECORD_BYTES, 0);
    var row = new MetadataRow(metadata, BASE_ID, new byte[PATCH_BYTES]);
    var view =
        (PartitionView)
            Proxy.newProxyInstance(
                SinkVersionReaderTest.class.getClassLoader(),
                new Class<?>[] {PartitionView.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getRecord" -> new byte[RECORD_BYTES];
                      case "loadStates" -> 0L;
                      default -> Collections.nCopies(KEY_COUNT, row);
                    });
    List<Key> keys = Collections.nCopies(KEY_COUNT, new Key(new byte[1]));
    return new SinkVersionReader(keys, _ -> Version.ZERO)
        .readAnswer(view, keys, new VersionRequest(1, new BitSet(), baseTags, 0));
  }
}
