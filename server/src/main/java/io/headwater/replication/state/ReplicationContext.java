package io.headwater.replication.state;

import io.headwater.link.SiteLink;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.runtime.PauseDetector;
import io.headwater.runtime.PeerClocks;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the partitions of one node share for replication.
 *
 * @param config its shares change with the placement
 * @param links returns the link to a remote site of {@code directive}
 * @param claimListener learns, on any thread and repeatedly, of a higher epoch that no site follows
 *     and of the first sink that follows this site
 */
public record ReplicationContext(
    Supplier<ReplicationConfig> config,
    Function<String, SiteLink> links,
    Supplier<SiteDirective> directive,
    EpochListener epochListener,
    Consumer<EpochClaim> claimListener,
    PeerClocks peerClocks,
    ReadAdmission readAdmission,
    SessionBudgets budgets,
    RepairCache repairCache,
    ReplyCredit replyCredit,
    ServedIncarnations served,
    PauseDetector pauseDetector) {
  /** Learns of epochs above that of the directive. */
  public interface EpochListener {
    /** Called on any thread, and again until the directive has caught up. */
    void onEpochObserved(long epoch, String sourceSite);
  }
}
