package io.headwater.cluster.sites;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.RemoteCalls;
import io.headwater.cluster.status.StatusCollector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** What the classes of this package share. */
public record SiteContext(
    ControlContext control,
    MetadataGroup group,
    MetadataClient metadata,
    LeaderDirectory directory,
    StatusCollector collector,
    CallClient calls,
    RemoteCalls remoteCalls) {
  public String getSiteName() {
    return control.getSiteName();
  }

  public PromiseRules getRules() {
    return new PromiseRules(getSiteName());
  }

  /** Returns the newest document that this node knows, which may be stale. */
  public SiteMetadata getDocument() {
    return group.getDocument();
  }

  /**
   * Returns the first document that satisfies {@code condition}, or the last one at {@code
   * timeout}.
   */
  public CompletableFuture<SiteMetadata> pollDocument(
      Predicate<SiteMetadata> condition, Duration timeout) {
    return control.pollUntil(metadata::readDocument, condition, control.computeDeadline(timeout));
  }

  public List<Integer> getPartitions() {
    return getDocument().placement().getPartitions();
  }

  /** Returns whether this node takes the site's steps. Another may briefly believe so too. */
  public boolean isCoordinator() {
    return getDocument().revision() > 0 && directory.findLeader(0) == control.getLocalNodeId();
  }
}
