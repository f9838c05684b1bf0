package io.headwater.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same scripts in Headwater and in a real Valkey, and compares the replies. */
class ScriptDifferentialTest {
  private static final String DIGEST = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"; // Of "return 1".

  @AutoClose private static ValkeyServer valkey;
  @AutoClose private static TestServer server;
  @AutoClose private WireClient reference;
  private WireClient client;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    valkey = new ValkeyServer(directory);
    valkey.waitUntilReady();
    server = new TestServer();
  }

  @BeforeEach
  void connectClients() throws IOException {
    reference = new WireClient(valkey.port);
    client = server.connectClient();
  }

  static List<String> readScripts() throws IOException {
    try (InputStream input =
        ScriptDifferentialTest.class.getResourceAsStream("compared-scripts.txt")) {
      return new String(input.readAllBytes(), ISO_8859_1)
          .lines()
          .filter(line -> !line.startsWith("--"))
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("readScripts")
  void evaluatesScriptAsValkeyDoes(String script) throws IOException {
    for (String protocol : List.of("3", "2")) {
      for (WireClient connection : List.of(client, reference)) {
        connection.callCommands("HELLO " + protocol, "DEL {a}1 {a}2 {a}1other");
      }
      compareReplies("EVAL", script, "2", "{a}1", "{a}2", "x", "12");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EVALSHA,#,0; SCRIPT,LOAD,return 1; SCRIPT,EXISTS,#,x; EVALSHA,#,0; EVALSHA_RO,#,1,a",
        "EVAL,return 1,1,a; EVALSHA,#,0; SCRIPT,FLUSH,ASYNC; SCRIPT,EXISTS,#; SCRIPT,FLUSH,x",
        "EVAL,return 1,x; EVAL,return 1,-1; EVAL,return 1,2,a; EVAL,return 1,2,a,b; EVAL,return 1",
        "SCRIPT,LOAD,(; SCRIPT,EXISTS,28ed3a797da3c48c309a4ef792147f3c56cfec40",
        "MULTI; EVAL,return 1,1,a; EVAL,error(),0; SCRIPT,LOAD,return 1; EXEC",
        "EVAL,#!lua flags=allow-oom\nerror('a'),0; EVAL,#!lua,0; EVAL,#!lua flags=x\n,0",
        "EVAL,#!lua x\n,0; EVAL,#!x\n,0",
      })
  void repliesToScriptCommandsAsValkeyDoes(String commands) throws IOException {
    assertThat(client.callCommands("SCRIPT FLUSH")).containsExactly("+OK");
    reference.callCommand("SCRIPT FLUSH");
    for (String command : commands.replaceAll("#(?!!)", DIGEST).split("; ", -1)) {
      compareReplies(command.split(","));
    }
  }

  @Test
  void rejectsWritesOfReadOnlyScriptsAsValkeyDoes() throws IOException {
    compareReplies("EVAL_RO", "redis.call('del', KEYS[1])", "1", "a");
    compareReplies("EVAL", "#!lua flags=no-writes\nredis.call('del', KEYS[1])", "1", "a");
  }

  @Test
  void matchesRandomPatternsAsValkeyDoes() throws IOException {
    String script =
        """
        local subject, pattern, template, position = unpack(ARGV)
        local function collect_matches()
          local matches = {}
          for first, second in subject:gmatch(pattern) do matches[#matches + 1] = {first, second} end
          return matches
        end
        local function remove_position(succeeded, ...)
          return succeeded and {...} or (string.gsub(..., '^[%w_]+:%d+: ', ''))
        end
        return {
          remove_position(pcall(string.find, subject, pattern, position)),
          remove_position(pcall(string.match, subject, pattern, position)),
          remove_position(pcall(string.gsub, subject, pattern, template)),
          remove_position(pcall(collect_matches)),
        }
        """;
    Random random = new Random(1);
    for (int step = 0; step < 5000; step++) {
      compareReplies(
          "EVAL",
          script,
          "1",
          "a",
          joinRandomTokens(random, 10, "a a a b b 1 ( ) - ] ^ %"),
          joinRandomTokens(
              random,
              5,
              "a b . . %a %d %W * + - ? ^ $ ( ) () (.) (a*) (.-) %1 %2 %b() %baa %f[%a] [ab] [^a] [a-] []] [0-b] [%d-] [ ] %"),
          joinRandomTokens(random, 3, "x %0 %1 %2 %% %"),
          Integer.toString(random.nextInt(-3, 5)));
    }
  }

  private static String joinRandomTokens(Random random, int maxTokenCount, String tokens) {
    String[] choices = tokens.split(" ", -1);
    return random
        .ints(random.nextInt(maxTokenCount + 1), 0, choices.length)
        .mapToObj(index -> choices[index])
        .collect(Collectors.joining());
  }

  private void compareReplies(String... arguments) throws IOException {
    assertThat(client.callWithArguments(arguments))
        .as("%s", List.of(arguments))
        .isEqualTo(reference.callWithArguments(arguments));
  }
}
