package io.headwater.forwarding;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends queries to the {@link NodeForwarder}s of the nodes that lead partitions. Thread-safe. */
public interface ConfirmationRouter {
  /** Fails if the leader of {@code partition} does not answer. */
  CompletableFuture<Confirmation> sendQuery(int partition, ConfirmationQuery query);

  /** Sends one message to each node. See {@link CrossSiteService#awaitSiteConfirmations}. */
  CompletableFuture<Map<Integer, SiteConfirmationQuery.Answer>> sendSiteQuery(
      SiteConfirmationQuery query);
}
