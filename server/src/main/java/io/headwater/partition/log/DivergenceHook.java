package io.headwater.partition.log;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of the published states that a repair replaces. A state is null if the key
 * has neither a record nor a tombstone.
 */
public interface DivergenceHook {
  /** What the publication of a change does with its key. The ordinal is stored. */
  enum Verdict {
    NONE,
    LIST,
    /** Lists the key, and refuses its reads from the publication until its release. */
    QUARANTINE
  }

  /**
   * Called for each unpublished change; the key's last verdict counts. It may have no side effect,
   * because the change can be rolled back.
   */
  Verdict classifyChange(Key key, @Nullable KeyState published, KeyState next);

  /**
   * Adds {@code key} to the leader's entry. Called once for each key whose {@code verdict} is not
   * {@link Verdict#NONE}, in entries after the publication.
   *
   * @param replaced the state that was published before the repair
   * @param current the state after the repair, or after later changes of the stream
   * @param verdict {@link Verdict#LIST} if an earlier divergence has quarantined the key already
   */
  void listKey(Key key, @Nullable KeyState replaced, @Nullable KeyState current, Verdict verdict);
}
