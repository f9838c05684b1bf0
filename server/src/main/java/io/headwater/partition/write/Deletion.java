package io.headwater.partition.write;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.record.Key;
import java.util.List;
import java.util.function.Consumer;

/** A batch of deletes that no client has asked for. Its keys can span slots. */
final class Deletion implements Operation {
  private final PartitionLeader leader;
  private final List<Key> keys;
  private final Consumer<Keyspace> action;
  private final Consumer<Boolean> onFinished;

  /** {@code onFinished} learns whether it succeeded, in a task of the leader. */
  Deletion(
      PartitionLeader leader,
      List<Key> keys,
      Consumer<Keyspace> action,
      Consumer<Boolean> onFinished) {
    this.leader = leader;
    this.keys = keys;
    this.action = action;
    this.onFinished = onFinished;
  }

  @Override
  public List<Key> getKeys() {
    return keys;
  }

  @Override
  public boolean isAtomic() {
    return false;
  }

  @Override
  public void execute(Keyspace keyspace) {
    action.accept(keyspace);
  }

  @Override
  public boolean readsRecords() {
    return false;
  }

  @Override
  public void onSuccess() {
    leader.getScheduler().execute(() -> onFinished.accept(true));
  }

  @Override
  public void onFailure(Failure failure) {
    leader.getScheduler().execute(() -> onFinished.accept(false));
  }
}
