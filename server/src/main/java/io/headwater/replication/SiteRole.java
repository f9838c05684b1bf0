package io.headwater.replication;

import io.headwater.replication.state.TakeoverStatus;
import java.util.List;

/**
 * What a partition's leader does. Only {@link PartitionReplicator} changes it:
 *
 * <ul>
 *   <li>A promise makes any role a {@link CandidateRole} if the epoch is this site's, and otherwise
 *       a {@link SinkRole}.
 *   <li>A fork or a creation makes a {@link SourceRole}, and a raise replaces that with another.
 *   <li>A {@link PendingRole} precedes each of them but a raise, and covers a restore and a
 *       migration.
 * </ul>
 */
sealed interface SiteRole permits SourceRole, SinkRole, CandidateRole, PendingRole {
  void runTick();

  /** Ends all sessions. Callbacks of entries that are still in flight then send nothing. */
  void stopRole();

  default List<TakeoverStatus.Peer> listPeers() {
    return List.of();
  }
}
