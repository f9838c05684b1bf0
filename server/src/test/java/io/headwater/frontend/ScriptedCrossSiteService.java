package io.headwater.frontend;

import static org.awaitility.Awaitility.await;

import io.headwater.command.Arguments;
import io.headwater.command.Task;
import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.forwarding.ForwardedBatch;
import io.headwater.forwarding.SiteConfirmationQuery;
import io.headwater.forwarding.SiteConfirmationQuery.Answer;
import io.headwater.forwarding.SourceInfo;
import io.headwater.record.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** A {@link CrossSiteService} whose calls a test answers. */
final class ScriptedCrossSiteService implements CrossSiteService {
  final Queue<ForwardedBatch> batches = new ConcurrentLinkedQueue<>();
  volatile Function<Arguments, Task> taskFactory;
  volatile Set<String> sinkNames = Set.of("b", "c");
  volatile Function<Version, Confirmation> confirmer = _ -> Confirmation.NONE;
  volatile boolean stalled;
  final Queue<SiteConfirmationQuery> siteQueries = new ConcurrentLinkedQueue<>();

  /** Answers site queries by partition. Null is a leader that does not answer. */
  volatile IntFunction<Confirmation> siteConfirmer = _ -> new Confirmation(sinkNames, false);

  @Override
  public void acceptForwardedBatches(Supplier<Function<Arguments, Task>> factory) {
    taskFactory = factory.get();
  }

  @Override
  public void forwardBatch(int partition, ForwardedBatch batch) {
    batches.add(batch);
  }

  @Override
  public CompletableFuture<Confirmation> awaitConfirmations(
      int partition, ConfirmationQuery query) {
    return stalled
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(confirmer.apply(query.position()));
  }

  @Override
  public CompletableFuture<Map<Integer, Answer>> awaitSiteConfirmations(
      SiteConfirmationQuery query) {
    siteQueries.add(query);
    Map<Integer, Answer> answers = new HashMap<>();
    for (int partition = 0; partition < TestServer.PARTITION_COUNT; partition++) {
      Version position =
          query.positions().getOrDefault(partition, new Version(1, siteQueries.size()));
      Confirmation confirmation = siteConfirmer.apply(partition);
      if (confirmation != null) {
        answers.put(partition, new Answer(position, confirmation));
      }
    }
    return stalled ? new CompletableFuture<>() : CompletableFuture.completedFuture(answers);
  }

  @Override
  public Set<String> getSinkNames() {
    return sinkNames;
  }

  @Override
  public SourceInfo getSourceInfo() {
    return new SourceInfo("site-b", 2, OptionalLong.of(250));
  }

  /** Waits for the next forwarded batch and removes it. */
  ForwardedBatch takeBatch() {
    return await().pollInterval(Duration.ofMillis(2)).until(batches::poll, Objects::nonNull);
  }
}
