package io.headwater.replication.state;

import io.headwater.link.SiteLink;
import io.headwater.runtime.PauseDetector;
import io.headwater.runtime.PeerClocks;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the partitions of one node share for replication.
 *
 * @param config its shares change with the placement and the free disk space
 * @param links returns the link to a remote site of {@code directive}
 */
public record ReplicationContext(
    Supplier<ReplicationConfig> config,
    Function<String, SiteLink> links,
    Supplier<SiteDirective> directive,
    EpochListener epochListener,
    PeerClocks peerClocks,
    ReadAdmission readAdmission,
    SessionBudgets budgets,
    RepairCache repairCache,
    RepairOrder repairOrder,
    ReplyCredit replyCredit,
    ServedIncarnations served,
    PauseDetector pauseDetector,
    WriteLease writeLease) {
  public ReplicationContext withConfig(Supplier<ReplicationConfig> partitionConfig) {
    return new ReplicationContext(
        partitionConfig,
        links,
        directive,
        epochListener,
        peerClocks,
        readAdmission,
        budgets,
        repairCache,
        repairOrder,
        replyCredit,
        served,
        pauseDetector,
        writeLease);
  }

  /** Learns of epochs above that of the directive. */
  public interface EpochListener {
    /** Called on any thread, and again until the directive has caught up. */
    void onEpochObserved(long epoch, String sourceSite);
  }
}
