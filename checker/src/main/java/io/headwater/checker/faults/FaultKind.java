package io.headwater.checker.faults;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The faults of {@code check --faults}. docs/internals/testing.md describes each. */
public enum FaultKind {
  KILL,
  RESTART,
  PAUSE,
  ISOLATE,
  SLOW_NODE,
  SITE_KILL,
  EMPTY_DISK,
  OLD_DISK,
  TRUNCATED_LOG,
  CORRUPT_LOG,
  CORRUPT_DATA,
  EMPTY_SINK,
  EMPTY_SOURCE,
  EMPTY_SINK_MAJORITY,
  EMPTY_SOURCE_MAJORITY,
  MEMBERSHIP,
  EVACUATION,
  SILENT_CUT,
  RESET_CUT,
  FLAPPING,
  PATH_CUT,
  ONE_WAY_PATH_CUT,
  CATCH_UP_KILL,
  BACKLOG,
  PROMOTE,
  PROMOTE_CATCH_UP,
  PROMOTE_SINK_AHEAD,
  PROMOTE_SINK_UNREACHABLE,
  PROMOTE_TWICE,
  PROMOTE_UNORDERED,
  PROMOTE_DECLINE,
  PROMOTE_REACHABLE,
  SWITCHOVER,
  AUTOMATIC_FAILOVER;

  /** Returns whether the fault's checks hold for that value of {@code replication.failover}. */
  public boolean supportsFailover(boolean automatic) {
    return switch (this) {
      case KILL, RESTART, PAUSE, ISOLATE, MEMBERSHIP, PROMOTE_REACHABLE, SWITCHOVER -> true;
      case AUTOMATIC_FAILOVER -> automatic;
      default -> !automatic;
    };
  }

  /** Returns the kind that {@link #toString} calls {@code name}. */
  public static FaultKind parseName(String name) {
    return Stream.of(values())
        .filter(kind -> kind.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "unknown fault '%s'; expected one of %s".formatted(name, List.of(values()))));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
