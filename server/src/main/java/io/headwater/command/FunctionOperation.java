package io.headwater.command;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operation that scans or deletes keys of any slots, and so is no transaction. */
public final class FunctionOperation<T> implements Operation {
  final CompletableFuture<T> result = new CompletableFuture<>();

  /** Set before the result of a write completes. */
  @Nullable Version position;

  private final List<Key> deletedKeys;
  private final Function<Keyspace, T> function;
  private final Function<Failure, Exception> exceptionFactory;
  private @Nullable T value;

  FunctionOperation(
      List<Key> deletedKeys,
      Function<Keyspace, T> function,
      Function<Failure, Exception> exceptionFactory) {
    this.deletedKeys = deletedKeys;
    this.function = function;
    this.exceptionFactory = exceptionFactory;
  }

  /**
   * Runs {@code reader} on this node, which must lead {@code partition}. It may run several times.
   */
  public static <T> CompletableFuture<T> submitRead(
      KeyValueService service,
      int partition,
      Function<Keyspace, T> reader,
      Function<Failure, Exception> exceptionFactory) {
    var read = new FunctionOperation<>(List.of(), reader, exceptionFactory);
    service.submitReads(partition, false, List.of(read));
    return read.result;
  }

  @Override
  public List<Key> getKeys() {
    return deletedKeys;
  }

  @Override
  public boolean isAtomic() {
    return false;
  }

  @Override
  public boolean readsRecords() {
    return deletedKeys.isEmpty();
  }

  @Override
  public void execute(Keyspace keyspace) {
    value = function.apply(keyspace);
  }

  @Override
  public void setPosition(Version evaluatedPosition) {
    position = evaluatedPosition;
  }

  @Override
  public void onSuccess() {
    result.complete(value);
  }

  @Override
  public void onFailure(Failure failure) {
    result.completeExceptionally(exceptionFactory.apply(failure));
  }
}
