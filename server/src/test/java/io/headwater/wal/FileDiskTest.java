package io.headwater.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
  private static final Path FULL_DEVICE = Path.of("/dev/full");

  /** Runs in a child process, because a JVM takes its locale from its environment. */
  static final class FileWriter {
    public static void main(String[] arguments) {
      new FileDisk(Path.of(arguments[0])).openFile("full").write(0, new byte[1], 1);
    }

    private FileWriter() {}
  }

  @Test
  void readOnlyFileSystemCountsAsADeviceError() {
    var cause = new IOException(FileDisk.describeError(FileDisk.EROFS));
    assertThat(FileDisk.translateFailure("write", Path.of("1.log"), cause))
        .isInstanceOfSatisfying(
            DiskAccessException.class, failure -> assertThat(failure.isDeviceError()).isTrue());
  }

  @ParameterizedTest
  @ValueSource(strings = {"en", "de", "ja"})
  void detectsAFullDiskInAnyLanguage(String language, @TempDir Path directory) throws IOException {
    assumeTrue(Files.isWritable(FULL_DEVICE), "needs /dev/full");
    Files.createSymbolicLink(directory.resolve("full"), FULL_DEVICE);
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FileWriter.class.getName(),
                directory.toString())
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().put("LANGUAGE", language);

    String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(output).contains(DiskFullException.class.getName());
    assumeFalse(
        !language.equals("en") && output.contains("No space left"),
        "the C library does not translate its messages");
  }
}
