package io.headwater.forwarding;

import io.headwater.command.Arguments;
import io.headwater.command.Task;
import io.headwater.keyspace.KeyValueService;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the client port needs of other sites. Methods are thread-safe and do not block. */
public interface CrossSiteService {
  /** The limit on the encoded tasks of a forwarded batch, and on the reply to one task. */
  int MAX_FORWARDED_BYTES = KeyValueService.MAX_OPERATION_BYTES;

  /**
   * Starts to run the batches of sinks. {@code taskFactory} supplies, for each batch, a function
   * that creates the task of each command, on any thread.
   */
  void acceptForwardedBatches(Supplier<Function<Arguments, Task>> taskFactory);

  /** Runs {@code batch} at the source, at most once. This node must lead {@code partition}. */
  void forwardBatch(int partition, ForwardedBatch batch);

  /**
   * Completes with the sinks that hold the position of {@code query}. Fails if the partition's
   * leader does not answer.
   */
  CompletableFuture<Confirmation> awaitConfirmations(int partition, ConfirmationQuery query);

  /** Completes with the answers by partition. It lacks those whose leader has not answered. */
  CompletableFuture<Map<Integer, SiteConfirmationQuery.Answer>> awaitSiteConfirmations(
      SiteConfirmationQuery query);

  /** Returns the sinks of the deployment. */
  Set<String> getSinkNames();

  SourceInfo getSourceInfo();
}
