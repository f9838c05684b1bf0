package io.headwater.cluster;

import io.headwater.config.ConfigException;
import io.headwater.raft.Consensus;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Epochs;
import io.headwater.record.Slots;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import io.headwater.replication.SiteDirective;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.PartitionStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of the metadata group, and the newest document that the node knows. */
final class MetadataGroup {
  static final int GROUP_ID = Slots.SLOT_COUNT;

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataGroup.class);

  private final ControlContext context;
  private final SiteMetadata configured;
  private final RaftGroup raftGroup;
  private final Map<Long, CompletableFuture<SiteMetadata>> proposals = new LinkedHashMap<>();
  private volatile SiteMetadata document;
  private volatile SiteDirective directive;
  private long durableRevision;
  private long leaderTerm;

  /**
   * Starts the replica.
   *
   * @throws ConfigException if the stored document contradicts the configuration
   */
  MetadataGroup(
      ControlContext context,
      Consensus consensus,
      PartitionStore store,
      Scheduler machineScheduler) {
    this.context = context;
    configured = SiteMetadata.createInitial(context.config());
    var machine = new MetadataStateMachine(store, new MachineListener());
    SiteMetadata stored = machine.getDocument();
    document = stored == null ? configured : stored;
    requireMatchingConfig(configured, document);
    directive = computeDirective(configured, document);
    durableRevision = document.revision();
    raftGroup =
        consensus.startGroup(
            GROUP_ID,
            configured.getMetadataMembership(),
            machine.getPosition(),
            machine,
            machineScheduler);
  }

  /** Returns the newest document that this node knows, which may be stale. Thread-safe. */
  SiteMetadata getDocument() {
    return document;
  }

  /** Returns the directive of {@link #getDocument}. Thread-safe. */
  SiteDirective getDirective() {
    return directive;
  }

  SiteMetadata getConfiguredDocument() {
    return configured;
  }

  /** Returns the revision that partitions on this node obey, now and after a restart. */
  long getDurableRevision() {
    return durableRevision;
  }

  RaftGroup getRaftGroup() {
    return raftGroup;
  }

  boolean isLeader() {
    return leaderTerm != 0;
  }

  /**
   * Commits {@code candidate} if it is the next revision, and returns the document after that log
   * entry. Without a candidate this is a linearizable read.
   */
  CompletableFuture<SiteMetadata> proposeDocument(@Nullable SiteMetadata candidate) {
    if (!isLeader()) {
      return CompletableFuture.failedFuture(new NotLeaderException(GROUP_ID));
    }
    long proposalId = context.random().nextLong();
    var result = new CompletableFuture<SiteMetadata>();
    proposals.put(proposalId, result);
    raftGroup.propose(leaderTerm, MetadataStateMachine.encodeProposal(proposalId, candidate));
    return result;
  }

  /** Makes the committed {@code candidate} current, unless this node knows a newer document. */
  void acceptDocument(SiteMetadata candidate) {
    if (candidate.revision() <= document.revision()) {
      return;
    }
    requireMatchingConfig(configured, candidate);
    if (candidate.epoch() != document.epoch()) {
      LOGGER.info(
          "epoch={} source={}", Epochs.formatEpoch(candidate.epoch()), candidate.sourceSite());
    }
    directive = computeDirective(configured, candidate);
    document = candidate;
  }

  /** Omits sites that this node's configuration has no link addresses for. */
  private static SiteDirective computeDirective(SiteMetadata configured, SiteMetadata document) {
    SiteDirective known = configured.toDirective();
    return document
        .withRemoteSites(
            document.remoteSites().stream()
                .filter(site -> known.findRemoteSite(site.name()) != null)
                .toList())
        .toDirective();
  }

  private static void requireMatchingConfig(SiteMetadata configured, SiteMetadata committed) {
    Map<String, Function<SiteMetadata, Object>> fixedKeys = new LinkedHashMap<>();
    fixedKeys.put("cluster.partition_count", value -> value.placement().replicas().size());
    fixedKeys.put(
        "cluster.replication_factor", value -> value.placement().replicas().getFirst().size());
    fixedKeys.put(
        "cluster.nodes.name",
        value -> value.members().stream().map(SiteMetadata.Member::name).toList());
    fixedKeys.put(
        "cluster.nodes.zone",
        value -> value.members().stream().map(SiteMetadata.Member::zone).toList());
    fixedKeys.forEach(
        (key, getter) -> {
          if (!getter.apply(configured).equals(getter.apply(committed))) {
            throw new ConfigException(
                "%s = %s; expected %s, the value with which the site was created"
                    .formatted(key, getter.apply(configured), getter.apply(committed)));
          }
        });
  }

  private final class MachineListener implements MetadataStateMachine.Listener {
    @Override
    public void onProposalApplied(long proposalId, @Nullable SiteMetadata result) {
      context
          .scheduler()
          .execute(
              () -> {
                CompletableFuture<SiteMetadata> proposal = proposals.remove(proposalId);
                if (proposal != null) {
                  proposal.complete(result == null ? configured : result);
                }
              });
    }

    @Override
    public void onDocumentChanged(SiteMetadata changed) {
      context.scheduler().execute(() -> acceptDocument(changed));
    }

    @Override
    public void onDocumentDurable(long revision) {
      context.scheduler().execute(() -> durableRevision = Math.max(durableRevision, revision));
    }

    @Override
    public void onLeadershipChanged(long term) {
      context
          .scheduler()
          .execute(
              () -> {
                leaderTerm = term;
                var abandoned = List.copyOf(proposals.values());
                proposals.clear();
                abandoned.forEach(
                    proposal -> proposal.completeExceptionally(new NotLeaderException(GROUP_ID)));
              });
    }
  }
}
