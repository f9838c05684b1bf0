package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.headwater.client.AdminClient;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code check --site} and {@code bench --site} against two one-node sites with TLS. */
class RunningSitesTest {
  private static final String SOURCE_NODE = "site-a-1";
  private static final String SINK_NODE = "site-b-1";

  @TempDir Path directory;

  @Test
  void promotesTheSinkAndFailsBackWithTheLostWriteOfAnotherClient() throws Exception {
    try (var deployment = new GeneratedDeployment(directory.resolve("deployment"), 1, 1);
        var nodes = new ReleaseNodes(directory, deployment);
        var otherClient = createSourceClient(deployment)) {
      nodes.startNode(SOURCE_NODE);
      nodes.startNode(SINK_NODE);
      nodes.createSite(SOURCE_NODE);
      AdminClient source = nodes.createAdminClient(SOURCE_NODE, "monitor");
      AdminClient sink = nodes.createAdminClient(SINK_NODE, "monitor");
      var check =
          CompletableFuture.supplyAsync(
              () -> CommandResult.runCommand(createCheckArguments(deployment)),
              Thread.ofPlatform().daemon()::start);

      awaitCondition()
          .ignoreExceptions()
          .until(() -> sink.getStatus().path("key_count").asInt() > 10);
      nodes.stopNode(SINK_NODE);
      assertThat(otherClient.sendToLeader("SET", "unreplicated", "value").join().getText())
          .isEqualTo("OK");
      nodes.stopNode(SOURCE_NODE);
      nodes.startNode(SINK_NODE);
      awaitCondition()
          .ignoreExceptions()
          .until(() -> sink.getStatus().path("accepting_writes").asBoolean());
      nodes.startNode(SOURCE_NODE);
      JsonNode report = check.join().parseJson();

      assertThat(report.required("faults").required("failover").asInt()).isOne();
      assertThat(report.required("takeovers").required(0).required("site").asText())
          .isEqualTo("site-b");
      assertThat(source.getStatus().required("accepting_writes").asBoolean()).isTrue();
      assertThat(otherClient.sendToLeader("GET", "unreplicated").join().getText())
          .isEqualTo("value");
    }
  }

  @Test
  void generatorProcessesStartTogetherWithoutAStartTime() throws Exception {
    try (var deployment = new GeneratedDeployment(directory.resolve("deployment"), 1, 1);
        var nodes = new ReleaseNodes(directory, deployment)) {
      nodes.startNode(SOURCE_NODE);
      nodes.startNode(SINK_NODE);
      nodes.createSite(SOURCE_NODE);
      nodes.awaitReady(SOURCE_NODE);
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        var first = executor.submit(() -> runGenerator(deployment, nodes, 0));
        var second = executor.submit(() -> runGenerator(deployment, nodes, 1));

        assertThat(first.get().required("start_epoch_millis"))
            .isEqualTo(second.get().required("start_epoch_millis"));
        // The keys of the barriers are deleted before the sites' keys are counted.
        assertThat(first.get().requiredAt("/comparison/site_key_counts/site-b").asLong())
            .isEqualTo(
                first.get().requiredAt("/comparison/expected_key_count").asLong()
                    + second.get().requiredAt("/comparison/expected_key_count").asLong());
      }
    }
  }

  /** Returns the recording. Latency limits may fail, so the exit code is not checked. */
  private JsonNode runGenerator(
      GeneratedDeployment deployment, ReleaseNodes nodes, int processIndex) throws Exception {
    Path outputDirectory = directory.resolve("generator-" + processIndex);
    CommandResult result =
        nodes.runCommand(
            "bench",
            "--mode=steady",
            "--steady=1s",
            "--warm-up=1s",
            "--keys=2000",
            "--write-rate=100",
            "--processes=2",
            "--process-index=" + processIndex,
            "--output-directory=" + outputDirectory,
            "--site=site-a=" + deployment.getAddresses(SOURCE_NODE).client(),
            "--site=site-b=" + deployment.getAddresses(SINK_NODE).client(),
            "--admin=" + deployment.getAddresses(SOURCE_NODE).admin(),
            "--credentials=" + deployment.getCredentialsFile("writer"),
            "--admin-credentials=" + deployment.getCredentialsFile("admin"));
    Path recordingFile = outputDirectory.resolve("recording.json");
    assertThat(recordingFile).as(result.errors()).exists();
    return new ObjectMapper().readTree(recordingFile.toFile());
  }

  private static ClusterClient createSourceClient(GeneratedDeployment deployment)
      throws IOException {
    return new ClusterClient(
        List.of(
            ClusterClient.parseAddress(deployment.getAddresses(SOURCE_NODE).client().toString())),
        ClientOptions.DEFAULT
            .withCredentials(deployment.loadCredentials("writer"))
            .withTimeouts(TestDeployment.TIMEOUT, TestDeployment.TIMEOUT));
  }

  private List<String> createCheckArguments(GeneratedDeployment deployment) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "check",
                "--json",
                "--failover",
                "--rate=100",
                "--duration=30s",
                "--dir=" + directory.resolve("check"),
                "--credentials=" + deployment.getCredentialsFile("writer"),
                "--admin-credentials=" + deployment.getCredentialsFile("admin")));
    for (String site : List.of("site-a", "site-b")) {
      var addresses = deployment.getAddresses(site + "-1");
      arguments.add("--site=" + site + "=" + addresses.client());
      arguments.add("--admin=" + site + "=" + addresses.admin());
    }
    return arguments;
  }
}
