package io.headwater.frontend.scan;

import io.headwater.command.Arguments;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.GlobPattern;
import io.headwater.command.KeyScan;
import io.headwater.command.PartitionScan;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.dispatch.RoutedTask;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.topology.ClusterLayout;
import io.headwater.frontend.topology.ClusterLayout.SlotRange;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.QuarantinedKeyException;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code SCAN}, {@code KEYS} or {@code RANDOMKEY} over the partitions of the {@link
 * ScanScope}, or {@code DBSIZE} over those that this node leads. One without a leader fails the
 * command instead of being left out.
 */
public final class NodeScan {
  /** A {@code SCAN} continues in the next partition while it has fewer keys than this. */
  private static final int MIN_PAGE_KEY_COUNT = 10;

  private static final int RANDOM_SAMPLE_COUNT = 32;

  /** {@code RANDOMKEY} is refused once it has found this many keys, all of them quarantined. */
  private static final int MAX_OMITTED_KEY_COUNT = 1 << 16;

  /** The keys of {@code KEYS} are on the heap twice while its reply is written. */
  private static final int MAX_LISTED_BYTES = ReplyWriter.MAX_REPLY_BYTES / 2;

  private static final int KEY_OVERHEAD_BYTES = 24;

  private final Session session;
  private final Connection connection;
  private final NodeServices node;
  private final ScanScope scope;
  private final PartitionScan.Forwarder forwarder;
  private final Request request;
  private final int partitionCount;
  private final Topology topology;
  private final List<byte[]> keys = new ArrayList<>();
  private long listedBytes;
  private long keyCount;
  private long omittedKeyCount;
  private int uncountedPartitionCount;

  /** Reads a {@code result} from a partition instead of writing a reply. */
  private static final class PartitionTask<T> implements Task {
    private final Function<Keyspace, T> reader;
    private @Nullable T result;

    PartitionTask(Function<Keyspace, T> reader) {
      this.reader = reader;
    }

    @Override
    public List<Key> getKeys() {
      return List.of();
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public void runTask(Keyspace keyspace, ReplyWriter reply) {
      result = reader.apply(keyspace);
    }
  }

  private NodeScan(
      Session session,
      Request request,
      NodeServices node,
      ScanScope scope,
      PartitionScan.Forwarder forwarder) {
    this.session = session;
    this.node = node;
    this.scope = scope;
    this.forwarder = forwarder;
    connection = session.getConnection();
    this.request = request;
    request.setTimeoutError(ClientErrors.READ_TIMEOUT_ERROR);
    topology = node.getTopology();
    partitionCount = topology.partitions().size();
  }

  public static void addCommands(
      ServerCommands table, NodeServices node, ScanScope scope, PartitionScan.Forwarder forwarder) {
    BiFunction<Session, Request, NodeScan> factory =
        (session, request) -> new NodeScan(session, request, node, scope, forwarder);
    addCommand(table, factory, "dbsize", 1, _ -> NodeScan::countKeys);
    addCommand(
        table, factory, "randomkey", 1, _ -> scan -> scan.startInScope(scan::chooseRandomKey));
    addCommand(
        table,
        factory,
        "scan",
        -2,
        arguments -> {
          KeyScan options = new KeyScan(arguments);
          return scan -> scan.startInScope(partitions -> scan.startScan(options, partitions));
        });
    addCommand(
        table,
        factory,
        "keys",
        2,
        arguments -> {
          byte[] pattern = arguments.getBytes(1);
          GlobPattern.requireValidSize(pattern);
          return scan -> scan.startInScope(partitions -> scan.listKeys(pattern, partitions, 0));
        });
  }

  /** {@code parser} checks the arguments and returns the command's first step. */
  private static void addCommand(
      ServerCommands table,
      BiFunction<Session, Request, NodeScan> factory,
      String name,
      int arity,
      Function<Arguments, Consumer<NodeScan>> parser) {
    table.addAsyncCommand(
        name,
        arity,
        Access.READ,
        KeyPositions.NONE,
        (session, arguments, request) -> {
          Consumer<NodeScan> firstStep = parser.apply(arguments);
          session
              .getConnection()
              .getSequencer()
              .runAlone(request, () -> firstStep.accept(factory.apply(session, request)));
        });
  }

  private void startInScope(Consumer<BitSet> firstStep) {
    BitSet partitions =
        scope.getPartitions(
            topology,
            session.getSettings().getKnownTopology(),
            session.getSettings().getKnownTopologyNanos());
    if (partitions.isEmpty() && node.service().isLoading()) {
      failRequest(0);
    } else {
      firstStep.accept(partitions);
    }
  }

