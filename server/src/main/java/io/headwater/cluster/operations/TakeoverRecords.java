package io.headwater.cluster.operations;

import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.record.Key;
import io.headwater.replication.takeover.AdoptedKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the keys that a takeover has adopted. */
public final class TakeoverRecords {
  record AdoptedKeys(List<AdoptedKey> keys) {}

  static final int PAGE_LIMIT = 1000;

  static final Procedure<Integer, AdoptedKeys> LIST_ADOPTED_KEYS =
      new Procedure<>("list_adopted_keys", Integer.class, AdoptedKeys.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final MetadataGroup metadata;
  private final CallClient calls;

  TakeoverRecords(MetadataGroup metadata, CallClient calls) {
    this.metadata = metadata;
    this.calls = calls;
  }

  /** Returns up to about {@link #PAGE_LIMIT} adopted keys, an equal share from each partition. */
  CompletableFuture<List<String>> listAdoptedKeys() {
    int limit = Math.ceilDiv(PAGE_LIMIT, getPartitions().size());
    return calls
        .callLeaders(LIST_ADOPTED_KEYS, limit, getPartitions(), TIMEOUT)
        .thenApply(
            results ->
                results.requireAll().stream()
                    .flatMap(result -> result.keys().stream())
                    .map(adopted -> new Key(adopted.key()).toString())
                    .toList());
  }

  private List<Integer> getPartitions() {
    return metadata.getDocument().placement().getPartitions();
  }
}
