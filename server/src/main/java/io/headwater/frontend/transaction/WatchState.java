package io.headwater.frontend.transaction;

/**
 * How a connection's watches relate to the leadership of their slots. Libraries follow a redirect
 * without repeating the {@code WATCH}, so a client must not be redirected from the leader that
 * watches for it.
 *
 * <pre>
 * Unwatched -> AtFollower -> AtLeader -> MoveReported
 * </pre>
 *
 * The end of a transaction returns to {@link Unwatched}.
 */
sealed interface WatchState {

  record Unwatched() implements WatchState {}

  /** Every {@code WATCH} ran at a follower, so the client may be redirected. */
  record AtFollower(boolean writeRedirected) implements WatchState {}

  /** A {@code WATCH} ran while this node led its slot. */
  record AtLeader(boolean writeRedirected) implements WatchState {}

  /** At {@code reportNanos}, the application got an error that names the leader change. */
  record MoveReported(boolean writeRedirected, long reportNanos) implements WatchState {}

  /**
   * Returns whether the client may repeat a write elsewhere, which later reads must not overtake.
   */
  default boolean writeRedirected() {
    return false;
  }

  default boolean isWatchedAtLeader() {
    return this instanceof AtLeader || this instanceof MoveReported;
  }

  default WatchState addWatch(boolean atLeader) {
    if (isWatchedAtLeader()) {
      return this;
    }
    return atLeader ? new AtLeader(writeRedirected()) : new AtFollower(writeRedirected());
  }

  default WatchState addRedirectedWrite() {
    return switch (this) {
      case Unwatched _ -> this;
      case AtFollower _ -> new AtFollower(true);
      case AtLeader _ -> new AtLeader(true);
      case MoveReported reported -> new MoveReported(true, reported.reportNanos());
    };
  }
}
