package io.headwater.node;

import io.headwater.cluster.model.SiteMarker;
import io.headwater.raft.RaftConfig;
import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.DelayMeter;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.NodeStore;
import io.headwater.transport.ClusterVersionRange;
import io.headwater.transport.Network;
import io.headwater.wal.LogEnvironment;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The time, threads, disks and network of a {@link NodeCore}, real or simulated. The caller owns
 * and closes them.
 *
 * @param logEnvironment also provides the clock and the consensus scheduler
 * @param stealShare returns the share of the CPUs' time that was stolen since its last call
 * @param cpuLoad returns the share that was used or stolen, or 0 if it is unknown
 * @param random thread-safe, and seeded differently at every start
 * @param linkSchedulers creates a scheduler of {@code network} for a thread name
 */
public record NodeResources(
    ClusterVersionRange supportedVersions,
    RaftConfig raftConfig,
    LogEnvironment logEnvironment,
    NodeStore store,
    DelayMeter diskReadDelays,
    DoubleSupplier stealShare,
    DoubleSupplier cpuLoad,
    SiteMarker siteMarker,
    Network network,
    RandomGenerator random,
    Scheduler controlScheduler,
    List<Scheduler> partitionSchedulers,
    Function<String, Scheduler> linkSchedulers,
    Executor readExecutor,
    BackgroundExecutor backgroundExecutor) {}
