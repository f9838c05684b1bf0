package io.headwater.replication.session;

import java.time.Duration;

/** At the source, opens the sessions with one sink, one after another. */
public interface SessionOwner {
  /** The longest wait for the reply to an {@code Open} before the next session begins. */
  Duration MAX_OPEN_TIMEOUT = Duration.ofSeconds(8);

  /** Returns the name of the sink. */
  String getName();

  void closeSession();

  /** Ends the session for a {@code cause} that only an operator can remove. */
  void refuseSession(String cause);
}
