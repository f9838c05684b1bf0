package io.headwater.cluster.status;

import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.rpc.RemoteCalls;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks another site how many keys it holds. */
public final class RemoteKeyCounts {
  /** A lower bound, which is {@code exact} if every partition of the site answered. */
  public record KeyCount(long value, boolean exact) {
    /** A repair that release 0.4.0 began can report a negative count, which proves nothing. */
    public KeyCount {
      exact &= value >= 0;
      value = Math.max(0, value);
    }
  }

  private static final Procedure<String, KeyCount> COUNT_KEYS =
      new Procedure<>("count_keys", String.class, KeyCount.class);

  private final RemoteCalls remoteCalls;

  /** Also answers other sites. */
  public RemoteKeyCounts(RemoteCalls remoteCalls, StatusCollector collector) {
    this.remoteCalls = remoteCalls;
    remoteCalls.registerProcedure(
        COUNT_KEYS,
        _ ->
            collector
                .getSiteStatus()
                .thenApply(
                    status ->
                        new KeyCount(status.keyCount(), status.unavailablePartitions().isEmpty())));
  }

  /** The result is empty if {@code site} does not answer. */
  public CompletableFuture<Optional<KeyCount>> countKeys(String site) {
    return remoteCalls.callSite(site, COUNT_KEYS, "");
  }
}
