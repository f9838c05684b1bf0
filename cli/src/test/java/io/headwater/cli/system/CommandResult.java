package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.headwater.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** The exit code and the output of one {@code headwater} command. */
public record CommandResult(List<String> arguments, int exitCode, String output, String errors) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Runs a command in this JVM, which saves a JVM start. Nodes are still separate processes. */
  public static CommandResult runCommand(List<String> arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments.toArray(String[]::new));
    return new CommandResult(arguments, exitCode, output.toString(), errors.toString());
  }

  public void assertSuccess() {
    assertThat(exitCode).as(toString()).isZero();
  }

  /** Asserts the exit code, and that the last line of standard error names all {@code causes}. */
  public void assertError(int expectedExitCode, String... causes) {
    assertThat(exitCode).as(toString()).isEqualTo(expectedExitCode);
    assertThat(errors).doesNotContain("\tat ");
    assertThat(errors.lines().toList().getLast()).startsWith("error: ").contains(causes);
  }

  /** Asserts success and returns the one JSON object on standard output. */
  public JsonNode parseJson() {
    assertSuccess();
    return parseOutput();
  }

  /** Returns the one JSON object on standard output, whatever the exit code. */
  public JsonNode parseOutput() {
    try {
      return MAPPER.readTree(output);
    } catch (IOException e) {
      throw new UncheckedIOException(toString(), e);
    }
  }
}
