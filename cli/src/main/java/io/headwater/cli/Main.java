package io.headwater.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.headwater.bench.BenchCommand;
import io.headwater.bench.DemoCommand;
import io.headwater.checker.CheckCommand;
import io.headwater.cli.init.InitCommand;
import io.headwater.local.LinkEmulatorCommand;
import io.headwater.local.LocalCommand;
import io.headwater.runtime.ProcessLocale;
import io.headwater.runtime.Release;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/**
 * The entry point. The exit code is 0 for success, 1 for a failed operation or check, and 2 for a
 * usage error.
 *
 * <p>A subcommand reports a usage error by throwing {@link ParameterException} and a failure by
 * throwing any other exception; both are printed as one line, and with {@code --json} a failure is
 * also printed as a JSON object. It writes to {@code spec.commandLine().getOut()} and {@code
 * getErr()}, so that tests can capture its output.
 */
@Command(
    name = "headwater",
    description = "A key-value store that streams every change from a source site to sink sites.",
    version = "Headwater " + Release.VERSION,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class Main {
  /** The environment variable that adds a stack trace to error messages. */
  private static final String DEBUG_VARIABLE = "HEADWATER_DEBUG";

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          BenchCommand.class,
          LinkEmulatorCommand.class,
          CheckCommand.class,
          InitCommand.class,
          ServerCommand.class,
          CreateCommand.class,
          StatusCommand.class,
          HotKeysCommand.class,
          FullsyncCommand.class,
          VerifyCommand.class,
          TreeCommand.class,
          PromoteCommand.class,
          SwitchoverCommand.class,
          SinkCommand.class,
          NodeCommand.class,
          UpgradeCommand.class,
          LostWritesCommand.class,
          KeyCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ImportCommand.class,
          HelpCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    ProcessLocale.setRootLocale();
    // Reading the options of all subcommands would delay each short command.
    List<Class<?>> selected =
        SUBCOMMANDS.stream()
            .filter(type -> arguments.length > 0 && getName(type).equals(arguments[0]))
            .filter(type -> type != HelpCommand.class)
            .toList();
    CommandLine commandLine = createCommandLine(selected.isEmpty() ? SUBCOMMANDS : selected);
    int exitCode = commandLine.execute(arguments);
    // A PrintStream swallows write errors, and the output may be the only copy of lost writes.
    if (exitCode == ExitCode.OK && System.out.checkError()) {
      printError(
          commandLine,
          "cannot write to standard output; the command ran, but its output is incomplete");
      exitCode = ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  /** Returns the command tree with its error handlers. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    var commandLine = new CommandLine(new Main());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::executeCommand)
        .setParameterExceptionHandler(Main::handleUsageError)
        .setExecutionExceptionHandler(Main::handleFailure);
  }

  /**
   * Java replaces the bytes that it cannot decode, so such an argument would name something else.
   */
  private static int executeCommand(ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new ParameterException(
            parsed.asCommandLineList().getLast(),
            "the argument '%s' is not UTF-8 text, or the locale C.UTF-8 is not installed; for such a key, use `key --base64`"
                .formatted(argument));
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  private static String getName(Class<?> subcommand) {
    return Objects.requireNonNull(subcommand.getAnnotation(Command.class)).name();
  }

  private static int handleUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    if (arguments.length == 0) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      printError(command, describeError(error) + " (see '" + name + " --help')");
    }
    return ExitCode.USAGE;
  }

  private static int handleFailure(Exception error, CommandLine command, ParseResult parseResult) {
    printError(command, describeError(error));
    ParseResult options = command.getParseResult();
    if (options != null && options.hasMatchedOption("--json")) {
      command
          .getOut()
          .println(JsonNodeFactory.instance.objectNode().put("error", describeError(error)));
      command.getOut().flush();
    }
    if (System.getenv(DEBUG_VARIABLE) != null) {
      error.printStackTrace(command.getErr());
      command.getErr().flush();
    }
    return ExitCode.SOFTWARE;
  }

  private static void printError(CommandLine command, String message) {
    command.getErr().println("error: " + message.strip().replaceAll("\\s*\\R\\s*", " "));
    command.getErr().flush();
  }

  private static String describeError(Throwable error) {
    Throwable cause = error.getCause();
    String message = error.getMessage();
    boolean wrapper =
        error instanceof CompletionException
            || error instanceof ExecutionException
            || error instanceof UncheckedIOException;
    if (wrapper && cause != null && cause.toString().equals(message)) {
      return describeError(cause);
    }
    // The message of a FileSystemException can be a bare path; its class name gives the cause.
    if (message == null || error instanceof FileSystemException) {
      return error.getClass().getSimpleName() + (message == null ? "" : ": " + message);
    }
    return message;
  }
}
