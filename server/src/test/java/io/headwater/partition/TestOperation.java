package io.headwater.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.function.Consumer;

/** An operation that records its runs and its outcome, of which it permits only one. */
public final class TestOperation implements Operation {
  private final List<Key> keys;
  private final Consumer<Keyspace> action;
  private int runCount;
  private boolean done;
  private Failure failure;
  private Version position;
  private boolean abandoned;

  public TestOperation(List<Key> keys, Consumer<Keyspace> action) {
    this.keys = keys;
    this.action = action;
  }

  @Override
  public List<Key> getKeys() {
    return keys;
  }

  @Override
  public void execute(Keyspace keyspace) {
    runCount++;
    action.accept(keyspace);
  }

  @Override
  public void setPosition(Version evaluatedPosition) {
    position = evaluatedPosition;
  }

  @Override
  public void onSuccess() {
    completeOperation(null);
  }

  @Override
  public void onFailure(Failure cause) {
    completeOperation(cause);
  }

  @Override
  public boolean isAbandoned() {
    return abandoned;
  }

  public void markAbandoned() {
    abandoned = true;
  }

  public int getRunCount() {
    return runCount;
  }

  public boolean isDone() {
    return done;
  }

  public Failure getFailure() {
    return failure;
  }

  /** Returns null unless the operation ran as a write. */
  public Version getPosition() {
    return position;
  }

  private void completeOperation(Failure cause) {
    assertThat(done).as("whether the operation was completed before").isFalse();
    done = true;
    failure = cause;
  }
}
