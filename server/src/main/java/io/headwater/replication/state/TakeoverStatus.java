package io.headwater.replication.state;

import java.util.List;
import java.util.function.Predicate;

/**
 * What a promotion, a switchover or a conflict of epochs needs to know about one partition.
 *
 * @param peers the sinks of a source, or the source of a sink that has a session
 * @param learner whether it serves no client and has no vote
 * @param exact whether all slot groups are at the stream position, and that is in the promised
 *     epoch
 * @param source whether it has forked its promised epoch
 * @param rootEpoch the first epoch of its history, or {@code Epochs.NONE}
 * @param resetId that of the last reset that it has begun, or 0
 */
public record TakeoverStatus(
    ReplicationStatus replication,
    List<Peer> peers,
    boolean learner,
    boolean exact,
    boolean source,
    long quarantinedKeyCount,
    long rootEpoch,
    long resetId) {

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
