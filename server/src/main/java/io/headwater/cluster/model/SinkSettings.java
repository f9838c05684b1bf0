package io.headwater.cluster.model;

import org.jspecify.annotations.Nullable;

/**
 * What the source's operator has ordered for the site {@code name}. A new source has no settings.
 *
 * @param epochOverride null unless the source must make that site follow it, whatever its promise
 * @param approval what the operator accepts for that site's next admission
 * @param waitCause why that site, by its last report, does not follow the source or is no voter
 * @param lastContactMillis if that site has not answered this source's promotion, when its last
 *     report had arrived; null if that is unknown, and below cluster version 2
 * @param readmissionMillis if that site has not answered this source's promotion, when it was
 *     admitted with new disks; null until then, and below cluster version 2
 * @param removalId the {@code sink remove} that has paused the site; null for an operator's pause,
 *     and below cluster version 2
 */
public record SinkSettings(
    String name,
    boolean paused,
    @Nullable EpochOverride epochOverride,
    Approval approval,
    @Nullable WaitCause waitCause,
    @Nullable Long lastContactMillis,
    @Nullable Long readmissionMillis,
    @Nullable Long removalId) {
  /**
   * Makes the source raise its epoch above {@code minEpoch}, and above any promise of the site.
   *
   * @param resetId 0 if the site keeps its data and lists what diverges; otherwise identifies a
   *     {@code sink reset}, and exceeds the identifiers of this source's earlier ones
   */
  public record EpochOverride(long minEpoch, long resetId) {}

  /** An operator's consent that a learner may serve older values than it has served before. */
  public enum Approval {
    NONE,
    RESET,
    FORCED_RESET
  }

  public static SinkSettings createDefault(String name) {
    return new SinkSettings(name, false, null, Approval.NONE, null, null, null, null);
  }

  /** Returns the reset that is in force while the source is in {@code epoch}, or 0. */
  public long getResetId(long epoch) {
    return epochOverride != null && epoch > epochOverride.minEpoch() ? epochOverride.resetId() : 0;
  }

  /** Returns whether a {@code sink add --force} is in progress. */
  public boolean isForcedAddition() {
    return epochOverride != null && epochOverride.resetId() == 0;
  }

  public SinkSettings withPaused(boolean value) {
    return withPause(value, null);
  }

  public SinkSettings pauseForRemoval(long id) {
    return withPause(true, id);
  }

  private SinkSettings withPause(boolean value, @Nullable Long id) {
    return new SinkSettings(
        name, value, epochOverride, approval, waitCause, lastContactMillis, readmissionMillis, id);
  }

  public SinkSettings withEpochOverride(@Nullable EpochOverride value) {
    return new SinkSettings(
        name, paused, value, approval, waitCause, lastContactMillis, readmissionMillis, removalId);
  }

  public SinkSettings withApproval(Approval value) {
    return new SinkSettings(
        name,
        paused,
        epochOverride,
        value,
        waitCause,
        lastContactMillis,
        readmissionMillis,
        removalId);
  }

  public SinkSettings withWaitCause(@Nullable WaitCause value) {
    return new SinkSettings(
        name,
        paused,
        epochOverride,
        approval,
        value,
        lastContactMillis,
        readmissionMillis,
        removalId);
  }

  public SinkSettings withLastContactMillis(@Nullable Long value) {
    return new SinkSettings(
        name, paused, epochOverride, approval, waitCause, value, readmissionMillis, removalId);
  }

  public SinkSettings withReadmissionMillis(@Nullable Long value) {
    return new SinkSettings(
        name, paused, epochOverride, approval, waitCause, lastContactMillis, value, removalId);
  }

  /** Returns the default settings with the times that the loss window needs. */
  public SinkSettings clearOrders() {
    return createDefault(name)
        .withLastContactMillis(lastContactMillis)
        .withReadmissionMillis(readmissionMillis);
  }
}
