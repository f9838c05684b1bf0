package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the commands of docs/using/recipes.md in order, and compares the replies with the page. */
class RecipesTest {
  static final Path PAGE = Path.of("../docs/using/recipes.md");
  private static final int PAGE_BASE_PORT = 7000;
  private static final Pattern PORT = Pattern.compile("\\b70\\d\\d\\b");
  static final Pattern SCRIPT = Pattern.compile("```lua\\n((?:#!.*\\n)?-- (\\w+\\.lua)[^`]*)```");

  /** A command after the prompt, and the lines up to the next prompt or the end of its block. */
  private static final Pattern STEP = Pattern.compile("(?m)^\\$ (.*)\\n((?:[^$`].*\\n)*)");

  /** The errors without effect, after which a client repeats its command. */
  private static final Pattern RETRYABLE_ERROR =
      Pattern.compile("^\\(error\\) (TRYAGAIN|CLUSTERDOWN|NOREPLICAS) ");

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void everyCommandGetsTheDocumentedReply() throws Exception {
    Path directory = deployment.getScratchDirectory();
    ExternalProgram valkeyCli = ExternalProgram.findProgram("valkey-cli", directory);
    String page = Files.readString(PAGE);
    for (MatchResult script : SCRIPT.matcher(page).results().toList()) {
      Files.writeString(directory.resolve(script.group(2)), script.group(1));
    }
    int basePort = deployment.reservePorts(3, 3);
    List<MatchResult> steps = STEP.matcher(page).results().toList();
    assertThat(steps)
        .isNotEmpty()
        .hasSameSizeAs(page.lines().filter(line -> line.startsWith("$")).toList());

    for (MatchResult step : steps) {
      List<String> words = parseCommand(step.group(1), basePort);
      List<String> arguments = new ArrayList<>(words.subList(1, words.size()));
      String output =
          switch (words.getFirst()) {
            case "bin/headwater" -> {
              runHeadwater(arguments, basePort);
              yield "";
            }
            case "valkey-cli" -> runClient(valkeyCli, arguments);
            default ->
                ExternalProgram.findProgram(words.getFirst(), directory)
                    .runProgram(arguments.toArray(String[]::new));
          };
      assertThat(output).as(step.group(1)).isEqualTo(step.group(2));
    }
  }

  /** Splits {@code command} into words, with this test's ports and script files. */
  private List<String> parseCommand(String command, int basePort) {
    String relocated =
        PORT.matcher(command)
            .replaceAll(
                port ->
                    Integer.toString(Integer.parseInt(port.group()) - PAGE_BASE_PORT + basePort));
    return Pattern.compile(" ")
        .splitAsStream(relocated.replace("'", ""))
        .map(
            word ->
                word.endsWith(".lua")
                    ? deployment.getScratchDirectory().resolve(word).toString()
                    : word)
        .toList();
  }

  private void runHeadwater(List<String> arguments, int basePort) {
    if (!arguments.getFirst().equals("local")) {
      CommandResult.runCommand(arguments).assertSuccess();
      return;
    }
    if (arguments.get(1).equals("up")) {
      arguments.addAll(List.of("--base-port=" + basePort, "--set=node.memory=768MiB"));
    }
    deployment.runLocal(arguments.stream().skip(1).toArray(String[]::new));
  }

  /** Returns the reply as a terminal shows it, without the notices of redirects. */
  private static String runClient(ExternalProgram valkeyCli, List<String> arguments) {
    arguments.addFirst("--no-raw");
    return awaitCondition()
        .until(
            () ->
                valkeyCli
                    .runProgram(arguments.toArray(String[]::new))
                    .replaceAll("(?m)^-> Redirected .*\\n", ""),
            reply -> !RETRYABLE_ERROR.matcher(reply).find());
  }
}
