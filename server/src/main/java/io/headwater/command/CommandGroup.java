package io.headwater.command;

import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import java.util.List;

/** Adds the commands of one ACL {@code category} to {@code commands}. */
record CommandGroup(String category, List<Command> commands) {
  void addRead(String name, int arity, DataHandler handler) {
    addRead(name, arity, KeyPositions.FIRST, handler);
  }

  void addRead(String name, int arity, KeyPositions keys, DataHandler handler) {
    commands.add(new Command(name, arity, Access.READ, keys, category, handler));
  }

  void addWrite(String name, int arity, DataHandler handler) {
    addWrite(name, arity, KeyPositions.FIRST, handler);
  }

  void addWrite(String name, int arity, KeyPositions keys, DataHandler handler) {
    commands.add(new Command(name, arity, Access.WRITE, keys, category, handler));
  }

  /** Adds a blocking command whose last argument is its timeout. */
  void addBlocking(String name, int arity, KeyPositions keys, DataHandler attempt) {
    boolean hasDestination = keys.equals(KeyPositions.FIRST_TWO);
    addWrite(
        name,
        arity,
        keys,
        new BlockingHandler(BlockingHandler.LAST_ARGUMENT, hasDestination, attempt));
  }
}
