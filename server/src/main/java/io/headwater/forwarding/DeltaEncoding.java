package io.headwater.forwarding;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read at the sink that encodes a batch's arguments as deltas against the records of its keys.
 */
final class DeltaEncoding implements Operation {
  private final ForwardedBatch batch;
  private final Consumer<ForwardMessage.Request> onEncoded;
  private ForwardMessage.@Nullable Request request;

  DeltaEncoding(ForwardedBatch batch, Consumer<ForwardMessage.Request> onEncoded) {
    this.batch = batch;
    this.onEncoded = onEncoded;
  }

  @Override
  public List<Key> getKeys() {
    return batch.getTasks().getKeys();
  }

  @Override
  public void execute(Keyspace keyspace) {
    request = RequestEncoder.encodeRequest(batch, keyspace);
  }

  @Override
  public void onSuccess() {
    onEncoded.accept(Objects.requireNonNull(request));
  }

  @Override
  public void onFailure(Failure failure) {
    batch.onFailure(failure);
  }
}
