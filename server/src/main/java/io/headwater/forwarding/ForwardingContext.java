package io.headwater.forwarding;

import io.headwater.keyspace.KeyValueService;
import io.headwater.link.SiteLink;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.state.SiteDirective;
import io.headwater.runtime.Clock;
import io.headwater.runtime.HeapBudget;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the partitions of one node share for forwarding.
 *
 * @param partitions returns the node's replica of a partition, or null
 * @param links returns the link to a remote site of {@code directive}
 * @param requestBudget at the source, bounds the requests of all sinks and their replies
 * @param replyBudget at the source, bounds the replies that are kept after they were sent
 * @param timeout {@code clients.forward_timeout}
 */
public record ForwardingContext(
    String siteName,
    int partitionCount,
    IntFunction<@Nullable ReplicatedPartition> partitions,
    KeyValueService service,
    Supplier<SiteDirective> directive,
    Function<String, SiteLink> links,
    HeapBudget requestBudget,
    HeapBudget replyBudget,
    Clock clock,
    Duration timeout) {
  /** Returns the link to {@code site}, or null if the deployment has no such site. */
  @Nullable SiteLink findLink(String site) {
    return directive.get().findRemoteSite(site) == null ? null : links.apply(site);
  }

  boolean hasElapsed(Duration duration, long sinceNanos) {
    return clock.getNanoTime() - sinceNanos >= duration.toNanos();
  }
}
