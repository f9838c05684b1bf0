package io.headwater.backup;

import io.headwater.partition.Replica;
import io.headwater.replication.ReplicationControl;
import io.headwater.runtime.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The copies that backups and restores are running on this node. Runs on {@code scheduler}. */
public final class CopySessions {
  private interface SessionTask<T> {
    T runTask(CopySession session) throws Exception;
  }

  /** A snapshot retains the files that compactions replace, so an abandoned one is closed. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private static final int CHECKS_PER_IDLE_TIMEOUT = 6;

  /** Each session has a thread and holds one chunk in memory. */
  private static final int MAX_SESSIONS = 32;

  private static final class Entry {
    final CopySession session;
    final ExecutorService thread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("background-copy").daemon().factory());
    int runningTaskCount;
    int idleCheckCount;

    Entry(CopySession session) {
      this.session = session;
    }
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final @Nullable Path permittedDirectory;
  private final Map<Long, Entry> entries = new HashMap<>();

  /** {@code permittedDirectory} is the value of {@code storage.backup_directory}. */
  public CopySessions(
      Scheduler scheduler, RandomGenerator random, @Nullable Path permittedDirectory) {
    this.scheduler = scheduler;
    this.random = random;
    this.permittedDirectory = permittedDirectory;
  }

  public CompletableFuture<OpenedCopy> openBackup(
      Replica replica, ReplicationControl control, CopyRequest request) {
    return submitTask(
        addSession(replica, request),
        session -> session.openBackup(control::openBackupSnapshot),
        OpenedCopy::finished);
  }

  public CompletableFuture<OpenedCopy> openRestore(Replica replica, CopyRequest request) {
    return submitTask(addSession(replica, request), CopySession::openRestore, OpenedCopy::finished);
  }

  public CompletableFuture<CopyStep.Result> runStep(CopyStep step) {
    return submitTask(
        step.sessionId(), session -> session.runStep(step), CopyStep.Result::finished);
  }

  private long addSession(Replica replica, CopyRequest request) {
    if (entries.size() >= MAX_SESSIONS) {
      throw new IllegalStateException(
          "backups and restores already run %d copies there; an abandoned one ends after %d s"
              .formatted(MAX_SESSIONS, IDLE_TIMEOUT.toSeconds()));
    }
    long sessionId = random.nextLong();
    entries.put(
        sessionId, new Entry(new CopySession(sessionId, replica, request, permittedDirectory)));
    closeWhenIdle(sessionId);
    return sessionId;
  }

  private <T> CompletableFuture<T> submitTask(
      long sessionId, SessionTask<T> task, Predicate<T> endsSession) {
    Entry entry = entries.get(sessionId);
    if (entry == null) {
      throw new IllegalStateException(
          "the copy has ended, after a failure, a restart or %d s without a step"
              .formatted(IDLE_TIMEOUT.toSeconds()));
    }
    entry.runningTaskCount++;
    entry.idleCheckCount = 0;
    return CompletableFuture.supplyAsync(() -> runTask(task, entry.session), entry.thread)
        .whenCompleteAsync(
            (result, failure) -> {
              entry.runningTaskCount--;
              if (failure != null || endsSession.test(result)) {
                closeSession(sessionId);
              }
            },
            scheduler);
  }

  private static <T> T runTask(SessionTask<T> task, CopySession session) {
    try {
      return task.runTask(session);
    } catch (Exception e) {
      throw new CompletionException(e instanceof ExecutionException ? e.getCause() : e);
    }
  }

  private void closeWhenIdle(long sessionId) {
    Entry entry = entries.get(sessionId);
    if (entry == null
        || (entry.runningTaskCount == 0 && ++entry.idleCheckCount > CHECKS_PER_IDLE_TIMEOUT)) {
      closeSession(sessionId);
    } else {
      scheduler.schedule(
          IDLE_TIMEOUT.dividedBy(CHECKS_PER_IDLE_TIMEOUT), () -> closeWhenIdle(sessionId));
    }
  }

  private void closeSession(long sessionId) {
    Entry entry = entries.remove(sessionId);
    if (entry != null) {
      var _ = entry.thread.submit(entry.session::close);
      entry.thread.shutdown();
    }
  }
}
