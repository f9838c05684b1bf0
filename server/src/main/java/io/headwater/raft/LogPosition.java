package io.headwater.raft;

/** The term and index of a Raft entry. */
public record LogPosition(long term, long index) {
  /** The position before the first entry. */
  public static final LogPosition START = new LogPosition(0, 0);

  /** Compares two logs by their last positions, as an election does. */
  static int compareLogs(LogPosition first, LogPosition second) {
    return first.term == second.term
        ? Long.compare(first.index, second.index)
        : Long.compare(first.term, second.term);
  }
}
