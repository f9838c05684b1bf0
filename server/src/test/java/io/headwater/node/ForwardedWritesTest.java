package io.headwater.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.Transaction;
import io.headwater.command.WatchedKey;
import io.headwater.config.Address;
import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.ConfirmationQuery;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.forwarding.SiteConfirmationQuery;
import io.headwater.forwarding.SourceInfo;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Forwarded writes between simulated sites of one partition, 80 ms apart. Site a is the source. */
class ForwardedWritesTest {
  private static final Duration LATENCY = Duration.ofMillis(40);

  private CoreDeployment sites;

  @Test
  void repliesAfterOneRoundTripOnceTheSinkHasAppliedTheWrite() {
    startSites(1, 1);
    for (int count = 1; count <= 20; count++) {
      long startNanos = sites.simulator.getNanoTime();
      assertThat(forwardCommands("b", "INCR n")).isEqualTo(":" + count);
      assertThat(getElapsedTime(startNanos)).isLessThan(LATENCY.multipliedBy(3));
      assertThat(readStoredValue("b", "n")).isEqualTo(Integer.toString(count));
    }
    assertThat(forwardCommands("b", "LPUSH n x", "GET n", "DEL n"))
        .startsWith("-WRONGTYPE")
        .endsWith("$2 20 :1");
  }

  @Test
  void sendsAValueAsADeltaAndWholeIfItsBaseHasChanged() {
    startSites(2, 1);
    var reverseLink = new SimulatedBottleneck(sites.simulator, 100 << 20);
    sites.network.setBottleneck("b-1", "a-1", reverseLink);
    String value = createRandomText(100_000);
    assertThat(forwardCommands("b", "SET k " + value)).isEqualTo("+OK");
    long wholeBytes = reverseLink.getTransferredBytes();
    assertThat(wholeBytes).isGreaterThan(50_000);

    assertThat(forwardCommands("b", "SET k first" + value)).isEqualTo("+OK");
    assertThat(reverseLink.getTransferredBytes() - wholeBytes).isLessThan(1000);
    assertThat(readStoredValue("a", "k")).isEqualTo("first" + value);

    sites.writeKey("a-1", "k");
    assertThat(forwardCommands("b", "APPEND k " + value)).isEqualTo(":" + (1 + value.length()));
    assertThat(readStoredValue("b", "k")).isEqualTo("k" + value);
  }

  @Test
  void keyLimitCountsOnlyWrittenKeys() {
    startSites(2, 1);
    String keys =
        IntStream.rangeClosed(0, KeyValueService.MAX_OPERATION_KEYS)
            .mapToObj(index -> " {t}" + index)
            .collect(Collectors.joining());
    forwardCommands("b", "SADD {t}0 member");
    assertThat(forwardCommands("b", "SUNIONSTORE {t}all" + keys)).isEqualTo(":1");
    assertThat(forwardCommands("b", "DEL" + keys)).startsWith("-ERR write exceeds the limit");
  }

  @Test
  void doesNotSendACancelledBatch() {
    startSites(2, 1);
    var batch = new ForwardedCommands("SET k 1");
    CompletableFuture<String> outcome = submitBatch("b", batch);
    batch.cancelled = true;
    assertThat(sites.awaitResult(outcome)).isEqualTo("UNAVAILABLE");
    assertThat(readStoredValue("a", "k")).isNull();
  }

  @Test
  void transactionComparesTheSinksWatchedKeyAtTheSource() {
    startSites(3, 1);
    assertThat(forwardTransaction(watchKey("k"))).isEqualTo("*2 :1 :2");
    WatchedKey watched = watchKey("k");
    sites.writeKey("a-1", "k");
    assertThat(forwardTransaction(watched)).isEqualTo("*-1");
    assertThat(readStoredValue("b", "k")).isEqualTo("k");
  }

  @Test
  void transactionAbortsAfterAPromotionRollsBackAWriteToItsWatchedKey() {
    startSites(3, 1);
    forwardCommands("b", "SET k 100");
    sites.waitUntilStreaming("a-1");
    WatchedKey watched = watchKey("k");
    sites.cutSite("c");
    forwardCommands("b", "SET k 1100");
    sites.awaitResult(sites.getOperations("c-1").forcePromotion(false, 0));
    sites.simulator.runFor(Duration.ofSeconds(5));

    var transaction = new Transaction(List.of(watched));
    transaction.addStep(ForwardedCommands.parseCommand("GET k"));
    var batch = new ForwardedCommands(transaction);
    assertThat(sites.awaitResult(sites.submitOperation("c-1", "k", false, batch::executeTasks)))
        .isNull();
    assertThat(readStoredValue("c", "k")).isEqualTo("100");
    assertThat(batch.getReply(0).toByteArray()).asString(ISO_8859_1).isEqualTo("*-1\r\n");
  }

