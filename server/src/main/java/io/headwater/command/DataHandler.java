package io.headwater.command;

/** A command that needs only its arguments and its keys. */
@FunctionalInterface
interface DataHandler extends Command.Handler {
  /** A command that only deletes keys, and so reads no record. */
  interface Deletion extends DataHandler {}

  /** Writes exactly one reply, or throws {@link CommandException}. */
  void runCommand(Call call);
}
