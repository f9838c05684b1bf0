package io.headwater.replication.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.migration.HistoryJson;
import io.headwater.replication.protocol.History;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The snapshot of one partition that a backup holds, apart from its keys.
 *
 * @param position the snapshot has every change of {@code history} through it, and no later one
 * @param tombstoneHorizon the position through which the snapshot may lack tombstones
 * @param rootHash the root of the hash tree, which a restore must reproduce
 * @param completeThroughMillis every write acknowledged before this time is in the snapshot
 * @param unfencedSinceMillis in a backup of release 0.3.0, the start of each open loss window, by
 *     site
 */
@JsonInclude(JsonInclude.Include.ALWAYS) // The body of an admin request may omit no field.
public record BackupDescriptor(
    String sourceSite,
    @JsonSerialize(converter = HistoryJson.Encoder.class)
        @JsonDeserialize(using = HistoryJson.Decoder.class)
        History history,
    Version position,
    Version tombstoneHorizon,
    RecordHash rootHash,
    long keyCount,
    long completeThroughMillis,
    Map<String, Long> unfencedSinceMillis) {

  public BackupDescriptor {
    Stream.of(sourceSite, history, position, tombstoneHorizon, rootHash)
        .forEach(Objects::requireNonNull);
    unfencedSinceMillis = new TreeMap<>(Objects.requireNonNullElse(unfencedSinceMillis, Map.of()));
    unfencedSinceMillis.values().forEach(Objects::requireNonNull);

    if (history.isEmpty() || history.getLastEpoch() != position.epoch()) {
      throw new MalformedDataException(
          "position=" + position + " is not in the last epoch of its history");
    }
  }
}
