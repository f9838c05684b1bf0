package io.headwater.cluster.metadata;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.config.ConfigException;
import io.headwater.raft.Consensus;
import io.headwater.raft.ElectionFailure;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import io.headwater.replication.state.SiteDirective;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.PartitionStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of the metadata group, and the newest document that the node knows. */
public final class MetadataGroup {

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataGroup.class);

  /** {@code revision} is that of the candidate, or 0 for a read. */
  private record Proposal(long revision, CompletableFuture<SiteMetadata> result) {}

  private final ControlContext context;
  private final SiteMetadata configured;
  private final Consensus consensus;
  private final PartitionStore store;
  private final Scheduler machineScheduler;
  private final Runnable changeListener;
  private @Nullable RaftGroup raftGroup;
  private final Map<Long, Proposal> proposals = new LinkedHashMap<>();
  private volatile SiteMetadata document;
  private volatile SiteDirective directive;
  private volatile byte[] encodedDocument = new byte[0];
  private long leaderTerm;

  /** The revision after the last proposal that was applied in {@link #leaderTerm}, or 0. */
  private long appliedRevision;

  /**
   * @param stored the document from which this node restarts, if any
   * @param changeListener runs after each new document, before partitions see its directive
   * @throws ConfigException if {@code stored} contradicts the configuration
   */
  public MetadataGroup(
      ControlContext context,
      Consensus consensus,
      PartitionStore store,
      Scheduler machineScheduler,
      @Nullable SiteMetadata stored,
      Runnable changeListener) {
    this.context = context;
    this.consensus = consensus;
    this.store = store;
    this.machineScheduler = machineScheduler;
    this.changeListener = changeListener;
    configured = SiteMetadata.createInitial(context.config(), context.random().nextLong());
    document = stored == null ? configured : stored;
    directive = document.toDirective();
    requireSamePartitionCount(document);
    if (stored != null) {
      encodedDocument = Json.encodeValue(stored);
      consensus.setClusterVersion(stored.clusterVersion());
    }
  }

  /** Starts the replica if this node has a stored document. */
  public void resumeSite() {
    if (document.revision() > 0) {
      startGroup();
      changeListener.run();
    }
  }

  /** Starts the replica as one of the first members of a new site. */
  public void bootstrapSite() {
    startGroup();
    changeListener.run();
  }

  /** Returns whether this node has found or bootstrapped its site. Until then it has no peers. */
  public boolean hasJoined() {
    return raftGroup != null;
  }

  private void startGroup() {
    var machine = new MetadataStateMachine(context.getSiteName(), store, new MachineListener());
    SiteMetadata applied = machine.getDocument();
    if (document.revision() > 0) {
      // A second group would have this site's identifier, so its log could mix with the first
      // one's.
      consensus.markGroupExisting(SiteLayout.METADATA_GROUP_ID);
    }
    raftGroup =
        consensus.startGroup(
            SiteLayout.METADATA_GROUP_ID,
            document.layout().getInitialMembership(SiteLayout.METADATA_GROUP_ID),
            machine.getPosition(),
            machine,
            machineScheduler);
    if (applied != null) {
      acceptDocument(applied);
    }
  }

  /** Returns the JSON of {@link #getDocument}, or no bytes if none is committed. Thread-safe. */
  public byte[] getEncodedDocument() {
    return encodedDocument;
  }

  /** Returns the newest document that this node knows, which may be stale. Thread-safe. */
  public SiteMetadata getDocument() {
    return document;
  }

  /** Returns the directive of {@link #getDocument}. Thread-safe. */
  public SiteDirective getDirective() {
    return directive;
  }

  public SiteMetadata getConfiguredDocument() {
    return configured;
  }

  public RaftGroup getRaftGroup() {
    return Objects.requireNonNull(raftGroup);
  }

  /** Returns the last election if it failed because most voters have lost their data. */
  public @Nullable ElectionFailure findMajorityLoss() {
    return raftGroup == null ? null : raftGroup.getStatus().findMajorityLoss();
  }

  public boolean isLeader() {
    return leaderTerm != 0;
  }

  /**
   * Commits {@code candidate} if it is the next revision, and returns the document after that log
   * entry. Without a candidate this is a linearizable read.
   */
  public CompletableFuture<SiteMetadata> proposeDocument(@Nullable SiteMetadata candidate) {
    if (!isLeader()) {
      return CompletableFuture.failedFuture(new NotLeaderException(SiteLayout.METADATA_GROUP_ID));
    }
    long proposalId = context.random().nextLong();
    var result = new CompletableFuture<SiteMetadata>();
    // All nodes may propose at once, and each entry goes to all of them. A read has the same
    // result.
    SiteMetadata logged =
        candidate == null || isRevisionTaken(candidate.revision()) ? null : candidate;
    proposals.put(proposalId, new Proposal(logged == null ? 0 : logged.revision(), result));
    getRaftGroup().propose(leaderTerm, MetadataStateMachine.encodeProposal(proposalId, logged));
    return result;
  }

  private boolean isRevisionTaken(long revision) {
    return revision <= appliedRevision
        || proposals.values().stream().anyMatch(proposal -> proposal.revision() == revision);
  }

  /** Makes the committed {@code candidate} current, unless this node knows a newer document. */
  public void acceptDocument(SiteMetadata candidate) {
    if (candidate.revision() <= document.revision()
        || (document.revision() == 0
            ? !checkFirstDocument(candidate)
            : candidate.siteId() != document.siteId())) {
      return;
    }
    // This stops a node that went back to an earlier build during `upgrade finalize`.
    context.network().getSiteGuard().setClusterVersion(candidate.clusterVersion());
    if (candidate.epoch() != document.epoch()) {
      LOGGER.info(
          "epoch={} source={}", Epochs.formatEpoch(candidate.epoch()), candidate.sourceSite());
    }
    logMemberChanges(candidate);
    consensus.setClusterVersion(candidate.clusterVersion());
    document = candidate;
    encodedDocument = Json.encodeValue(candidate);
    changeListener.run();
    directive = candidate.toDirective();
    if (!hasJoined()) {
      startGroup();
    }
  }

  private void logMemberChanges(SiteMetadata next) {
    Set<Member> previousMembers = Set.copyOf(document.members());
    for (Member member : document.revision() == 0 ? List.<Member>of() : next.members()) {
      if (!previousMembers.contains(member)) {
        LOGGER.info("node {} with id={} is {}", member.name(), member.nodeId(), member.state());
      }
    }
  }

  /** Returns whether {@code first} lists this node, or throws if it never will. */
  private boolean checkFirstDocument(SiteMetadata first) {
    requireSamePartitionCount(first);
    String name = context.config().node().name();
    boolean joins = context.config().node().id().isPresent();
    SiteLayout layout = first.layout();
    Member known = layout.findNode(member -> member.name().equals(name)).orElse(null);
    if (known == null) {
      if (joins && context.getLocalNodeId() >= layout.getNextNodeId()) {
        return false;
      }
      throw new ConfigException(
          "%s exists and has no node \"%s\"; run `node add`, and set node.id to the value that it prints"
              .formatted(context.getSiteName(), name));
    }
    if (known.nodeId() != context.getLocalNodeId()) {
      throw new ConfigException(
          "node \"%s\" has the id %d in %s, but its configuration gives it %d; set node.id = %d"
              .formatted(
                  name,
                  known.nodeId(),
                  context.getSiteName(),
                  context.getLocalNodeId(),
                  known.nodeId()));
    }
    if (!joins
        && first.members().size() == configured.members().size()
        && layout.hasInitialMembers()) {
      requireSameValue(
          "cluster.replication_factor", first, value -> value.layout().getReplicationFactor());
      requireSameValue(
          "cluster.nodes.name",
          first,
          value -> value.members().stream().map(Member::name).toList());
      requireSameValue(
          "cluster.nodes.zone",
          first,
          value -> value.members().stream().map(Member::zone).toList());
    }
    return true;
  }

  private void requireSamePartitionCount(SiteMetadata committed) {
    requireSameValue(
        "cluster.partition_count", committed, value -> value.placement().replicas().size());
  }

  private void requireSameValue(
      String key, SiteMetadata committed, Function<SiteMetadata, Object> getter) {
    if (!getter.apply(configured).equals(getter.apply(committed))) {
      throw new ConfigException(
          "%s = %s; expected %s, the value with which the site was created"
              .formatted(key, getter.apply(configured), getter.apply(committed)));
    }
  }

  private final class MachineListener implements MetadataStateMachine.Listener {
    @Override
    public void onProposalApplied(long proposalId, @Nullable SiteMetadata result) {
      context
          .scheduler()
          .execute(
              () -> {
                Proposal proposal = proposals.remove(proposalId);
                if (proposal != null) {
                  appliedRevision = result == null ? 0 : result.revision();
                  proposal.result().complete(result == null ? document : result);
                }
              });
    }

    @Override
    public void onDocumentChanged(SiteMetadata changed) {
      context.scheduler().execute(() -> acceptDocument(changed));
    }

    @Override
    public void onLeadershipChanged(long term) {
      context
          .scheduler()
          .execute(
              () -> {
                leaderTerm = term;
                appliedRevision = 0;
                var abandoned = List.copyOf(proposals.values());
                proposals.clear();
                abandoned.forEach(
                    proposal ->
                        proposal
                            .result()
                            .completeExceptionally(
                                new NotLeaderException(SiteLayout.METADATA_GROUP_ID)));
              });
    }
  }
}
