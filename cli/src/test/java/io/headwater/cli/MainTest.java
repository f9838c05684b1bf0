package io.headwater.cli;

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
  void releaseHasTheVersionOfTheBuild() throws IOException {
    assertThat(Files.readAllLines(Path.of("../pom.xml")))
        .filteredOn(line -> line.contains("<version>"))
        .first()
        .asString()
        .contains(">" + Release.VERSION + "<");
  }
}
