package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.ReplyWriter;
import io.headwater.config.ClientLimits;
import io.headwater.script.Script;
import io.headwater.script.ScriptCall;
import io.headwater.script.ScriptEngine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits, isolation and atomicity of scripts, in which Headwater differs from Valkey. */
class ScriptTest {
  private static final String SHARED_TABLES = "local t = {} for i = 1, 60 do t = {t, t, t, t} end ";

  @AutoClose private final TestServer server = new TestServer();
  private WireClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = server.connectClient();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "local function f() while true do end end while true do xpcall(f, f) pcall(f) end",
        "while true do pcall(string.find, ('a'):rep(100), ('a*'):rep(20) .. 'b') end",
        "string.find(('a'):rep(4e6), ('a'):rep(2e6) .. 'b', 1, true)",
        "string.gsub('a', '.', function() while true do end end)",
        "local s, t = ('\\0'):rep(1e6), {} for i = 1, 1e5 do t[i] = s end table.sort(t)",
      })
  void abortsScriptAtTimeLimit(String script) throws IOException {
    assertThat(client.callWithArguments("EVAL", script, "0"))
        .startsWith("-ERR script exceeds the time limit");
    assertThat(evaluateScript("return 1")).isEqualTo(":1");
  }

  @Test
  void queuedCallsAreChargedOnceForEachScriptThatTheyRetain() throws IOException {
    WireClient loader = server.connectClient();
    String padding = " ".repeat(1_000_000);
    client.callCommand("MULTI");
    List<String> replies = new ArrayList<>();
    int scriptCount = ClientLimits.createDefault().maxRequestBytes() / padding.length() + 2;

    for (int index = 0; index < scriptCount; index++) {
      String digest = loader.callWithArguments("SCRIPT", "LOAD", padding + "return " + index);
      String call = "EVALSHA " + digest.substring(1) + " 0";
      replies.addAll(client.callCommands(call, call));
    }

    assertThat(replies.subList(0, 2 * (scriptCount - 3))).containsOnly("+QUEUED");
    assertThat(replies).anyMatch(reply -> reply.startsWith("-ERR transaction"));
  }

  @Test
  void transactionRetainsNoCallThatItHasRefused() throws IOException {
    String argument = "x".repeat(15 << 20);
    List<String> replies = new ArrayList<>();
    long initialBytes = measureLiveBytes();
    client.callCommand("MULTI");
    for (int index = 0; index < 2; index++) {
      replies.add(client.callWithArguments("EVAL", "return 1", "0", argument, argument, argument));
    }

    assertThat(replies.getLast()).startsWith("-ERR transaction");
    // The event loop has released the refused request before it answers the next one.
    client.callCommand("PING");
    assertThat(measureLiveBytes() - initialBytes).isLessThan(5L * argument.length());
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** With a hash of every 16th byte, interning them takes 200 million comparisons. */
  @Test
  void internsManyLongStringsThatDifferInFewBytes() throws IOException {
    assertThat(
            evaluateScript(
                "local padding, t = ('a'):rep(500), {}"
                    + " for i = 1, 20000 do t[i] = padding .. (10000 + i) .. '}' end return #t"))
        .isEqualTo(":20000");
  }

  @Test
  void internsManySimilarStringsAboveTwoKibibytes() throws IOException {
    String reply =
        evaluateScript(
            "local padding, t = ('a'):rep(2100), {} for i = 1, 20000 do"
                + " t[i] = padding .. (10000 + i .. ''):gsub('.', '%0a') end return #t");

    assertThat(reply).isEqualTo(":20000");
  }

  /**
   * Lua compares strings by identity, so a hash that read beyond a string would separate equal
   * ones.
   */
  @Test
  void equalStringsAreIdenticalAtEveryLengthAroundTwoKibibytes() throws IOException {
    assertThat(
            evaluateScript(
                "local count = 0 for length = 2030, 2080 do local text = ('a'):rep(length) if ('x' .. text .. 'y'):sub(2, -2) == text then count = count + 1 end end return count"))
        .isEqualTo(":51");
  }

  /** The hash function reads 1 GB. */
  @Test
  void appendsToALongStringRepeatedly() throws IOException {
    assertThat(
            evaluateScript(
                "local part, text = ('a'):rep(20), ''"
                    + " for i = 1, 10000 do text = text .. part end return #text"))
        .isEqualTo(":200000");
  }

  @Test
  void abortsCompilationAtTimeLimit() throws IOException {
    assertThat(
            client.callWithArguments(
                "SCRIPT", "LOAD", "local a return a" + " or a".repeat(200_000)))
        .startsWith("-ERR script exceeds the time limit");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "error('failed') | ERR user_script:1: failed",
        "redis.call('lpush', KEYS[1], 1) | WRONGTYPE",
        "redis.call('get', 'b') | ERR Script attempted to access a key in slot 3300, but its KEYS are in slot 15495",
        "redis.call('eval', 'return 1', 0) | ERR Command 'eval' is not allowed from script",
        "redis.call('xadd') | ERR unknown command 'xadd'",
        "pcall(string.rep, ('a'):rep(1e5), 1e6) | ERR script memory of",
        "local s = 'a' while true do s = s .. s end | ERR script memory of",
        "local t = {} for i = 1, 1e9 do t[i] = i end | ERR script memory of",
        "cjson.decode('[' .. ('0,'):rep(1000):rep(3000) .. '0]') | ERR script memory of",
        "local s = ('a'):rep(1e6) pcall(string.gsub, s, '.+', ('%0'):rep(99)) | ERR script string of",
        "local s, t = ('a'):rep(1e6), {} for i = 1, 99 do t[i] = s end return t | ERR reply of",
        "local s, t = ('a'):rep(1e6), {} for i = 1, 99 do t[i] = s end cmsgpack.pack(t) | ERR script string of",
        "local s, t = ('a'):rep(1e6), {} for i = 1, 99 do t[i] = s end redis.pcall(unpack(t)) | ERR request of",
        "for i = 1, 3 do pcall(redis.pcall, 'setrange', '{a}' .. i, 8e6, 'x') end | ERR write of",
        "table.insert({}, -2 ^ 31 + 1, 1) | ERR user_script:1: position or list length",
        "local t = {1, 2, 3, 4} for i = 1, 99 do t[-i] = 1 end for i = 0, 27 do t[5 * 2 ^ i] = 1 end table.remove(t, 1) | ERR user_script:1: position or list length",
        "local t = {} t[1] = t return t | ERR reply exceeds the limit of 100 nested tables",
        "string.find(('a'):rep(1e5), ('a?'):rep(1e5)) | ERR user_script:1: pattern too complex",
        "local function f() string.gsub('a', '.', f) end f() | ERR user_script:1: too many nested callbacks",
        "local t = {} t[1] = t cjson.encode(t) | ERR user_script:1: Cannot serialise, excessive nesting (101)",
        "cjson.decode(('['):rep(1e5)) | ERR user_script:1: Found too many nested data structures (101)",
        "cmsgpack.unpack(('\\145'):rep(1e5)) | ERR user_script:1: Too many nested tables",
        "cmsgpack.unpack(('\\1'):rep(1e5)) | ERR user_script:1: stack overflow",
        "cmsgpack.unpack('\\129\\192\\1') | ERR user_script:1: table index is nil",
        "struct.pack('>I2147483648', 1) | ERR user_script:1: integral size overflow",
        "struct.unpack('f', 'abcd', 2 ^ 31) | ERR user_script:1: bad argument #2",
        "unpack({}, 0, 2 ^ 31 - 1) | ERR user_script:1: too many results to unpack",
        "unpack({}, 0 / 0, 1) | ERR user_script:1: too many results to unpack",
      })
  void discardsWritesOfFailedScript(String script, String expectedError) throws IOException {
    assertThat(evaluateScript("redis.call('set', KEYS[1], 1) " + script))
        .startsWith("-" + expectedError);
    assertThat(evaluateScript("return redis.call('exists', KEYS[1], '{a}1')")).isEqualTo(":0");
  }

  /** Which limit comes first depends on the machine's speed. */
  @ParameterizedTest
  @ValueSource(strings = {"return t", "cjson.encode(t)"})
  void abortsConversionOfExponentiallyLargeTable(String script) throws IOException {
    assertThat(client.callWithArguments("EVAL", SHARED_TABLES + script, "0"))
        .matches("-ERR .* exceeds the .*limit of .*");
  }

  @Test
  void keepsWritesOfScriptThatReturnsError() throws IOException {
    assertThat(evaluateScript("redis.call('incr', KEYS[1]) return redis.error_reply('NO x')"))
        .isEqualTo("-NO x");
    assertThat(client.callCommands("GET a")).containsExactly("$1");
  }

  /** A line break would end the reply, and the client would parse the rest as the next one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "return redis.error_reply(text)",
        "return redis.status_reply(text)",
        "error(text)",
        "error({err = text})",
        "return redis.call(text)",
        "return redis.pcall(text)",
      })
  void replacesLineBreaksInErrorsAndStatuses(String script) throws IOException {
    assertThat(evaluateScript("local text = 'NO first\\r\\nsecond' " + script))
        .contains("first  second");
    assertThat(evaluateScript("return 1")).isEqualTo(":1");
  }

  /** The inputs of Valkey's security fixes; see journal/bugs/019-lua-security-fixes.md. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "local t = {1} t[-2 ^ 31] = 2 return t[-2 ^ 31] == 2 and t[2 ^ 31 - 1] == nil",
        "return #cmsgpack.pack(string.byte(('a'):rep(7000), 1, -1)) == 7000",
        "return not (getmetatable('') or getmetatable(0) or getmetatable(nil) or getmetatable(true)"
            + " or getmetatable(type) or getmetatable(cjson.null))",
        "return not (pcall(setmetatable, 0, {}) or pcall(setmetatable, cjson.null, {}))",
        "local called setmetatable({}, {__gc = function() called = true end}) collectgarbage()"
            + " return not called",
      })
  void handlesBoundaryInput(String script) throws IOException {
    assertThat(evaluateScript(script)).isEqualTo(":1");
  }

  @Test
  void callsNoMetamethodOfResult() throws IOException {
    assertThat(evaluateScript("return setmetatable({}, {__index = error})"))
        .isEqualTo(evaluateScript("return {}"));
  }

  @Test
  void rejectsKeyAccessOfScriptWithoutKeys() throws IOException {
    assertThat(client.callWithArguments("EVAL", "return redis.call('get', 'a')", "0"))
        .contains("but has no KEYS");
  }

  @Test
  void abortsTransactionWithUnknownScript() throws IOException {
    assertThat(client.callCommands("MULTI", "SET a 1", "EVALSHA 0 1 a", "EXEC", "GET a"))
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("+OK", "+QUEUED", "-NOSCRIPT", "-EXECABORT", "$-1");
  }

  @Test
  void rewritesLargestValue() throws IOException {
    client.callCommand("SETRANGE a " + ((16 << 20) - 2) + " x");
    assertThat(
            evaluateScript("return redis.call('set', KEYS[1], redis.call('get', KEYS[1]) .. 'y')"))
        .isEqualTo("+OK");
    assertThat(client.callCommands("GETRANGE a -2 -1")).containsExactly("$xy");
  }

  /** Without the padding of the Lua stack, this corrupts the native heap. */
  @Test
  void callsVarargFunctionWithManyParameters() throws IOException {
    String script =
        """
    local function f(%s...) return {...} end
    local results = {}
    for index = 1, 100 do
      for _ = 1, 4 do collectgarbage() end -- Shrinks the stack.
      results[index] = {f(), ('a'):rep(10 * index)}
    end
    return #results
    """
            .formatted("unused, ".repeat(190));
    assertThat(evaluateScript(script)).isEqualTo(":100");
  }

  @Test
  void fitsAllDepthLimitsInHalfOfThreadStack() throws Exception {
    String source =
        """
    local json = ('{"a":'):rep(100) .. '1' .. ('}'):rep(100)
    local function descend(depth)
      if depth == 195 then return cjson.encode(cjson.decode(json)) end
      if depth < 7 then return (string.gsub('a', '.', function() return descend(depth + 1) end)) end
      return (select(2, pcall(descend, depth + 1)))
    end
    return descend(0) == json
    """;
    ScriptCall call =
        new ScriptCall(new Script(source.getBytes(StandardCharsets.UTF_8)), List.of(), List.of());
    try (ScriptEngine engine = new ScriptEngine();
        ExecutorService executor =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().stackSize(512 << 10).factory())) {
      // The frames of compiled methods are the largest.
      for (int runCount = 0; runCount < 200; runCount++) {
        ReplyWriter reply = new ReplyWriter(false);
        executor.submit(() -> engine.runScript(call, (_, _) -> {}, reply, false)).get();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        reply.copyTo(output::write);
        assertThat(output).hasToString(":1\r\n");
      }
    }
  }

  @Test
  void exposesNoFileProcessOrLoader() throws IOException {
    for (String name :
        "io os debug package require module load loadstring loadfile dofile print java newproxy getfenv setfenv coroutine"
            .split(" ", -1)) {
      assertThat(evaluateScript("return " + name))
          .contains("nonexistent global variable '" + name + "'");
    }
    assertThat(evaluateScript("\033LuaQ")).contains("Error compiling script", "unexpected symbol");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "rawset(_G, 'x', 1) | rawget(_G, 'x')",
        "rawset(string, 'x', 1) error() | string.x",
        "table.insert(redis, 1) | redis[1]",
        "getmetatable('').__index.x = 1 | string.x",
        "getmetatable(math).__index.x = 1 | math.x",
        "setmetatable(cjson, {__index = {x = 1}}) | cjson.x",
        "KEYS.x = 1 | KEYS.x",
        "redis.setresp(3) | redis.call('get', KEYS[1]) == nil",
        "math.randomseed(1) | math.random() == (math.randomseed(1) or math.random())",
      })
  void leavesNoStateForNextScript(String script, String expression) throws IOException {
    evaluateScript(script);
    assertThat(evaluateScript("return " + expression)).isEqualTo("$-1");
  }

  @Test
  void evictsLeastRecentlyUsedScripts() throws IOException {
    String used = client.callWithArguments("SCRIPT", "LOAD", "return 1").substring(1);
    String unused = client.callWithArguments("SCRIPT", "LOAD", "return 2").substring(1);
    for (int index = 0; index < 17; index++) {
      client.callWithArguments("SCRIPT", "LOAD", " ".repeat((1 << 20) - index));
      assertThat(client.callWithArguments("EVALSHA", used, "0")).isEqualTo(":1");
    }
    assertThat(client.callWithArguments("EVALSHA", unused, "0")).startsWith("-NOSCRIPT");
    assertThat(evaluateScript(" ".repeat((1 << 20) + 1)))
        .startsWith("-ERR script of 1048577 bytes");
  }

  @Test
  void runsOnlyReadOnlyScriptsAtSink() throws IOException {
    client.callCommand("SET a 1");
    server.setLeaders(true, _ -> 0);
    String script = "return redis.call('get', KEYS[1])";
    assertThat(evaluateScript(script)).startsWith("-READONLY");
    assertThat(evaluateScript("#!lua flags=no-writes\n" + script)).isEqualTo("$1");
    assertThat(client.callWithArguments("EVAL_RO", script, "1", "a")).isEqualTo("$1");
  }

  private String evaluateScript(String script) throws IOException {
    return client.callWithArguments("EVAL", script, "1", "a");
  }
}
