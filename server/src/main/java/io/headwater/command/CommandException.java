package io.headwater.command;

/** A command's error reply. The message starts with the error code, such as {@code ERR}. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message, null, false, false);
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
    return new CommandException(
        "ERR " + subject + " of " + size + " bytes exceeds the limit of " + limit + " bytes");
  }
}
