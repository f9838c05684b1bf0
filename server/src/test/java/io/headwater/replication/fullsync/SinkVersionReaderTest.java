package io.headwater.replication.fullsync;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.storage.PartitionView;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinkVersionReaderTest {
  private static final int KEY_COUNT = 128;
  private static final int RECORD_BYTES = 16 << 10;
  private static final Version VERSION = new Version(1, 1);

  @Test
  void answerHasAllVersionsButBoundedSignaturesAndRecords() {
    var metadata = new KeyMetadata(VERSION, Version.ZERO, new RecordHash(1, 1), RECORD_BYTES, 0);
    var view =
        (PartitionView)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PartitionView.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getRecord" -> new byte[RECORD_BYTES];
                      case "loadStates" -> 0L;
                      default -> Collections.nCopies(KEY_COUNT, metadata);
                    });

    List<Key> keys = Collections.nCopies(KEY_COUNT, new Key(new byte[1]));

    SinkVersionReader.Answer answer =
        new SinkVersionReader(keys, _ -> Version.ZERO).readAnswer(view, keys, new BitSet());

    assertThat(answer.keyVersions())
        .hasSize(KEY_COUNT)
        .allMatch(held -> held.version().equals(VERSION));
    assertThat(answer.keyVersions().stream().mapToInt(held -> held.signatures().length).sum())
        .isBetween(1, 33 << 10);
    assertThat(answer.records()).hasSize(16);
  }
}
