package io.headwater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormatListTest {
  private static final Pattern CONSTANT = Pattern.compile("FORMAT_VERSION = (\\d+);");
  private static final Pattern TABLE_ROW = Pattern.compile("\\| (\\d+) \\| `([\\w.]+)` \\|");

  @Test
  void manualListsEveryFormatWithItsVersion() throws IOException {
    List<String> definedFormats = new ArrayList<>();
    try (DirectoryStream<Path> modules = Files.newDirectoryStream(Path.of(".."))) {
      for (Path module : modules) {
        Path sourceDirectory = module.resolve("src/main/java/io/headwater");
        if (Files.isDirectory(sourceDirectory)) {
          collectFormats(sourceDirectory, definedFormats);
        }
      }
    }

    assertThat(
            TABLE_ROW.matcher(Files.readString(Path.of("../docs/internals/formats.md"))).results())
        .map(row -> row.group(2) + " " + row.group(1))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(definedFormats);
  }

  private static void collectFormats(Path directory, List<String> formats) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String name = directory.relativize(file).toString().replace(".java", "").replace('/', '.');
        CONSTANT
            .matcher(Files.readString(file))
            .results()
            .forEach(constant -> formats.add(name + " " + constant.group(1)));
      }
    }
  }
}
