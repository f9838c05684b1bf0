package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Starts Valkey servers and imports from them. */
abstract class ImportTestBase {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  static long readPeakMemoryBytes(SiteClient valkey) {
    String info = valkey.sendToNode(valkey.getNodes().getFirst(), "INFO").join().getText();
    return Long.parseLong(info.replaceFirst("(?s).*used_memory_peak:(\\d+).*", "$1"));
  }

  CommandResult runImport(String address, String... options) throws IOException {
    return deployment.runAdmin(
        SOURCE,
        Stream.concat(Stream.of("import", "--json", "--from", address), Stream.of(options))
            .toArray(String[]::new));
  }

  /** Asserts that {@code command} succeeds, and returns its reply as text. */
  static String runCommand(SiteClient client, String... command) {
    Reply reply = client.sendCommand(command).join();
    assertThat(reply.error()).as(command[0]).isEmpty();
    return formatValue(reply.value());
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case byte[] bytes -> SiteClient.decodeValue(bytes);
      case List<?> elements ->
          elements.stream().map(ImportTestBase::formatValue).toList().toString();
      case null, default -> String.valueOf(value);
    };
  }

  /** Starts a server on a free port, with its cluster bus on the next, and returns its address. */
  String startValkey(String... options) throws IOException {
    var program = ExternalProgram.findProgram("valkey-server", deployment.getScratchDirectory());
    int port = deployment.reservePorts(1, 1);
    Path directory = Files.createTempDirectory(deployment.getScratchDirectory(), "valkey-");
    List<String> command =
        new ArrayList<>(
            List.of(
                program.executable().toString(),
                "--bind",
                "127.0.0.1",
                "--save",
                "",
                "--port",
                Integer.toString(port),
                "--cluster-port",
                Integer.toString(port + 1)));
    command.addAll(List.of(options));
    Path logFile = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    deployment.registerResource(process::destroyForcibly);
    awaitCondition().until(() -> Files.readString(logFile).contains("Ready to accept connections"));
    return "127.0.0.1:" + port;
  }
}
