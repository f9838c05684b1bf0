package io.headwater.config;

/** The values of {@code replication.catch_up}; journal/decisions/catch-up.md compares them. */
public enum CatchUp {
  /** Chooses for each partition the method that sends fewer bytes. */
  AUTO,
  /**
   * Always replays the queue. Sinks then apply every write in order and every transaction
   * atomically after a cut too, but catch up more slowly when keys are written repeatedly.
   */
  REPLAY
}
