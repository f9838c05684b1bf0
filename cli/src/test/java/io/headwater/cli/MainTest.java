package io.headwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.headwater.runtime.Release;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
  @Test
  void printsAFailureAsOneJsonObject(@TempDir Path emptyDirectory) throws IOException {
    var output = new StringWriter();

    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(new StringWriter()))
            .execute("local", "status", "--json", "--dir", emptyDirectory.toString());

    assertThat(exitCode).isEqualTo(1);
    assertThat(new ObjectMapper().readTree(output.toString()).get("error").asText())
        .contains(emptyDirectory.toString());
  }

  @Test
  void failsIfItsOutputCannotBeWritten() throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "exec \"$@\" 1</dev/null",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--version")
            .start();

    assertThat(process.getErrorStream())
        .asString(UTF_8)
        .contains("cannot write to standard output");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void releaseHasTheVersionOfTheBuild() throws IOException {
    assertThat(Files.readAllLines(Path.of("../pom.xml")))
        .filteredOn(line -> line.contains("<version>"))
        .first()
        .asString()
        .contains(">" + Release.VERSION + "<");
  }
}
