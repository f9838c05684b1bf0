package io.headwater.link.gateway;

import io.headwater.link.LinkConfig;
import io.headwater.link.pacing.BandwidthCap;
import io.headwater.link.pacing.LeaderShare;
import io.headwater.link.pacing.PathHistory;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.ClusterVersionRange;
import io.headwater.transport.Network;
import java.util.function.Supplier;

/** What all link connections of a node share. */
record NodeContext(
    LinkConfig config,
    int nodeId,
    Supplier<ClusterVersionRange> clusterVersions,
    Network network,
    Clock clock,
    Scheduler ioScheduler,
    LeaderShare share,
    BandwidthCap cap,
    PathHistory paths) {}
