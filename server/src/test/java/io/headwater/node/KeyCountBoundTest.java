package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The work of a partition's thread for operations with many keys. */
class KeyCountBoundTest {
  private static final int EXCESS_KEY_COUNT = KeyValueService.MAX_OPERATION_KEYS + 5000;

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 1, 1);

  @BeforeEach
  void startSite() {
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
  }

  @Test
  void pipelinedWritesReadNoMoreThanSequentialOnes() {
    long initialReadCount = getReadCount();
    assertThat(deployment.awaitResult(submitWrite(createNames("first", 1000), Records.NO_EXPIRY)))
        .isNull();
    long readsPerWrite = getReadCount() - initialReadCount;
    initialReadCount = getReadCount();

    List<CompletableFuture<Failure>> writes = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      writes.add(submitWrite(createNames(index + ":", 1000), Records.NO_EXPIRY));
    }

    assertThat(writes).allSatisfy(write -> assertThat(deployment.awaitResult(write)).isNull());
    assertThat(getReadCount() - initialReadCount).isBetween(30_000L, 31 * readsPerWrite);
  }

  @Test
  void operationAboveTheKeyLimitReadsItsKeysOnlyOnTheReadPool() {
    List<String> names = createNames("absent", EXCESS_KEY_COUNT);
    var poolReadCount = new AtomicLong();
    long initialReadCount = getReadCount();

    var operation =
        deployment.submitOperation(
            "a-1",
            names,
            true,
            keyspace -> {
              long readCount = getReadCount();
              names.forEach(name -> keyspace.getRecord(createKey(name)));
              poolReadCount.addAndGet(keyspace.isTimeSliced() ? 0 : getReadCount() - readCount);
              keyspace.putRecord(createKey(names.getFirst()), createRecord(Records.NO_EXPIRY));
            });

    assertThat(deployment.awaitResult(operation)).isNull();
    assertThat(getReadCount() - initialReadCount - poolReadCount.get()).isLessThan(100);
    assertThat(deployment.hasKey("a-1", names.getFirst())).isTrue();
  }

  @Test
  void readOfMoreExpiredKeysThanOneWriteMayDeleteSucceedsBeforeLaterWrites() {
    List<String> names = createNames("expiring", EXCESS_KEY_COUNT);
    var timeMillis = new AtomicLong();
    Runnable readClock =
        () ->
            deployment.awaitResult(
                deployment.submitOperation(
                    "a-1", "other", true, keyspace -> timeMillis.set(keyspace.getTimeMillis())));
    readClock.run();
    long expiryMillis = timeMillis.get() + 10_000;
    for (int start = 0; start < names.size(); start += 5000) {
      var write = submitWrite(names.subList(start, start + 5000), expiryMillis);
      assertThat(deployment.awaitResult(write)).isNull();
    }
    readClock.run();
    deployment.simulator.runFor(Duration.ofMillis(expiryMillis - timeMillis.get()));
    var foundCount = new AtomicLong(-1);

    var read =
        deployment.submitOperation(
            "a-1",
            names,
            true,
            keyspace ->
                foundCount.set(
                    names.stream().filter(name -> keyspace.hasRecord(createKey(name))).count()));
    var laterWrite = submitWrite(names.subList(0, 1), Records.NO_EXPIRY);

    assertThat(deployment.awaitResult(read)).isNull();
    assertThat(deployment.awaitResult(laterWrite)).isNull();
    assertThat(foundCount).hasValue(0);
    assertThat(deployment.hasKey("a-1", names.getFirst())).isTrue();
  }

  @Test
  void deletesOfExpiredKeysThatAReadHasFoundDoNotDelayOtherSlots() {
    List<String> names = createNames("expiring", 2 * EXCESS_KEY_COUNT);
    long expiryMillis = getTimeMillis() + 10_000;
    for (int start = 0; start < names.size(); start += 5000) {
      deployment.awaitResult(submitWrite(names.subList(start, start + 5000), expiryMillis));
    }
    deployment.simulator.runFor(Duration.ofMillis(expiryMillis - getTimeMillis()));
    var runCount = new AtomicLong();
    var read =
        deployment.submitOperation(
            "a-1",
            names,
            true,
            keyspace -> {
              names.forEach(name -> keyspace.hasRecord(createKey(name)));
              runCount.incrementAndGet();
            });
    deployment.simulator.runUntil(() -> runCount.get() == 1, Duration.ofSeconds(5));
    deployment.awaitResult(deployment.submitOperation("a-1", "other", true, _ -> {}));
    var keyCount = new AtomicLong();

    deployment.awaitResult(
        deployment.submitOperation(
            "a-1", "other", true, keyspace -> keyCount.set(keyspace.getKeyCount())));

    assertThat(deployment.awaitResult(read)).isNull();
    assertThat(keyCount.get()).as("remaining keys").isGreaterThan(names.size() / 2);
  }

  @Test
  void slowWriteRetainsFewOfTheKeysThatItReads() {
    var retainedCount = new AtomicLong(-1);

    var operation =
        submitSlowWrite(
            keyspace -> {
              List<WeakReference<Key>> keys = readLongKeys(keyspace, 1000);
              System.gc();
              retainedCount.set(keys.stream().filter(key -> !key.refersTo(null)).count());
            });

    assertThat(deployment.awaitResult(operation)).isNull();
    assertThat(retainedCount).hasValueBetween(0, 300);
  }

  @Test
  void slowWriteIsRepeatedIfAKeyThatItHasNotRetainedExpires() {
    deployment.awaitResult(submitWrite(List.of("{slot}expiring"), getTimeMillis() + 2000));
    List<Boolean> results = new ArrayList<>();

    var operation =
        submitSlowWrite(
            keyspace -> {
              readLongKeys(keyspace, 300);
              results.add(keyspace.hasRecord(createKey("{slot}expiring")));
              readLongKeys(keyspace, 1);
              deployment.simulator.runFor(Duration.ofSeconds(3));
            });

    assertThat(deployment.awaitResult(operation)).isNull();
    assertThat(results).containsExactly(true, false);
  }

  private CompletableFuture<Failure> submitSlowWrite(Consumer<Keyspace> action) {
    return deployment.submitOperation(
        "a-1",
        "{slot}",
        true,
        keyspace -> {
          WorkMeter.chargeWork(WorkMeter.SHARED_THREAD_UNITS + 1);
          action.accept(keyspace);
        });
  }

  private static List<WeakReference<Key>> readLongKeys(Keyspace keyspace, int keyCount) {
    List<WeakReference<Key>> keys = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      Key key = createKey("{slot}" + "x".repeat(60_000) + index);
      assertThat(keyspace.hasRecord(key)).isFalse();
      keys.add(new WeakReference<>(key));
    }
    return keys;
  }

  private long getTimeMillis() {
    var timeMillis = new AtomicLong();
    deployment.awaitResult(
        deployment.submitOperation(
            "a-1", "other", true, keyspace -> timeMillis.set(keyspace.getTimeMillis())));
    return timeMillis.get();
  }

  private CompletableFuture<Failure> submitWrite(List<String> names, long expiryMillis) {
    return deployment.submitOperation(
        "a-1",
        names,
        true,
        keyspace ->
            names.forEach(name -> keyspace.putRecord(createKey(name), createRecord(expiryMillis))));
  }

  private long getReadCount() {
    return deployment.hosts.get("a-1").engine.openEngine(0).getPointReadCount();
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> "{slot}" + prefix + index).toList();
  }

  private static Key createKey(String name) {
    return new Key(name.getBytes(UTF_8));
  }

  private static byte[] createRecord(long expiryMillis) {
    return Records.createRecord(0, expiryMillis, new byte[1], 0, 1);
  }
}
