package io.headwater.cluster.membership;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.config.Addresses;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the metadata changes that no operator requests. The metadata leader commits the first
 * document, adds newly configured sites, and ends abandoned drains. Each node keeps its own
 * addresses current, and applies the {@code steps} of other classes.
 */
public final class MetadataReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataReconciler.class);

  private final ControlContext context;
  private final MetadataGroup group;
  private final MetadataClient client;
  private final LeaderDirectory directory;

  private final List<UnaryOperator<SiteMetadata>> steps;

  private long timedDrainId;
  private long drainDeadlineNanos;
  private boolean updating;

  public MetadataReconciler(
      ControlContext context,
      MetadataGroup group,
      MetadataClient client,
      LeaderDirectory directory,
      List<UnaryOperator<SiteMetadata>> steps) {
    this.steps = steps;
    this.context = context;
    this.group = group;
    this.client = client;
    this.directory = directory;
  }

  public void reconcileDocument() {
    SiteMetadata document = group.getDocument();
    SiteMetadata.Drain drain = document.drain();
    if (drain != null && drain.drainId() != timedDrainId) {
      // Each node times a drain from when it learned of it, so no clocks need to agree.
      timedDrainId = drain.drainId();
      drainDeadlineNanos = context.computeDeadline(Duration.ofMillis(drain.timeoutMillis()));
    }
    boolean uncommitted = group.isLeader() && document.revision() == 0;
    if (updating
        || !group.hasJoined()
        || (!uncommitted && computeDocument(document).equals(document))) {
      return;
    }
    updating = true;
    Futures.endChain(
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
                }));
  }

  private SiteMetadata computeDocument(SiteMetadata current) {
    SiteMetadata next = current;
    Addresses addresses = context.config().getLocalNode().addresses();
    next =
        next.withLayout(
            next.layout()
                .changeMembers(
                    member ->
                        member.nodeId() == context.getLocalNodeId()
                            ? member.withAddresses(addresses)
                            : member));
    for (UnaryOperator<SiteMetadata> step : steps) {
      next = step.apply(next);
    }
    if (!group.isLeader()) {
      return next;
    }

    SiteMetadata.Drain drain = next.drain();
    if (drain != null
        && drain.drainId() == timedDrainId
        && (context.hasPassed(drainDeadlineNanos)
            || !directory.isReachable(drain.coordinatorNodeId()))) {
      next = next.endDrain(drain.drainId());
    }
    for (SiteEntry site : group.getConfiguredDocument().sites()) {
      if (next.findSite(site.name()) == null) {
        next = next.putSite(site);
      }
    }
    return next;
  }
}
