package io.headwater.command;

/**
 * Abandons a forwarded task that needs more input from its sink. The task has no effect, and its
 * batch ends with this message as an error; see {@link Task#addMissingInput}.
 */
public final class MissingInputException extends RuntimeException {
  public MissingInputException(String message) {
    super(message, null, false, false);
  }
}
