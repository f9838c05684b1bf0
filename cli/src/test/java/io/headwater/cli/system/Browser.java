package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cluster.model.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** One page in Chromium, which resolves no host name. A script error fails the next call. */
final class Browser implements AutoCloseable {
  private final Process process;

  /** {@code contextOptions} are those of Playwright's {@code browser.newPage}. */
  Browser(Path scratchDirectory, Map<String, ?> contextOptions) throws IOException {
    process =
        new ProcessBuilder(
                ExternalProgram.findNodeJs(scratchDirectory).executable().toString(),
                ExternalProgram.NODE_PROJECT.resolve("browser.js").toString(),
                ExternalProgram.findProgram("chromium", scratchDirectory).executable().toString(),
                Json.MAPPER.writeValueAsString(contextOptions))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  /** {@code call} is the name of a method of Playwright's {@code Page}, and its arguments. */
  String callPage(Object... call) throws IOException {
    process.outputWriter(UTF_8).append(Json.MAPPER.writeValueAsString(call)).append('\n').flush();
    String line = process.inputReader(UTF_8).readLine();
    assertThat(line).as("the reply of browser.js").isNotNull();
    JsonNode reply = Json.MAPPER.readTree(line);
    assertThat(reply.path("error").asText()).isEmpty();
    return reply.path("result").asText();
  }

  /**
   * Waits until the rendered text of the element {@code selector} has all {@code expectedTexts}.
   */
  void awaitText(String selector, String... expectedTexts) {
    awaitCondition().untilAsserted(() -> assertThat(getText(selector)).contains(expectedTexts));
  }

  /** Returns the rendered text of {@code selector}, with one space for each run of white space. */
  String getText(String selector) throws IOException {
    return callPage("innerText", selector).replaceAll("\\s+", " ");
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    process.onExit().join();
  }
}
