package io.headwater.keyspace;

import io.headwater.record.Key;
import io.headwater.record.Version;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client command or transaction. It runs atomically on one partition, on a partition or read
 * thread.
 */
public interface Operation {
  /** After scripts have run for this long, their thread attends to its other work. */
  Duration SCRIPT_TIME_SLICE = Duration.ofMillis(10);

  static void failOperations(Collection<? extends Operation> operations, Failure failure) {
    operations.forEach(operation -> operation.onFailure(failure));
  }

  /** Returns the keys that {@link #execute} accesses, other than in a scan or a script. */
  List<Key> getKeys();

  /** Computes the result and keeps it. May run several times; only the last run counts. */
  void execute(Keyspace keyspace);

  /**
   * Returns why the last run of a write must not take effect, or null. Called on the partition's
   * scheduler, in the task that then calls {@link #setPosition}.
   */
  default @Nullable Failure findRefusal() {
    return null;
  }

  /**
   * Precedes {@link #onSuccess} of a write. {@code position} includes the operation's changes and
   * all that it has read, and is committed together with them.
   */
  default void setPosition(Version position) {}

  /** The last run took effect and its result may be sent. Called on any thread; must not block. */
  void onSuccess();

  /** Called instead of {@link #onSuccess}, on any thread; must not block. */
  void onFailure(Failure failure);

  /**
   * Tells that the operation is large or follows a large one, so that its delay says nothing about
   * the partition. Called on any thread; must not block.
   */
  default void onDeferred() {}

  /**
   * Returns whether no client awaits the result. A queue then fails the operation with {@link
   * Failure#OVERLOADED}, so that it costs neither work nor memory. Thread-safe.
   */
  default boolean isAbandoned() {
    return false;
  }

  /**
   * Tells that this site has finished the operation, whose outcome now waits for a sink. Called on
   * any thread; must not block.
   */
  default void onAwaitingSinks() {}

  /** Returns whether a sink passes the result on, and only once it has stored the changes. */
  default boolean isForwarded() {
    return false;
  }

  /** Returns whether the operation may run for long, and access any key in its keys' slot. */
  default boolean containsScript() {
    return false;
  }

  /** Returns whether every site must show the operation's changes together. */
  default boolean isAtomic() {
    return true;
  }

  /** Returns the number of client requests that the operation combines. */
  default int getTaskCount() {
    return 1;
  }

  /** Returns the keys of the request at {@code index}, which is below {@link #getTaskCount}. */
  default List<Key> getTaskKeys(int index) {
    return getKeys();
  }

  /** Returns the size of the arguments. */
  default long getArgumentBytes() {
    return 0;
  }

  /** Returns false if the operation only deletes keys, so that their records need not be loaded. */
  default boolean readsRecords() {
    return true;
  }
}