  @Test
  void transactionCommitsAtASinkAfterASwitchoverWithoutWrites() {
    startSites(3, 1);
    sites.awaitResult(sites.getOperations("a-1").switchSource("c", Duration.ofSeconds(10)));
    sites.waitUntilStreaming("c-1");
    assertThat(forwardTransaction(watchKey("k"))).isEqualTo("*2 :1 :2");
  }

  @Test
  void tombstoneThatOnlyTheSourceKeepsAbortsNoTransaction() {
    startSites(4, 1);
    sites.cutSite("c");
    WatchedKey beforeWrite = watchKey("k");
    forwardCommands("b", "SET k 1");
    forwardCommands("b", "DEL k");
    forwardCommands("b", "SET other 1");
    assertThat(forwardTransaction(beforeWrite)).isEqualTo("*-1");
    var afterPurge =
        new WatchedKey(
            beforeWrite.key(), watchKey("absent").changeToken(), false, beforeWrite.epoch());
    assertThat(forwardTransaction(afterPurge)).isEqualTo("*2 :1 :2");
  }

  @Test
  void runsNoWriteWhoseReplyExceedsTheSinksMemory() {
    startSites(5, 1);
    forwardCommands("b", "SET k " + "x".repeat(10_000));
    var batch = new ForwardedCommands("APPEND k y", "GETDEL k");
    assertThat(sites.awaitResult(submitBatch("b", batch))).isEqualTo(":10001");
    assertThat(batch.requiredReplyBytes).isGreaterThan(10_001);
    assertThat(readStoredValue("a", "k")).hasSize(10_001);
  }

