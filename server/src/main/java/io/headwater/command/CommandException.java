package io.headwater.command;

/** A command's error reply. The message starts with the error code, such as {@code ERR}. */
public final class CommandException extends RuntimeException {
  private final boolean limitError;

  public CommandException(String message) {
    this(message, false);
  }

  private CommandException(String message, boolean limitError) {
    super(message, null, false, false);
    this.limitError = limitError;
  }

  /**
   * Returns the error of a valid command that exceeds a limit. Its client cannot foresee that, so
   * it fails the whole transaction or script.
   */
  public static CommandException createLimitError(String message) {
    return new CommandException(message, true);
  }

  public static CommandException createSyntaxError() {
    return new CommandException("ERR syntax error");
  }

  public static CommandException createArityError(String commandName) {
    return new CommandException("ERR wrong number of arguments for '" + commandName + "' command");
  }

  public static CommandException createCrossSlotError() {
    return new CommandException("CROSSSLOT Keys in request don't hash to the same slot");
  }

  /** Returns the error for {@code subject} of {@code size} bytes, above {@code limit} bytes. */
  public static CommandException createSizeError(String subject, long size, long limit) {
    return createLimitError(
        "ERR " + subject + " of " + size + " bytes exceeds the limit of " + limit + " bytes");
  }

  /**
   * Replaces {@code reply} with this error of one command of a transaction or script, or throws it
   * if it is a {@linkplain #createLimitError limit error}.
   */
  public void failStep(ReplyWriter reply) {
    if (limitError) {
      reply.clear();
      throw this;
    }
    reply.setError(getMessage());
  }
}
