package io.headwater.cluster.operations;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.operations.DataOperations.BackupPart;
import io.headwater.cluster.operations.DataOperations.ReadRequest;
import io.headwater.replication.backup.BackupReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The snapshots that backups are reading on this node. Runs on the control scheduler. */
final class BackupSessions {
  /** A snapshot retains overwritten data, so an abandoned one is closed. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** Each session holds one chunk in memory. */
  private static final int MAX_SESSIONS = 32;

  private static final class Session {
    final BackupReader reader;
    CompletableFuture<BackupReader.Chunk> chunk;
    long chunkIndex;
    long deadlineNanos;

    Session(BackupReader reader) {
      this.reader = reader;
      this.chunk = reader.readChunk();
    }
  }

  private final ControlContext context;
  private final Map<Long, Session> sessions = new HashMap<>();

  BackupSessions(ControlContext context) {
    this.context = context;
  }

  /** Returns the identifier of the new session. */
  long addSession(BackupReader reader) {
    if (sessions.size() >= MAX_SESSIONS) {
      reader.close();
      throw new IllegalStateException(
          "backups already read %d snapshots on its node".formatted(MAX_SESSIONS));
    }
    long sessionId = context.random().nextLong();
    var session = new Session(reader);
    session.deadlineNanos = context.computeDeadline(IDLE_TIMEOUT);
    sessions.put(sessionId, session);
    expireSession(sessionId);
    return sessionId;
  }

  /** Returns a part of the current chunk or of the next one. The last part ends the session. */
  CompletableFuture<BackupPart> readPart(ReadRequest request, int maxBytes) {
    Session session = sessions.get(request.sessionId());
    if (session == null) {
      throw new IllegalStateException(
          "the snapshot is gone, after a restart or %d s without a read"
              .formatted(IDLE_TIMEOUT.toSeconds()));
    }
    session.deadlineNanos = context.computeDeadline(IDLE_TIMEOUT);
    if (request.chunkIndex() == session.chunkIndex + 1 && session.chunk.isDone()) {
      session.chunkIndex++;
      session.chunk = session.reader.readChunk();
    } else if (request.chunkIndex() != session.chunkIndex) {
      throw new IllegalStateException(
          "chunk_index=%d; expected %d or its successor"
              .formatted(request.chunkIndex(), session.chunkIndex));
    }
    return session.chunk.thenApplyAsync(
        chunk -> extractPart(chunk, request, maxBytes), context.scheduler());
  }

  private BackupPart extractPart(BackupReader.Chunk chunk, ReadRequest request, int maxBytes) {
    int chunkBytes = chunk.getBytes().length;
    int offset = Objects.checkIndex(request.offset(), chunkBytes);
    int end = Math.min(chunkBytes, offset + maxBytes);
    if (chunk.isLast() && end == chunkBytes) {
      closeSession(request.sessionId());
    }
    return new BackupPart(
        chunkBytes, chunk.isLast(), Arrays.copyOfRange(chunk.getBytes(), offset, end));
  }

  private void expireSession(long sessionId) {
    Session session = sessions.get(sessionId);
    if (session != null && context.hasPassed(session.deadlineNanos)) {
      closeSession(sessionId);
    } else if (session != null) {
      context.scheduler().schedule(IDLE_TIMEOUT.dividedBy(4), () -> expireSession(sessionId));
    }
  }

  private void closeSession(long sessionId) {
    Session session = sessions.remove(sessionId);
    if (session != null) {
      session.reader.close();
    }
  }
}
