package io.headwater.replication.backup;

import io.headwater.binary.MalformedDataException;
import java.util.Objects;

/**
 * A step of the restore of one partition. Each may be repeated. {@code restoreId} is not 0, and is
 * the same whenever the same backup is restored in the same role.
 */
public sealed interface RestoreStep {
  long restoreId();

  /** Takes an empty partition out of service for loading; with {@code dryRun}, only checks it. */
  record Begin(long restoreId, boolean dryRun) implements RestoreStep {}

  /** Loads the files of {@code backupId}, which a majority of the replicas must have received. */
  record Install(long restoreId, long backupId) implements RestoreStep {}

  /**
   * For a backup of format 1, the part at {@code offset} of a chunk of {@code chunkBytes}. The last
   * part loads the chunk.
   */
  record Load(long restoreId, int chunkBytes, int offset, byte[] bytes) implements RestoreStep {
    public Load {
      if (offset < 0
          || chunkBytes > BackupChunks.MAX_BYTES
          || (long) offset + bytes.length > chunkBytes) {
        throw new MalformedDataException(
            "expected 0 <= offset and offset + length <= chunk_bytes <= %d; got offset=%d length=%d chunk_bytes=%d"
                .formatted(BackupChunks.MAX_BYTES, offset, bytes.length, chunkBytes));
      }
    }
  }

  /** Checks the loaded keys against {@code descriptor}, and makes the partition a learner. */
  record Finish(long restoreId, BackupDescriptor descriptor) implements RestoreStep {
    public Finish {
      Objects.requireNonNull(descriptor, "descriptor is required");
    }
  }
}
