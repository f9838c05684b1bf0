package io.headwater.cluster.operations;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.forwarding.ConfirmationRouter;
import io.headwater.forwarding.NodeForwarder;
import io.headwater.forwarding.SiteConfirmationQuery;
import io.headwater.forwarding.SiteConfirmationQuery.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Carries the queries of {@code WAIT} to the leaders of partitions. */
public final class ConfirmationCalls implements ConfirmationRouter {
  private static final Procedure<ConfirmationQuery, Confirmation> AWAIT_CONFIRMATIONS =
      new Procedure<>("await_confirmations", ConfirmationQuery.class, Confirmation.class);
  private static final Procedure<SiteConfirmationQuery, Answer> AWAIT_SITE_CONFIRMATIONS =
      new Procedure<>("await_site_confirmations", SiteConfirmationQuery.class, Answer.class);

  private final ControlContext context;
  private final CallClient calls;
  private final List<Integer> partitions;

  public ConfirmationCalls(ControlContext context, CallClient calls, int partitionCount) {
    this.context = context;
    this.calls = calls;
    partitions = IntStream.range(0, partitionCount).boxed().toList();
  }

  public static void registerHandlers(CallServer server, NodeForwarder forwarder) {
    server.registerProcedure(AWAIT_CONFIRMATIONS, forwarder::queryLocalLeader);
    server.registerProcedure(AWAIT_SITE_CONFIRMATIONS, forwarder::answerSiteQuery);
  }

  @Override
  public CompletableFuture<Confirmation> sendQuery(int partition, ConfirmationQuery query) {
    Duration timeout = ConfirmationQuery.MAX_TIMEOUT.plusMillis(query.timeoutMillis());
    return context
        .runOperation(
            () -> calls.callLeaders(AWAIT_CONFIRMATIONS, query, List.of(partition), timeout))
        .thenApply(results -> results.requireAll().getFirst());
  }

  @Override
  public CompletableFuture<Map<Integer, Answer>> sendSiteQuery(SiteConfirmationQuery query) {
    Duration timeout = ConfirmationQuery.MAX_TIMEOUT.plusMillis(query.timeoutMillis());
    return context
        .runOperation(() -> calls.callLeaders(AWAIT_SITE_CONFIRMATIONS, query, partitions, timeout))
        .thenApply(CallResults::values);
  }
}
