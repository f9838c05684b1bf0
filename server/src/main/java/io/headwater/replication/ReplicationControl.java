package io.headwater.replication;

import java.util.concurrent.CompletableFuture;

/**
 * Operator requests to one partition. Methods are thread-safe. A future fails with {@link
 * NotLeaderException} unless this node leads the partition until the request ends, and with {@link
 * IllegalStateException} if the request cannot be served, for example because the sink is
 * disconnected.
 */
public interface ReplicationControl {
  /** The request must be repeated on the partition's leader. */
  final class NotLeaderException extends RuntimeException {
    public NotLeaderException(int partition) {
      super("this node does not lead partition=" + partition);
    }
  }

  /** What one fullsync sent; {@code bytesSent} is in compressed link bytes. */
  record FullsyncResult(long keysSent, long bytesSent) {}

  CompletableFuture<ReplicationStatus> getStatus();

  /** Compares the hash trees after this call, repairs all differences, and completes then. */
  CompletableFuture<FullsyncResult> runFullsync(String sink);

  /** Returns whether {@code sink} equals the source at one stream position. Repairs nothing. */
  CompletableFuture<Boolean> verifySink(String sink);
}
