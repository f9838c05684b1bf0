package io.headwater.cli.backup;

import io.headwater.backup.CheckedFile;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.DataOperations.LoadRequest;
import io.headwater.cluster.operations.DataOperations.StepReport;
import io.headwater.replication.backup.BackupChunks;
import io.headwater.replication.backup.RestoreStep;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;

/**
 * Loads one partition of a backup of format 1 through its log. The partition's file repeats a
 * 4-byte length and a chunk of {@link BackupChunks}.
 */
final class ChunkLoader {
  private final SiteConnection site;
  private final Transfer transfer;
  private final long restoreId;
  private final int partition;
  private String leaderAddress = "";

  ChunkLoader(SiteConnection site, Transfer transfer, long restoreId, int partition) {
    this.site = site;
    this.transfer = transfer;
    this.restoreId = restoreId;
    this.partition = partition;
  }

  void loadFile(CheckedFile file) throws IOException, InterruptedException {
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file.path())))) {
      for (long remainingBytes = file.byteCount(); remainingBytes > 0; ) {
        int chunkBytes = input.readInt();
        if (chunkBytes < 1 || chunkBytes > BackupChunks.MAX_BYTES) {
          throw new IOException(
              "%s has a chunk of %d bytes; expected 1 to %d"
                  .formatted(file.path(), chunkBytes, BackupChunks.MAX_BYTES));
        }
        byte[] chunk = new byte[chunkBytes];
        input.readFully(chunk);
        transfer.runWithRetries(_ -> sendChunk(chunk));
        remainingBytes -= Integer.BYTES + chunkBytes;
      }
    } catch (EOFException e) {
      throw new IOException(file.path() + " was truncated after its verification", e);
    }
  }

  /** A new leader lacks the earlier parts, so a retry starts with the first. */
  private void sendChunk(byte[] chunk) throws IOException, InterruptedException {
    for (int offset = 0; offset < chunk.length; offset += BackupChunks.PART_BYTES) {
      byte[] part =
          Arrays.copyOfRange(
              chunk, offset, Math.min(chunk.length, offset + BackupChunks.PART_BYTES));
      transfer.throttleBytes(part.length);
      var request =
          new LoadRequest(partition, new RestoreStep.Load(restoreId, chunk.length, offset, part));
      byte[] response = site.sendRequest(leaderAddress, "/v1/restore/load", request.encodeBody());
      leaderAddress = Json.decodeValue(response, StepReport.class).adminAddress();
    }
  }
}
