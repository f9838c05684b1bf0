package io.headwater.cluster.membership;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.metadata.StoredMetadata;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.runtime.Futures;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.NodeStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the document, and then starts and deletes this node's replicas to match it. In that order,
 * a restart neither overlooks a replica nor starts a deleted one. A node without a stored document
 * first makes a linearizable read, because an old placement could name it a partition's only voter.
 */
public final class ReplicaReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReconciler.class);
  private static final Duration REPAIR_PERIOD = Duration.ofSeconds(1);
  private static final Duration REOPEN_PERIOD = Duration.ofSeconds(5);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final MetadataClient client;
  private final NodeStore store;
  private final Scheduler storeScheduler;
  private final LocalNode node;
  private final SortedSet<Integer> storedPartitions = new TreeSet<>();
  private final Set<Integer> deletingPartitions = new HashSet<>();
  private final CompletableFuture<String> removal = new CompletableFuture<>();
  private @Nullable SiteMetadata durableDocument;
  private long checkedRevision;
  private boolean confirmed;
  private boolean busy;

  public ReplicaReconciler(
      ControlContext context,
      MetadataGroup metadata,
      MetadataClient client,
      NodeStore store,
      Scheduler storeScheduler,
      LocalNode node,
      @Nullable StoredMetadata stored) {
    this.context = context;
    this.metadata = metadata;
    this.client = client;
    this.store = store;
    this.storeScheduler = storeScheduler;
    this.node = node;
    if (stored != null) {
      confirmed = true;
      durableDocument = stored.document();
      storedPartitions.addAll(stored.partitions());
    }
  }

  /** Completes, with a message, once this node has been removed and has deleted its replicas. */
  public CompletableFuture<String> getRemoval() {
    return removal;
  }

  public boolean hasStoredDocument() {
    return durableDocument != null;
  }

  /** Starts the replicas of the stored document, and the repair of the stores that hold it. */
  public void startReplicas() {
    storeScheduler.scheduleRepeatedly(REPAIR_PERIOD, () -> StoredMetadata.repairStores(store));
    if (durableDocument != null) {
      adoptFirstDocument(durableDocument);
    } else {
      context.scheduler().schedule(REOPEN_PERIOD, this::reopenStoredDocument);
    }
  }

  /** If read errors have hidden the documents of all nodes, no other node can supply one. */
  private void reopenStoredDocument() {
    if (!metadata.hasJoined()) {
      context.scheduler().schedule(REOPEN_PERIOD, this::reopenStoredDocument);
      storeScheduler.execute(
          () -> {
            StoredMetadata stored = StoredMetadata.loadFrom(store, context.getSiteName());
            if (stored != null) {
              context.scheduler().execute(() -> metadata.acceptDocument(stored.document()));
            }
          });
    }
  }

  /** Takes the next step toward the newest document. */
  public void reconcileReplicas() {
    SiteMetadata document = metadata.getDocument();
    if (busy || document.revision() <= checkedRevision) {
      return;
    }
    if (!confirmed && !document.layout().isRemoved(context.getLocalNodeId())) {
      busy = true;
      Futures.endChain(
          client
              .readDocument()
              .whenComplete(
                  (_, failure) -> {
                    busy = false;
                    confirmed = failure == null;
                    if (confirmed) {
                      reconcileReplicas();
                    }
                  }));
      return;
    }
    checkedRevision = document.revision();
    if (durableDocument == null || affectsRestart(durableDocument, document)) {
      saveDocument(document);
    }
  }

  /** Each save costs a flush, so the moves of other nodes cause none. */
  private boolean affectsRestart(SiteMetadata previous, SiteMetadata next) {
    return !getHostedPartitions(previous).equals(getHostedPartitions(next))
        || !previous.members().equals(next.members())
        || !previous.withRevision(next.revision()).withLayout(next.layout()).equals(next)
        || (next.layout().moves().isEmpty() && !previous.layout().equals(next.layout()));
  }

  private void saveDocument(SiteMetadata document) {
    busy = true;
    storedPartitions.addAll(getHostedPartitions(document));
    var stored =
        new StoredMetadata(context.getLocalNodeId(), document, List.copyOf(storedPartitions));
    storeScheduler.execute(
        () -> stored.saveTo(store, () -> context.scheduler().execute(() -> handleSaved(document))));
  }

  private void handleSaved(SiteMetadata document) {
    boolean first = durableDocument == null;
    busy = false;
    durableDocument = document;
    if (first) {
      adoptFirstDocument(document);
    } else {
      applyDurableDocument();
    }
    reconcileReplicas();
  }

  /** The log may hold groups of which the store knows nothing, for example after its loss. */
  private void adoptFirstDocument(SiteMetadata document) {
    for (int partition : document.placement().getPartitions()) {
      if (!storedPartitions.contains(partition)) {
        node.deleteLog(partition);
      }
    }
    applyDurableDocument();
  }

  private void applyDurableDocument() {
    SiteMetadata document = Objects.requireNonNull(durableDocument);
    Set<Integer> hosted = new TreeSet<>(getHostedPartitions(document));
    for (int partition : hosted) {
      if (!deletingPartitions.contains(partition) && !node.getReplicas().containsKey(partition)) {
        storedPartitions.add(partition);
        node.startReplica(
            partition, metadata.getDocument().layout().getInitialMembership(partition));
      }
    }
    // A save in progress may add partitions that the durable document lacks.
    for (int partition : busy ? List.<Integer>of() : List.copyOf(storedPartitions)) {
      if (!hosted.contains(partition) && deletingPartitions.add(partition)) {
        LOGGER.info("partition={} has moved to other nodes; deleting the local replica", partition);
        node.deleteReplica(
            partition, () -> context.scheduler().execute(() -> handleDeleted(partition)));
      }
    }
    if (document.layout().isRemoved(context.getLocalNodeId()) && storedPartitions.isEmpty()) {
      removal.complete(
          "node %s has been removed from %s"
              .formatted(context.config().node().name(), context.getSiteName()));
    }
  }

  private void handleDeleted(int partition) {
    deletingPartitions.remove(partition);
    storedPartitions.remove(partition);
    applyDurableDocument();
  }

  private List<Integer> getHostedPartitions(SiteMetadata document) {
    return document.layout().getHostedPartitions(context.getLocalNodeId());
  }
}
