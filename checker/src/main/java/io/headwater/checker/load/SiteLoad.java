package io.headwater.checker.load;

import static io.headwater.checker.history.Operation.ABSENT;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import io.headwater.checker.history.Recorder;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.netty.channel.IoEventLoop;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * The clients of one site. They do not know the site's role: they write often after a write has
 * succeeded and rarely after {@code READONLY}, so they follow a promotion and keep writing at a
 * former source until it is fenced. Runs on the event loop.
 */
final class SiteLoad implements AutoCloseable {
  /** Longer than the 2 s for which a node holds a command without a leader. */
  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds the linearizability search, and keeps a paused node from stalling a key's load. */
  private static final int MAX_REQUESTS_PER_KEY_AND_NODE = 3;

  private static final double SOURCE_WRITE_SHARE = 0.5;
  private static final double SINK_WRITE_SHARE = 0.03;

  /** The share of requests that go to a random node, which may be a deposed leader. */
  private static final double MISROUTED_SHARE = 0.15;

  /** The share of requests whose commands a script runs. */
  private static final double SCRIPT_SHARE = 0.2;

  /**
   * Up to this site size, replica reads also go to nodes that the slot map omits, such as
   * recovering ones. In a larger site, most of those nodes have no replica.
   */
  private static final int MAX_FULLY_REPLICATED_NODES = 5;

  private record Target(String key, InetSocketAddress node) {}

  private final Site site;
  private final Recorder recorder;
  private final KeySelector keys;
  private final SplittableRandom random;
  private final List<InetSocketAddress> nodes;
  private final ClusterClient leaderClient;
  private final ClusterClient replicaClient;
  private final ClusterClient transactionClient;
  private final Map<Target, Integer> requestCounts = new HashMap<>();
  private final Set<InetSocketAddress> nodesInTransaction = new HashSet<>();
  private final Map<String, String> lastStates = new HashMap<>();
  private boolean acceptingWrites = true;

  SiteLoad(
      Site site,
      Recorder recorder,
      KeySelector keys,
      SplittableRandom random,
      IoEventLoop eventLoop) {
    this.site = site;
    this.recorder = recorder;
    this.keys = keys;
    this.random = random;
    nodes = site.clientAddresses().stream().map(ClusterClient::parseAddress).toList();
    ClientOptions options = site.clientOptions().withTimeouts(REPLY_TIMEOUT, Duration.ZERO);
    leaderClient = new ClusterClient(nodes, options, eventLoop);
    replicaClient = new ClusterClient(nodes, options.withReplicaReads(true), eventLoop);
    transactionClient = new ClusterClient(nodes, options, eventLoop);
  }

  List<InetSocketAddress> getNodes() {
    return nodes;
  }

  boolean isIdle() {
    return requestCounts.isEmpty();
  }

  void sendRandomOperation() {
    boolean write = random.nextDouble() < (acceptingWrites ? SOURCE_WRITE_SHARE : SINK_WRITE_SHARE);
    String key = keys.selectKey(write);
    String lastState = lastStates.getOrDefault(key, ABSENT);
    Action action = write ? selectWriteAction(KeyKind.parseKind(key), lastState) : Action.READ;
    boolean transaction = RequestSender.needsOwnConnection(key, action);
    // Writes use both connections to a node, so that they are not all ordered by one pipeline.
    boolean replicaConnection = random.nextBoolean();
    InetSocketAddress node = selectNode(key, replicaConnection && !write);
    var target = new Target(key, node);
    if (requestCounts.getOrDefault(target, 0) >= MAX_REQUESTS_PER_KEY_AND_NODE
        || (transaction && !nodesInTransaction.add(node))) {
      return;
    }
    requestCounts.merge(target, 1, Integer::sum);
    ClusterClient client =
        transaction ? transactionClient : replicaConnection ? replicaClient : leaderClient;
    String token =
        action == Action.READ || action == Action.DELETE || action == Action.INCREMENT
            ? ""
            : keys.createToken();
    var sender =
        new RequestSender(
            site.name(),
            recorder,
            client,
            node,
            key,
            action,
            token,
            action == Action.COMPARE_AND_SET ? lastState : "");
    boolean scripted = !transaction && random.nextDouble() < SCRIPT_SHARE;
    var _ =
        (scripted ? sender.sendScript() : sender.sendRequest())
            .thenAccept(operation -> finishOperation(target, operation));
  }

  /** Reads {@code key} at {@code node}, which may be a follower. */
  CompletableFuture<Operation> readKey(String key, InetSocketAddress node) {
    return new RequestSender(site.name(), recorder, replicaClient, node, key, Action.READ, "", "")
        .sendRequest();
  }

  InetSocketAddress selectLeader(String key) {
    return leaderClient.selectLeader(key.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void close() {
    leaderClient.close();
    replicaClient.close();
    transactionClient.close();
  }

  private InetSocketAddress selectNode(String key, boolean replicaRead) {
    if (random.nextDouble() < MISROUTED_SHARE) {
      return nodes.get(random.nextInt(nodes.size()));
    }
    if (!replicaRead) {
      return selectLeader(key);
    }
    List<InetSocketAddress> replicas =
        leaderClient.listKnownReplicas(key.getBytes(StandardCharsets.UTF_8));
    List<InetSocketAddress> candidates =
        (nodes.size() <= MAX_FULLY_REPLICATED_NODES && nodes.containsAll(replicas))
                || replicas.isEmpty()
            ? nodes
            : replicas;
    return candidates.get(random.nextInt(candidates.size()));
  }

  private Action selectWriteAction(KeyKind kind, String lastState) {
    int choice = random.nextInt(10);
    if (kind == KeyKind.COUNTER) {
      return Action.INCREMENT;
    } else if (kind == KeyKind.LIST) {
      return Action.APPEND;
    } else if (kind == KeyKind.BANK) {
      return Action.TRANSFER;
    } else if (choice < 2) {
      return Action.DELETE;
    } else if (choice < 5 && (kind == KeyKind.PAIR || !lastState.isEmpty())) {
      return Action.COMPARE_AND_SET;
    }
    return kind == KeyKind.EXPIRING && choice < 9 ? Action.SET_EXPIRING : Action.SET;
  }

  private void finishOperation(Target target, Operation operation) {
    requestCounts.computeIfPresent(target, (_, count) -> count == 1 ? null : count - 1);
    if (RequestSender.needsOwnConnection(operation.key(), operation.action())) {
      nodesInTransaction.remove(target.node());
    }
    if (operation.hasAcknowledgedWrite()) {
      acceptingWrites = true;
      lastStates.put(operation.key(), operation.argument());
    } else if (operation.hasObservedState() && KeyKind.parseKind(operation.key()) != KeyKind.LIST) {
      lastStates.put(operation.key(), operation.result());
    } else if (operation.error().startsWith("READONLY")) {
      acceptingWrites = false;
    }
  }
}
