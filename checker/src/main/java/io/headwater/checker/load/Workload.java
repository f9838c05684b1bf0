package io.headwater.checker.load;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Recorder;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Open-loop load on all sites, and reads of all its keys. Its methods block the calling thread. */
public final class Workload implements AutoCloseable {
  /** Operations of one tick are concurrent, so a longer tick gives more overlap on a key. */
  private static final int TICK_MILLIS = 10;

  private static final int READ_BATCH_SIZE = 500;

  private final IoEventLoop eventLoop = ClusterClient.createEventLoop("check-load");
  private final Map<Site, SiteLoad> loads = new HashMap<>();
  private final Recorder recorder;
  private final String runId;
  private final KeySelector keys;
  private final Future<?> ticker;
  private final int rate;
  private double operationCredit;

  /**
   * Starts {@code rate} operations per second at each of {@code sites}, on keys that no other run
   * uses.
   *
   * @param synchronousKeys whether the sites have {@link KeyKind#SYNCHRONOUS_PREFIX} among their
   *     synchronous prefixes
   */
  public Workload(
      List<Site> sites, Recorder recorder, long seed, int rate, boolean synchronousKeys) {
    this.recorder = recorder;
    this.rate = rate;
    runId = "check" + Long.toString(recorder.getTimeMicros(), Character.MAX_RADIX);
    var random = new SplittableRandom(seed);
    keys = new KeySelector(runId, synchronousKeys, random.split());
    sites.forEach(
        site -> loads.put(site, new SiteLoad(site, recorder, keys, random.split(), eventLoop)));
    ticker =
        eventLoop.scheduleWithFixedDelay(
            () -> sendOperations(rate), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns whether {@code key} belongs to this run rather than to another client. */
  public boolean ownsKey(String key) {
    return key.startsWith(
        runId + ":", KeyKind.isSynchronous(key) ? KeyKind.SYNCHRONOUS_PREFIX.length() : 0);
  }

  /** Starts or ends a period in which nearly all operations are transactions in one partition. */
  public void setHotPartition(boolean enabled) {
    eventLoop.execute(() -> keys.setHotPartition(enabled));
  }

  /** Sleeps for the time in which each site gets {@code operationCount} operations. */
  public void waitForOperations(int operationCount) throws InterruptedException {
    Thread.sleep(operationCount * 1000L / rate);
  }

  /** Stops the load and waits until every operation has a reply or has timed out. */
  public void stopLoad() throws IOException, InterruptedException {
    if (!ticker.cancel(false) && ticker.state() == Future.State.FAILED) {
      throw new IllegalStateException("the load generator failed", ticker.exceptionNow());
    }
    Polling.retryUntilSuccess(
        "stopping the load",
        SiteLoad.REPLY_TIMEOUT.multipliedBy(10),
        () -> {
          if (!callOnEventLoop(() -> loads.values().stream().allMatch(SiteLoad::isIdle))) {
            throw new IOException("operations are still in progress");
          }
          return true;
        });
  }

  /**
   * Reads every key written so far at {@code site}, at its leader or, with {@code allReplicas}, at
   * every node that has a replica. Repeats a failed read for up to {@code timeout}.
   */
  public void readAllKeys(Site site, boolean allReplicas, Duration timeout)
      throws IOException, InterruptedException {
    SiteLoad load = Objects.requireNonNull(loads.get(site));
    List<String> allKeys = callOnEventLoop(keys::listWrittenKeys);
    for (int start = 0; start < allKeys.size(); start += READ_BATCH_SIZE) {
      var unreadKeys =
          new TreeSet<>(allKeys.subList(start, Math.min(start + READ_BATCH_SIZE, allKeys.size())));
      Polling.retryUntilSuccess(
          "reading all keys at " + site.name(),
          timeout,
          () -> {
            List<Operation> reads =
                callOnEventLoop(() -> sendReads(load, unreadKeys, allReplicas)).stream()
                    .map(CompletableFuture::join)
                    .toList();
            reads.stream()
                .filter(Operation::hasSucceeded)
                .map(Operation::key)
                .forEach(unreadKeys::remove);
            // A node without a replica redirects; any other error leaves a replica unread.
            List<Operation> failures =
                reads.stream()
                    .filter(
                        read ->
                            !read.hasSucceeded()
                                && (unreadKeys.contains(read.key())
                                    || !read.error().startsWith("MOVED")))
                    .toList();
            failures.forEach(read -> unreadKeys.add(read.key()));
            if (!failures.isEmpty()) {
              throw new IOException(failures.getFirst().toString());
            }
            return true;
          });
    }
  }

  /** Records the sites in which some node has {@code clients.forward_writes}. */
  public void recordForwardingSites(Duration timeout) throws IOException, InterruptedException {
    for (Map.Entry<Site, SiteLoad> load : loads.entrySet()) {
      try (var client =
          new ClusterClient(load.getValue().getNodes(), load.getKey().clientOptions(), eventLoop)) {
        for (InetSocketAddress node : load.getValue().getNodes()) {
          Reply info =
              Polling.retryUntilSuccess(
                  "INFO at " + node, timeout, () -> callNode(client, node, "INFO", "replication"));
          if (decodeText(Objects.requireNonNull(info.value())).contains("forward_writes:1")) {
            recorder.recordEvent(new Event.Forwarding(load.getKey().name()));
            break;
          }
        }
      }
    }
  }

  /** Records the keys of this run that {@code SCAN} returns at {@code site}. */
  public void recordKeyListing(Site site, Duration timeout)
      throws IOException, InterruptedException {
    List<InetSocketAddress> nodes = Objects.requireNonNull(loads.get(site)).getNodes();
    var storedKeys = new TreeSet<String>();
    try (var client = new ClusterClient(nodes, site.clientOptions(), eventLoop)) {
      for (InetSocketAddress node : nodes) {
        storedKeys.addAll(
            Polling.retryUntilSuccess("SCAN at " + node, timeout, () -> scanNode(client, node)));
      }
    }
    recorder.recordEvent(new Event.KeyListing(site.name(), List.copyOf(storedKeys)));
  }

  @Override
  public void close() {
    ticker.cancel(false);
    loads.values().forEach(SiteLoad::close);
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void sendOperations(int rate) {
    for (operationCredit += rate * TICK_MILLIS / 1000.0; operationCredit >= 1; operationCredit--) {
      loads.values().forEach(SiteLoad::sendRandomOperation);
    }
  }

  private static List<CompletableFuture<Operation>> sendReads(
      SiteLoad load, Iterable<String> keys, boolean allReplicas) {
    List<CompletableFuture<Operation>> reads = new ArrayList<>();
    for (String key : keys) {
      for (InetSocketAddress node :
          allReplicas ? load.getNodes() : List.of(load.selectLeader(key))) {
        reads.add(load.readKey(key, node));
      }
    }
    return reads;
  }

  private List<String> scanNode(ClusterClient client, InetSocketAddress node) throws IOException {
    List<String> storedKeys = new ArrayList<>();
    String cursor = "0";
    do {
      Reply reply =
          callNode(client, node, "SCAN", cursor, "MATCH", "*" + runId + ":*", "COUNT", "1000");
      cursor = decodeText(reply.getList().getFirst());
      ((List<?>) reply.getList().getLast()).forEach(key -> storedKeys.add(decodeText(key)));
    } while (!cursor.equals("0"));
    return storedKeys;
  }

  private static Reply callNode(ClusterClient client, InetSocketAddress node, String... command)
      throws IOException {
    Reply reply = client.sendToNode(node, command).join();
    if (!reply.isSuccess()) {
      throw new IOException(reply.error());
    }
    return reply;
  }

  private static String decodeText(Object bulkString) {
    return new String((byte[]) bulkString, StandardCharsets.UTF_8);
  }

  private <T> T callOnEventLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, eventLoop).join();
  }
}
