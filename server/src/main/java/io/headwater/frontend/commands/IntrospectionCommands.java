package io.headwater.frontend.commands;

import io.headwater.command.Arguments;
import io.headwater.command.Command;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.CommandTable;
import io.headwater.command.ReplyWriter;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.record.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** {@code COMMAND}, from which clients learn the key positions that they route by. */
public final class IntrospectionCommands {
  private IntrospectionCommands() {}

  /** {@code commands} returns the complete table, which includes these commands. */
  public static void addCommands(ServerCommands table, Supplier<CommandTable> commands) {
    ServerCommands.QueryHandler describer =
        (_, arguments, reply) -> describeCommands(commands.get(), arguments, reply);
    table.addQuery("command", 1, describer);
    table.addQuery("command|info", -2, describer);
    table.addQuery(
        "command|getkeys", -3, (_, arguments, reply) -> getKeys(commands.get(), arguments, reply));
    table.addQuery(
        "command|count",
        2,
        (_, _, reply) -> reply.writeInteger(commands.get().getCommands().size()));
    table.addQuery(
        "command|list",
        -2,
        (_, arguments, reply) -> {
          if (arguments.getCount() > 2) {
            throw new CommandException(
                "ERR COMMAND LIST does not support the option '" + arguments.getExcerpt(2) + "'");
          }
          writeNames(commands.get().getCommands(), reply);
        });
  }

  private static void writeNames(List<Command> commands, ReplyWriter reply) {
    reply.writeArrayHeader(commands.size());
    commands.forEach(command -> reply.writeBulk(command.name()));
  }

  private static void describeCommands(CommandTable table, Arguments arguments, ReplyWriter reply) {

    if (arguments.getCount() <= 2) {
      writeCommands(table, table.getCommands(), reply);
      return;
    }
    reply.writeArrayHeader(arguments.getCount() - 2L);
    for (int index = 2; index < arguments.getCount(); index++) {
      Command command = table.findCommand(arguments.getKeyword(index));
      if (command == null) {
        reply.writeNull();
      } else {
        writeCommand(table, command, reply);
      }
    }
  }

  private static void writeCommands(CommandTable table, List<Command> commands, ReplyWriter reply) {
    reply.writeArrayHeader(commands.size());
    commands.forEach(command -> writeCommand(table, command, reply));
  }

  /** Writes the ten fields of Redis 7: name, arity, flags, key positions, and four lists. */
  private static void writeCommand(CommandTable table, Command command, ReplyWriter reply) {
    KeyPositions keys = command.keys();
    List<String> flags = CommandFlags.listFlags(command);
    List<String> categories = new ArrayList<>(List.of("@" + command.category()));
    if (flags.contains("write")) {
      categories.add("@write");
    } else if (flags.contains("readonly")) {
      categories.add("@read");
    }
    reply.writeArrayHeader(10);
    reply.writeBulk(command.name());
    reply.writeInteger(command.arity());
    writeStatuses(flags, reply);
    reply.writeInteger(keys.first());
    reply.writeInteger(keys.last());
    reply.writeInteger(keys.step());
    writeStatuses(categories, reply);
    reply.writeSetHeader(0); // Tips.
    reply.writeSetHeader(0); // Key specifications.
    writeCommands(table, table.getSubcommands(command), reply);
  }

  private static void writeStatuses(List<String> statuses, ReplyWriter reply) {
    reply.writeSetHeader(statuses.size());
    statuses.forEach(reply::writeStatus);
  }

  private static void getKeys(CommandTable table, Arguments arguments, ReplyWriter reply) {
    Arguments call = new Arguments(arguments.getRemaining(2).toArray(byte[][]::new));
    Command command = table.findCommand(call.getKeyword(0));
    if (command == null) {
      throw new CommandException("ERR Invalid command specified");
    } else if (command.keys().equals(KeyPositions.NONE)) {
      throw new CommandException("ERR The command has no key arguments");
    } else if (!command.acceptsArgumentCount(call.getCount())) {
      throw new CommandException("ERR Invalid number of arguments specified for command");
    }
    List<Key> keys = command.keys().extractKeys(call);
    reply.writeArrayHeader(keys.size());
    keys.forEach(key -> reply.writeBulk(key.getBytes()));
  }
}
