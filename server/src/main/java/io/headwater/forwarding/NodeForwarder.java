package io.headwater.forwarding;

import io.headwater.binary.MalformedDataException;
import io.headwater.command.Arguments;
import io.headwater.command.Task;
import io.headwater.forwarding.SiteConfirmationQuery.Answer;
import io.headwater.keyspace.Failure;
import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.LeaderView;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.state.SinkSets;
import io.headwater.replication.state.SiteDirective;
import io.headwater.runtime.HeapBudget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's {@link CrossSiteService}: passes requests and packets to its partition leaders.
 * Thread-safe.
 */
public final class NodeForwarder implements CrossSiteService {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeForwarder.class);

  private final ForwardingContext context;
  private final ConfirmationRouter router;
  private final AtomicReferenceArray<@Nullable PartitionForwarder> forwarders;
  private final List<HeapBudget.Account> requestAccounts;
  private volatile @Nullable Supplier<Function<Arguments, Task>> taskFactory;

  public NodeForwarder(ForwardingContext context, ConfirmationRouter router) {
    this.context = context;
    this.router = router;
    forwarders = new AtomicReferenceArray<>(context.partitionCount());
    requestAccounts =
        Stream.generate(context.requestBudget()::openAccount)
            .limit(context.partitionCount())
            .toList();
  }

  @Override
  public void acceptForwardedBatches(Supplier<Function<Arguments, Task>> factory) {
    taskFactory = factory;
  }

  @Override
  public void forwardBatch(int partition, ForwardedBatch batch) {
    // The limit applies without deltas, because their bases may change. This copies no value.
    ForwardMessage.Request request = RequestEncoder.encodeRequest(batch, null);
    if (request.createPacket(partition, 0, 0).estimateBytes() > MAX_FORWARDED_BYTES) {
      batch.onFailure(Failure.TOO_LARGE);
    } else if (RequestEncoder.hasDeltaCandidate(request)) {
      context
          .service()
          .submitReads(
              partition,
              false,
              List.of(
                  new DeltaEncoding(batch, shorter -> submitRequest(partition, batch, shorter))));
    } else {
      submitRequest(partition, batch, request);
    }
  }

  @Override
  public CompletableFuture<Confirmation> awaitConfirmations(
      int partition, ConfirmationQuery query) {
    return queryLocalLeader(partition, query)
        .exceptionallyCompose(_ -> router.sendQuery(partition, query));
  }

  /** Like {@link #awaitConfirmations}, but fails unless this node leads {@code partition}. */
  public CompletableFuture<Confirmation> queryLocalLeader(int partition, ConfirmationQuery query) {
    return queryLocalLeader(partition, query, null);
  }

  private CompletableFuture<Confirmation> queryLocalLeader(
      int partition, ConfirmationQuery query, @Nullable Duration siteWaitAge) {
    var result = new CompletableFuture<Confirmation>();
    runOnLeader(
        partition,
        forwarder -> forwarder.waiters.addWaiter(query, siteWaitAge, result),
        () -> result.completeExceptionally(new ReplicationControl.NotLeaderException(partition)));
    return result;
  }

  @Override
  public CompletableFuture<Map<Integer, Answer>> awaitSiteConfirmations(
      SiteConfirmationQuery query) {
    return router.sendSiteQuery(query);
  }

  /** Fails unless this node leads {@code partition}. */
  public CompletableFuture<Answer> answerSiteQuery(int partition, SiteConfirmationQuery query) {
    Version knownPosition = query.positions().get(partition);
    return (knownPosition == null
            ? readAcknowledgedPosition(partition)
            : CompletableFuture.completedFuture(knownPosition))
        .thenCompose(
            position ->
                queryLocalLeader(
                        partition,
                        new ConfirmationQuery(
                            position, query.requiredCount(), query.timeoutMillis()),
                        Duration.ofMillis(query.ageMillis()))
                    .thenApply(confirmation -> new Answer(position, confirmation)));
  }

  private CompletableFuture<Version> readAcknowledgedPosition(int partition) {
    var result = new CompletableFuture<Version>();
    runOnLeader(
        partition,
        forwarder -> forwarder.waiters.readAcknowledgedPosition(result),
        () -> result.completeExceptionally(new ReplicationControl.NotLeaderException(partition)));
    return result;
  }

  @Override
  public Set<String> getSinkNames() {
    return SinkSets.listSinks(context.directive().get(), context.siteName());
  }

  @Override
  public SourceInfo getSourceInfo() {
    SiteDirective directive = context.directive().get();
    long lagMillis =
        directive.sourceSite().equals(context.siteName())
            ? 0
            : IntStream.range(0, context.partitionCount())
                .mapToObj(this::findLeaderView)
                .filter(Objects::nonNull)
                .mapToLong(LeaderView::getLagMillis)
                .max()
                .orElse(Long.MAX_VALUE);
    return new SourceInfo(
        directive.sourceSite(),
        Epochs.getNumber(directive.epoch()),
        lagMillis == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lagMillis));
  }

  /**
   * Runs {@code transfer}, which ends this node's leadership of {@code partition}, once no
   * forwarded batch awaits a reply. Replies reach only the leader.
   */
  public void drainPartition(int partition, Runnable transfer) {
    runOnLeader(partition, forwarder -> forwarder.drainRequests(transfer), transfer);
  }

  /** Handles {@code packet} from {@code site}, or returns false if it belongs to replication. */
  public boolean tryReceivePacket(String site, Packet packet) {
    if (!ForwardMessage.isForwardingPacket(packet)) {
      return false;
    }
    try {
      ForwardMessage message = ForwardMessage.decodeMessage(packet);
      if (message instanceof ForwardMessage.Request request) {
        receiveRequest(site, packet, request);
      } else if (message instanceof ForwardMessage.OutcomeQuery) {
        runOnLeader(
            packet.partition(),
            forwarder -> forwarder.receiver.receiveQuery(site, packet),
            () -> {});
      } else {
        runOnLeader(
            packet.partition(),
            forwarder -> forwarder.sender.receiveReply(site, packet, message),
            () -> {});
      }
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "partition={} dropped a forwarding packet from {}: {}",
          packet.partition(),
          site,
          exception.getMessage());
    }
    return true;
  }

  private void receiveRequest(String site, Packet packet, ForwardMessage.Request request) {
    Supplier<Function<Arguments, Task>> factory = taskFactory;
    if (factory == null) {
      refuseRequest(site, packet, Failure.SOURCE_UNAVAILABLE);
      return;
    }
    HeapBudget.Account account = requestAccounts.get(packet.partition());
    long heapBytes = packet.estimateHeapBytes() + request.heapBytes() + request.maxReplyBytes();
    if (!account.tryCharge(heapBytes)) {
      refuseRequest(site, packet, Failure.OVERLOADED);
      return;
    }
    Runnable releaseMemory = () -> account.releaseBytes(heapBytes);
    long receivedNanos = context.clock().getNanoTime();
    runOnLeader(
        packet.partition(),
        forwarder ->
            forwarder.receiver.receiveRequest(
                site, packet, request, receivedNanos, factory.get(), releaseMemory),
        () -> {
          releaseMemory.run();
          refuseRequest(site, packet, Failure.SOURCE_UNAVAILABLE);
        });
  }

  private void refuseRequest(String site, Packet packet, Failure failure) {
    SiteLink link = context.findLink(site);
    if (link != null) {
      link.send(
          new ForwardMessage.Failed(failure).createReplyPacket(packet), SiteLink.Traffic.STREAM);
    }
  }

  private void submitRequest(int partition, ForwardedBatch batch, ForwardMessage.Request request) {
    runOnLeader(
        partition,
        forwarder -> forwarder.submitRequest(batch, request),
        () -> batch.onFailure(Failure.NOT_LEADER));
  }

  private @Nullable LeaderView findLeaderView(int partition) {
    ReplicatedPartition hosted = context.partitions().apply(partition);
    return hosted == null ? null : hosted.findLeaderView();
  }

  /**
   * Runs {@code task} on the partition's scheduler if this node leads it, and otherwise {@code
   * onNotLeader}.
   */
  private void runOnLeader(int partition, Consumer<PartitionForwarder> task, Runnable onNotLeader) {
    ReplicatedPartition hosted = context.partitions().apply(partition);
    if (hosted == null) {
      onNotLeader.run();
      return;
    }
    hosted
        .getReplica()
        .getScheduler()
        .execute(
            () -> {
              LeaderView view = hosted.findLeaderView();
              if (view == null) {
                onNotLeader.run();
              } else {
                view.getLeader()
                    .getScheduler()
                    .runTask(() -> task.accept(getForwarder(partition, view)));
              }
            });
  }

  private PartitionForwarder getForwarder(int partition, LeaderView view) {
    PartitionForwarder forwarder = forwarders.get(partition);
    if (forwarder == null) {
      forwarder = new PartitionForwarder(context, view, () -> forwarders.set(partition, null));
      forwarders.set(partition, forwarder);
      view.setListener(forwarder);
    }
    return forwarder;
  }
}
