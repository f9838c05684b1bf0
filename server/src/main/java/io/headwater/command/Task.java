package io.headwater.command;

import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.QuarantinedKeyException;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Work on one partition that produces one reply: a command or a transaction. Repeatable. */
public interface Task {
  /** Returns the keys that the task accesses, possibly with duplicates. */
  List<Key> getKeys();

  /**
   * Returns {@link #getKeys}, and the other keys with blocked clients that a script has written.
   */
  default List<Key> getSignalledKeys() {
    return getKeys();
  }

  /** Returns whether the task may change data. */
  boolean isWrite();

  /** See {@link io.headwater.keyspace.Operation#readsRecords}. */
  default boolean readsRecords() {
    return true;
  }

  /** See {@link io.headwater.keyspace.Operation#containsScript}. */
  default boolean containsScript() {
    return false;
  }

  /** Returns a request from which another node can create this task, or null if there is none. */
  default @Nullable Arguments getArguments() {
    return null;
  }

  /** Returns whether {@link #getArguments} returns a request. */
  default boolean hasArguments() {
    return getArguments() != null;
  }

  /** Throws {@link MissingInputException} if the result of the last run must be discarded. */
  default void requireInput() {}

  /**
   * If {@code error} comes from this task's {@link MissingInputException}, adds the input to {@link
   * #getArguments} and returns true. The task must then be forwarded again.
   *
   * @param speculative whether the run lacked the changes of earlier tasks
   */
  default boolean addMissingInput(String error, boolean speculative) {
    return false;
  }

  /** Returns whether the task compares change tokens, which ignore changes by its own operation. */
  default boolean comparesChangeTokens() {
    return false;
  }

  /**
   * Receives the position of a write operation that consists of this task alone, after its last
   * run.
   */
  default void setPosition(Version position) {}

  /** Writes the reply, or throws {@link CommandException}. Callers use {@link #evaluateTask}. */
  void runTask(Keyspace keyspace, ReplyWriter reply);

  /**
   * Replaces the contents of {@code reply} with the task's result or error.
   *
   * @return the uncommitted changes to {@code keyspace}; none after an error
   */
  default StagedKeyspace evaluateTask(Keyspace keyspace, ReplyWriter reply) {
    try {
      return evaluateStep(keyspace, reply);
    } catch (CommandException limitError) {
      reply.setError(limitError.getMessage());
      return new StagedKeyspace(keyspace);
    }
  }

  /**
   * Like {@link #evaluateTask}, for a part of a transaction or script: it throws a {@linkplain
   * CommandException#createLimitError limit error}.
   */
  default StagedKeyspace evaluateStep(Keyspace keyspace, ReplyWriter reply) {
    StagedKeyspace staged = new StagedKeyspace(keyspace);
    reply.clear();
    try {
      if (containsScript() && !getKeys().isEmpty()) {
        keyspace.checkSlotAccess(getKeys().getFirst());
      }
      runTask(staged, reply);
    } catch (CommandException error) {
      staged.discardChanges();
      error.failStep(reply);
    } catch (QuarantinedKeyException error) {
      staged.discardChanges();
      reply.setError(error.getMessage());
    } catch (RuntimeException abandonment) {
      // The task may wait long for its next run, and no account is charged for a partial reply.
      reply.clear();
      throw abandonment;
    }
    return staged;
  }

  /** Writes the reply of a task whose {@link #getKeys} is empty. */
  default void evaluateWithoutKeys(ReplyWriter reply) {
    evaluateTask(new NoKeyspace(), reply);
  }
}
