package io.headwater.command;

/** A command that needs only its arguments and its keys. */
@FunctionalInterface
interface DataHandler extends Command.Handler {
  /** Writes exactly one reply, or throws {@link CommandException}. */
  void runCommand(Call call);
}
