package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.client.AdminClient;
import io.headwater.client.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What the commands that call the admin API share. */
abstract class AdminCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7001",
      description = "The admin address of any node of the site.")
  String adminAddress;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:HEADWATER_CREDENTIALS}",
      description =
          "A credentials file from 'init', for a site with TLS; or set HEADWATER_CREDENTIALS.")
  @Nullable Path credentialsFile;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean json;

  private final Map<String, AdminClient> clientsByAddress = new HashMap<>();

  final AdminClient createClient() throws IOException {
    try {
      return new AdminClient(adminAddress, loadCredentials());
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  final @Nullable Credentials loadCredentials() throws IOException {
    return credentialsFile == null || credentialsFile.toString().isEmpty()
        ? null
        : Credentials.loadCredentials(credentialsFile);
  }

  static ObjectNode createOptions() {
    return JsonNodeFactory.instance.objectNode();
  }

  /** Runs the operation at {@code path}. An option that the node rejects is a usage error. */
  final JsonNode runOperation(String path, ObjectNode options) throws IOException {
    AdminClient client = clientsByAddress.get(adminAddress);
    if (client == null) {
      client = createClient();
      clientsByAddress.put(adminAddress, client);
    }
    try {
      return client.postJson(path, options);
    } catch (AdminClient.RejectedException e) {
      if (e.getStatusCode() == HttpURLConnection.HTTP_BAD_REQUEST) {
        throw new ParameterException(spec.commandLine(), e.getMessage(), e);
      }
      throw e;
    }
  }

  /** Prints {@code result} as JSON or through {@code formatter}, and returns the exit code 0. */
  final int printResult(JsonNode result, Function<JsonNode, String> formatter) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(json ? result.toString() : formatter.apply(result).stripTrailing());
    output.flush();
    return ExitCode.OK;
  }
}
