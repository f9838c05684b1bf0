package io.headwater.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All commands by name. Immutable. */
public final class CommandTable {
  private static final int MAX_QUOTED_LENGTH = 128;
  private static final int BUCKET_COUNT = 1024;

  private final NavigableMap<String, Command> commandsByName = new TreeMap<>();

  /** An open-addressing index of top-level commands, so that a look-up allocates nothing. */
  private final @Nullable Command[] buckets = new Command[BUCKET_COUNT];

  /** Marks a command whose first argument names a subcommand. */
  private record Container(@Nullable Command defaultCommand) implements Command.Handler {}

  /** Creates a table of the data commands and {@code serverCommands}. */
  public CommandTable(List<Command> serverCommands) {
    List<Command> commands = new ArrayList<>(serverCommands);
    StringCommands.addCommands(new CommandGroup("string", commands));
    BitmapCommands.addCommands(new CommandGroup("bitmap", commands));
    DumpCommands.addCommands(new CommandGroup("keyspace", commands));
    KeyCommands.addCommands(new CommandGroup("keyspace", commands));
    HashCommands.addCommands(new CommandGroup("hash", commands));
    ListCommands.addCommands(new CommandGroup("list", commands));
    SetCommands.addCommands(new CommandGroup("set", commands));
    SortedSetCommands.addCommands(new CommandGroup("sortedset", commands));
    commands.forEach(command -> commandsByName.put(command.name(), command));
    for (Command command : commands) {
      int separator = command.name().indexOf('|');
      if (separator >= 0) {
        addContainer(command.name().substring(0, separator), command.category());
      }
    }
    for (Command command : getCommands()) {
      int bucket = computeBucket(command.name().getBytes(ISO_8859_1));
      while (buckets[bucket] != null) {
        bucket = (bucket + 1) % BUCKET_COUNT;
      }
      buckets[bucket] = command;
    }
  }

  /** Returns the top-level commands, ordered by name. */
  public List<Command> getCommands() {
    return commandsByName.values().stream().filter(row -> !row.name().contains("|")).toList();
  }

  public List<Command> getSubcommands(Command container) {
    String prefix = container.name() + "|";
    return List.copyOf(commandsByName.subMap(prefix, prefix + Character.MAX_VALUE).values());
  }

  /** Returns the command or subcommand with the lower-case {@code name}, or null. */
  public @Nullable Command findCommand(String name) {
    return commandsByName.get(name);
  }

  /**
   * Returns the command or subcommand that {@code arguments} call.
   *
   * @throws CommandException if there is none, or the argument count does not match its arity
   */
  public Command resolveCommand(Arguments arguments) {
    int bucket = computeBucket(arguments.getBytes(0));
    Command command = buckets[bucket];
    while (command != null && !arguments.isKeyword(0, command.name())) {
      bucket = (bucket + 1) % BUCKET_COUNT;
      command = buckets[bucket];
    }
    if (command == null) {
      throw createUnknownCommandError(arguments);
    }
    if (command.handler() instanceof Container(Command defaultCommand)) {
      if (arguments.getCount() > 1) {
        command = resolveSubcommand(command, arguments);
      } else if (defaultCommand != null) {
        command = defaultCommand;
      }
    }
    if (!command.acceptsArgumentCount(arguments.getCount())) {
      throw CommandException.createArityError(command.name());
    }
    return command;
  }

  private Command resolveSubcommand(Command container, Arguments arguments) {
    Command subcommand = findCommand(container.name() + "|" + arguments.getKeyword(1));
    if (subcommand == null) {
      throw new CommandException(
          "ERR unknown subcommand '%s'. Try COMMAND INFO %s."
              .formatted(arguments.getExcerpt(1), container.name()));
    }
    return subcommand;
  }

  private void addContainer(String name, String category) {
    Command existing = commandsByName.get(name);
    if (existing == null || !(existing.handler() instanceof Container)) {
      commandsByName.put(
          name,
          new Command(
              name,
              existing == null ? -2 : -1,
              Command.Access.NONE,
              Command.KeyPositions.NONE,
              category,
              new Container(existing)));
    }
  }

  private static int computeBucket(byte[] name) {
    int hash = 0;
    for (int index = 0; index < Math.min(name.length, MAX_QUOTED_LENGTH); index++) {
      hash = 31 * hash + (name[index] | 0x20);
    }
    return hash & (BUCKET_COUNT - 1);
  }

  private static CommandException createUnknownCommandError(Arguments arguments) {
    StringBuilder quoted = new StringBuilder();
    for (int index = 1;
        index < arguments.getCount() && quoted.length() < MAX_QUOTED_LENGTH;
        index++) {
      String excerpt = arguments.getExcerpt(index);
      int length = Math.min(excerpt.length(), MAX_QUOTED_LENGTH - quoted.length());
      quoted.append('\'').append(excerpt, 0, length).append("' ");
    }
    return new CommandException(
        "ERR unknown command '%s', with args beginning with: %s"
            .formatted(arguments.getExcerpt(0), quoted));
  }
}
