package io.headwater.raft;

/** The term and index of a Raft entry. */
public record LogPosition(long term, long index) {
  /** The position before the first entry. */
  public static final LogPosition START = new LogPosition(0, 0);
}
