package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.system.ResourceLimits.CpuTimes;
import io.headwater.client.AdminClient;
import io.headwater.client.Reply;
import io.headwater.config.NodeConfig;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Exhausts each resource of the source in turn, under a saturating load whose reads are checked. A
 * phase ends on evidence that its resource has run out, not after some time. The seed fixes the
 * commands of each client, but not the timing of the processes.
 */
class ExhaustionTest {
  private static final long SEED = Long.getLong("headwater.seed", 44);
  private static final int PARTITION_COUNT = 256;

  /** Several times the memtables, so that most first reads need the disk. */
  private static final List<String> KEYS = createKeys("key", 32_768);

  private static final int VALUE_BYTES = 2000;
  private static final String LIST_KEY = "list";
  private static final String STALL_WARNING = "thread partition-* has been blocked";
  private static final String MEMORY_ERROR = "-TRYAGAIN The node";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private final SplittableRandom random = new SplittableRandom(SEED);
  private ResourceLimits limits;
  private SiteClient source;
  private ExpectedData data;
  private CheckedLoad load;

  /** Three nodes beside a sink would saturate two cores without any load. */
  @ParameterizedTest
  @CsvSource({"1, 3", "2, 1"})
  void recoversFromEachExhaustedResourceWithoutAWrongAnswer(int siteCount, int nodeCount)
      throws Throwable {
    limits =
        new ResourceLimits(
            deployment,
            siteCount,
            nodeCount,
            "--set=cluster.partition_count=" + PARTITION_COUNT,
            "--set=node.cores=2",
            "--set=storage.min_free_bytes=64MiB");
    source = deployment.getClient(SOURCE);
    data = new ExpectedData(source);
    data.writeKeys(KEYS, VALUE_BYTES);
    byte[] listReply = writeLargeList();

    runPhase("disk reads", this::exhaustDiskReads);
    runPhase("disk space", this::exhaustDiskSpace);
    runPhase("heap", () -> exhaustHeap(listReply));
    runPhase("CPU", this::exhaustCpu);

    waitUntil("the list is deleted", () -> source.sendCommand("DEL", LIST_KEY).join().isSuccess());
    deployment.assertConvergence(data);
  }

  private void runPhase(String resource, Executable exhaustion) throws Throwable {
    load =
        deployment.registerResource(
            new CheckedLoad(source, data, KEYS, VALUE_BYTES, random.nextLong()));
    try {
      exhaustion.execute();
    } finally {
      System.out.println(Instant.now() + " " + resource + ": " + load.describeOutcomes());
    }
    load.stop();
    waitUntilServing(resource);
  }

  private void exhaustDiskReads() {
    limits.setReadServiceTime(Duration.ofMillis(2));
    waitUntil("10,000 disk reads have queued", () -> limits.getQueuedReadCount() >= 10_000);
    limits.setReadServiceTime(Duration.ZERO);
  }

  private void exhaustDiskSpace() throws IOException {
    List<LocalNode> nodes = deployment.getLocalDeployment().getNodes(SOURCE);
    waitUntil(
        "a node has met ENOSPC, and 5,000 writes are refused or a write buffer is full",
        () -> {
          limits.fillDisks();
          boolean writeFailed = false;
          boolean partitionBlocked = false;
          for (LocalNode node : nodes) {
            String log = Files.readString(node.getLogFile());
            int failureIndex = log.indexOf("No space left on device");
            writeFailed |= failureIndex >= 0;
            partitionBlocked |= failureIndex >= 0 && log.indexOf(STALL_WARNING, failureIndex) >= 0;
          }
          // Bug 844: a command of a blocked partition holds the later replies of its connection.
          return partitionBlocked
              || (writeFailed && load.countErrors(ExpectedData.DISK_FULL_ERROR) >= 5000);
        });
    limits.freeDisks();
  }

  /** Clients request replies of three times the heap's limit at once, and read them late. */
  private void exhaustHeap(byte[] listReply) throws IOException {
    LocalNode node = deployment.getLocalDeployment().getNodes(SOURCE).getFirst();
    long heapBytes = NodeConfig.load(node.getConfigFile()).computeHeapLimitBytes();
    int clientCount = (int) (3 * heapBytes / listReply.length);
    // A round can end in redirections instead, because leaders still return after the full disk.
    List<String> errors = List.of();
    for (int round = 0; round < 10 && !errors.contains(MEMORY_ERROR); round++) {
      errors = readListSimultaneously(clientCount, listReply);
      deployment.assertNodesRunning();
    }
    assertThat(errors).contains(MEMORY_ERROR);
  }

