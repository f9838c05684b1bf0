package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No result depends on the locale of the host. */
class LocaleTest {
  private static final Path PROJECT_DIRECTORY = Path.of("..").toAbsolutePath().normalize();

  /** The group is the first statement. */
  private static final Pattern MAIN_METHOD = Pattern.compile("void main\\([^{]*\\{\\s*([^;]*);");

  /** Egyptian Arabic formats numbers with Arabic-Indic digits. */
  private static final String JVM_OPTIONS = "-Duser.language=ar -Duser.country=EG";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void everyProcessFirstSetsItsLocale() throws IOException {
    List<MatchResult> mainMethods;
    try (Stream<Path> modules = Files.list(PROJECT_DIRECTORY)) {
      mainMethods =
          modules
              .map(module -> module.resolve("src/main/java"))
              .filter(Files::isDirectory)
              .flatMap(LocaleTest::findMainMethods)
              .toList();
    }

    assertThat(mainMethods)
        .isNotEmpty()
        .allSatisfy(
            method -> assertThat(method.group(1)).isEqualTo("ProcessLocale.setRootLocale()"));
  }

  @Test
  void argumentsPathsAndNumbersIgnoreTheLocale() throws Exception {
    deployment.start(1, 1);
    deployment.getClient(SOURCE).sendCommand("SET", "zo\u00c3\u00ab", "sword").join();
    String admin =
        " --admin " + deployment.getLocalDeployment().getAdminAddresses(SOURCE).getFirst();

    assertThat(runLauncher("key $'zo\\xc3\\xab'" + admin)).contains("present");
    assertThat(runLauncher("key $'zo\\xeb'" + admin))
        .contains("not UTF-8", "--base64")
        .doesNotContain("absent");
    assertThat(runLauncher("server --config $'zo\\xc3\\xab.toml'")).contains("zo\u00eb.toml");
    assertThat(runLauncher("status" + admin)).contains("epoch 1");
  }

  /** Returns both output streams. Bash creates the bytes of {@code arguments} in any locale. */
  private String runLauncher(String arguments) throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(
                "bash",
                "-c",
                "exec \"$0\" " + arguments,
                PROJECT_DIRECTORY.resolve("bin/headwater").toString())
            .directory(deployment.getScratchDirectory().toFile())
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("JAVA_TOOL_OPTIONS", JVM_OPTIONS);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  private static Stream<MatchResult> findMainMethods(Path sourceDirectory) {
    try (Stream<Path> files = Files.walk(sourceDirectory)) {
      var sources = new StringBuilder();
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        sources.append(Files.readString(file));
      }
      return MAIN_METHOD.matcher(sources).results();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
