package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints its result as text or as JSON. */
abstract class ReportingCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean json;

  /** Prints {@code result} as JSON or through {@code formatter}, and returns the exit code 0. */
  final int printResult(JsonNode result, Function<JsonNode, String> formatter) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(json ? result.toString() : formatter.apply(result).stripTrailing());
    output.flush();
    return ExitCode.OK;
  }
}
