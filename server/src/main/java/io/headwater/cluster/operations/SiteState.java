package io.headwater.cluster.operations;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.replication.state.TakeoverStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The site's metadata, and the statuses of all its partitions, which were read after it. */
record SiteState(SiteMetadata document, List<TakeoverStatus> statuses) {
  /** Fails unless the leader of every partition answers. */
  static CompletableFuture<SiteState> readState(
      MetadataClient metadata, StatusCollector collector) {
    return metadata
        .readDocument()
        .thenCompose(
            document ->
                collector
                    .awaitTakeoverStatuses()
                    .thenApply(statuses -> new SiteState(document, statuses)));
  }
}
