package io.headwater.command;

import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.record.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The commands between {@code MULTI} and {@code EXEC}. As in Valkey, a command that fails does not
 * stop the others. A transaction fails as a whole if it, or one of its commands, exceeds a limit.
 */
public final class Transaction implements Task {
  /** No script starts after its predecessors in the transaction have taken this long. */
  private static final Duration MAX_SCRIPT_TIME = Duration.ofSeconds(5);

  private final List<Task> steps = new ArrayList<>();
  private final List<WatchedKey> watchedKeys;
  private final List<Key> keys = new ArrayList<>();
  private boolean write;
  private boolean containsScript;
  private boolean containsMessage;

  /** A step whose reply was computed when {@code EXEC} arrived. */
  record ConstantStep(ReplyWriter result) implements Task {
    @Override
    public List<Key> getKeys() {
      return List.of();
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public void runTask(Keyspace keyspace, ReplyWriter reply) {
      reply.writeReply(result);
    }
  }

  public Transaction(Collection<WatchedKey> watchedKeys) {
    this.watchedKeys = List.copyOf(watchedKeys);
    watchedKeys.forEach(watched -> keys.add(watched.key()));
  }

  List<Task> getSteps() {
    return steps;
  }

  List<WatchedKey> getWatchedKeys() {
    return watchedKeys;
  }

  public void addStep(Task step) {
    steps.add(step);
    keys.addAll(step.getKeys());
    write |= step.isWrite();
    containsScript |= step.containsScript();
  }

  /** Adds a step that only replies with {@code result}. */
  public void addConstantStep(ReplyWriter result) {
    addStep(new ConstantStep(result));
    containsMessage |= result.getPublicationBytes() > 0;
  }

  /** Returns whether a step may write or publish. */
  public boolean mayHaveEffect() {
    return write || containsScript || containsMessage;
  }

  @Override
  public List<Key> getKeys() {
    return keys;
  }

  @Override
  public boolean isWrite() {
    return write;
  }

  @Override
  public boolean containsScript() {
    return containsScript;
  }

  @Override
  public List<Key> getSignalledKeys() {
    return containsScript
        ? steps.stream().flatMap(step -> step.getSignalledKeys().stream()).toList()
        : keys;
  }

  @Override
  public boolean addMissingInput(String error, boolean speculative) {
    return steps.stream().anyMatch(step -> step.addMissingInput(error, speculative));
  }

  @Override
  public boolean comparesChangeTokens() {
    return !watchedKeys.isEmpty();
  }

  @Override
  public void runTask(Keyspace keyspace, ReplyWriter reply) {
    for (WatchedKey watched : watchedKeys) {
      if (watched.hasChanged(keyspace)) {
        reply.writeNullArray();
        return;
      }
    }
    reply.writeArrayHeader(steps.size());
    ReplyWriter stepReply = new ReplyWriter(reply.isResp3());
    long startNanos = containsScript ? System.nanoTime() : 0;
    for (Task step : steps) {
      if (step.containsScript()) {
        checkElapsedTime(keyspace, System.nanoTime() - startNanos);
      }
      step.evaluateStep(keyspace, stepReply).commitChanges();
      reply.writeReply(stepReply);
    }
  }

  @Override
  public void requireInput() {
    steps.forEach(Task::requireInput);
  }

  private static void checkElapsedTime(Keyspace keyspace, long elapsedNanos) {
    if (keyspace.isTimeSliced() && elapsedNanos > Operation.SCRIPT_TIME_SLICE.toNanos()) {
      throw new TimeSliceException();
    }
    if (elapsedNanos > MAX_SCRIPT_TIME.toNanos()) {
      throw CommandException.createLimitError(
          "ERR transaction with scripts exceeds the time limit of "
              + MAX_SCRIPT_TIME.toMillis()
              + " ms");
    }
  }
}
