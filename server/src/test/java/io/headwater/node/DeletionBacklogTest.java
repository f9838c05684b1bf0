package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.Arguments;
import io.headwater.command.CommandTable;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.keyspace.Failure;
import io.headwater.record.LeafRange;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bugs 632 and 713. The deletion of expired keys and of pages keeps up with the writers. */
class DeletionBacklogTest {
  private static final CommandTable COMMANDS = new CommandTable(List.of());

  private final TakeoverScript sites =
      new TakeoverScript(
          new CoreDeployment(
              1,
              List.of("a"),
              1,
              1,
              text -> text,
              process -> process.setSyncDelay(Duration.ofMillis(20))));
  private final PartitionStore store = sites.getReplica("a").getStore();

  @ParameterizedTest
  @CsvSource({"2000, 1, 60", "2000, 8, 100", "200, 64, 1500"})
  void boundsThePagesOfReplacedCollections(int memberCount, int clientCount, int copyCount) {
    addMembers("{k}live", memberCount);
    long pageCount = countSubRows();

    long peakCount =
        runCommands(
            clientCount, copyCount, _ -> "COPY {k}live {k}copy REPLACE", this::countSubRows);

    assertThat(peakCount).isLessThan(2 * pageCount + 6000);
    sites.runForSeconds(10);
    assertThat(countSubRows()).isEqualTo(2 * pageCount - 1);
  }

  @Test
  void deletesAnExpiredKeyBeforeThePagesOfManyCollections() {
    addMembers("{k}0", 200);
    runCommands(8, 600, index -> "COPY {k}0 {k}" + (index + 1), () -> 0);
    long pageCount = countSubRows();
    String keys =
        IntStream.rangeClosed(0, 600)
            .mapToObj(index -> " {k}" + index)
            .collect(Collectors.joining());

    sites.runTransaction("a", "SET {k}session token PX 100", "DEL" + keys);
    sites.deployment.simulator.runUntil(() -> store.getKeyCount() == 1, CoreDeployment.TIMEOUT);
    sites.deployment.simulator.runUntil(() -> store.getKeyCount() == 0, CoreDeployment.TIMEOUT);

    assertThat(countSubRows()).isGreaterThan(pageCount / 2);
  }

  /** About 2,500 keys are written in one time to live. */
  @Test
  void boundsTheExpiredKeysOfPipelinedWriters() {
    long peakCount =
        runCommands(2000, 40_000, index -> "SET key" + index + " token PX 200", store::getKeyCount);

    assertThat(peakCount).isLessThan(8000);
    sites.runForSeconds(10);
    assertThat(store.getKeyCount()).isZero();
  }

  @Test
  void deletesExpiredKeysAheadOfWaitingWrites() {
    runCommands(2000, 2000, index -> "SET key" + index + " token PX 1000", () -> 0);

    runCommands(5000, 30_000, _ -> "SET busy value", () -> 0);

    assertThat(store.getKeyCount()).isOne();
  }

  /** Keeps {@code clientCount} commands outstanding, and returns the peak of {@code gauge}. */
  private long runCommands(
      int clientCount, int commandCount, IntFunction<String> commands, LongSupplier gauge) {
    List<CompletableFuture<Failure>> replies = new ArrayList<>();
    long peak = 0;
    for (int index = 0; index < commandCount + clientCount; index++) {
      if (index >= clientCount) {
        assertThat(sites.deployment.awaitResult(replies.get(index - clientCount))).isNull();
        peak = Math.max(peak, gauge.getAsLong());
      }
      if (index < commandCount) {
        replies.add(submitCommand(commands.apply(index).split(" ")));
      }
    }
    return peak;
  }

  private CompletableFuture<Failure> submitCommand(String[] words) {
    var arguments =
        new Arguments(
            Arrays.stream(words).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new));
    var invocation = new Invocation(COMMANDS.resolveCommand(arguments), arguments);
    return sites.deployment.submitOperation(
        "a-1",
        words[1],
        true,
        keyspace -> invocation.evaluateTask(keyspace, new ReplyWriter(false)).commitChanges());
  }

  private void addMembers(String key, int memberCount) {
    sites.runTransaction(
        "a",
        IntStream.range(0, memberCount)
            .mapToObj(index -> index + " " + "m".repeat(400) + index)
            .collect(Collectors.joining(" ", "ZADD " + key + " ", "")));
    sites.runForSeconds(1);
  }

  private long countSubRows() {
    return store.summarizeLeaves(LeafRange.ALL).subRowCount();
  }
}
