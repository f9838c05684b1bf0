package io.headwater.bench;

import io.headwater.local.LocalCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * Runs {@code local} commands on the deployment in {@code directory}, so that the nodes of every
 * build start as a user's do.
 *
 * @param program the {@code bin/headwater} of another build; null for this one
 */
record LocalLauncher(@Nullable Path program, Path directory) {
  void runCommand(String... words) throws IOException, InterruptedException {
    runCommand(List.of(words));
  }

  void runCommand(List<String> words) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(words);
    arguments.add("--dir=" + directory);
    if (program == null) {
      runInProcess(arguments);
      return;
    }
    arguments.addAll(0, List.of(program.toAbsolutePath().toString(), "local"));
    Process process =
        new ProcessBuilder(arguments).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    var errors = new FutureTask<>(process.getErrorStream()::readAllBytes);
    Thread.startVirtualThread(errors);
    try {
      if (process.waitFor() != 0) {
        throw new IOException(
            "'%s' exited with code %d: %s"
                .formatted(
                    String.join(" ", arguments),
                    process.exitValue(),
                    new String(errors.get(), StandardCharsets.UTF_8)));
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot read the error output of " + program, e);
    } finally {
      process.destroy();
    }
  }

  private static void runInProcess(List<String> arguments) throws IOException {
    var discard = new PrintWriter(Writer.nullWriter());
    CommandLine command = new CommandLine(new LocalCommand()).setOut(discard).setErr(discard);
    try {
      command.getExecutionStrategy().execute(command.parseArgs(arguments.toArray(String[]::new)));
    } catch (CommandLine.ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }
}
