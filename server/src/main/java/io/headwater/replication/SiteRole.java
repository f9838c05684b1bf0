package io.headwater.replication;

import io.headwater.replication.state.TakeoverStatus;
import java.util.List;

/** What a partition's leader does in one epoch. */
sealed interface SiteRole permits SourceRole, SinkRole {
  void runTick();

  /** Ends all sessions. Callbacks of entries that are still in flight then send nothing. */
  void stopRole();

  List<TakeoverStatus.Peer> listPeers();
}
