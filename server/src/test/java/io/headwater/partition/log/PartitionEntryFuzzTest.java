package io.headwater.partition.log;

import static io.headwater.binary.ParserFuzzer.fuzzParser;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PartitionEntryFuzzTest {
  @Test
  void rejectsOrPreservesEveryEntry() {
    byte[] sample = new byte[64];
    sample[0] = 2;

    Set<Integer> rowCounts =
        fuzzParser(
            input -> {
              PartitionEntry entry = PartitionEntry.decodeEntry(input);
              assertThat(PartitionEntry.decodeEntry(entry.encodeEntry()).encodeEntry())
                  .isEqualTo(entry.encodeEntry());
              return entry.rows().size();
            },
            sample);

    assertThat(rowCounts).contains(0, 1);
  }

  @Test
  void rejectsOrPreservesEveryLoggedWrite() {
    KeyMetadata metadata =
        KeyState.createState(new Key(new byte[2]), Version.ZERO, new byte[3]).metadata();
    Set<LoggedWrite.Operation> operations =
        fuzzParser(
            input -> {
              LoggedWrite write = LoggedWrite.readFrom(new ByteReader(input));
              byte[] encoded = encodeWrite(write);
              assertThat(encodeWrite(LoggedWrite.readFrom(new ByteReader(encoded))))
                  .isEqualTo(encoded);
              return write.operation();
            },
            encodeWrite(
                new LoggedWrite(
                    metadata, metadata, LoggedWrite.Operation.PATCH_FROM_BASE, 1, new byte[2])),
            encodeWrite(new LoggedWrite(null, null, LoggedWrite.Operation.NONE, 0, new byte[0])));
    assertThat(operations).containsExactlyInAnyOrder(LoggedWrite.Operation.values());
  }

  @Test
  void rejectsOrPreservesEveryChange() {
    var change =
        new Change(
            Change.Kind.PUT,
            new Key(new byte[2]).withSuffix(new byte[1]),
            Version.ZERO,
            Version.ZERO,
            1,
            2,
            new byte[2],
            true,
            new byte[1]);
    Set<Change.Kind> kinds = new HashSet<>();

    fuzzParser(
        input -> {
          List<Change> changes = Change.decodeChanges(new ByteReader(input), 1);
          byte[] encoded = Change.encodeChanges(changes, 1);
          assertThat(Change.encodeChanges(Change.decodeChanges(new ByteReader(encoded), 1), 1))
              .isEqualTo(encoded);
          changes.forEach(parsed -> kinds.add(parsed.kind()));
          return changes.size();
        },
        Change.encodeChanges(List.of(change), 1));

    assertThat(kinds).containsExactlyInAnyOrder(Change.Kind.values());
  }

  private static byte[] encodeWrite(LoggedWrite write) {
    var writer = new ByteWriter();
    write.writeTo(writer);
    return writer.toByteArray();
  }
}
