package io.headwater.replication.state;

import java.util.List;
import java.util.function.Predicate;

/**
 * What a promotion, a switchover or a conflict of epochs needs to know about one partition.
 *
 * @param peers the sinks of a source, or the source of a sink that has a session
 * @param holdsOwnWrites whether it may hold writes from its time as a source that it has not
 *     exported
 * @param holdsOnlyBackup whether it is a seeded sink whose first fullsync has not finished
 * @param forecast the widest loss window that a promotion can report if it starts now
 */
public record TakeoverStatus(
    ReplicationStatus replication,
    List<Peer> peers,
    boolean holdsOwnWrites,
    boolean holdsOnlyBackup,
    ReplicationStatus.Promotion forecast) {

  /**
   * The site at the other end of a stream.
   *
   * @param live whether packets of the stream are arriving
   * @param established whether they have been arriving for several seconds
   * @param drainConfirmed whether the sink has confirmed a packet that was sent after the last
   *     drain was recorded
   * @param aheadOfSource whether the sink holds writes that this source has lost
   */
  public record Peer(
      String site,
      boolean live,
      boolean established,
      boolean drainConfirmed,
      boolean aheadOfSource) {}

  public boolean hasPeer(Predicate<Peer> condition) {
    return peers.stream().anyMatch(condition);
  }
}
