package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.ClusterClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports values that take several reads, while the origin or the target changes between two. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ChunkedImportTest extends ImportTestBase {
  private static final Pattern CHUNK_REQUEST = Pattern.compile("\r\n(LRANGE|SSCAN)\r\n");

  /** Some chunks have been written by then, and most remain. */
  private static final int INTERRUPTED_CHUNK_NUMBER = 8;

  private static final int MEMBER_COUNT = 40_000;

  @ParameterizedTest
  @ValueSource(strings = {"+@all", "-@scripting"})
  void listOfShortAndThenLongElementsKeepsTheOriginWithinItsMemory(String rule) throws IOException {
    String address = startValkey("--maxmemory", "340mb", "--maxmemory-policy", "allkeys-lru");
    deployment.start(1, 1);
    SiteClient valkey = connectToValkey(address);
    runCommand(valkey, "EVAL", "for i = 1, 4100 do redis.call('RPUSH', 'list', i) end", "0");
    for (int index = 0; index < 900; index++) {
      runCommand(valkey, "RPUSH", "list", "x".repeat(200_000) + index);
    }
    runCommand(valkey, "ACL", "SETUSER", "default", rule);

    CommandResult result = runImport(address);

    assertThat(readPeakMemoryBytes(valkey)).isLessThan(340 << 20);
    if (rule.equals("+@all")) {
      result.assertSuccess();
      assertThat(runCommand(deployment.getClient(SOURCE), "LLEN", "list")).isEqualTo("5000");
    } else {
      assertThat(result.errors()).contains("skipped list: low memory", "EVAL");
    }
  }

  @Test
  void eachBatchIsLimitedByTheCurrentFreeMemory() throws Exception {
    String address = startValkey("--maxmemory", "40mb", "--maxmemory-policy", "allkeys-lru");
    deployment.start(1, 1);
    SiteClient valkey = connectToValkey(address);
    // Each value is a batch of its own.
    runCommand(valkey, "SETRANGE", "a", Integer.toString(5 << 20), "x");
    runCommand(valkey, "SETRANGE", "b", Integer.toString(5 << 20), "x");
    FutureTask<?> interruption =
        new FutureTask<>(() -> runCommand(valkey, "CONFIG", "SET", "maxmemory", "20mb"));

    CommandResult result =
        runImport(startProxy(address, Pattern.compile("\r\nGET\r\n"), 1, interruption));

    interruption.get(0, TimeUnit.SECONDS);
    assertThat(result.errors()).contains("low memory");
  }

  @Test
  void originWithoutScriptsOrEvictionIsCopied() throws IOException {
    String address = startValkey();
    deployment.start(1, 1);
    SiteClient valkey = connectToValkey(address);
    addMembers(valkey, "RPUSH", "list");
    addMembers(valkey, "SADD", "set");
    runCommand(valkey, "ACL", "SETUSER", "default", "-@scripting");

    runImport(address).assertSuccess();

    assertEqualReplies(valkey, "LRANGE", "list", "0", "-1");
    assertEqualReplies(valkey, "SCARD", "set");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RPUSH", "SADD"})
  void collectionThatChangesButKeepsItsLengthIsSkipped(String addCommand) throws Exception {
    String address = startValkey();
    deployment.start(1, 1);
    SiteClient valkey = connectToValkey(address);
    addMembers(valkey, addCommand, "key");

    CommandResult result =
        runInterruptedImport(
            address,
            () -> {
              runCommand(valkey, addCommand.equals("SADD") ? "SPOP" : "LPOP", "key");
              return runCommand(valkey, addCommand, "key", "new");
            });

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("skipped key: it changed its value");
    assertThat(listTargetKeys()).isEmpty();
  }

  /** The removal leaves the target as a failover does that has lost the last chunks. */
  @ParameterizedTest
  @ValueSource(strings = {"RPUSH", "SADD"})
  void collectionWhoseChunksTheTargetLosesIsCopiedAgain(String addCommand) throws Exception {
    String address = startValkey();
    deployment.start(1, 1);
    SiteClient valkey = connectToValkey(address);
    addMembers(valkey, addCommand, "key");
    boolean isSet = addCommand.equals("SADD");

    runInterruptedImport(
            address,
            () ->
                runCommand(
                    deployment.getClient(SOURCE),
                    isSet ? "SPOP" : "RPOP",
                    listTargetKeys().getFirst(),
                    "3"))
        .assertSuccess();

    assertThat(listTargetKeys()).containsExactly("key");
    assertEqualReplies(valkey, isSet ? "SCARD" : "LLEN", "key");
    if (!isSet) {
      assertEqualReplies(valkey, "LRANGE", "key", "0", "-1");
    }
  }

  @Test
  void importThroughATakeoverOfTheTargetWarns() throws Exception {
    String address = startValkey();
    deployment.start(2, 1, "--set=clients.forward_writes=true");
    addMembers(connectToValkey(address), "RPUSH", "key");

    CommandResult result =
        runInterruptedImport(
            address,
            () -> {
              deployment.runAdmin(SOURCE, "switchover", "--to", "site-b", "--yes").assertSuccess();
              return "";
            });

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("the target's epoch changed from 1 to 2");
  }

  private SiteClient connectToValkey(String address) {
    return deployment.registerResource(new SiteClient(List.of(address)));
  }

  /** Creates a collection that is too large for the import to read it whole. */
  private static void addMembers(SiteClient valkey, String addCommand, String key) {
    String script =
        "for index = 1, %d do redis.call('%s', KEYS[1], string.rep('m', 1200) .. index) end"
            .formatted(MEMBER_COUNT, addCommand);
    runCommand(valkey, "EVAL", script, "1", key);
  }

  private void assertEqualReplies(SiteClient valkey, String... command) throws IOException {
    assertThat(
            runCommand(deployment.getClient(SOURCE), command).equals(runCommand(valkey, command)))
        .as(String.join(" ", command))
        .isTrue();
  }

  private List<String> listTargetKeys() throws IOException {
    SiteClient site = deployment.getClient(SOURCE);
    return site.scanKeys(site.getNodes().getFirst());
  }

  private CommandResult runInterruptedImport(String address, Callable<?> action) throws Exception {
    FutureTask<?> interruption = new FutureTask<>(action);
    CommandResult result =
        runImport(startProxy(address, CHUNK_REQUEST, INTERRUPTED_CHUNK_NUMBER, interruption));
    interruption.get(0, TimeUnit.SECONDS);
    return result;
  }

  /**
   * Returns the address of a proxy to {@code address}, which runs {@code interruption} before it
   * passes on the match of {@code request} that has {@code requestNumber}.
   */
  private String startProxy(
      String address, Pattern request, int requestNumber, Runnable interruption)
      throws IOException {
    var listener =
        deployment.registerResource(new ServerSocket(0, 8, InetAddress.getLoopbackAddress()));
    int port = ClusterClient.parseAddress(address).getPort();
    var requestCount = new AtomicInteger();
    Consumer<String> observer =
        text -> {
          if (request.matcher(text).find() && requestCount.incrementAndGet() == requestNumber) {
            interruption.run();
          }
        };
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              var server = new Socket(InetAddress.getLoopbackAddress(), port);
              Thread.startVirtualThread(() -> copyBytes(client, server, observer));
              Thread.startVirtualThread(() -> copyBytes(server, client, _ -> {}));
            }
          } catch (IOException _) {
            // The test has closed the listener.
          }
        });
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private static void copyBytes(Socket input, Socket output, Consumer<String> observer) {
    try (input;
        output) {
      byte[] buffer = new byte[1 << 16];
      for (int length = input.getInputStream().read(buffer);
          length >= 0;
          length = input.getInputStream().read(buffer)) {
        observer.accept(new String(buffer, 0, length, ISO_8859_1));
        output.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One side has closed its connection.
    }
  }
}
