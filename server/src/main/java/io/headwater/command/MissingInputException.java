package io.headwater.command;

/**
 * Abandons a forwarded task that needs more input from its sink. Neither it nor the rest of its
 * batch has an effect, and its reply is this message as an error; see {@link Task#addMissingInput}.
 */
public final class MissingInputException extends RuntimeException {
  public MissingInputException(String message) {
    super(message, null, false, false);
  }
}
