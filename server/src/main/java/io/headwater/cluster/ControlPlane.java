package io.headwater.cluster;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.failover.FailoverSupervisor;
import io.headwater.cluster.leadership.LeaderBalancer;
import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.leadership.LeadershipObserver;
import io.headwater.cluster.leadership.LocalLeadership;
import io.headwater.cluster.leadership.NodeMonitor;
import io.headwater.cluster.membership.MembershipController;
import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.membership.MetadataDiscovery;
import io.headwater.cluster.membership.MetadataReconciler;
import io.headwater.cluster.membership.MoveExecutor;
import io.headwater.cluster.membership.ReplicaReconciler;
import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.metadata.StoredMetadata;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.Placement;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.operations.ConfirmationCalls;
import io.headwater.cluster.operations.CopyOperations;
import io.headwater.cluster.operations.DataOperations;
import io.headwater.cluster.operations.DrainMessages;
import io.headwater.cluster.operations.ForwardedScans;
import io.headwater.cluster.operations.KeyLookup;
import io.headwater.cluster.operations.Procedures;
import io.headwater.cluster.operations.ScrubScheduler;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.cluster.operations.SwitchoverCoordinator;
import io.headwater.cluster.operations.UpgradeFinalizer;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.ControlMessage;
import io.headwater.cluster.rpc.ControlMessage.Heartbeat;
import io.headwater.cluster.rpc.ControlMessage.Request;
import io.headwater.cluster.rpc.ControlMessage.Response;
import io.headwater.cluster.rpc.RemoteCalls;
import io.headwater.cluster.rpc.SiteMessageType;
import io.headwater.cluster.sites.SinkMembership;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteGossip;
import io.headwater.cluster.sites.SiteSupervisor;
import io.headwater.cluster.status.HotKeyCollector;
import io.headwater.cluster.status.LagReports;
import io.headwater.cluster.status.RemoteKeyCounts;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.command.PartitionScan;
import io.headwater.config.Address;
import io.headwater.forwarding.ConfirmationRouter;
import io.headwater.forwarding.NodeForwarder;
import io.headwater.keyspace.Topology;
import io.headwater.raft.Consensus;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.WriteLease;
import io.headwater.runtime.PeerClocks;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.NodeStore;
import io.headwater.transport.PeerNetwork;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control plane of one node. Construct it and call {@link #start} in one task of the control
 * scheduler; it then starts and deletes the replicas of its {@link LocalNode}. Other methods are
 * thread-safe.
 */
public final class ControlPlane {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlPlane.class);
  private static final Duration TICK_PERIOD = Duration.ofMillis(50);

  /** Collects the leadership changes of one failover into one announcement. */
  private static final Duration PUBLICATION_DELAY = Duration.ofMillis(1);

  /** A publication costs time in proportion to the site, so the delay is per this many nodes. */
  private static final int NODES_PER_PUBLICATION_DELAY = 40;

  /** The longest time for which a starting node delays readiness for leader balancing. */
  private static final Duration INITIAL_BALANCE_TIMEOUT = Duration.ofSeconds(5);

  private static final long MAX_QUEUED_MESSAGE_BYTES = 32 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  private final ControlContext context;
  private final Consensus consensus;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final PeerClocks peerClocks;
  private final LeaderBalancer balancer;
  private final NodeMonitor monitor;
  private final LocalLeadership leadership;
  private final CallServer server;
  private final CallClient calls;
  private final MetadataReconciler reconciler;
  private final LagReports lagReports;
  private final StatusCollector collector;

  private final DrainMessages drainMessages;
  private final RemoteCalls remoteCalls;
  private final LocalNode node;
  private final MetadataDiscovery discovery;
  private final ReplicaReconciler replicas;
  private final MoveExecutor moves;
  private final MembershipController controller;
  private final SiteSupervisor supervisor;
  private final WriteLease writeLease;
  private final FailoverSupervisor failover;
  private final ScrubScheduler scrubs;
  private final SiteOperations operations;
  private final AtomicLong queuedMessageBytes = new AtomicLong();
  private boolean publicationScheduled;
  private long balanceDeadlineNanos;
  private volatile boolean initiallyBalanced;
  private volatile boolean recovering;
  private volatile boolean loading = true;

  /**
   * @param stored the content of {@code store}
   * @param storeScheduler runs the metadata state machine, which may block on the disk
   * @param node not called before {@link #start}
   */
  public ControlPlane(
      ControlContext context,
      Consensus host,
      NodeStore store,
      @Nullable StoredMetadata stored,
      Scheduler storeScheduler,
      LocalNode node) {
    this.context = context;
    this.node = node;
    consensus = new LeadershipObserver(host, this::handleLeadershipChange);
    metadata =
        new MetadataGroup(
            context,
            consensus,
            store.openPartition(SiteLayout.METADATA_GROUP_ID),
            storeScheduler,
            stored == null ? null : stored.document(),
            this::handleNewDocument);
    directory = new LeaderDirectory(context, metadata);
    peerClocks = new PeerClocks(context.clock());
    monitor = new NodeMonitor(context, directory, node);
    balancer = new LeaderBalancer(context, metadata, directory, monitor);
    leadership = new LocalLeadership(context, metadata, directory, balancer, monitor, node);
    writeLease = new WriteLease(context.clock());
    server = new CallServer(context);
    calls =
        new CallClient(
            context,
            directory::findLeader,
            nodeId -> metadata.getDocument().layout().getNode(nodeId).name());
    var metadataClient = new MetadataClient(metadata, calls);
    discovery = new MetadataDiscovery(context, metadata, directory);
    replicas =
        new ReplicaReconciler(
            context, metadata, metadataClient, store, storeScheduler, node, stored);
    moves = new MoveExecutor(context, metadata, metadataClient, calls, node);
    moves.registerHandlers(server);
    controller = new MembershipController(context, metadata, directory, calls);

    lagReports = new LagReports(context, metadata, node);
    server.registerProcedure(
        LagReports.GET_REPORT,
        (_, _) -> CompletableFuture.completedFuture(lagReports.getReports()));
    collector = new StatusCollector(context, metadata, directory, calls, lagReports, writeLease);
    remoteCalls = new RemoteCalls(context, calls, node);
    remoteCalls.registerHandlers(server);
    var sites =
        new SiteContext(
            context, metadata, metadataClient, directory, collector, calls, remoteCalls);
    supervisor = new SiteSupervisor(sites, node);
    failover = new FailoverSupervisor(sites, supervisor, writeLease);
    failover.registerHandlers(server);
    var switchover = new SwitchoverCoordinator(sites, supervisor.getQueries());
    drainMessages = new DrainMessages(context, node, switchover);
    server.registerProcedure(
        DrainMessages.SEND_REQUEST,
        (_, request) -> CompletableFuture.completedFuture(drainMessages.sendRequest(request)));

    reconciler =
        new MetadataReconciler(
            context,
            metadata,
            metadataClient,
            directory,
            List.of(
                moves::computeDocument,
                switchover::computeDocument,
                supervisor::computeDocument,
                failover::computeDocument,
                controller::computeDocument,
                collector::computeDocument));
    scrubs = new ScrubScheduler(context, node);
    var procedures = new Procedures(context, metadata, discovery, scrubs, collector, node);
    procedures.registerHandlers(server);
    supervisor.registerHandlers(server, procedures::getControl);
    var dataOperations =
        new DataOperations(
            context, metadata, sites.collector(), calls, directory, procedures::getControl);
    dataOperations.registerHandlers(server);
    var copyOperations = new CopyOperations(context, metadata, calls, directory, node);
    copyOperations.registerHandlers(server);
    HotKeyCollector.registerHandler(server, node);
    ForwardedScans.registerHandler(server, node.getKeyValueService());
    var finalizer = new UpgradeFinalizer(sites);
    finalizer.registerHandlers(server);
    operations =
        new SiteOperations(
            sites,
            supervisor.getQueries(),
            new RemoteKeyCounts(remoteCalls, collector),
            new HotKeyCollector(context, metadata, directory, calls),
            new KeyLookup(context, metadata, dataOperations, remoteCalls),
            new MembershipOperations(
                context,
                metadata,
                metadataClient,
                directory,
                calls,
                new SinkMembership(sites, supervisor.getQueries())),
            dataOperations,
            copyOperations,
            finalizer,
            switchover);
  }

  /** Starts the stored replicas, announces this node and answers other nodes. */
  public void start() {
    context.network().setReceiver(PeerNetwork.Channel.CONTROL, this::receiveMessage);
    metadata.resumeSite();
    replicas.startReplicas();
    discovery.startDiscovery();
    balanceDeadlineNanos = context.computeDeadline(INITIAL_BALANCE_TIMEOUT);
    context.scheduler().scheduleRepeatedly(TICK_PERIOD, this::handleTick);
    collector.startRefreshing();
    scrubs.startPeriodicScrubs();
    schedulePublication();
  }

  /** See {@link LeaderDirectory#findSpareBytes}. Call it on the control scheduler. */
  public @Nullable Long findSpareBytes(int nodeId) {
    return directory.findSpareBytes(nodeId);
  }

  /** Returns the Raft host on which groups must start for their leaders to be announced. */
  public Consensus getConsensus() {
    return consensus;
  }

  public WriteLease getWriteLease() {
    return writeLease;
  }

  public PeerClocks getPeerClocks() {
    return peerClocks;
  }

  /** Completes, with a message, once this node has been removed and has deleted its replicas. */
  public CompletableFuture<String> getRemoval() {
    return replicas.getRemoval();
  }

  /** Handles a message that another site passed to {@link LocalNode#sendSiteMessage}. */
  public void receiveSiteMessage(String remoteSite, byte[] message) {
    submitMessage(message, () -> handleSiteMessage(remoteSite, new ByteReader(message)));
  }

  public SiteDirective getDirective() {
    return metadata.getDirective();
  }

  public Topology getTopology() {
    return directory.getTopology();
  }

  public PartitionScan.Forwarder createScanForwarder() {
    return new ForwardedScans(context, calls, directory);
  }

  /** Lets the nodes of the site query {@code forwarder}. Call it before {@link #start}. */
  public void serveConfirmationQueries(NodeForwarder forwarder) {
    ConfirmationCalls.registerHandlers(server, forwarder);
  }

  public ConfirmationRouter createConfirmationRouter(int partitionCount) {
    return new ConfirmationCalls(context, calls, partitionCount);
  }

  public SiteOperations getOperations() {
    return operations;
  }

  /** Returns the node that is believed to lead {@code partition}, or -1. */
  public int findLeader(int partition) {
    return directory.findLeader(partition);
  }

  /**
   * Returns whether this node knows a serving leader for every partition, and its replicas count
   * toward their quorums. After the start it also waits for them to catch up. At an idle site it
   * then waits for leader balancing, so that the first clients meet no leadership transfers.
   */
  public boolean isReady() {
    return initiallyBalanced && !recovering && hasServingLeaders() && !hasSiteConflict();
  }

  /** Returns whether this node is empty, or knows of a partition that lacks its data. */
  public boolean isLoading() {
    return loading;
  }

  /**
   * Returns whether a member of another site with this site's name is trying to connect. That site
   * may have the acknowledged writes, so this node must not answer clients.
   */
  public boolean hasSiteConflict() {
    return context.network().getSiteGuard().hasConflict();
  }

  /** Promises {@code epoch}, which a member has reported to a partition, if it is higher. */
  public void observeEpoch(long epoch, String sourceSite) {
    if (epoch > getDirective().epoch()) {
      context
          .scheduler()
          .execute(
              () -> {
                supervisor.observeEpoch(epoch, sourceSite);
                reconciler.reconcileDocument();
              });
    }
  }

  /**
   * Moves all leadership to other nodes before a stop. Completes within about 2 s, with whether
   * every group that has another current replica has a leader there.
   */
  public CompletableFuture<Boolean> handOverLeadership() {
    return context.runOperation(leadership::handOverLeadership);
  }

  private Placement getPlacement() {
    return metadata.getDocument().placement();
  }

  private void handleNewDocument() {
    SiteMetadata document = metadata.getDocument();
    discovery.recordSite(document);
    updateSiteMarker();
    if (document.revision() > 0) {
      node.recordSiteId(document.siteId());
    }
    SiteLayout layout = document.layout();
    for (Member member : layout.members()) {
      context
          .network()
          .setNodeAddress(member.nodeId(), context.resolveAddresses(member).peer().toString());
    }
    layout.formerMembers().forEach(member -> context.network().removeNode(member.nodeId()));
    SiteDirective directive = document.toDirective();
    SortedMap<String, List<String>> linkAddresses = new TreeMap<>();
    for (SiteEntry site : document.sites()) {
      linkAddresses.put(
          site.name(),
          directive.findRemoteSite(site.name()) == null
              ? List.of()
              : SiteGossip.resolveAddresses(site, context.config()).stream()
                  .map(Address::toString)
                  .toList());
    }

    node.applySettings(new LocalNode.Settings(linkAddresses, layout.getMaxReplicasPerNode()));
    directory.publishChanges();
    context.scheduler().execute(replicas::reconcileReplicas);
    context.scheduler().execute(supervisor::advanceSite);
    schedulePublication();
  }

  private void updateSiteMarker() {
    if (replicas.hasStoredDocument()) {
      discovery.updateSiteMarker(metadata.getDocument());
    }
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
    if (message instanceof ControlMessage.Probe) {
      handleMessage(senderNodeId, message);
    } else {
      submitMessage(bytes, () -> handleMessage(senderNodeId, message));
    }
  }

  private void submitMessage(byte[] bytes, Runnable handler) {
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
              handler.run();
            });
  }

  private void handleMessage(int senderNodeId, ControlMessage message) {
    switch (message) {
      case Heartbeat heartbeat -> {
        peerClocks.recordReading(heartbeat.clockOriginId(), heartbeat.nanoTime());
        if (directory.handleHeartbeat(senderNodeId, heartbeat)) {
          schedulePublication();
        }
        balancer.handleHeartbeat(senderNodeId, heartbeat);
      }
      case ControlMessage.Probe probe -> monitor.handleProbe(senderNodeId, probe);
      case Request request -> server.handleRequest(senderNodeId, request);
      case ControlMessage.Lease lease -> calls.handleLease(senderNodeId, lease);
      case Response response -> calls.handleResponse(senderNodeId, response);
    }
  }

  private void handleSiteMessage(String remoteSite, ByteReader reader) {
    try {
      switch (SiteMessageType.readHeader(reader)) {
        case GOSSIP -> {
          supervisor.handleGossip(remoteSite, reader);
          reconciler.reconcileDocument();
        }
        case DRAIN_REQUEST -> drainMessages.handleRequest(remoteSite, reader);
        case DRAIN_REPLY -> drainMessages.handleReply(reader);
        case CALL_REQUEST -> remoteCalls.handleRequest(remoteSite, reader);
        case CALL_REPLY -> remoteCalls.handleReply(reader);
        case LAG_REPORT -> lagReports.handleMessage(remoteSite, reader);
      }
    } catch (MalformedDataException e) {
      LOGGER.warn("dropped a site message from {}: {}", remoteSite, e.getMessage());
    }
  }

  private void schedulePublication() {
    if (!publicationScheduled) {
      publicationScheduled = true;
      context
          .scheduler()
          .schedule(
              PUBLICATION_DELAY.multipliedBy(
                  Math.ceilDiv(
                      metadata.getDocument().members().size(), NODES_PER_PUBLICATION_DELAY)),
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
    monitor.handleTick(leadership.isReplaying() || node.isWarmingUp());
    balancer.handleTick();
    leadership.balanceLeaders();
    discovery.handleTick();
    replicas.reconcileReplicas();
    updateSiteMarker();
    controller.handleTick(collector.getLastStatus());
    moves.handleTick();
    supervisor.handleTick(operations::resumeSource);
    failover.handleTick(operations::replaceSilentSource);
    reconciler.reconcileDocument();
    loading =
        !replicas.hasStoredDocument()
            || directory.hasLoadingLeader()
            || metadata.findMajorityLoss() != null
            || node.getReplicas().values().stream()
                .anyMatch(replica -> replica.getRaftGroup().getStatus().findMajorityLoss() != null);
    if (!initiallyBalanced) {
      if (leadership.isReplaying()
          || getPlacement().getPartitions().stream().anyMatch(this::isCatchingUp)
          || getPlacement().getPartitions().stream().noneMatch(directory::hasServingLeader)) {
        balanceDeadlineNanos = context.computeDeadline(INITIAL_BALANCE_TIMEOUT);
      }
      initiallyBalanced =
          context.hasPassed(balanceDeadlineNanos)
              || getPlacement().getPartitions().stream()
                  .allMatch(partition -> !isCatchingUp(partition) && hasSettledLeader(partition));
    }
    recovering = getPlacement().getPartitions().stream().anyMatch(this::isRecovering);
  }

  /** Returns whether this node has a replica of {@code partition} that counts toward no quorum. */
  private boolean isRecovering(int partition) {
    LocalNode.HostedReplica replica = node.getReplicas().get(partition);
    return replica != null
        && replica.getRaftGroup().getStatus().recovering()
        && getPlacement().replicas().get(partition).contains(context.getLocalNodeId());
  }

  private boolean isCatchingUp(int partition) {
    LocalNode.HostedReplica replica = node.getReplicas().get(partition);
    return getPlacement().replicas().get(partition).contains(context.getLocalNodeId())
        && (replica == null || !replica.getRaftGroup().getStatus().current());
  }

  /** A loaded leader delays its transfers for much longer than readiness should wait. */
  private boolean hasSettledLeader(int partition) {
    int leader = directory.findLeader(partition);
    return leader
            == balancer.getPreferredLeader(partition, getPlacement().replicas().get(partition))
        || directory.isLoaded(leader);
  }
}
