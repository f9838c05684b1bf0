package io.headwater.frontend.scripting;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.command.Arguments;
import io.headwater.command.Command.Access;
import io.headwater.command.Command.KeyPositions;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.script.Script;
import io.headwater.script.ScriptCall;
import io.headwater.script.ScriptEngine;
import java.util.List;
import java.util.function.Function;

/** {@code EVAL}, {@code EVALSHA}, their read-only forms and {@code SCRIPT}. */
public final class ScriptCommands {
  private static final int KEY_COUNT_INDEX = 2;
  private static final KeyPositions KEY_POSITIONS = new KeyPositions(0, 0, 0, KEY_COUNT_INDEX);

  /** Compiles the script of a {@code SCRIPT LOAD}. */
  private record LoadTask(ScriptEngine engine, Script script) implements Task {
    @Override
    public List<Key> getKeys() {
      return List.of();
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public Arguments getArguments() {
      return new Arguments(
          new byte[][] {
            "script".getBytes(ISO_8859_1), "load".getBytes(ISO_8859_1), script.getSource()
          });
    }

    @Override
    public boolean containsScript() {
      return true;
    }

    @Override
    public void runTask(Keyspace keyspace, ReplyWriter reply) {
      engine.compileScript(script, keyspace.isTimeSliced());
      reply.writeBulk(script.getDigest());
    }
  }

  private ScriptCommands() {}

  public static void addCommands(ServerCommands table, ScriptContext context) {
    addEvalCommands(table, context, "eval", arguments -> addScript(context, arguments, 1));
    addEvalCommands(table, context, "evalsha", arguments -> getCachedScript(context, arguments));
    table.addTaskCommand(
        "script|load",
        3,
        Access.NONE,
        KeyPositions.NONE,
        arguments -> new LoadTask(context.engine(), addScript(context, arguments, 2)));
    table.addQuery(
        "script|exists", -3, (_, arguments, reply) -> checkScripts(context, arguments, reply));
    table.addSessionCommand(
        "script|flush", -2, (_, arguments, reply) -> flushScripts(context, arguments, reply));
    table.addQuery(
        "script|kill",
        2,
        (_, _, _) -> {
          throw new CommandException("NOTBUSY Scripts are aborted at their time limit.");
        });
  }

  private static void addEvalCommands(
      ServerCommands table,
      ScriptContext context,
      String name,
      Function<Arguments, Script> resolver) {
    for (Access access : List.of(Access.WRITE, Access.READ)) {
      table.addTaskCommand(
          access == Access.WRITE ? name : name + "_ro",
          -3,
          access,
          KEY_POSITIONS,
          arguments -> createCall(context, arguments, access, resolver));
    }
  }

  static ScriptTask createCall(
      ScriptContext context,
      Arguments arguments,
      Access access,
      Function<Arguments, Script> resolver) {
    List<byte[]> values = arguments.getRemaining(KEY_COUNT_INDEX + 1);
    int keyCount = parseKeyCount(arguments, values.size());
    Script script = resolver.apply(arguments);
    return new ScriptTask(
        context,
        new ScriptCall(
            script, values.subList(0, keyCount), values.subList(keyCount, values.size())),
        KEY_POSITIONS.extractKeys(arguments),
        access == Access.WRITE && !script.isReadOnly());
  }

  private static int parseKeyCount(Arguments arguments, int maxKeyCount) {
    long keyCount = arguments.parseLong(KEY_COUNT_INDEX);
    if (keyCount < 0 || keyCount > maxKeyCount) {
      throw new CommandException(
          "ERR Number of keys can't be "
              + (keyCount < 0 ? "negative" : "greater than number of args"));
    }
    return (int) keyCount;
  }

  static Script addScript(ScriptContext context, Arguments arguments, int sourceIndex) {
    return context.cache().addScript(new Script(arguments.getBytes(sourceIndex)));
  }

  private static Script getCachedScript(ScriptContext context, Arguments arguments) {
    Script script = context.cache().findScript(arguments.getKeyword(1));
    if (script == null) {
      throw new CommandException("NOSCRIPT No matching script.");
    }
    return script;
  }

  private static void checkScripts(ScriptContext context, Arguments arguments, ReplyWriter reply) {
    reply.writeArrayHeader(arguments.getCount() - 2L);
    for (int index = 2; index < arguments.getCount(); index++) {
      reply.writeFlag(context.cache().findScript(arguments.getKeyword(index)) != null);
    }
  }

  private static void flushScripts(ScriptContext context, Arguments arguments, ReplyWriter reply) {
    int optionCount = arguments.getCount() - 2;
    if (optionCount > 1
        || (optionCount == 1 && !List.of("sync", "async").contains(arguments.getKeyword(2)))) {
      throw new CommandException("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
    }
    context.cache().removeAllScripts();
    reply.writeOk();
  }
}