  /**
   * Adds the matches of {@code pattern}, from {@code cursor} in the first of {@code partitions}.
   */
  private void listKeys(byte[] pattern, BitSet partitions, long cursor) {
    int partition = partitions.nextSetBit(0);
    if (partition < 0 || !connection.isOpen()) {
      finishRequest(() -> KeyScan.writeKeys(request.getReply(), keys));
      return;
    }
    readPage(
        partition,
        new PartitionScan(cursor, PartitionScan.MAX_COUNT, pattern, null),
        page -> {
          keys.addAll(page.keys());
          page.keys().forEach(key -> listedBytes += key.length + KEY_OVERHEAD_BYTES);
          if (listedBytes > MAX_LISTED_BYTES) {
            finishWithError(
                "ERR result of KEYS exceeds the limit of " + MAX_LISTED_BYTES + " bytes; use SCAN");
          } else if (!request.tryChargeReply(connection.getMemory(), 2 * listedBytes, true)) {
            finishWithError(ClientErrors.MEMORY_ERROR);
          } else {
            partitions.set(partition, page.nextCursor() != 0);
            listKeys(pattern, partitions, page.nextCursor());
          }
        });
  }

  private void chooseRandomKey(BitSet partitions) {
    if (partitions.isEmpty()) {
      finishRequest(request.getReply()::writeNull);
      return;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int partition = partitions.stream().toArray()[random.nextInt(partitions.cardinality())];
    partitions.clear(partition);
    long start = Integer.toUnsignedLong(random.nextInt());
    Runnable wrapAround =
        () -> findKey(partition, 0, start, RANDOM_SAMPLE_COUNT, () -> chooseRandomKey(partitions));
    findKey(partition, start, Long.MAX_VALUE, RANDOM_SAMPLE_COUNT, wrapAround);
  }

  /**
   * Replies with one of the first keys from {@code cursor} on, or runs {@code fallback} if there is
   * none before {@code endCursor}.
   */
  private void findKey(
      int partition, long cursor, long endCursor, int pageSize, Runnable fallback) {
    readPage(
        partition,
        new PartitionScan(cursor, pageSize, null, null),
        page -> {
          omittedKeyCount += page.omittedKeyCount();
          if (!page.keys().isEmpty()) {
            byte[] key = page.keys().get(ThreadLocalRandom.current().nextInt(page.keys().size()));
            finishRequest(() -> request.getReply().writeBulk(key));
          } else if (omittedKeyCount >= MAX_OMITTED_KEY_COUNT) {
            finishWithError(QuarantinedKeyException.ERROR);
          } else if (page.nextCursor() != 0 && page.nextCursor() < endCursor) {
            // The page held only tombstones, and after a mass delete many more follow.
            findKey(
                partition,
                page.nextCursor(),
                endCursor,
                Math.min(8 * pageSize, PartitionScan.MAX_COUNT),
                fallback);
          } else {
            fallback.run();
          }
        });
  }

  /** Reads all partitions at once, so that they share one round trip to the peers. */
  private void countKeys() {
    List<SlotRange> ranges =
        new ClusterLayout(topology)
            .getRanges().stream()
                .filter(range -> !range.served() || Routing.isLocal(topology, range.getOwner()))
                .toList();
    if (ranges.isEmpty() && node.service().isLoading()) {
      failRequest(0);
      return;
    }
    uncountedPartitionCount = ranges.size();
    finishCountIfComplete();
    for (SlotRange range : ranges) {
      readPartition(
          range.partition(), null, Keyspace::getKeyCount, count -> addCount(range, count));
    }
  }

  /** A partition that had no leader counts only at the node that has won its election. */
  private void addCount(SlotRange range, long partitionKeyCount) {
    if (range.served()
        || Routing.chooseNode(node.getTopology(), range.firstSlot(), false)
            == Routing.Route.LOCAL) {
      keyCount += partitionKeyCount;
    }
    uncountedPartitionCount--;
    finishCountIfComplete();
  }

  private void finishCountIfComplete() {
    if (uncountedPartitionCount > 0) {
      return;
    }
    // A node that the client does not know can have won an election during the count.
    if (session.getSettings().getProfile().omitsUnknownNodes()
        && scope.hasNewOwnerSince(session.getSettings().getStartNanos())) {
      finishWithError("TRYAGAIN DBSIZE could omit a node that has recently taken over partitions");
      return;
    }
    request.getReply().writeInteger(keyCount);
    session.finishRequest(request);
  }

  private void startScan(KeyScan scan, BitSet partitions) {
    int partition = scan.getPartition();
    // A partition that a long scan has begun is finished, even if it has left the scope.
    if (partition < partitionCount && scan.createPartitionScan(partition).cursor() != 0) {
      partitions.set(partition);
    }
    scanKeys(scan, partitions, partition);
  }

  private void scanKeys(KeyScan scan, BitSet partitions, int firstPartition) {
    int partition = partitions.nextSetBit(firstPartition);
    if (partition < 0 || keys.size() >= MIN_PAGE_KEY_COUNT) {
      finishScan(Math.max(0, partition), 0);
      return;
    }
    readPage(
        partition,
        scan.createPartitionScan(partition),
        page -> {
          keys.addAll(page.keys());
          if (page.nextCursor() == 0) {
            scanKeys(scan, partitions, partition + 1);
          } else {
            finishScan(partition, page.nextCursor());
          }
        });
  }

  private void readPage(
      int partition, PartitionScan scan, Consumer<PartitionScan.Page> continuation) {
    if (request.hasTimedOut()) {
      session.finishRequest(request);
      return;
    }
    connection.getSequencer().postponeTimeout();
    int slot = Slots.getFirstSlot(partition, partitionCount);
    if (Routing.chooseNode(topology, slot, true) != Routing.Route.REDIRECT) {
      readPartition(
          partition,
          () -> forwardPage(partition, scan, continuation),
          scan::readPage,
          continuation);
    } else {
      forwardPage(partition, scan, continuation);
    }
  }

  private void forwardPage(
      int partition, PartitionScan scan, Consumer<PartitionScan.Page> continuation) {
    Futures.endChain(
        forwarder
            .forwardScan(partition, scan)
            .whenCompleteAsync(
                (page, failure) -> {
                  if (failure == null) {
                    continuation.accept(page);
                  } else if (failure.getCause() instanceof PartitionScan.UnconfirmedKeyException) {
                    finishWithError(node.formatFailure(Failure.UNCONFIRMED_READ, 0));
                  } else {
                    failRequest(partition);
                  }
                },
                connection.getScheduler()));
  }

  private void failRequest(int partition) {
    finishWithError(
        node.service().isLoading()
            ? ClientErrors.LOADING_ERROR
            : "TRYAGAIN Partition "
                + selectReportedPartition(partition)
                + " is unavailable or has moved to another node");
  }

  /** Partitions without a leader time out in any order, so an error names the lowest of them. */
  private int selectReportedPartition(int failedPartition) {
    List<Topology.Partition> partitions = node.getTopology().partitions();
    return IntStream.range(0, Math.min(failedPartition, partitions.size()))
        .filter(index -> partitions.get(index).leader() == null)
        .findFirst()
        .orElse(failedPartition);
  }

  private void finishWithError(String message) {
    finishRequest(() -> request.getReply().setError(message));
  }

  private void finishScan(int partition, long partitionCursor) {
    finishRequest(() -> KeyScan.writeReply(request.getReply(), keys, partition, partitionCursor));
  }

  private void finishRequest(Runnable replyWriter) {
    session.logIfSlow(request);
    try {
      replyWriter.run();
      request.chargeReplyOrFail(connection.getMemory());
    } catch (CommandException tooLarge) {
      request.getReply().setError(tooLarge.getMessage());
    }
    session.finishRequest(request);
  }

  /**
   * Passes the result of {@code reader} to {@code continuation}, or finishes with the error.
   *
   * @param redirectHandler null if only this node may answer, and only once
   */
  private <T> void readPartition(
      int partition,
      @Nullable Runnable redirectHandler,
      Function<Keyspace, T> reader,
      Consumer<T> continuation) {
    PartitionTask<T> task = new PartitionTask<>(reader);
    Request partitionRequest =
        new Request(request.getReply().isResp3(), node.clock().getNanoTime());
    Runnable completionHandler =
        () -> {
          if (request.hasFinished()) {
            return; // Another partition has failed.
          }
          if (redirectHandler != null
              && (partitionRequest.getReply().hasErrorCode("MOVED")
                  || partitionRequest.getReply().hasErrorCode("ASK"))) {
            redirectHandler.run();
          } else if (partitionRequest.getReply().hasErrorCode("NOREPLICAS")) {
            finishWithError(node.formatFailure(Failure.UNCONFIRMED_READ, 0));
          } else if (partitionRequest.getReply().isError()) {
            failRequest(partition);
          } else {
            continuation.accept(Objects.requireNonNull(task.result));
          }
        };
    // A follower may answer, in case the leadership has moved since the command started.
    var routed = new RoutedTask(partitionRequest, task, true, completionHandler);
    if (redirectHandler != null) {
      routed.allowRetryAtFollower();
    }
    session.getRouter().submitTask(Slots.getFirstSlot(partition, partitionCount), routed);
  }
}
