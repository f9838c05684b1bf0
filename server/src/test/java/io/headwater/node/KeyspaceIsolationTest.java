package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.PartitionScan;
import io.headwater.command.StagedKeyspace;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operation sees of concurrent writes, on the replicas of a simulated site. */
class KeyspaceIsolationTest {
  private static final String NAME = "watched";
  private static final Key KEY = new Key(NAME.getBytes(UTF_8));

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 3, 1);

  @BeforeEach
  void waitUntilWritable() {
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
  }

  @Test
  void scanSkipsManyTombstonesInOnePage() {
    List<Key> keys =
        IntStream.range(0, 5000)
            .mapToObj(index -> new Key(("{watched}" + index).getBytes(UTF_8)))
            .toList();
    deployment.writeKey("a-1", NAME);
    runStaged(0, keyspace -> keys.forEach(keyspace::deleteWrittenRecord));
    // Unlike SCAN, the reads below name a key, so only a write makes them follow the apply.
    runStaged(0, _ -> {});

    List<PartitionScan.Page> pages = new ArrayList<>();
    do {
      long cursor = pages.isEmpty() ? 0 : pages.getLast().nextCursor();
      pages.add(runOperation(false, new PartitionScan(cursor, 10, null, null)::readPage));
    } while (pages.getLast().nextCursor() != 0);

    // One page would mean that no limit applies to the skipped tombstones.
    assertThat(pages).hasSize(2);
    assertThat(pages).flatMap(PartitionScan.Page::keys).hasSize(1);
  }

  @Test
  void readOperationSeesOneVersionOfItsOnlyKey() {
    List<Boolean> presence =
        runOperation(
            false,
            keyspace -> {
              boolean presentBefore = keyspace.getRecord(KEY) != null;
              deployment.writeKey("a-1", NAME);
              return List.of(presentBefore, keyspace.getRecord(KEY) != null);
            });

    assertThat(presence).containsExactly(false, false);
    assertThat(deployment.hasKey("a-1", NAME)).isTrue();
  }

  @Test
  void keyThatIsCachedAsMissingHasChangedByItsTombstone() {
    deployment.recordCacheBytes = 8 << 10;
    restartNodes();
    Version token = runOperation(false, keyspace -> keyspace.getChangeToken(KEY));
    createTombstone(NAME);
    boolean present = runOperation(false, keyspace -> keyspace.hasRecord(KEY));

    assertThat(present).isFalse();
    assertThat(deployment.hosts.values())
        .anySatisfy(
            host -> assertThat(host.store.openPartition(0).findCachedRecord(KEY)).isEmpty());
    assertThat(hasChangedSince(token, false)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentKeyIsUnchangedWhenOtherTombstonesArePurged(boolean write) {
    Version token = runOperation(write, keyspace -> keyspace.getChangeToken(KEY));

    createTombstone("other");
    waitUntilPurged();

    assertThat(hasChangedSince(token, write)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgedKeyHasChangedOnlyForTokensFromBeforeItsDelete(boolean write) {
    Version tokenBefore = runOperation(write, keyspace -> keyspace.getChangeToken(KEY));
    createTombstone(NAME);
    Version tokenAfter = runOperation(write, keyspace -> keyspace.getChangeToken(KEY));

    waitUntilPurged();

    assertThat(hasChangedSince(tokenBefore, write)).isTrue();
    assertThat(hasChangedSince(tokenAfter, write)).isFalse();
  }

  /** A replica that has purged a key's tombstone returns its position, as for any absent key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneIsUnchangedForALaterPositionAsToken(boolean write) {
    createTombstone(NAME);
    deployment.writeKey("a-1", "other");
    Key absentKey = new Key("absent".getBytes(UTF_8));
    Version position = runOperation(true, keyspace -> keyspace.getChangeToken(absentKey));

    assertThat(hasChangedSince(position, write)).isFalse();
    Version tombstoneVersion = runOperation(write, keyspace -> keyspace.getChangeToken(KEY));
    assertThat(position.isAfter(tombstoneVersion)).as("the tombstone is not purged").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgedKeyHasChangedAfterItsRemovalIsEvicted(boolean restart) {
    Version token = runOperation(false, keyspace -> keyspace.getChangeToken(KEY));
    createTombstone(NAME);
    for (int index = 0; !restart && index < 1100; index++) {
      createTombstone("other-" + index);
    }
    waitUntilPurged();
    if (restart) {
      deployment.hosts.values().forEach(host -> host.store.openPartition(0).flush(() -> {}));
      deployment.simulator.runFor(Duration.ofSeconds(1));
      restartNodes();
    }

    assertThat(hasChangedSince(token, false)).isTrue();
    assertThat(hasChangedSince(token, true)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void registeredWatchIsExactAfterManyPurgesOfOtherKeys(boolean changed) {
    deployment.hosts.values().forEach(host -> host.core.registerWatch(0, List.of(KEY)));
    deployment.hosts.values().forEach(host -> host.core.registerWatch(0, List.of(KEY)).run());
    Version token = runOperation(false, keyspace -> keyspace.getChangeToken(KEY));
    if (changed) {
      createTombstone(NAME);
    }
    for (int index = 0; index < 1100; index++) {
      createTombstone("other-" + index);
    }
    waitUntilPurged();

    assertThat(hasChangedSince(token, false)).isEqualTo(changed);
    assertThat(hasChangedSince(token, true)).isEqualTo(changed);
  }

  /** The source has no registration for the watch of a transaction that a sink forwards. */
  @Test
  void absentKeyIsUnchangedAfterManyPurgesOfOtherKeys() {
    Version token = runOperation(false, keyspace -> keyspace.getChangeToken(KEY));
    for (int index = 0; index < 1100; index++) {
      createTombstone("other-" + index);
    }
    waitUntilPurged();

    boolean changed = hasChangedSince(token, true);

    ExpectedFailure.assertStillFails(17, "was true", () -> assertThat(changed).isFalse());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keyThatOneOperationCreatesAndDeletesHasChanged(int stagingDepth) {
    Version token = runOperation(false, keyspace -> keyspace.getChangeToken(KEY));
    runStaged(stagingDepth, keyspace -> keyspace.deleteRecord(KEY));
    assertThat(hasChangedSince(token, true)).isFalse();

    runStaged(
        stagingDepth,
        keyspace -> {
          keyspace.putRecord(KEY, new byte[] {0, 1});
          keyspace.deleteRecord(KEY);
          keyspace.deleteRecord(KEY);
        });
    assertThat(hasChangedSince(token, true)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysThatHadExpiredAtTheirTokensAreUnchanged(boolean write) {
    List<Key> keys = List.of(KEY, new Key("{watched}other".getBytes(UTF_8)));
    var _ =
        runOperation(
            true,
            keyspace -> {
              byte[] record =
                  Records.createRecord(0, keyspace.getTimeMillis() + 1, new byte[1], 0, 1);
              keys.forEach(key -> keyspace.putRecord(key, record));
              return true;
            });
    deployment.simulator.runFor(Duration.ofMillis(2));
    List<Version> tokens =
        runOperation(true, keyspace -> keys.stream().map(keyspace::getChangeToken).toList());

    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      Version token = tokens.get(index);
      boolean changed = runOperation(write, keyspace -> keyspace.hasChangedSince(key, token));
      assertThat(changed).isFalse();
    }
  }

  /** Runs {@code action} as a write behind {@code depth} instances of {@link StagedKeyspace}. */
  private void runStaged(int depth, Consumer<Keyspace> action) {
    if (depth == 0) {
      assertThat(deployment.awaitResult(deployment.submitOperation("a-1", NAME, true, action)))
          .isNull();
      return;
    }
    runStaged(
        depth - 1,
        keyspace -> {
          var staged = new StagedKeyspace(keyspace);
          action.accept(staged);
          staged.commitChanges();
        });
  }

  private void restartNodes() {
    List.of("a-1", "a-2", "a-3").forEach(deployment::crashNode);
    List.of("a-1", "a-2", "a-3").forEach(deployment::startNode);
    waitUntilWritable();
  }

  private boolean hasChangedSince(Version token, boolean write) {
    return runOperation(write, keyspace -> keyspace.hasChangedSince(KEY, token));
  }

  private void createTombstone(String name) {
    deployment.writeKey("a-1", name);
    deployment.deleteKey("a-1", name);
  }

  private void waitUntilPurged() {
    deployment.simulator.runUntil(
        () ->
            deployment.hosts.values().stream()
                .allMatch(host -> host.store.openPartition(0).getTombstoneBytes() == 0),
        CoreDeployment.TIMEOUT);
  }

  private <T> T runOperation(boolean write, Function<Keyspace, T> action) {
    var result = new AtomicReference<T>();
    assertThat(
            deployment.awaitResult(
                deployment.submitOperation(
                    "a-1", NAME, write, keyspace -> result.set(action.apply(keyspace)))))
        .isNull();
    return result.get();
  }
}
