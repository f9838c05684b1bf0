package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Importer;
import io.headwater.storage.PartitionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksTransferTest extends StorePairFixture {
  private static final int KEY_COUNT = 2000;
  private static final int PAYLOAD_BYTES = 3000;

  @BeforeEach
  void writeSource() {
    TestStores.writeRecords(source, KEY_COUNT, PAYLOAD_BYTES);
    restartStores();
  }

  @Test
  void copyReplacesTheTargetDurablyAndLeavesNoTemporaryFiles() throws IOException {
    TestStores.writeRecord(
        source, new Key(new byte[Key.MAX_BYTES]), KEY_COUNT + 1, createRecord(1, 16 << 20));
    TestStores.writeRecord(target, createKey(-1), 1, createRecord(1, 10));
    importChunks(beginTransfer());
    target.finishImport();
    assertThat(TestStores.listFiles(sourceDirectory, "export")).isEmpty();
    assertThat(targetDirectory.resolve("0/import")).doesNotExist();
    assertThat(targetDirectory.resolve("0/damaged")).doesNotExist();
    verifyTarget();
    restartStores();
    verifyTarget();
    assertThat(target.getState(createKey(-1))).isNull();
  }

  @Test
  void oneDescriptorWritesAndSyncsEachImportedFile() {
    List<byte[]> chunks = beginTransfer();
    importChunks(chunks.subList(0, findChunkInsideAFile(chunks) + 1));
    assertThat(countOpenPartialFiles()).isOne();

    target.beginImport();

    await().until(() -> countOpenPartialFiles() == 0);
  }

  @Test
  void canceledRestoreClosesItsFileAndRefusesLaterChunks() {
    Importer importer = target.openRestoreImporter(7);
    List<byte[]> chunks = TestStores.readChunks(source.openExport().join(), new byte[0]);
    int chunkCount = findChunkInsideAFile(chunks) + 1;
    chunks.subList(0, chunkCount).forEach(importer::writeChunk);
    assertThat(countOpenPartialFiles()).isOne();

    importer.cancelImport();

    assertThat(countOpenPartialFiles()).isZero();
    assertThatThrownBy(() -> importer.writeChunk(chunks.get(chunkCount)))
        .hasMessageContaining("was canceled");
  }

  /** The first chunk of the largest size is a full part of a larger file. */
  private static int findChunkInsideAFile(List<byte[]> chunks) {
    return chunks.indexOf(Collections.max(chunks, Comparator.comparingInt(chunk -> chunk.length)));
  }

  private long countOpenPartialFiles() {
    return RocksFiles.listNames(Path.of("/proc/self/fd")).stream()
        .filter(
            name -> {
              try {
                Path file = Files.readSymbolicLink(Path.of("/proc/self/fd", name));
                return file.startsWith(targetDirectory) && file.toString().contains("/partial");
              } catch (IOException exception) {
                return false; // The descriptor was closed meanwhile.
              }
            })
        .count();
  }

  @Test
  void resumesAfterARestartOfBothSidesAndFurtherWrites() {
    List<byte[]> chunks = beginTransfer();
    importChunks(chunks.subList(0, chunks.size() - 1));
    assertThatThrownBy(target::finishImport).isInstanceOf(DamagedDataException.class);
    restartStores();
    assertThat(target.getHeader()).isNull();
    assertThat(target.getState(createKey(1))).isNull();
    TestStores.writeRecord(source, createKey(-1), KEY_COUNT + 1, createRecord(1, 10));

    List<byte[]> remainingChunks = beginTransfer();
    assertThat(remainingChunks.stream().mapToInt(chunk -> chunk.length).sum())
        .isLessThan(KEY_COUNT * PAYLOAD_BYTES / 10);
    importChunks(remainingChunks);
    target.finishImport();
    verifyTarget();
  }

  @Test
  void restoredCopyResumesAndSurvivesRestartsUntilItIsDeleted() {
    long copyId = 7;
    Importer interrupted = target.openRestoreImporter(copyId);
    List<byte[]> chunks = TestStores.readChunks(source.openExport().join(), new byte[0]);
    chunks.subList(0, chunks.size() - 1).forEach(interrupted::writeChunk);
    assertThatThrownBy(interrupted::finishImport).isInstanceOf(DamagedDataException.class);
    assertThatThrownBy(() -> target.installRestoredCopy(copyId, TestStores.HEADER))
        .isInstanceOf(DamagedDataException.class);
    target.openRestoreImporter(copyId);
    assertThatThrownBy(() -> interrupted.writeChunk(chunks.getLast()))
        .hasMessageContaining("canceled");

    restartStores();
    Importer resumed = target.openRestoreImporter(copyId);
    List<byte[]> remainingChunks =
        TestStores.readChunks(source.openExport().join(), resumed.createResumeToken());
    assertThat(remainingChunks).hasSizeLessThan(chunks.size() / 2).allSatisfy(resumed::writeChunk);
    resumed.finishImport();

    // A retried request can put a second installation into the log.
    for (byte header = 2; header <= 3; header++) {
      restartStores();
      target.installRestoredCopy(copyId, new byte[] {header});
    }
    target.getRestoreArea().deleteCopies();
    restartStores();
    assertThat(target.getHeader()).containsExactly(3);
    assertThat(targetDirectory.resolve("0")).isDirectoryNotContaining("glob:**/restore-*");
    verifyTarget();
  }

  @Test
  void restoreAreaRefusesTheCopyOfAnotherPartition() {
    PartitionStore otherPartition = targetNode.openPartition(1);
    Importer importer = otherPartition.openRestoreImporter(7);
    TestStores.readChunks(source.openExport().join(), new byte[0]).forEach(importer::writeChunk);
    assertThatThrownBy(importer::finishImport).hasMessageContaining("partition=1");
    assertThat(otherPartition.getRestoreArea().containsCopy(7)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAMissingOrAlteredChunk(boolean altered) {
    List<byte[]> chunks = new ArrayList<>(beginTransfer());
    if (altered) {
      chunks.get(2)[5] ^= 1;
    } else {
      chunks.remove(2);
    }
    assertThatThrownBy(() -> importChunks(chunks)).hasCauseInstanceOf(DamagedDataException.class);
    assertThatThrownBy(target::finishImport).isInstanceOf(DamagedDataException.class);
    assertThat(target.getHeader()).isNull();
    target.clear();
    assertThat(targetDirectory.resolve("0")).isEmptyDirectory();
  }

  @Test
  void senderDetectsItsCorruptFile() throws IOException {
    TestStores.corruptLargestFile(sourceDirectory);
    assertThatThrownBy(this::beginTransfer)
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("checksum");
  }

  @Test
  void keepsTheReplacedCopyWhenTheSenderIsDamagedToo() throws IOException {
    TestStores.writeRecords(target, KEY_COUNT, PAYLOAD_BYTES);
    restartStores();
    TestStores.corruptLargestFile(sourceDirectory);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(this::beginTransfer).isInstanceOf(DamagedDataException.class);
      restartStores();
    }

    closeStores();
    Files.move(targetDirectory.resolve("0/damaged"), targetDirectory.resolve("0/1"));
    openStores();

    verifyTarget();
  }

  private List<byte[]> beginTransfer() {
    return TestStores.readChunks(source.openExport().join(), target.beginImport());
  }

  private void verifyTarget() {
    assertThat(target.summarizeLeaves(LeafRange.ALL))
        .isEqualTo(source.summarizeLeaves(LeafRange.ALL));
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(target.getRecord(createKey(index))).isEqualTo(createRecord(index, PAYLOAD_BYTES));
    }
  }
}
