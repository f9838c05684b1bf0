package io.headwater.cluster;

import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.ReplicationControl.AdoptedKey;
import io.headwater.replication.ReplicationControl.ApplyResult;
import io.headwater.replication.ReplicationControl.LostWrite;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and applies what a takeover leaves behind: lost writes and adopted keys. */
public final class TakeoverRecords {
  /**
   * Some lost writes of one partition.
   *
   * @param nextCursor null after the last page
   */
  public record LostWritePage(List<LostWrite> writes, @Nullable String nextCursor) {}

  record AdoptedKeys(List<AdoptedKey> keys) {}

  record LostWrites(List<LostWrite> writes) {}

  static final int PAGE_LIMIT = 1000;

  static final Procedure<Version, LostWrites> LIST_LOST_WRITES =
      new Procedure<>("list_lost_writes", Version.class, LostWrites.class);
  static final Procedure<Boolean, ApplyResult> APPLY_LOST_WRITES =
      new Procedure<>("apply_lost_writes", Boolean.class, ApplyResult.class);
  static final Procedure<Integer, AdoptedKeys> LIST_ADOPTED_KEYS =
      new Procedure<>("list_adopted_keys", Integer.class, AdoptedKeys.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Pattern CURSOR =
      Pattern.compile("([0-9]{1,5})-([0-9a-f]{1,16})-([0-9a-f]{1,16})");

  private final MetadataGroup metadata;
  private final CallClient calls;

  TakeoverRecords(MetadataGroup metadata, CallClient calls) {
    this.metadata = metadata;
    this.calls = calls;
  }

  /** Returns the next page. Only the last one is empty. */
  CompletableFuture<LostWritePage> listLostWrites(@Nullable String cursor) {
    Matcher matcher = CURSOR.matcher(cursor == null ? formatCursor(0, Version.ZERO) : cursor);
    int partitionCount = getPartitions().size();
    if (!matcher.matches() || Integer.parseInt(matcher.group(1)) >= partitionCount) {
      throw new OperationException(
          OperationException.Kind.INVALID_REQUEST, "cursor is not a next_cursor of this site");
    }
    int partition = Integer.parseInt(matcher.group(1));
    var after =
        new Version(
            Long.parseUnsignedLong(matcher.group(2), 16),
            Long.parseUnsignedLong(matcher.group(3), 16));
    return findNextPage(partition, after);
  }

  private CompletableFuture<LostWritePage> findNextPage(int partition, Version after) {
    return calls
        .callLeaders(LIST_LOST_WRITES, after, List.of(partition), TIMEOUT)
        .thenCompose(
            results -> {
              List<LostWrite> writes = results.requireAll().getFirst().writes();
              if (writes.isEmpty() && partition + 1 < getPartitions().size()) {
                return findNextPage(partition + 1, Version.ZERO);
              }
              String nextCursor =
                  writes.isEmpty() ? null : formatCursor(partition, writes.getLast().version());
              return CompletableFuture.completedFuture(new LostWritePage(writes, nextCursor));
            });
  }

  CompletableFuture<ApplyResult> applyLostWrites(boolean overwrite) {
    return calls
        .awaitLeaders(APPLY_LOST_WRITES, overwrite, getPartitions())
        .thenApply(CallResults::requireAll)
        .thenApply(
            results ->
                new ApplyResult(
                    results.stream().mapToLong(ApplyResult::appliedCount).sum(),
                    results.stream().mapToLong(ApplyResult::conflictCount).sum()));
  }

  /** Returns up to about {@link #PAGE_LIMIT} adopted keys, an equal share from each partition. */
  CompletableFuture<List<String>> listAdoptedKeys() {
    int limit = Math.ceilDiv(PAGE_LIMIT, getPartitions().size());
    return calls
        .callLeaders(LIST_ADOPTED_KEYS, limit, getPartitions(), TIMEOUT)
        .thenApply(
            results ->
                results.requireAll().stream()
                    .flatMap(result -> result.keys().stream())
                    .map(adopted -> new Key(adopted.key()).toString())
                    .toList());
  }

  private List<Integer> getPartitions() {
    return metadata.getDocument().placement().getPartitions();
  }

  private static String formatCursor(int partition, Version after) {
    return "%d-%x-%x".formatted(partition, after.epoch(), after.sequence());
  }
}