  private void exhaustCpu() throws IOException {
    String allowedCpus = ResourceLimits.readAllowedCpus();
    limits.setCpus(allowedCpus.replaceFirst(".*\\D", ""));
    CpuTimes start = limits.readCpuTimes();
    waitUntil(
        "the nodes have run for 10 s, and waited three times as long for their one CPU",
        () -> {
          CpuTimes current = limits.readCpuTimes();
          Duration running = current.running().minus(start.running());
          Duration waiting = current.waiting().minus(start.waiting());
          return running.toSeconds() >= 10 && waiting.compareTo(running.multipliedBy(3)) >= 0;
        });
    limits.setCpus(allowedCpus);
  }

  /** Waits until every node is healthy, and all partitions accept writes. */
  private void waitUntilServing(String resource) throws IOException {
    for (LocalNode node : deployment.getLocalDeployment().getNodes()) {
      var admin = new AdminClient(node.getAdminAddress());
      waitUntil(node.name() + " is ready", admin::isReady);
    }
    awaitCondition()
        .untilAsserted(
            () -> {
              JsonNode status = deployment.getSiteStatus(SOURCE);
              assertThat(status.required("accepting_writes").asBoolean()).as("%s", status).isTrue();
              assertThat(status.findValues("disk_full"))
                  .isNotEmpty()
                  .noneMatch(JsonNode::asBoolean);
            });
    List<String> remainingKeys = new ArrayList<>(createKeys(resource, 16 * PARTITION_COUNT));
    waitUntil(
        "writes succeed again",
        () -> {
          var replies =
              SiteClient.sendPipelined(remainingKeys, key -> data.sendSet(key, 20)).iterator();
          remainingKeys.removeIf(_ -> replies.next().isSuccess());
          return remainingKeys.isEmpty();
        });
  }

  /** Fails as soon as a node has exited. */
  private void waitUntil(String description, Callable<Boolean> condition) {
    awaitCondition()
        .alias(description)
        .until(
            () -> {
              deployment.assertNodesRunning();
              return condition.call();
            });
  }

  /** Returns the encoded reply of {@code LRANGE} for the whole list. */
  private byte[] writeLargeList() {
    List<String> elements =
        Stream.generate(() -> "%016x".formatted(random.nextLong()).repeat(50))
            .limit(10_000)
            .toList();
    for (List<String> batch : elements.stream().gather(Gatherers.windowFixed(500)).toList()) {
      String[] command =
          Stream.concat(Stream.of("RPUSH", LIST_KEY), batch.stream()).toArray(String[]::new);
      assertThat(source.sendCommand(command).join()).matches(Reply::isSuccess);
    }
    var reply = new StringBuilder("*" + elements.size() + "\r\n");
    elements.forEach(element -> reply.append("$" + element.length() + "\r\n" + element + "\r\n"));
    return reply.toString().getBytes(ISO_8859_1);
  }

  /** Returns the start of each error. No client reads a whole reply before all have its start. */
  private List<String> readListSimultaneously(int clientCount, byte[] expectedReply)
      throws IOException {
    InetSocketAddress leader = source.findLeader(LIST_KEY);
    List<Socket> sockets = new ArrayList<>();
    List<InputStream> replies = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    try {
      for (int index = 0; index < clientCount; index++) {
        sockets.add(new Socket(leader.getAddress(), leader.getPort()));
        sockets.getLast().setSoTimeout((int) TestDeployment.TIMEOUT.toMillis());
      }
      for (Socket socket : sockets) {
        socket.getOutputStream().write(("LRANGE " + LIST_KEY + " 0 -1\r\n").getBytes(ISO_8859_1));
      }
      for (Socket socket : sockets) {
        InputStream input = socket.getInputStream();
        String start = new String(readUntilClosed(input, MEMORY_ERROR.length()), ISO_8859_1);
        if (start.startsWith("-")) {
          errors.add(start);
        } else {
          assertThat(new String(expectedReply, 0, start.length(), ISO_8859_1)).isEqualTo(start);
          replies.add(input);
        }
      }
      for (InputStream input : replies) {
        int offset = MEMORY_ERROR.length();
        byte[] rest = readUntilClosed(input, expectedReply.length - offset);
        assertThat(
                Arrays.mismatch(rest, 0, rest.length, expectedReply, offset, offset + rest.length))
            .as("the first wrong byte of LRANGE")
            .isEqualTo(-1);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    return errors;
  }

  /**
   * The node closes a connection after {@code clients.stall_timeout}, which truncates its reply.
   */
  private static byte[] readUntilClosed(InputStream input, int byteCount) throws IOException {
    try {
      return input.readNBytes(byteCount);
    } catch (SocketException _) {
      return new byte[0];
    }
  }
}
