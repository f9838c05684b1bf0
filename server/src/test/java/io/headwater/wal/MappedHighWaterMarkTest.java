package io.headwater.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.wal.HighWaterMark.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedHighWaterMarkTest {
  @TempDir Path markRoot;
  private Path markFile;

  @BeforeEach
  void storeMark() throws IOException {
    Files.createDirectory(markRoot.resolve("first"));
    openMark("first").storeMark(new Mark(5, 77));
    try (Stream<Path> paths = Files.walk(markRoot)) {
      markFile = paths.filter(Files::isRegularFile).findFirst().orElseThrow();
    }
  }

  @Test
  void keepsOnePrivateMarkPerDirectory() throws IOException {
    assertEquals(new Mark(5, 77), openMark("first").loadMark());
    assertNull(openMark("second").loadMark());
    assertEquals(
        PosixFilePermissions.fromString("rw-------"), Files.getPosixFilePermissions(markFile));
  }

  @Test
  void ignoresMarkOfAnotherBoot() throws IOException {
    Files.write(markFile, new byte[] {1, 2, 3, 4, 5, 6, 7, 8}, StandardOpenOption.WRITE);

    assertNull(openMark("first").loadMark());
  }

  @Test
  void ignoresDirectoryThatOtherUsersCanWrite() throws IOException {
    Files.setPosixFilePermissions(
        markFile.getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertNull(openMark("first").loadMark());
  }

  @Test
  void keepsTheMarkOfADirectoryThatIsBrieflyAbsent() throws IOException {
    Files.delete(markRoot.resolve("first"));
    openMark("second");
    Files.createDirectory(markRoot.resolve("first"));

    assertEquals(new Mark(5, 77), openMark("first").loadMark());
  }

  @Test
  void deletesTheOldestMarkBeyondTheBoundOnlyWhenItsDirectoryIsGone() throws IOException {
    Files.setLastModifiedTime(markFile, FileTime.fromMillis(0));
    for (int index = 0; index < MappedHighWaterMark.MAX_ORPHANED_MARK_COUNT; index++) {
      Files.writeString(
          markFile.resolveSibling(index + ".mark"), "0".repeat(24) + markRoot.resolve("absent"));
    }
    Files.createDirectory(markRoot.resolve("second"));
    openMark("second");
    assertTrue(Files.exists(markFile));

    Files.delete(markRoot.resolve("first"));
    openMark("second");
    assertFalse(Files.exists(markFile));
  }

  @Test
  void runAtAnotherPathInvalidatesOnlyTheSameNodesMark() throws Exception {
    var mark = new HighWaterMark.Mark(1, 2);
    Files.createDirectories(markRoot.resolve("original"));
    openMark("original", 1, 1).storeMark(mark);
    openMark("other-node", 1, 2).storeMark(mark);
    openMark("other-site", 2, 1).storeMark(mark);
    assertThat(openMark("original", 1, 1).loadMark()).isEqualTo(mark);

    openMark("copy", 1, 1).storeMark(new HighWaterMark.Mark(3, 4));

    assertThat(openMark("original", 1, 1).loadMark()).isNull();
  }

  @Test
  void ignoresMarkWithoutOwner() {
    Path logDirectory = markRoot.resolve("second");
    MappedHighWaterMark.openForDirectory(logDirectory, markRoot).storeMark(new Mark(1, 2));

    assertNull(openMark("second").loadMark());
  }

  @Test
  void replacesMarkInTheLayoutOfVersion1() throws IOException {
    Files.write(markFile, Arrays.copyOf(Files.readAllBytes(markFile), 24));
    Files.writeString(markFile, markRoot.resolve("first").toString(), StandardOpenOption.APPEND);

    assertNull(openMark("first").loadMark());
    assertNull(openMark("first").loadMark());

    openMark("first").storeMark(new Mark(6, 88));
    assertEquals(new Mark(6, 88), openMark("first").loadMark());
  }

  private HighWaterMark openMark(String directoryName) {
    return openMark(directoryName, directoryName.hashCode(), 0);
  }

  private HighWaterMark openMark(String directoryName, long siteId, int nodeId) {
    HighWaterMark mark =
        MappedHighWaterMark.openForDirectory(markRoot.resolve(directoryName), markRoot);
    mark.assignOwner(siteId, nodeId);
    return mark;
  }
}
