package io.headwater.simulation.sites;

/** A broken promise. The message starts with the name of the checker that found it. */
final class Violation extends AssertionError {
  Violation(String checkerName, String description, Throwable cause) {
    super(checkerName + ": " + description, cause);
  }
}
