package io.headwater.cluster;

import io.headwater.cluster.ControlMessage.Announcement;
import io.headwater.cluster.ControlMessage.Request;
import io.headwater.cluster.ControlMessage.Response;
import io.headwater.keyspace.Topology;
import io.headwater.raft.Consensus;
import io.headwater.replication.SiteDirective;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.NodeStore;
import io.headwater.transport.PeerNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The control plane of one node. Construct it, start the partitions of {@link #getPlacement} on
 * {@link #getConsensus}, then call {@link #start}. Do all three in one task of the control
 * scheduler. Other methods are thread-safe.
 */
public final class ControlPlane {
  private static final Duration TICK_PERIOD = Duration.ofMillis(50);

  /** Collects the leadership changes of one failover into one announcement. */
  private static final Duration PUBLICATION_DELAY = Duration.ofMillis(1);

  /** The longest time for which a starting node delays readiness for leader balancing. */
  private static final Duration INITIAL_BALANCE_TIMEOUT = Duration.ofSeconds(5);

  private static final long MAX_QUEUED_MESSAGE_BYTES = 32 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  private final ControlContext context;
  private final Consensus consensus;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final LocalLeadership leadership;
  private final CallServer server;
  private final CallClient calls;
  private final MetadataReconciler reconciler;
  private final StatusCollector collector;
  private final ScrubScheduler scrubs;
  private final SiteOperations operations;
  private final AtomicLong queuedMessageBytes = new AtomicLong();
  private boolean publicationScheduled;
  private long balanceDeadlineNanos;
  private volatile boolean initiallyBalanced;

  /**
   * Starts the local replica of the metadata group.
   *
   * @param storeScheduler runs the metadata state machine, which may block on the disk
   * @param node not called before {@link #start}
   */
  public ControlPlane(
      ControlContext context,
      Consensus host,
      NodeStore store,
      Scheduler storeScheduler,
      LocalNode node) {
    this.context = context;
    consensus = new LeadershipObserver(host, this::handleLeadershipChange);
    metadata =
        new MetadataGroup(
            context, consensus, store.openPartition(MetadataGroup.GROUP_ID), storeScheduler);
    directory = new LeaderDirectory(context, metadata);
    leadership = new LocalLeadership(context, metadata, directory, node);
    server = new CallServer(context);
    calls = new CallClient(context, directory::findLeader);
    var metadataClient = new MetadataClient(metadata, calls);
    reconciler = new MetadataReconciler(context, metadata, metadataClient, directory);
    collector = new StatusCollector(context, metadata, directory, calls);
    scrubs = new ScrubScheduler(context, node);
    operations = new SiteOperations(context, metadata, metadataClient, collector, calls);
    new Procedures(context, metadata, scrubs, node).registerHandlers(server);
  }

  /** Starts to announce this node and to answer other nodes. */
  public void start() {
    context.network().setReceiver(PeerNetwork.Channel.CONTROL, this::receiveMessage);
    balanceDeadlineNanos = context.computeDeadline(INITIAL_BALANCE_TIMEOUT);
    context.scheduler().scheduleRepeatedly(TICK_PERIOD, this::handleTick);
    collector.startRefreshing();
    scrubs.startPeriodicScrubs();
    schedulePublication();
  }

  /** Returns the Raft host on which groups must start for their leaders to be announced. */
  public Consensus getConsensus() {
    return consensus;
  }

  public Placement getPlacement() {
    return metadata.getDocument().placement();
  }

  public SiteDirective getDirective() {
    return metadata.getDirective();
  }

  public Topology getTopology() {
    return directory.getTopology();
  }

  public SiteOperations getOperations() {
    return operations;
  }

  /** Returns the node that is believed to lead {@code partition}, or -1. */
  public int findLeader(int partition) {
    return directory.findLeader(partition);
  }

  /**
   * Returns whether this node knows a serving leader for every partition. Just after the start it
   * also waits for leader balancing, so that the first clients meet no leadership transfers.
   */
  public boolean isReady() {
    return initiallyBalanced && hasServingLeaders();
  }

  /** Raises the site's epoch to {@code epoch}, unless it is at least that already. */
  public void observeEpoch(long epoch, String sourceSite) {
    if (epoch > getDirective().epoch()) {
      context.scheduler().execute(() -> reconciler.observeEpoch(epoch, sourceSite));
    }
  }

  /**
   * Moves all leadership to other nodes before a stop. Completes within about 2 s, with whether
   * every group that has another current replica has a leader there.
   */
  public CompletableFuture<Boolean> handOverLeadership() {
    return context.runOperation(leadership::handOverLeadership);
  }

  private boolean hasServingLeaders() {
    return getPlacement().getPartitions().stream().allMatch(directory::hasServingLeader);
  }

  private void handleLeadershipChange(int groupId, long term) {
    context
        .scheduler()
        .execute(
            () -> {
              leadership.handleLeadershipChange(groupId, term);
              schedulePublication();
            });
  }

  private void receiveMessage(int senderNodeId, byte[] bytes) {
    ControlMessage message = ControlMessage.decode(bytes);
    long size = (long) bytes.length + MESSAGE_OVERHEAD_BYTES;
    if (queuedMessageBytes.get() > MAX_QUEUED_MESSAGE_BYTES) {
      return; // Announcements and requests are repeated.
    }
    queuedMessageBytes.addAndGet(size);
    context
        .scheduler()
        .execute(
            () -> {
              queuedMessageBytes.addAndGet(-size);
              handleMessage(senderNodeId, message);
            });
  }

  private void handleMessage(int senderNodeId, ControlMessage message) {
    switch (message) {
      case Announcement announcement -> {
        if (directory.handleAnnouncement(senderNodeId, announcement)) {
          schedulePublication();
        }
      }
      case Request request -> server.handleRequest(senderNodeId, request);
      case Response response -> calls.handleResponse(senderNodeId, response);
    }
  }

  private void schedulePublication() {
    if (!publicationScheduled) {
      publicationScheduled = true;
      context
          .scheduler()
          .schedule(
              PUBLICATION_DELAY,
              () -> {
                publicationScheduled = false;
                publishState();
              });
    }
  }

  private void publishState() {
    leadership.announceState();
    directory.publishChanges();
    calls.advanceCalls();
  }

  private void handleTick() {
    directory.expirePeers();
    publishState();
    server.expireExecutions();
    leadership.balanceLeaders();
    reconciler.reconcileDocument();
    if (!initiallyBalanced) {
      if (leadership.isReplaying()
          || getPlacement().getPartitions().stream().noneMatch(directory::hasServingLeader)) {
        balanceDeadlineNanos = context.computeDeadline(INITIAL_BALANCE_TIMEOUT);
      }
      initiallyBalanced =
          context.hasPassed(balanceDeadlineNanos)
              || getPlacement().getPartitions().stream().allMatch(this::hasPreferredLeader);
    }
  }

  private boolean hasPreferredLeader(int partition) {
    return directory.findLeader(partition) == getPlacement().getPreferredLeader(partition);
  }
}
