package io.headwater.runtime;

/**
 * Follows an event loop that, under load, polls its sockets at fixed times. The loop's thread makes
 * all calls.
 */
public interface PollListener {
  /**
   * Runs at the end of each poll. Another call of this interface follows within about 1 ms.
   *
   * @param precedesBatch whether the next poll runs the task of {@link Scheduler#scheduleBatch}
   */
  void onPoll(boolean precedesBatch);

  /** Runs before the loop waits for events again. */
  void onPollingStopped();
}
