package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.backup.ImportReport;
import io.headwater.cli.backup.RedisImporter;
import io.headwater.cli.backup.TransactionClient;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Credentials;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "import",
    description = "Copies the keys of a running Redis or Valkey to the source site.")
final class ImportCommand extends AdminCommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "HOST:PORT",
      description = "A standalone server, or any node of a cluster.")
  String redisAddress = "";

  @Option(names = "--from-user", paramLabel = "NAME", description = "The user at that server.")
  @Nullable String userName;

  @Option(
      names = "--from-password-file",
      paramLabel = "FILE",
      description = "A file that holds that user's password.")
  @Nullable Path passwordFile;

  @Option(names = "--from-tls", description = "Connect to that server with TLS.")
  boolean tls;

  @Option(
      names = "--from-ca",
      paramLabel = "FILE",
      description = "Use TLS, and trust these PEM certificates instead of the system's.")
  @Nullable Path certificateFile;

  @Option(
      names = "--client-credentials",
      paramLabel = "FILE",
      description =
          "The credentials file of a read-write user of a site with TLS. Default: writer.toml beside --credentials.")
  @Nullable Path clientCredentialsFile;

  @Option(
      names = "--overwrite",
      description = "Import into a site that has keys, and replace those of the same name.")
  boolean overwrite;

  /** The exit code is 1 if any key was left behind. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress redisSeed = parseRedisAddress();
    ClientOptions redisOptions = createRedisOptions();
    var report = new ImportReport(spec.commandLine().getErr());
    try (var target =
            new TransactionClient(
                findClientAddress(),
                ClientOptions.DEFAULT.withCredentials(loadClientCredentials()));
        var redis = new TransactionClient(redisSeed, redisOptions)) {
      new RedisImporter(redis, target, report).importKeys(overwrite);
    }
    printResult(report.toJson(), ImportCommand::formatReport);
    return report.isComplete() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** The admin user of {@code --credentials} is not valid on the client port. */
  private @Nullable Credentials loadClientCredentials() throws IOException {
    if (clientCredentialsFile != null) {
      return Credentials.loadCredentials(clientCredentialsFile);
    }
    if (credentialsFile == null || loadCredentials() == null) {
      return null;
    }
    Path writerFile = credentialsFile.resolveSibling("writer.toml");
    if (!Files.exists(writerFile)) {
      throw new ParameterException(
          spec.commandLine(),
          writerFile
              + " does not exist; pass the file of a read-write user as --client-credentials");
    }
    return Credentials.loadCredentials(writerFile);
  }

  private InetSocketAddress parseRedisAddress() {
    try {
      return ClusterClient.parseAddress(redisAddress);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--from: " + e.getMessage(), e);
    }
  }

  private ClientOptions createRedisOptions() throws IOException {
    if (userName != null && passwordFile == null) {
      throw new ParameterException(spec.commandLine(), "--from-user requires --from-password-file");
    }
    SslContext context = null;
    if (tls || certificateFile != null) {
      SslContextBuilder builder =
          SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
      context =
          (certificateFile == null ? builder : builder.trustManager(certificateFile.toFile()))
              .build();
    }
    String password =
        passwordFile == null
            ? null
            : Files.readString(passwordFile).replaceAll("^\uFEFF|\\R\\z", "");
    return ClientOptions.DEFAULT.withSecurity(userName, password, context);
  }

  private InetSocketAddress findClientAddress() throws IOException {
    JsonNode status = createClient().getStatus();
    if (!status.path("role").asText().equals("source")) {
      throw new IOException(
          "%s is a sink; run this command against the source, %s"
              .formatted(status.path("site").asText(), status.path("source").asText()));
    }
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("reachable").asBoolean())
        .map(node -> ClusterClient.parseAddress(node.path("client_address").asText()))
        .findFirst()
        .orElseThrow(() -> new IOException("no node of the target site is reachable"));
  }

  private static String formatReport(JsonNode report) {
    return String.format(
        Locale.ROOT,
        "Imported %,d keys (%,d bytes) in %.1f s. Skipped: %,d. Deleted or expired meanwhile: %,d. Without their commands: %,d. Warnings: %d.",
        report.path("imported_count").asLong(),
        report.path("bytes").asLong(),
        report.path("duration_seconds").asDouble(),
        report.path("skipped_count").asLong(),
        report.path("vanished_count").asLong(),
        report.path("without_commands_count").asLong(),
        report.path("warnings").size());
  }
}
