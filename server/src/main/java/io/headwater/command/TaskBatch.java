package io.headwater.command;

import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import java.util.List;

/** Consecutive tasks of one connection on one slot, which run as one operation. */
public interface TaskBatch {
  /** A task that would take the batch's writes above this runs in a later batch. */
  int MAX_WRITE_BYTES = 1 << 20;

  /** The same for a batch on one key, of which only the last record is hashed and stored. */
  int MAX_SINGLE_KEY_WRITE_BYTES = 32 << 20;

  /** Limits a batch of several tasks to 1,024 keys. */
  long KEY_OVERHEAD_BYTES = 1 << 10;

  /** Returns the keys of all tasks, which are distinct unless they exceed the limit of a write. */
  List<Key> getKeys();

  /** See {@link Operation#containsScript}. */
  boolean containsScript();

  int getTaskCount();

  Task getTask(int index);

  ReplyWriter getReply(int index);

  /** Returns whether there is memory for the reply that the task at {@code index} has written. */
  boolean tryChargeReply(int index);

  /** Executes a prefix of the tasks, which may be empty, and returns its length. */
  default int executeTasks(Keyspace keyspace) {
    long startNanos = containsScript() ? System.nanoTime() : 0;
    long maxBytes =
        getKeys().size() == 1 && !containsScript() ? MAX_SINGLE_KEY_WRITE_BYTES : MAX_WRITE_BYTES;
    long writtenBytes = 0;
    for (int index = 0; index < getTaskCount(); index++) {
      Task task = getTask(index);
      if (writtenBytes > maxBytes || (writtenBytes > 0 && task.comparesChangeTokens())) {
        return index;
      }
      StagedKeyspace changes;
      try {
        changes = task.evaluateTask(keyspace, getReply(index));
        task.requireInput();
      } catch (MissingInputException missing) {
        getReply(index).setError(missing.getMessage());
        return tryChargeReply(index) ? probeTasks(keyspace, index + 1) : index;
      }
      if (changes.getChangedKeyCount() > 1) {
        // Each task may change other pages of a collection.
        maxBytes = MAX_WRITE_BYTES;
      }
      writtenBytes += changes.getChangedBytes() + KEY_OVERHEAD_BYTES * changes.getChangedKeyCount();
      if ((index > 0 && writtenBytes > maxBytes) || !tryChargeReply(index)) {
        getReply(index).clear();
        return index;
      }
      changes.commitChanges();
      if (hasUsedTimeSlice(startNanos)) {
        return index + 1;
      }
    }
    return getTaskCount();
  }

  /**
   * Runs the tasks from {@code firstIndex} without effect, so that one reply requests the missing
   * input of them all. Returns the index after the last one that got an error as its reply.
   */
  private int probeTasks(Keyspace keyspace, int firstIndex) {
    long startNanos = System.nanoTime();
    for (int index = firstIndex; index < getTaskCount(); index++) {
      String error = "ERR the command did not take effect, because an earlier script failed";
      try {
        Task task = getTask(index);
        task.evaluateTask(keyspace, getReply(index));
        task.requireInput();
      } catch (MissingInputException missing) {
        error = missing.getMessage();
      }
      getReply(index).setError(error);
      if (!tryChargeReply(index)) {
        return index;
      }
      if (hasUsedTimeSlice(startNanos)) {
        return index + 1;
      }
    }
    return getTaskCount();
  }

  private boolean hasUsedTimeSlice(long startNanos) {
    return containsScript()
        && System.nanoTime() - startNanos > Operation.SCRIPT_TIME_SLICE.toNanos();
  }
}
