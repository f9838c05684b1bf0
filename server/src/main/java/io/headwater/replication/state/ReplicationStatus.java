package io.headwater.replication.state;

import io.headwater.record.Version;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replication state of one partition, as its leader reports it. Times are milliseconds since
 * 1970 on this site's clock.
 *
 * @param epoch the highest epoch that the partition has accepted
 * @param position the last change that the partition wrote or received
 * @param leadershipConfirmed whether {@code position} is known to include every write that this
 *     source had acknowledged before the request
 * @param seeded whether the partition has received its data and has not lost it since
 * @param loadingCause null if the partition answers clients
 * @param acceptingWrites false at a sink, during a drain once no write is in progress
 * @param upstream at a sink, its state as seen from here; null at the source
 * @param sinks empty at a sink
 * @param promotion at a source that took over, the result of that
 */
public record ReplicationStatus(
    long epoch,
    String sourceSite,
    Version position,
    boolean leadershipConfirmed,
    boolean seeded,
    @Nullable LoadingCause loadingCause,
    boolean acceptingWrites,
    long keyCount,
    long queueBytes,
    long tombstoneBytes,
    UnresolvedWrite.Counts unresolvedWrites,
    @Nullable Progress upstream,
    List<Sink> sinks,
    @Nullable Promotion promotion) {

  /** The state of a sink, from best to worst. A site has the worst state of its partitions. */
  public enum State {
    STREAMING,
    FULLSYNC,
    DISCONNECTED,
    PAUSED;

    /** Returns the state of a sink that receives data. */
    public static State selectByGap(boolean hasGap) {
      return hasGap ? FULLSYNC : STREAMING;
    }
  }

  /**
   * How current a sink is.
   *
   * @param cause why the state is not {@code STREAMING}; otherwise empty
   * @param completeThroughMillis every write acknowledged before this time is in the sink; 0 if
   *     unknown
   * @param lagMillis the age of {@code completeThroughMillis}, never understated
   * @param repairedFraction the share of the key space without a gap, from 0 to 1; at a source, the
   *     share of the missed changes whose repairs it has sent
   * @param delayedState if only silence makes {@code state} {@code DISCONNECTED}, the state that
   *     holds if a full link delays the packets; otherwise null
   */
  public record Progress(
      State state,
      String cause,
      long completeThroughMillis,
      long lagMillis,
      double repairedFraction,
      @Nullable State delayedState) {}

  /**
   * One sink, as the source sees it.
   *
   * @param pendingWrites the changes above the sink's complete position, dropped ones included
   * @param queueBytes the part of the queue that this sink still needs
   * @param fullsyncCount completed fullsyncs
   * @param fullsyncKeysSent the keys that those fullsyncs sent
   */
  public record Sink(
      String name,
      Progress progress,
      long pendingWrites,
      long queueBytes,
      long queueOverflowCount,
      long fullsyncCount,
      long fullsyncKeysSent,
      UnresolvedWrite.Counts unresolvedWrites) {}

  /**
   * What a promotion may have lost.
   *
   * @param completeThroughMillis the start of the window of {@code previousSource}
   * @param lossStartMillis the earliest start of the windows, apart from {@code
   *     removedSiteStartMillis}
   * @param lossEndMillis their latest end
   * @param sourceFenced whether they are all closed
   * @param lossless whether {@code previousSource} has handed over all its writes, and neither a
   *     later epoch nor a closed window has any
   * @param removedSiteStartMillis by removed site that may still accept writes, the start of its
   *     own window
   * @param windows one for each known epoch that the history cuts short or omits, those of earlier
   *     promotions included
   */
  public record Promotion(
      String previousSource,
      long completeThroughMillis,
      long lossStartMillis,
      long lossEndMillis,
      boolean sourceFenced,
      boolean lossless,
      Map<String, Long> removedSiteStartMillis,
      List<LossWindow> windows) {}

  /**
   * The period in which {@code sourceSite} may have acknowledged writes of {@code epoch} that are
   * lost. It covers them on the clock of that site.
   *
   * @param endMillis the time of the promotion unless {@code closed}
   * @param closed whether {@code sourceSite} has promised a higher epoch
   * @param inherited whether an earlier promotion has reported it as closed
   */
  public record LossWindow(
      long epoch,
      String sourceSite,
      long startMillis,
      long endMillis,
      boolean closed,
      boolean inherited) {}
}
