package io.headwater.backup;

import io.headwater.partition.Replica;
import io.headwater.replication.backup.BackupSnapshot;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Futures;
import io.headwater.storage.Exporter;
import io.headwater.storage.Importer;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part of one copy. It has the replica's end, and also the directory's end unless the
 * command relays the chunks. Methods block, and run on the session's thread.
 */
final class CopySession {
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(50);

  /** Keeps a step far below the timeouts of its request, however slow the disks are. */
  private static final Duration MAX_STEP_DURATION = Duration.ofSeconds(1);

  private static final byte[] NO_CHUNK = {};

  private final long sessionId;
  private final Replica replica;
  private final CopyRequest request;
  private final @Nullable Path permittedDirectory;
  private @Nullable Exporter exporter;
  private @Nullable Importer importer;
  private @Nullable String relayCause;
  private boolean restoring;

  CopySession(
      long sessionId, Replica replica, CopyRequest request, @Nullable Path permittedDirectory) {
    this.sessionId = sessionId;
    this.replica = replica;
    this.request = request;
    this.permittedDirectory = permittedDirectory;
  }

  OpenedCopy openBackup(Supplier<CompletableFuture<BackupSnapshot>> opener)
      throws ExecutionException, InterruptedException {
    PartitionFiles files = findFiles(AccessMode.WRITE);
    BackupSnapshot snapshot = awaitSnapshot(opener.get());
    exporter = snapshot.exporter();
    if (files != null) {
      importer = new BackupImporter(files);
      exporter.resumeFrom(importer.createResumeToken());
    }
    return new OpenedCopy(sessionId, false, relayCause, NO_CHUNK, snapshot.descriptor());
  }

  OpenedCopy openRestore() throws IOException {
    if (replica.hasHeldData()) {
      throw new IllegalStateException("it has held data, and a restore never overwrites any");
    }
    if (replica.getStore().getRestoreArea().containsCopy(request.backupId())) {
      return new OpenedCopy(sessionId, true, null, NO_CHUNK, null);
    }
    restoring = true;
    PartitionFiles files = findFiles(AccessMode.READ);
    importer = replica.getStore().openRestoreImporter(request.backupId());
    byte[] resumeToken = importer.createResumeToken();
    if (files != null) {
      exporter = new BackupExporter(files.readList(request.listSha256()));
      exporter.resumeFrom(resumeToken);
    }
    return new OpenedCopy(sessionId, false, relayCause, resumeToken, null);
  }

  CopyStep.Result runStep(CopyStep step) {
    byte[] input = step.input();
    if (exporter == null) {
      boolean finished = importChunk(input.length == 0 ? null : input);
      return new CopyStep.Result(chargeBytes(input), finished, NO_CHUNK);
    }
    if (importer == null) {
      exporter.resumeFrom(input);
      byte[] chunk = Objects.requireNonNullElse(exporter.readChunk(), NO_CHUNK);
      return new CopyStep.Result(chargeBytes(chunk), chunk.length == 0, chunk);
    }
    Clock clock = replica.getContext().clock();
    long deadlineNanos = clock.getNanoTime() + MAX_STEP_DURATION.toNanos();
    long byteCount = 0;
    boolean finished;
    do {
      byte[] chunk = exporter.readChunk();
      finished = importChunk(chunk);
      byteCount += chunk == null ? 0 : chargeBytes(chunk);
    } while (!finished && byteCount < step.maxBytes() && clock.getNanoTime() - deadlineNanos < 0);
    return new CopyStep.Result(byteCount, finished, NO_CHUNK);
  }

  void close() {
    if (exporter != null) {
      exporter.close();
    }
    if (importer != null) {
      importer.cancelImport();
    }
  }

  /** Returns null if the command must relay the chunks. */
  private @Nullable PartitionFiles findFiles(AccessMode mode) {
    try {
      return request.resolveFiles(permittedDirectory, mode);
    } catch (IOException e) {
      relayCause = String.valueOf(e.getMessage());
      return null;
    }
  }

  private BackupSnapshot awaitSnapshot(CompletableFuture<BackupSnapshot> snapshot)
      throws ExecutionException, InterruptedException {
    try {
      return snapshot.get(SNAPSHOT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      Futures.endChain(snapshot.thenAccept(late -> late.exporter().close()));
      throw new IllegalStateException(
          "its store did not flush within %d s".formatted(SNAPSHOT_TIMEOUT.toSeconds()), e);
    }
  }

  /** Returns whether the import is finished, which a null {@code chunk} requests. */
  private boolean importChunk(byte @Nullable [] chunk) {
    Importer target = Objects.requireNonNull(importer);
    if (restoring && replica.getContext().diskFull().getAsBoolean()) {
      throw new IllegalStateException("its disk is full");
    }
    if (chunk == null) {
      return target.tryFinishImport(MAX_STEP_DURATION);
    }
    target.writeChunk(chunk);
    return false;
  }

  /** Waits for the node's background rate limit, and returns the length of {@code chunk}. */
  private int chargeBytes(byte[] chunk) {
    var admitted = new CompletableFuture<Integer>();
    replica
        .getContext()
        .backgroundExecutor()
        .submit(
            () -> {
              admitted.complete(chunk.length);
              return chunk.length;
            });
    return admitted.join();
  }
}
