package io.headwater.replication;

import io.headwater.partition.leader.PartitionLeader;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SinkSets;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.stream.GapTracker;
import io.headwater.replication.stream.StreamSender;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What client requests that span sites need of a partition's leader, for one Raft term. Methods run
 * on the partition's scheduler unless they say that they are thread-safe.
 */
public final class LeaderView {
  /** Follows the leader. */
  public interface Listener {
    /** Called after entries are applied, after a packet arrives, and every 25 ms. */
    void onProgress();

    void onLeadershipLost();
  }

  /** Identifies a replication session. */
  public record Session(String remoteSite, long sessionId) {}

  private final LeaderContext context;
  private final Supplier<SiteRole> role;
  private @Nullable Listener listener;
  private byte @Nullable [] encodedAppliedState;
  private @Nullable ReplicationState appliedState;
  private volatile @Nullable Watermark completeThrough;

  LeaderView(LeaderContext context, Supplier<SiteRole> role) {
    this.context = context;
    this.role = role;
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  /** Thread-safe. */
  public PartitionLeader getLeader() {
    return context.leader();
  }

  /**
   * Returns the lag of a sink partition, or {@link Long#MAX_VALUE} if it is unknown. Thread-safe.
   */
  public long getLagMillis() {
    Watermark time = completeThrough;
    return time == null || time.wallMillis() == 0
        ? Long.MAX_VALUE
        : time.getAgeMillis(context.getClock());
  }

  /** At a sink, returns the session whose stream is arriving, or null if there is none. */
  public @Nullable Session findLiveSession() {
    InboundSession session = role.get() instanceof SinkRole sink ? sink.getSession() : null;
    return session != null && session.getLiveness().hasRecentPacket()
        ? new Session(context.state().sourceSite, session.getSessionId())
        : null;
  }

  /**
   * Returns whether this is a sink whose source has been silent for longer than an election takes.
   */
  public boolean isSourceSilent() {
    return role.get() instanceof SinkRole sink && sink.isSourceSilent();
  }

  /** Returns whether this is the source and it streams to {@code site} in {@code sessionId}. */
  public boolean isStreamingTo(String site, long sessionId) {
    SinkTracker sink = findSink(site);
    return sink != null && sink.isStreamingIn(sessionId);
  }

  /**
   * At the source, returns the age of the oldest change that the stream still owes {@code site}.
   */
  public long getStreamDelayMillis(String site) {
    SinkTracker sink = findSink(site);
    return sink == null ? Long.MAX_VALUE : sink.getLag().getStreamDelayMillis();
  }

  /** At the source, returns whether {@code site} has a gap in the slot group of {@code key}. */
  public boolean hasGap(String site, Key key) {
    StreamSender stream = findStream(site);
    return stream == null || stream.getGaps().getCoverage().hasGap(key.getLeaf());
  }

  /** At the source, calls {@link GapTracker#prioritizeGroup} for the slot group of {@code key}. */
  public boolean prioritizeRepair(String site, Key key) {
    StreamSender stream = findStream(site);
    return stream != null && stream.getGaps().prioritizeGroup(key.getSlotGroup());
  }

  /**
   * At the source, sends the applied changes to {@code site} without waiting for the next batch.
   */
  public void flushStream(String site) {
    StreamSender stream = findStream(site);
    if (stream != null) {
      stream.sendStream(true);
    }
  }

  /** Returns the names of the sinks if this is the source, and otherwise none. */
  public Set<String> getSinkNames() {
    return context.state().source.sinks.keySet();
  }

  /**
   * Returns whether this site follows an epoch that began without the change at {@code position}.
   */
  public boolean isLost(Version position) {
    History history = getAppliedState().history;
    return history.getLastEpoch() > position.epoch() && !history.containsVersion(position);
  }

  /** Returns whether the partition lists lost writes that were neither applied nor discarded. */
  public boolean hasLostWrites() {
    return getAppliedState().incidents.countWrites(UnresolvedWrite.Kind.LOST) > 0;
  }

  /** Returns whether a repair may list further lost writes. */
  public boolean isListingLostWrites() {
    return getAppliedState().incidents.export != null;
  }

  /** Returns whether this site serves reads and its stream has passed {@code position}. */
  public boolean hasReached(Version position) {
    return !position.isAfter(context.getAppliedState().position())
        && context.getReplica().isServing()
        && getAppliedState().history.containsVersion(position);
  }

  /**
   * Returns whether reads see every change through {@code position} in the slot group of {@code
   * key}.
   */
  public boolean isComplete(Key key, Version position) {
    return hasReached(position)
        && getAppliedState().coverage.getCompletePosition(key.getLeaf(), position).equals(position);
  }

  /** Returns the sinks that are known to hold every change through {@code position}. */
  public Set<String> listConfirmedSinks(Version position) {
    if (!hasReached(position)) {
      return Set.of();
    }
    return switch (role.get()) {
      case PendingRole _, CandidateRole _ -> Set.of();
      // A sink may have followed another site since it confirmed a position of an earlier epoch.
      case SourceRole _ ->
          SinkSets.listCompleteSinks(
                  context.state(), Version.max(position, new Version(context.state().epoch, 0)))
              .stream()
              .filter(context.getDirective()::isMember)
              .collect(Collectors.toUnmodifiableSet());
      case SinkRole sink -> {
        String localSite = context.getConfig().siteName();
        Set<String> sinkNames = SinkSets.listSinks(context.getDirective(), localSite);
        if (sink.isConfirmedBy(sinkNames, position)) {
          yield sinkNames;
        }
        yield sinkNames.contains(localSite)
                && getAppliedState().coverage.getCompletePosition(position).equals(position)
            ? Set.of(localSite)
            : Set.of();
      }
    };
  }

  /**
   * Like {@link #listConfirmedSinks(Version)}, but omits a sink unless it is known to have followed
   * the source after each write before {@code beforeNanos} that left the partition at {@code
   * position} without a change. A successor could otherwise have changed what such a write relied
   * on. The source asks the sinks that it omits.
   */
  public Set<String> listConfirmedSinks(Version position, long beforeNanos) {
    Set<String> sinkNames = new HashSet<>(listConfirmedSinks(position));
    if (position.isAfter(context.leader().getUnchangedWritePosition())) {
      return sinkNames;
    }
    long writeNanos = context.leader().getUnchangedWriteNanos(beforeNanos);
    if (role.get() instanceof SinkRole sink && !sink.haveSinksFollowedAfter(position, writeNanos)) {
      sinkNames.retainAll(Set.of(context.getConfig().siteName()));
    }
    for (String site : getSinkNames()) {
      SinkTracker sink = findSink(site);
      if (sink != null && !sink.getConfirmations().confirmContactAfter(position, writeNanos)) {
        sinkNames.remove(site);
      }
    }
    return sinkNames;
  }

  void runTick() {
    completeThrough = role.get() instanceof SinkRole sink ? sink.getCompleteThrough() : null;
    reportProgress();
  }

  void reportProgress() {
    if (listener != null) {
      context.getScheduler().runTask(listener::onProgress);
    }
  }

  void reportLeadershipLoss() {
    if (listener != null) {
      listener.onLeadershipLost();
    }
  }

  private @Nullable SinkTracker findSink(String site) {
    return role.get() instanceof SourceRole source ? source.findSink(site) : null;
  }

  private @Nullable StreamSender findStream(String site) {
    SinkTracker sink = findSink(site);
    return sink == null ? null : sink.getStream();
  }

  private ReplicationState getAppliedState() {
    byte[] encoded = context.getReplica().getAppliedReplicationState();
    if (appliedState == null || !Arrays.equals(encoded, encodedAppliedState)) {
      appliedState = ReplicationStateReader.decodeState(encoded);
    }
    encodedAppliedState = encoded;
    return appliedState;
  }
}
