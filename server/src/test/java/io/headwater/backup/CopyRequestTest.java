package io.headwater.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyRequestTest {
  private static final String IDENTITY = "identity text";

  @TempDir Path directory;
  private Path permitted;

  @BeforeEach
  void createDirectories() throws IOException {
    permitted = directory.resolve("permitted");
    for (String name : List.of("permitted/daily", "permitted-not", "other")) {
      Files.createDirectories(directory.resolve(name, "partitions/00000"));
      Files.writeString(directory.resolve(name, CopyRequest.IDENTITY_NAME), IDENTITY);
    }
    Files.createSymbolicLink(permitted.resolve("link"), directory.resolve("other"));
    Files.createDirectory(permitted.resolve("inner-link"));
    Files.writeString(permitted.resolve("inner-link", CopyRequest.IDENTITY_NAME), IDENTITY);
    Files.createSymbolicLink(
        permitted.resolve("inner-link/partitions"), directory.resolve("other/partitions"));
  }

  @Test
  void resolvesADirectoryInsideThePermittedOne() throws IOException {
    assertThat(resolveFiles("permitted/daily", IDENTITY).directory())
        .isEqualTo(permitted.resolve("daily/partitions/00000").toRealPath());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "other",
        "absent",
        "permitted-not",
        "permitted/../other",
        "permitted/link",
        "permitted/inner-link"
      })
  void refusesAPathThatLeadsOutside(String name) {
    assertThatIOException()
        .isThrownBy(() -> resolveFiles(name, IDENTITY))
        .withMessageContaining("outside storage.backup_directory");
  }

  @Test
  void refusesEveryPathWithoutAPermittedDirectory() {
    permitted = null;
    assertThatIOException()
        .isThrownBy(() -> resolveFiles("permitted/daily", IDENTITY))
        .withMessageContaining("is not set");
  }

  @Test
  void refusesAnotherDirectoryAtTheSamePath() {
    assertThatIOException()
        .isThrownBy(() -> resolveFiles("permitted/daily", "other text"))
        .withMessageContaining("another directory");
  }

  @Test
  void refusesAListThatNamesAPath() throws IOException {
    PartitionFiles files = resolveFiles("permitted/daily", IDENTITY);
    Files.writeString(
        files.directory().resolve("1.list"), "000001.sst ../../../../other/identity\n");
    assertThatIOException().isThrownBy(() -> files.readList(null)).withMessageContaining("line 1");
  }

  private PartitionFiles resolveFiles(String name, String identity) throws IOException {
    return new CopyRequest(0, 0, 1, directory.resolve(name).toString(), identity, "")
        .resolveFiles(permitted, AccessMode.WRITE);
  }
}
