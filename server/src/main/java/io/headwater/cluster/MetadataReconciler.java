package io.headwater.cluster;

import io.headwater.record.Epochs;
import io.headwater.replication.SiteDirective.RemoteSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the metadata changes that no operator requests. Any node records a higher epoch that one of
 * its partitions has seen. The metadata leader also commits the first document, creates epoch 1 at
 * the initial source, adds newly configured sites, and ends abandoned drains.
 */
final class MetadataReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataReconciler.class);

  private final ControlContext context;
  private final MetadataGroup group;
  private final MetadataClient client;
  private final LeaderDirectory directory;
  private final long firstEpoch;
  private long observedEpoch = Epochs.NONE;
  private String observedSource = "";
  private long timedDrainId;
  private long drainDeadlineNanos;
  private boolean updating;

  MetadataReconciler(
      ControlContext context,
      MetadataGroup group,
      MetadataClient client,
      LeaderDirectory directory) {
    this.context = context;
    this.group = group;
    this.client = client;
    this.directory = directory;
    firstEpoch = Epochs.createSuccessor(Epochs.NONE, context.random());
  }

  void observeEpoch(long epoch, String sourceSite) {
    if (epoch > observedEpoch) {
      observedEpoch = epoch;
      observedSource = sourceSite;
      reconcileDocument();
    }
  }

  void reconcileDocument() {
    SiteMetadata document = group.getDocument();
    SiteMetadata.Drain drain = document.drain();
    if (drain != null && drain.drainId() != timedDrainId) {
      // Each node times a drain from when it learned of it, so no clocks need to agree.
      timedDrainId = drain.drainId();
      drainDeadlineNanos = context.computeDeadline(Duration.ofMillis(drain.timeoutMillis()));
    }
    boolean uncommitted = group.isLeader() && document.revision() == 0;
    if (updating || (!uncommitted && computeDocument(document).equals(document))) {
      return;
    }
    updating = true;
    var _ =
        client
            .updateDocument(this::computeDocument)
            .whenComplete(
                (_, failure) -> {
                  updating = false;
                  if (failure != null) {
                    LOGGER.warn(
                        "metadata update failed and will be retried: {}",
                        OperationException.unwrapFailure(failure).getMessage());
                  }
                });
  }

  private SiteMetadata computeDocument(SiteMetadata current) {
    SiteMetadata next = current.raiseEpoch(observedEpoch, observedSource);
    if (!group.isLeader()) {
      return next;
    }
    if (next.epoch() == Epochs.NONE && next.sourceSite().equals(context.getSiteName())) {
      next = next.raiseEpoch(firstEpoch, context.getSiteName());
    }
    SiteMetadata.Drain drain = next.drain();
    if (drain != null
        && drain.drainId() == timedDrainId
        && (context.hasPassed(drainDeadlineNanos)
            || !directory.isReachable(drain.coordinatorNodeId()))) {
      next = next.endDrain(drain.drainId());
    }
    List<RemoteSite> sites = new ArrayList<>(next.remoteSites());
    for (RemoteSite site : group.getConfiguredDocument().remoteSites()) {
      if (next.toDirective().findRemoteSite(site.name()) == null) {
        sites.add(site);
      }
    }
    return next.withRemoteSites(List.copyOf(sites));
  }
}
