package io.headwater.script;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;

/** Runs the commands that a script calls. */
@FunctionalInterface
public interface CommandRunner {
  /** Writes one reply, which may be an error. A {@link CommandException} aborts the script. */
  void runCommand(Arguments arguments, ReplyWriter reply);
}
