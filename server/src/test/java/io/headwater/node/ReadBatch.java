package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.util.List;
import java.util.stream.IntStream;

/** Counts as {@code taskCount} reads of {@code key}, at the cost of one. */
record ReadBatch(Key key, int taskCount) implements Operation {
  @Override
  public List<Key> getKeys() {
    return List.of(key);
  }

  @Override
  public int getTaskCount() {
    return taskCount;
  }

  @Override
  public void execute(Keyspace keyspace) {}

  @Override
  public void onSuccess() {}

  @Override
  public void onFailure(Failure failure) {}

  static String findTag(int slot) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(Integer::toString)
        .filter(tag -> Slots.computeSlot(tag.getBytes(UTF_8)) == slot)
        .findFirst()
        .orElseThrow();
  }
}