  @Test
  void sourceRefusesRequestsBeyondItsMemoryBudget() {
    startSites(6, 1);
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      var batch = new ForwardedCommands("INCR n");
      batch.maxReplyBytes = CrossSiteService.MAX_FORWARDED_BYTES;
      outcomes.add(submitBatch("b", batch));
    }
    long refusedCount =
        outcomes.stream().map(sites::awaitResult).filter("OVERLOADED"::equals).count();
    assertThat(refusedCount).isBetween(10L, 19L);
    assertThat(forwardCommands("b", "INCR n")).isEqualTo(":" + (21 - refusedCount));
  }

  @Test
  void sourceRunsNoWriteThatHasWaitedForHalfOfTheTimeout() {
    startSites(6, 1);
    forwardCommands("b", "RPUSH q 1 2 " + "x".repeat(1 << 20));
    var delayed = new AtomicBoolean();
    getService("a")
        .acceptForwardedBatches(
            () ->
                arguments -> {
                  if (!delayed.getAndSet(true)) {
                    // Only this thread is slow: a paused node would refuse both writes.
                    sites.simulator.runFor(Duration.ofSeconds(3));
                  }
                  return ForwardedCommands.createTask(arguments);
                });
    var _ = submitBatch("b", new ForwardedCommands("LPOP q"));
    var _ = submitBatch("b", new ForwardedCommands("LPOP q"));
    sites.simulator.runFor(Duration.ofSeconds(8));

    assertThat(forwardCommands("b", "LLEN q")).isEqualTo(":2");
  }

  @Test
  void waitForThePartitionsThreadCountsTowardHalfOfTheTimeout() {
    startSites(6, 1);
    forwardCommands("b", "RPUSH q 1 2 3");
    var queuedBatch = new ForwardedCommands("LPOP q");
    var delayed = new AtomicBoolean();
    getService("a")
        .acceptForwardedBatches(
            () ->
                arguments -> {
                  if (!delayed.getAndSet(true)) {
                    // queuedBatch reaches the source while the partition's thread is blocked.
                    var _ = submitBatch("b", queuedBatch);
                    sites.simulator.runFor(Duration.ofSeconds(3));
                  }
                  return ForwardedCommands.createTask(arguments);
                });

    assertThat(forwardCommands("b", "LPOP q")).isEqualTo("$1 1");
    assertThat(sites.awaitResult(queuedBatch.outcome)).isEqualTo("OVERLOADED");
    assertThat(forwardCommands("b", "LLEN q")).isEqualTo(":2");
  }

  @Test
  void cutMakesASentWriteUnknownAndRefusesLaterOnesAtOnce() {
    startSites(7, 1);
    sites.simulator.runUntil(
        () -> getService("b").getSourceInfo().lagMillis().isPresent(), CoreDeployment.TIMEOUT);
    CompletableFuture<String> sent = submitBatch("b", new ForwardedCommands("INCR n"));
    sites.simulator.runUntil(() -> readStoredValue("a", "n") != null, CoreDeployment.TIMEOUT);
    sites.cutSite("b");
    long cutNanos = sites.simulator.getNanoTime();
    assertThat(sites.awaitResult(sent)).isEqualTo("UNANSWERED");
    assertThat(getElapsedTime(cutNanos)).isLessThan(Duration.ofSeconds(3));

    sites.simulator.runFor(Duration.ofSeconds(2));
    long startNanos = sites.simulator.getNanoTime();
    assertThat(forwardCommands("b", "INCR n")).isEqualTo("SOURCE_UNREACHABLE");
    assertThat(getElapsedTime(startNanos)).isLessThan(Duration.ofMillis(10));
    SourceInfo source = getService("b").getSourceInfo();
    assertThat(source.formatFields('=')).startsWith("source_site=a", "epoch=1");
    assertThat(source.lagMillis().orElseThrow())
        .isBetween(getElapsedTime(cutNanos).toMillis(), 10_000L);

    sites.network.healAll();
    sites.waitUntilStreaming("a-1");
    assertThat(forwardCommands("b", "INCR n")).isEqualTo(":2");
  }

  @Test
  void sinkInFullsyncRefusesTheWritesOfUnrepairedSlots() {
    cutSinkAndWriteAllGroups();
    sites.hosts.get("a-1").process.stopBackgroundTasks();
    healSink();

    assertThat(forwardCommands("b", "INCR {t}n")).isEqualTo("SLOT_REPAIRING");
    assertThat(forwardCommands("b", "APPEND {t}changed x")).isEqualTo("SLOT_REPAIRING");
    assertThat(forwardCommands("b", "INCR {u}n")).isEqualTo("SINK_FAR_BEHIND");
    assertThat(readStoredValue("a", "{t}changed")).isEqualTo("{t}changed");
    assertThat(readStoredValue("a", "{t}n")).isNull();
    assertThat(readStoredValue("a", "{u}n")).isNull();
  }

  @Test
  void slotOfAForwardedWriteIsRepairedFirst() {
    cutSinkAndWriteAllGroups();
    sites.network.setBottleneck("a-1", "b-1", new SimulatedBottleneck(sites.simulator, 500_000));
    healSink();
    String key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "counter" + index)
            .filter(name -> new Key(name.getBytes(ISO_8859_1)).getSlotGroup() == 63)
            .findFirst()
            .orElseThrow();

    String reply;
    do {
      sites.simulator.runFor(Duration.ofMillis(50));
      reply = forwardCommands("b", "INCR " + key);
    } while (reply.equals("SLOT_REPAIRING") || reply.equals("SINK_FAR_BEHIND"));

    assertThat(reply).isEqualTo(":1");
    assertThat(readStoredValue("b", key)).isEqualTo("1");
    assertThat(getStore("b").getKeyCount()).isLessThan(getStore("a").getKeyCount() / 2);
  }

  /** Writes so many keys that fullsync lists few slot groups at a time. */
  private void cutSinkAndWriteAllGroups() {
    sites = new CoreDeployment(8, List.of("a", "b"), 1, 1, "queue_max_bytes = \"1MiB\"");
    sites.waitUntilReady();
    sites.waitUntilStreaming("a-1");
    sites.cutSite("b");
    sites.writeKey("a-1", "{t}changed");
    for (int tag = 0; tag < 400; tag++) {
      String prefix = "{" + tag + "}";
      List<String> names = IntStream.range(0, 100).mapToObj(index -> prefix + index).toList();
      Consumer<Keyspace> write =
          keyspace ->
              names.forEach(
                  name ->
                      keyspace.putRecord(
                          new Key(name.getBytes(ISO_8859_1)),
                          ("\0" + createRandomText(100)).getBytes(ISO_8859_1)));
      sites.awaitResult(sites.submitOperation("a-1", names, true, write));
    }
    sites.simulator.runFor(Duration.ofSeconds(5));
  }

  private void healSink() {
    sites.network.healAll();
    sites.waitForStatus(
        "b-1", status -> status.upstream().state() == ReplicationStatus.State.FULLSYNC);
    // The sink reports that state from the start of the handshake.
    sites.simulator.runUntil(
        () -> findLeader("b").findPartition(0).findLeaderView().findLiveSession() != null,
        CoreDeployment.TIMEOUT);
  }

  @Test
  void backlogMakesAWriteUnknownUntilTheSourceRefusesFurtherOnes() {
    startSites(11, 1);
    var link = new SimulatedBottleneck(sites.simulator, 200_000);
    sites.network.setBottleneck("a-1", "b-1", link);
    for (int index = 0; index < 300; index++) {
      var _ =
          sites.submitRecord(
              "a-1", "key" + index, ("\0" + createRandomText(20_000)).getBytes(ISO_8859_1));
      sites.simulator.runFor(Duration.ofMillis(3));
    }
    assertThat(forwardCommands("b", "INCR n")).isEqualTo("UNREPLICATED");
    assertThat(forwardCommands("b", "INCR n")).isEqualTo("SINK_FAR_BEHIND");
    sites.waitUntilStreaming("a-1");
    assertThat(forwardCommands("b", "INCR n")).isEqualTo(":2");
  }

  @Test
  void connectionResetLeavesNoOutcomeUnknown() {
    startSites(12, 1);
    forwardCommands("b", "SET other 1");
    CompletableFuture<String> lostRequest = submitBatch("b", new ForwardedCommands("INCR n"));
    sites.simulator.runFor(LATENCY.dividedBy(2));
    sites.network.resetConnections("a-1", "b-1");
    assertThat(sites.awaitResult(lostRequest)).isEqualTo("SOURCE_UNAVAILABLE");

    sites.simulator.runFor(Duration.ofSeconds(3));
    CompletableFuture<String> lostReply = submitBatch("b", new ForwardedCommands("INCR n"));
    sites.simulator.runUntil(() -> readStoredValue("a", "n") != null, CoreDeployment.TIMEOUT);
    sites.simulator.runFor(LATENCY.dividedBy(2));
    sites.network.resetConnections("a-1", "b-1");
    assertThat(sites.awaitResult(lostReply)).isEqualTo(":1");
  }

  @Test
  void sourceForgetsTheRequestsOfASessionThatHasEnded() {
    startSites(14, 1);
    forwardCommands("b", "INCR n");
    var forwarder =
        assertThat(getService("a"))
            .extracting("forwarders")
            .extracting(forwarders -> (Object) ((AtomicReferenceArray<?>) forwarders).get(0));
    forwarder.extracting("receiver.logs", InstanceOfAssertFactories.MAP).hasSize(1);

    sites.cutSite("b");
    sites.simulator.runFor(Duration.ofSeconds(30));

    forwarder.extracting("receiver.logs", InstanceOfAssertFactories.MAP).isEmpty();
  }

  @Test
  void leaderTransferAtTheSourceLeavesNoOutcomeUnknown() {
    startSites(13, 3);
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      outcomes.add(submitBatch("b", new ForwardedCommands("INCR n")));
      if (index == 100) {
        var _ = findLeader("a").handOverLeadership();
      }
      sites.simulator.runFor(Duration.ofMillis(1));
    }
    assertThat(outcomes)
        .map(sites::awaitResult)
        .filteredOn(outcome -> !outcome.startsWith(":"))
        .containsOnly("SOURCE_UNAVAILABLE");
  }

  @Test
  void leaderTransferAtTheSinkWaitsForItsForwardedWrites() {
    startSites(9, 3);
    CompletableFuture<String> sent = submitBatch("b", new ForwardedCommands("INCR n"));
    assertThat(sites.awaitResult(findLeader("b").handOverLeadership())).isTrue();
    assertThat(sites.awaitResult(sent)).isEqualTo(":1");
  }

  @Test
  void everyNodeCountsTheSinksThatHoldAPositionAndReportsItsLoss() {
    startSites(10, 3);
    sites.cutSite("c");
    var batch = new ForwardedCommands("INCR n");
    sites.awaitResult(submitBatch("b", batch));
    for (String node : List.of("a-1", "a-2", "a-3", "b-1")) {
      assertThat(countConfirmations(node, batch.position)).isEqualTo(1);
    }
    sites.network.healAll();
    sites.waitUntilStreaming("a-1");
    sites.simulator.runFor(Duration.ofSeconds(2));
    assertThat(countConfirmations("a-1", batch.position)).isEqualTo(2);
    assertThat(countConfirmations("b-1", batch.position)).isEqualTo(2);

    sites.cutSite("a");
    sites.writeKey("a-1", "lost");
    Version lostPosition =
        findLeader("a")
            .findPartition(0)
            .findLeaderView()
            .getLeader()
            .getPendingState()
            .getState()
            .position();
    assertThat(countConfirmations("a-1", lostPosition)).isZero();
    sites.awaitResult(sites.getOperations("b-1").promoteSite(false, 0));
    sites.network.healAll();
    sites.waitUntilStreaming("b-1");
    assertThat(awaitConfirmation("a-1", lostPosition)).isEqualTo(Confirmation.LOST);
    assertThat(countConfirmations("b-1", batch.position)).isEqualTo(2);
  }

  @Test
  void sourceTellsASinkThatItAwaitsAnotherSink() {
    startSites(10, 1);
    SimulatedProcess source = sites.hosts.get("a-1").process;
    source.pause();
    sites.cutSite("c");
    sites.simulator.runFor(Duration.ofMillis(1800));
    source.resume();
    sites.simulator.runFor(Duration.ofMillis(500));

    assertThat(forwardCommands("b", "INCR n")).isEqualTo(Failure.AWAITING_SINKS.name());
  }

  @Test
  void siteQueryAtAnyNodeCoversTheLastAcknowledgedWrite() {
    startSites(10, 3);
    sites.cutSite("c");
    var query = new SiteConfirmationQuery(Map.of(), 1, 500);
    for (String node : List.of("a-1", "a-2", "a-3")) {
      List<Version> positions = new ArrayList<>();
      findLeader("a").submitWrites(0, List.of(new PositionRecorder(positions)));
      sites.simulator.runUntil(() -> !positions.isEmpty(), CoreDeployment.TIMEOUT);

      assertThat(
              sites.awaitResult(
                  sites.getCore(node).getCrossSiteService().awaitSiteConfirmations(query)))
          .containsExactly(
              Map.entry(
                  0,
                  new SiteConfirmationQuery.Answer(
                      positions.getFirst(), new Confirmation(Set.of("b"), false))));
    }
  }

  @Test
  void sinkDoesNotCountAnAddedSinkThatIsNoMemberYet() {
    startSites(10, 1);
    sites.cutSite("c");
    sites.awaitResult(sites.getOperations("a-1").getMembership().removeSink("c"));
    var batch = new ForwardedCommands("INCR n");
    sites.awaitResult(submitBatch("b", batch));
    sites.simulator.runFor(Duration.ofSeconds(3));
    sites.awaitResult(
        sites
            .getOperations("a-1")
            .getMembership()
            .addSink("c", List.of(Address.parse(sites.configs.addresses().apply("c-1/link")))));
    sites.simulator.runFor(Duration.ofSeconds(6));

    assertThat(getService("b").getSinkNames()).as("the members").containsOnly("b");
    assertThat(awaitConfirmation("b-1", batch.position).sinkNames()).containsOnly("b");
  }

  @Test
  void sinkCountsAMemberThatWasAddedLaterOnlyForTheWritesThatItHolds() {
    startSites(10, 1);
    sites.awaitResult(sites.getOperations("a-1").getMembership().removeSink("c"));
    var earlierBatch = new ForwardedCommands("INCR n");
    sites.awaitResult(submitBatch("b", earlierBatch));
    sites.simulator.runFor(Duration.ofSeconds(3));
    assertThat(awaitConfirmation("b-1", earlierBatch.position).sinkNames()).containsOnly("b");
    assertThat(readStoredValue("c", "n")).isNull();

    var _ =
        sites
            .getOperations("a-1")
            .getMembership()
            .addSink("c", List.of(Address.parse(sites.configs.addresses().apply("c-1/link"))));
    var query = new ConfirmationQuery(earlierBatch.position, 2, 10);
    Set<String> sinkNames = Set.of();
    for (int step = 0; step < 3000 && !sinkNames.contains("c"); step++) {
      sinkNames = sites.awaitResult(getService("b").awaitConfirmations(0, query)).sinkNames();
    }
    assertThat(sinkNames).containsOnly("b", "c");
    assertThat(readStoredValue("c", "n")).isNotNull();

    sites.cutSite("c");
    var laterBatch = new ForwardedCommands("INCR n");
    sites.awaitResult(submitBatch("b", laterBatch));
    sites.simulator.runFor(Duration.ofSeconds(3));
    assertThat(getService("b").getSinkNames()).as("the members").containsOnly("b", "c");
    assertThat(awaitConfirmation("b-1", laterBatch.position).sinkNames()).containsOnly("b");
  }

  @Test
  void positionOfAWriteExcludesTheLaterWritesInFlight() {
    startSites(10, 3);
    List<Version> positions = new ArrayList<>();
    Version start = findLeader("a").findPartition(0).getReplica().getAppliedState().position();
    for (int index = 0; index < 200; index++) {
      findLeader("a").submitWrites(0, List.of(new PositionRecorder(positions)));
    }
    sites.simulator.runUntil(() -> positions.size() == 200, CoreDeployment.TIMEOUT);

    assertThat(positions)
        .containsExactlyElementsOf(
            Stream.iterate(start.getNext(), Version::getNext).limit(200).toList());
  }

  /** Writes one key, and adds its position to {@code positions} on success. */
  private static final class PositionRecorder implements Operation {
    private final Key key = new Key(new byte[1]);
    private final List<Version> positions;
    private Version position;

    PositionRecorder(List<Version> positions) {
      this.positions = positions;
    }

    @Override
    public List<Key> getKeys() {
      return List.of(key);
    }

    @Override
    public void execute(Keyspace keyspace) {
      keyspace.putRecord(key, new byte[2]);
    }

    @Override
    public void setPosition(Version evaluatedPosition) {
      position = evaluatedPosition;
    }

    @Override
    public void onSuccess() {
      positions.add(position);
    }

    @Override
    public void onFailure(Failure failure) {
      throw new AssertionError(failure);
    }
  }

  /** Each write appends its own token, so the final value shows how often each one ran. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noFaultRepeatsAWriteOrFalsifiesItsOutcome(int seed) {
    startSites(seed, 3);
    RandomGenerator random = sites.simulator.splitRandom();
    Map<String, CompletableFuture<String>> outcomesByToken = new LinkedHashMap<>();
    boolean[] writing = {true};
    scheduleAppends(outcomesByToken, () -> writing[0]);
    String source = "a";
    for (int step = 0; step < 8; step++) {
      String site = List.of("a", "b", "c").get(random.nextInt(3));
      String leader = findLeader(site).getTopology().localNode().name();
      SimulatedProcess process = sites.hosts.get(leader).process;
      Duration duration = Duration.ofMillis(random.nextInt(100, 7000));
      switch (random.nextInt(4)) {
        case 0 -> {
          sites.crashNode(leader);
          sites.simulator.runFor(duration);
          sites.startNode(leader);
        }
        case 1 -> {
          process.pause();
          sites.simulator.runFor(duration);
          process.resume();
        }
        case 2 -> {
          sites.cutSite(site);
          sites.simulator.runFor(duration);
          sites.network.healAll();
        }
        default -> {
          if (!site.equals(source)) {
            sites.awaitResult(
                sites.getOperations(source + "-1").switchSource(site, Duration.ofSeconds(10)));
            source = site;
          }
        }
      }
      sites.simulator.runFor(Duration.ofSeconds(10));
    }
    writing[0] = false;
    sites.simulator.runFor(Duration.ofSeconds(10));

    List<String> tokens = List.of(readStoredValue(source, "log").split("(?<=>)"));
    assertThat(tokens).hasSizeGreaterThan(500).doesNotHaveDuplicates();
    outcomesByToken.forEach(
        (token, future) -> {
          String outcome = future.getNow(Failure.UNKNOWN_OUTCOME.name());
          boolean succeeded = outcome.startsWith(":");
          if (succeeded || !Failure.valueOf(outcome).isOutcomeUnknown()) {
            assertThat(tokens.contains(token))
                .as("%s with outcome %s ran", token, outcome)
                .isEqualTo(succeeded);
          }
        });
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("forwarding.seeds", 4));
  }

  private void scheduleAppends(
      Map<String, CompletableFuture<String>> outcomesByToken, BooleanSupplier writing) {
    for (String site : List.of("a", "b", "c")) {
      if (findLeader(site) != null) {
        String token = "<" + outcomesByToken.size() + ">";
        PartitionStore store = getStore(site);
        outcomesByToken.put(
            token,
            submitBatch(site, new ForwardedCommands("APPEND log " + token))
                .whenComplete(
                    (outcome, _) ->
                        assertThat(
                                !outcome.startsWith(":") || readValue(store, "log").contains(token))
                            .as("%s is visible at its reply", token)
                            .isTrue()));
      }
    }
    if (writing.getAsBoolean()) {
      sites.simulator.schedule(
          Duration.ofMillis(50), () -> scheduleAppends(outcomesByToken, writing));
    }
  }

  private void startSites(long seed, int nodeCount) {
    sites = new CoreDeployment(seed, List.of("a", "b", "c"), nodeCount, 1);
    for (String first : sites.hosts.keySet()) {
      sites.hosts.keySet().stream()
          .filter(second -> first.charAt(0) < second.charAt(0))
          .forEach(second -> sites.network.setLatency(first, second, LATENCY, Duration.ZERO));
    }
    sites.waitUntilReady();
    sites.waitUntilStreaming("a-1");
  }

  /** Returns a running node of {@code site} that leads the partition, or null. */
  private NodeCore findLeader(String site) {
    return sites.configs.getNodeNames(site).stream()
        .map(sites.hosts::get)
        .filter(host -> !host.process.isCrashed() && !host.process.isPaused())
        .map(host -> host.core)
        .filter(
            core -> core.findPartition(0) != null && core.findPartition(0).findLeaderView() != null)
        .findFirst()
        .orElse(null);
  }

  private CrossSiteService getService(String site) {
    return findLeader(site).getCrossSiteService();
  }

  private PartitionStore getStore(String site) {
    return findLeader(site).findPartition(0).getReplica().getStore();
  }

  private CompletableFuture<String> submitBatch(String site, ForwardedCommands batch) {
    getService(site).forwardBatch(0, batch);
    return batch.outcome;
  }

  private String forwardCommands(String site, String... commands) {
    return sites.awaitResult(submitBatch(site, new ForwardedCommands(commands)));
  }

  private WatchedKey watchKey(String name) {
    var watched = new WatchedKey[1];
    Key key = new Key(name.getBytes(ISO_8859_1));
    sites.awaitResult(
        sites.submitOperation(
            "b-1", name, false, keyspace -> watched[0] = WatchedKey.readFrom(keyspace, key)));
    return watched[0];
  }

  private String forwardTransaction(WatchedKey watched) {
    var transaction = new Transaction(List.of(watched));
    transaction.addStep(ForwardedCommands.parseCommand("INCR k"));
    transaction.addStep(ForwardedCommands.parseCommand("INCRBY {k}other 2"));
    return sites.awaitResult(submitBatch("b", new ForwardedCommands(transaction)));
  }

  private int countConfirmations(String node, Version position) {
    Confirmation confirmation = awaitConfirmation(node, position);
    assertThat(confirmation.lost()).isFalse();
    return confirmation.sinkNames().size();
  }

  private Confirmation awaitConfirmation(String node, Version position) {
    return sites.awaitResult(
        sites
            .getCore(node)
            .getCrossSiteService()
            .awaitConfirmations(0, new ConfirmationQuery(position, 2, 500)));
  }

  /** Reads the leader's store without advancing the simulation. */
  private String readStoredValue(String site, String key) {
    return readValue(getStore(site), key);
  }

  private static String readValue(PartitionStore store, String key) {
    byte[] record = store.getRecord(new Key(key.getBytes(ISO_8859_1)));
    return record == null ? null : new String(record, 1, record.length - 1, ISO_8859_1);
  }

  private String createRandomText(int length) {
    byte[] bytes = new byte[length / 4 * 3];
    sites.simulator.getRandom().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private Duration getElapsedTime(long startNanos) {
    return Duration.ofNanos(sites.simulator.getNanoTime() - startNanos);
  }
}
