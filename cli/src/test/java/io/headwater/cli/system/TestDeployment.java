package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.local.DeploymentStatus.NodeStatus;
import io.headwater.local.DeploymentStatus.ProcessState;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import io.headwater.local.PortReservation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/**
 * A deployment of real processes for one test; register it with {@code @RegisterExtension}. It has
 * its own directory and ports, prints the node logs if the test fails, and always cleans up.
 */
public final class TestDeployment implements BeforeEachCallback, AfterEachCallback {
  public static final String SOURCE = "site-a";

  /** Bounds every wait; generous, because nine nodes may share two cores. */
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final int PRINTED_LOG_LINES = 60;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Map<String, SiteClient> clients = new HashMap<>();
  private Path directory;
  private LocalDeployment deployment;
  private Thread shutdownHook;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    directory = Files.createTempDirectory("headwater-test-");
    deployment = new LocalDeployment(directory.resolve("deployment"));
    shutdownHook = new Thread(this::deleteDeployment);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    try {
      if (context.getExecutionException().isPresent()) {
        printDiagnostics(context.getDisplayName());
      }
    } finally {
      deleteDeployment();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      while (!resources.isEmpty()) {
        resources.pop().close();
      }
      clients.clear();
    }
  }

  /** Returns a factory of waits that poll in the calling thread and end after {@link #TIMEOUT}. */
  public static ConditionFactory awaitCondition() {
    return Awaitility.await().pollInSameThread().pollDelay(Duration.ZERO).atMost(TIMEOUT);
  }

  /** Returns a directory for the test's own files. */
  public Path getScratchDirectory() {
    return directory;
  }

  public LocalDeployment getLocalDeployment() {
    return deployment;
  }

  /** Closes {@code resource} when the test ends. */
  public <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Returns the first of the free ports that a deployment of this size needs. */
  public int reservePorts(int siteCount, int nodeCount) throws IOException {
    return registerResource(PortReservation.reserveForDeployment(siteCount, nodeCount))
        .getBasePort();
  }

  /** Runs {@code local up} on free ports, with further {@code options}. */
  public void start(int siteCount, int nodeCount, String... options) throws IOException {
    runLocal(listStartArguments(siteCount, nodeCount, options).toArray(String[]::new));
  }

  /** Reserves ports, and returns the arguments that {@link #start} passes to {@code local}. */
  Stream<String> listStartArguments(int siteCount, int nodeCount, String... options)
      throws IOException {
    var arguments =
        Stream.of(
            "up",
            "--sites=" + siteCount,
            "--nodes=" + nodeCount,
            "--base-port=" + reservePorts(siteCount, nodeCount),
            "--set=node.memory=768MiB");
    return Stream.concat(arguments, Stream.of(options));
  }

  /** Runs a {@code local} command on this deployment and asserts that it succeeds. */
  public void runLocal(String... arguments) {
    tryLocal(arguments).assertSuccess();
  }

  /** Runs a {@code local} command on this deployment. */
  public CommandResult tryLocal(String... arguments) {
    List<String> command = new ArrayList<>(List.of("local"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", deployment.getDirectory().toString()));
    return CommandResult.runCommand(command);
  }

  /** Runs {@code local node ACTION} on all nodes of {@code site} at once. */
  public void runOnSite(String action, String site) throws IOException {
    var names = deployment.getNodes(site).stream().map(LocalNode::name);
    runLocal(Stream.concat(Stream.of("node", action), names).toArray(String[]::new));
  }

  /** Kills {@code node} and starts it again. */
  public void restartNode(LocalNode node) {
    runLocal("node", "kill", node.name());
    runLocal("node", "start", node.name());
  }

  /** Runs an operator command against a running node of {@code site}. */
  public CommandResult runAdmin(String site, String... arguments) throws IOException {
    NodeStatus node =
        deployment.getStatus().getSite(site).nodes().stream()
            .filter(entry -> entry.state() == ProcessState.RUNNING && !entry.isolated())
            .findFirst()
            .orElseThrow();
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(List.of("--admin", node.adminAddress()));
    return CommandResult.runCommand(command);
  }

  public void assertNodesRunning() throws IOException {
    assertThat(deployment.getStatus().sites())
        .flatMap(site -> site.nodes())
        .allMatch(node -> node.state() == ProcessState.RUNNING);
  }

  /** Returns the output of {@code status --json} at {@code site}. */
  public JsonNode getSiteStatus(String site) throws IOException {
    return runAdmin(site, "status", "--json").parseJson();
  }

  /** Returns the source's status entry for {@code sink}. */
  public JsonNode getSinkStatus(String sink) throws IOException {
    JsonNode sinks = getSiteStatus(SOURCE).required("sinks");
    return sinks
        .valueStream()
        .filter(entry -> entry.required("name").asText().equals(sink))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no entry for " + sink + " in " + sinks));
  }

  /** Waits until the source reports {@code state} for {@code sink}. */
  public void awaitSinkState(String sink, String state) {
    awaitCondition()
        .untilAsserted(
            () -> {
              JsonNode status = getSinkStatus(sink);
              assertThat(status.required("state").asText()).as("%s", status).isEqualTo(state);
            });
  }

  /** Waits until all source nodes show each node as the leader of {@code partitionsPerNode}. */
  public void awaitBalancedLeaders(int partitionsPerNode) throws IOException {
    String pattern = ".* connected( \\S+){" + partitionsPerNode + "}";
    for (LocalNode node : deployment.getNodes(SOURCE)) {
      try (Jedis client = new Jedis(HostAndPort.from(node.getClientAddress()))) {
        awaitCondition()
            .until(() -> client.clusterNodes().lines().allMatch(line -> line.matches(pattern)));
      }
    }
  }

  /** Returns the bytes that the link emulator has delivered from the source to {@code sink}. */
  public long getLinkBytesSentTo(String sink) throws IOException {
    return deployment.getStatus().getSite(SOURCE).linkBytesSentTo().get(sink);
  }

  /** Makes {@link #getClient} use the current nodes, after some were added or removed. */
  public void forgetClients() {
    clients.clear();
  }

  public SiteClient getClient(String site) throws IOException {
    if (!clients.containsKey(site)) {
      clients.put(site, registerResource(new SiteClient(deployment.getClientAddresses(site))));
    }
    return clients.get(site);
  }

  /**
   * Asserts that the source holds {@code expected}, and waits until each sink streams and holds the
   * same keys and values. Contents are read through the client protocol.
   */
  public void assertConvergence(ExpectedData expected) throws IOException {
    for (String site : deployment.getSiteNames()) {
      if (!site.equals(SOURCE)) {
        awaitSinkState(site, "streaming");
      }
    }
    Map<String, String> sourceData = getClient(SOURCE).readAllData();
    expected.assertMatches(sourceData);
    for (String site : deployment.getSiteNames()) {
      if (!site.equals(SOURCE)) {
        awaitCondition()
            .untilAsserted(
                () ->
                    assertThat(listDifferingKeys(sourceData, getClient(site).readAllData()))
                        .as("keys that differ at " + site)
                        .isEmpty());
      }
    }
  }

  private static List<String> listDifferingKeys(
      Map<String, String> first, Map<String, String> second) {
    return Stream.concat(first.keySet().stream(), second.keySet().stream())
        .distinct()
        .filter(key -> first.get(key) == null || !first.get(key).equals(second.get(key)))
        .limit(20)
        .toList();
  }

  private void printDiagnostics(String testName) throws IOException {
    var text = new StringBuilder("===== diagnostics of " + testName + "\n");
    try (Stream<Path> files = Files.find(directory, 3, (file, _) -> file.endsWith("output.log"))) {
      for (Path file : files.sorted().toList()) {
        List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        text.append("===== " + directory.relativize(file) + "\n");
        lines.stream()
            .skip(Math.max(0, lines.size() - PRINTED_LOG_LINES))
            .forEach(line -> text.append(line).append('\n'));
      }
    }
    System.err.println(text.append(tryLocal("status").output()));
  }

  private void deleteDeployment() {
    try {
      deployment.destroy();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    } catch (IOException e) {
      throw new AssertionError("cannot clean up " + directory, e);
    }
  }
}
