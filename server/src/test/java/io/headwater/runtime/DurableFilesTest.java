package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.storage.rocks.TestStores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @TempDir Path directory;
  @TempDir Path recordingDirectory;

  @Test
  void newStoreSyncsTheParentOfEachDirectoryThatItCreates() throws Throwable {
    assertThat(recordSyncs(() -> TestStores.openEngines(directory.resolve("a/b/c")).close()))
        .containsExactly(directory, directory.resolve("a"), directory.resolve("a/b"));
  }

  @Test
  void syncsTheParentOfAnExistingDirectory() throws Throwable {
    Path child = Files.createDirectory(directory.resolve("a"));
    assertThat(recordSyncs(() -> DurableFiles.createDirectories(child))).containsExactly(directory);
  }

  @Test
  void replacesAFileDespiteALeftoverTemporaryFile() throws Throwable {
    Path file = Files.writeString(directory.resolve("file"), "old");
    Path temporaryFile = Files.writeString(directory.resolve("file.tmp"), "leftover");

    assertThat(recordSyncs(() -> DurableFiles.replaceFile(file, temporaryFile, new byte[] {7})))
        .containsExactly(temporaryFile, directory);

    assertThat(file).hasBinaryContent(new byte[] {7});
    assertThat(temporaryFile).doesNotExist();
  }

  /** Returns the paths below {@link #directory} that {@code operation} syncs, in order. */
  private List<Path> recordSyncs(Executable operation) throws Throwable {
    Path recordingFile = recordingDirectory.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      operation.execute();
      recording.stop();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(directory))
        .toList();
  }
}
