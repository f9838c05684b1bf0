package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.client.AdminClient;
import io.headwater.client.Credentials;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** What the commands that call the admin API share. */
abstract class AdminCommand extends ReportingCommand {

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
}
