package io.headwater.replication.takeover;

/**
 * How far a partition of a candidate is.
 *
 * @param forked whether it is the source of the requested epoch, or of a later one
 * @param cause what it waits for; empty if it has forked
 */
public record ForkProgress(boolean forked, String cause) {
  public static final ForkProgress FORKED = new ForkProgress(true, "");
}
