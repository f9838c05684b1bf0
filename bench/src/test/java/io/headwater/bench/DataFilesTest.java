package io.headwater.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFilesTest {
  private static final int FILE_BYTES = 1 << 20;

  @Test
  void evictsOnlyTheFilesAboveTheLimit(@TempDir Path directory) throws IOException {
    Path store = Files.createDirectory(directory.resolve("store"));
    for (int index = 0; index < 4; index++) {
      Files.write(
          store.resolve(index + ".sst"),
          new byte[FILE_BYTES],
          StandardOpenOption.CREATE,
          StandardOpenOption.SYNC);
    }
    assumeTrue(
        DataFiles.isEvictionSupported(store.resolve("0.sst"))
            && !Files.getFileStore(store).type().equals("tmpfs"),
        "eviction requires Linux 6.5 and a temporary directory on a disk");
    var files = new DataFiles(directory);

    assertThat(files.evictPages(2 * FILE_BYTES)).isEqualTo(4 * FILE_BYTES);
    assertThat(files.evictPages(0)).isEqualTo(2 * FILE_BYTES);
    assertThat(files.evictPages(0)).isZero();
    assertThat(files.countDiskBytes()).isEqualTo(4 * FILE_BYTES);
  }
}
