package io.headwater.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.runtime.Scheduler;
import io.headwater.runtime.SystemClock;
import io.headwater.runtime.ThreadScheduler;
import io.headwater.runtime.WorkerPool;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.rocks.TestStores;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store declares each wait for the disk, so that a spare thread replaces the worker. */
class BlockingCallTest {
  private static final byte[] KEY = {0, 1};

  @Test
  void pointReadsAndCursorsBlockButTheMemoryViewDoesNot(@TempDir Path directory) throws Exception {
    try (EngineProvider engines = TestStores.openEngines(directory)) {
      Engine engine = engines.openEngine(0);
      engine.writeBatch(List.of(new Mutation.Put(Family.METADATA, KEY, KEY)));

      assertThat(makesBlockingCall(() -> engine.getValue(Family.METADATA, KEY))).isTrue();
      try (EngineView.Cursor cursor = engine.openCursor(Family.METADATA, KEY, new byte[] {1})) {
        assertThat(makesBlockingCall(cursor::advanceRow)).isTrue();
      }
      assertThat(makesBlockingCall(() -> engine.getMemoryView().getValue(Family.METADATA, KEY)))
          .isFalse();
    }
  }

  @Test
  void onlyACommitThatWaitsForACheckpointBlocks() throws Exception {
    PartitionStore store =
        new EngineNodeStore(new MemoryEngineProvider(1, _ -> {}), 1 << 16, 1 << 20)
            .openPartition(0);

    assertThat(makesBlockingCall(() -> TestStores.writeRecords(store, 1, 10))).isFalse();
    assertThat(makesBlockingCall(() -> TestStores.writeRecords(store, 1000, 3000))).isTrue();
  }

  /** Within one task, only a blocking call changes the progress token. */
  private static boolean makesBlockingCall(Runnable action) throws Exception {
    var result = new CompletableFuture<Boolean>();
    try (var timer = new ThreadScheduler("timer", result::completeExceptionally);
        var pool =
            new WorkerPool("worker-", 1, new SystemClock(), timer, result::completeExceptionally)) {
      Scheduler scheduler = pool.createScheduler();
      scheduler.execute(
          () -> {
            long token = scheduler.getProgressToken();
            action.run();
            result.complete(scheduler.getProgressToken() != token);
          });
      return result.get(60, SECONDS);
    }
  }
}
