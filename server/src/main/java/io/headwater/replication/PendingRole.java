package io.headwater.replication;

/**
 * A leader that takes neither writes nor packets, because its next role depends on entries that are
 * not applied yet.
 */
final class PendingRole implements SiteRole {
  /** What the leader waits for. */
  enum Cause {
    EPOCH_CHANGE("the epoch is changing"),
    RESTORE("a restore is loading a backup"),
    MIGRATION("the data of an earlier release is being converted");

    private final String description;

    Cause(String description) {
      this.description = description;
    }
  }

  private final Cause cause;
  private boolean applied;

  PendingRole(Cause cause) {
    this.cause = cause;
  }

  Cause getCause() {
    return cause;
  }

  String getDescription() {
    return cause.description;
  }

  void recordApplied() {
    applied = true;
  }

  boolean isApplied() {
    return applied;
  }

  @Override
  public void runTick() {}

  @Override
  public void stopRole() {}
}
