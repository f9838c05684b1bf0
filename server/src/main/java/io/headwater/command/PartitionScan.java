package io.headwater.command;

import io.headwater.collection.ValueType;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@code SCAN} that runs in one partition.
 *
 * @param cursor see {@link Keyspace#scanKeys}
 * @param pattern null matches every key
 * @param typeCode null matches every type
 * @param deletesKeys whether {@link #runOnLeader} deletes the keys instead of returning them
 */
public record PartitionScan(
    long cursor,
    int count,
    byte @Nullable [] pattern,
    @Nullable Integer typeCode,
    boolean deletesKeys) {
  /** The largest {@code count} that takes effect. */
  public static final int MAX_COUNT = 10_000;

  /** The number of keys between checks of the page's size in bytes. */
  private static final int STEP_KEY_COUNT = 256;

  private static final int MAX_PAGE_BYTES = 1 << 20;

  /**
   * The result.
   *
   * @param nextCursor 0 at the end of the partition
   * @param omittedKeyCount the number of quarantined keys that the page has passed
   * @param position includes the deletes of the page; null if it made no write
   * @param deferred whether the page must be repeated, because of {@link Failure#AWAITING_SINKS}
   */
  public record Page(
      List<byte[]> keys,
      long nextCursor,
      long omittedKeyCount,
      @Nullable Version position,
      boolean deferred) {
    static final Page DEFERRED = new Page(List.of(), 0, 0, null, true);

    public Page(List<byte[]> keys, long nextCursor) {
      this(keys, nextCursor, 0, null, false);
    }
  }

  /** A page has a key whose state {@link Failure#UNCONFIRMED_READ} withholds. */
  public static final class UnconfirmedKeyException extends RuntimeException {
    public static final String MESSAGE = "the page has an unconfirmed synchronous key";

    public UnconfirmedKeyException() {
      super(MESSAGE);
    }
  }

  private static final class AwaitingSinksException extends Exception {}

  /** Runs a scan on the node that leads its partition. Thread-safe. */
  @FunctionalInterface
  public interface Forwarder {
    CompletableFuture<Page> forwardScan(int partition, PartitionScan scan);
  }

  public PartitionScan(
      long cursor, int count, byte @Nullable [] pattern, @Nullable Integer typeCode) {
    this(cursor, count, pattern, typeCode, false);
  }

  /** Runs the scan on this node, which must lead {@code partition}. It may be repeated. */
  public CompletableFuture<Page> runOnLeader(
      KeyValueService service, int partition, Function<Failure, Exception> exceptionFactory) {
    return runOnLeader(service, partition, exceptionFactory, () -> true);
  }

  /** Fails without a change unless {@code mayDelete} holds when the deletion is evaluated. */
  public CompletableFuture<Page> runOnLeader(
      KeyValueService service,
      int partition,
      Function<Failure, Exception> exceptionFactory,
      BooleanSupplier mayDelete) {
    BiFunction<List<Key>, Consumer<Keyspace>, CompletableFuture<Version>> writer =
        (keys, action) -> {
          var write =
              new FunctionOperation<Boolean>(
                  keys,
                  keyspace -> {
                    if (!mayDelete.getAsBoolean()) {
                      return false;
                    }
                    action.accept(keyspace);
                    return true;
                  },
                  failure ->
                      failure == Failure.AWAITING_SINKS
                          ? new AwaitingSinksException()
                          : exceptionFactory.apply(failure));
          service.submitWrites(partition, List.of(write));
          return write.result.thenApply(
              written -> {
                if (!written) {
                  throw new CompletionException(exceptionFactory.apply(Failure.UNAVAILABLE));
                }
                return write.position;
              });
        };
    // The record precedes the scan, so no lost write of a key that it has passed is applied.
    CompletableFuture<?> started =
        deletesKeys && cursor == 0
            ? writer.apply(List.of(), Keyspace::recordFlush)
            : CompletableFuture.completedFuture(true);
    return started
        .thenCompose(
            _ -> FunctionOperation.submitRead(service, partition, this::readPage, exceptionFactory))
        .thenCompose(
            page -> {
              // The last page writes in any case, because a sink may lack earlier deletes.
              if (!deletesKeys || (page.keys.isEmpty() && page.nextCursor != 0)) {
                return CompletableFuture.completedFuture(page);
              }
              List<Key> keys = page.keys.stream().map(Key::new).toList();
              return writer
                  .apply(keys, keyspace -> keys.forEach(keyspace::deleteRecord))
                  .thenApply(position -> new Page(List.of(), page.nextCursor, 0, position, false));
            })
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof AwaitingSinksException
                    ? CompletableFuture.completedFuture(Page.DEFERRED)
                    : CompletableFuture.failedFuture(failure));
  }

  public Page readPage(Keyspace keyspace) {
    GlobPattern glob = pattern == null ? null : new GlobPattern(pattern);
    long nextCursor = cursor;
    List<byte[]> keys = new ArrayList<>();
    List<Key> visited = new ArrayList<>();
    int remainingCount = Math.min(count, MAX_COUNT);
    long pageBytes = 0;
    do {
      visited.clear();
      int stepCount = Math.min(remainingCount, STEP_KEY_COUNT);
      nextCursor = keyspace.scanKeys(nextCursor, stepCount, visited::add);
      // A short step has spent the time of a page on deleted or quarantined keys.
      remainingCount = visited.size() < stepCount ? 0 : remainingCount - visited.size();
      for (Key key : visited) {
        if ((glob == null || glob.matchesText(key.getBytes())) && matchesType(keyspace, key)) {
          keyspace.recordListedKey(key);
          keys.add(key.getBytes());
          pageBytes += key.getBytes().length;
        }
      }
    } while (nextCursor != 0 && remainingCount > 0 && pageBytes < MAX_PAGE_BYTES);
    return new Page(keys, nextCursor, keyspace.getOmittedKeyCount(), null, false);
  }

  private boolean matchesType(Keyspace keyspace, Key key) {
    if (typeCode == null) {
      return true;
    }
    byte[] record = keyspace.getRecord(key);
    return record != null && ValueType.getCodeOf(record) == typeCode;
  }
}
