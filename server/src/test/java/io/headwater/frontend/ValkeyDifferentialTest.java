package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.collection.PagedHeader;
import io.headwater.collection.ValueType;
import io.headwater.frontend.WireClient.Reply;
import io.headwater.record.Records;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same commands to Headwater and to a real Valkey, and compares all replies. */
class ValkeyDifferentialTest {
  private static final int STEP_COUNT = Integer.getInteger("differential.steps", 15_000);
  private static final Pattern UNORDERED =
      Pattern.compile("hgetall|hkeys|hvals|smembers|spop|sunion|sinter|sdiff|.rand.*|[hsz]scan");
  private static final Pattern TIME_DEPENDENT = Pattern.compile("p?ttl|p?expiretime");

  /** Expiry times set with TIME are above this in seconds; those from the two clocks are below. */
  private static final long MIN_FIXED_TIME_SECONDS = 3_900_000_000L;

  private static ValkeyServer valkey;

  @BeforeAll
  static void startValkey(@TempDir Path directory) throws IOException {
    valkey = new ValkeyServer(directory);
    valkey.waitUntilReady();
  }

  @AfterAll
  static void stopValkey() {
    if (valkey != null) {
      valkey.close();
    }
  }

  @ParameterizedTest(name = "RESP{0}, seed={1}")
  @CsvSource({"2, 1", "2, 2", "3, 3", "3, 4"})
  void repliesToRandomCommandsAsValkeyDoes(int protocol, long seed) throws IOException {
    RandomCommands generator = new RandomCommands(seed);
    try (TestServer server = new TestServer();
        WireClient reference = new WireClient(valkey.port)) {
      WireClient client = server.connectClient();
      // Valkey checks the timeouts of blocking commands only hz times per second.
      reference.callCommands("CONFIG SET hz 500", "FLUSHALL", "HELLO " + protocol);
      client.callCommand("HELLO " + protocol);
      for (int step = 0; step < STEP_COUNT; step++) {
        List<List<String>> commands = generator.createCommands();
        if (commands.stream().anyMatch(ValkeyDifferentialTest::comparesRelativeExpiry)) {
          continue;
        }
        assertThat(runCommands(client, commands))
            .as("seed=%d step=%d commands=%s", seed, step, commands)
            .isEqualTo(runCommands(reference, commands));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AUTH secret; AUTH default secret; AUTH other secret; AUTH a b c; AUTH",
        "HELLO 4; HELLO x; HELLO 3 AUTH other secret; HELLO 3 SETNAME; HELLO 2 x; GET a",
        "CLIENT GETNAME; CLIENT SETNAME game; CLIENT GETNAME; CLIENT SETNAME a\tb; CLIENT",
        "CLIENT SETINFO lib-name a; CLIENT SETINFO lib-ver a\tb; CLIENT SETINFO x y; CLIENT ID 1",
        "SELECT 1; SELECT x; ASKING; READONLY; READWRITE; MULTI; RESET; EXEC",
        "WATCH a; MULTI; SET a 1; EXEC; WATCH a; SET a 2; MULTI; GET a; EXEC; MULTI; GET a; EXEC",
        "WATCH a; SET a 1; DEL a; MULTI; EXEC; WATCH a; SET a 1; UNWATCH; MULTI; INCR a; EXEC",
        "WATCH a; MULTI; DISCARD; SET a 1; MULTI; GET a; EXEC; WATCH a b",
        "MULTI; SET a 1; SET b 1; EXEC; GET a; MULTI; SET a 1; EXEC x; EXEC; GET a",
        "SCAN x; SCAN 0 COUNT 0; SCAN 0 TYPE x; SCAN 0 MATCH; SET a 1; SCAN 0 TYPE string; DBSIZE",
        "COMMAND GETKEYS MSET a 1 b 2; COMMAND GETKEYS ZUNIONSTORE a 2 b c; COMMAND GETKEYS PING",
        "RANDOMKEY; KEYS *; SET ab 1; RANDOMKEY; SET b 1; KEYS a*; KEYS [b]; KEYS c; KEYS; RANDOMKEY 1",
        "SET a 1; SET b 1; FLUSHALL x; FLUSHALL SYNC x; FLUSHALL; DBSIZE; SET a 1; FLUSHDB ASYNC; GET a; INFO keyspace",
        "ROLE; ROLE 1; SLOWLOG RESET; SLOWLOG GET 0; SLOWLOG GET -2; SLOWLOG GET x; SLOWLOG LEN 1; SLOWLOG",
        "CLIENT KILL 127.0.0.1:1; CLIENT KILL ID 999999; CLIENT KILL ID 0; CLIENT KILL TYPE x; CLIENT KILL TYPE replica; CLIENT KILL SKIPME x; CLIENT KILL MAXAGE 9999; CLIENT KILL MAXAGE 0; CLIENT KILL a b; CLIENT KILL NAME a ADDR",
        "PUBLISH a 1; SPUBLISH a 1; PUBLISH a; MULTI; PUBLISH a 1; EXEC; PUBSUB NUMSUB; UNSUBSCRIBE; PUNSUBSCRIBE a; SUNSUBSCRIBE; SSUBSCRIBE a b",
        "SUBSCRIBE a; GET a; PING; PING x; PING x y; PUBLISH a 1; MULTI; UNSUBSCRIBE; PING; SSUBSCRIBE a; CLIENT ID; RESET; PING",
        "BITFIELD b OVERFLOW SAT SET i64 0 9223372036854775807 INCRBY i64 0 1 SET i64 0 -9223372036854775808 INCRBY i64 0 -1 OVERFLOW WRAP INCRBY i64 0 -1",
        "RPUSH l a b; EVAL return(redis.call('blpop','l',0)) 1 l; BLMOVE l l LEFT LEFT 0; BLPOP l 0; EVAL return(redis.call('blpop','l',0)) 1 l; BLPOP a b 0",
        "ZADD {z}1 0.1 m 1 x 1 y; ZADD {z}2 0.2 m 1 x; ZADD {z}3 0.3 m; ZINTER 3 {z}1 {z}2 {z}3 WITHSCORES; ZUNION 3 {z}1 {z}2 {z}3 WITHSCORES; ZUNION 3 {z}1 {z}2 {z}3 WEIGHTS 1 2 3 WITHSCORES",
        "ZADD z 0 a 1 b inf c; ZCOUNT z 0 1.79769313486232E+308; ZCOUNT z (1e-999 (1e999; ZCOUNT z ( 5; SCAN 0 COUNT 1000 TYPE stream",
        "SETRANGE {l}s 9000000 x; EVAL return(redis.call('rpush','l',redis.call('get','{l}s'))) 1 l; EVAL return(#redis.call('rpoplpush','l','l')) 1 l",
        "SADD s a; SPOP s; SPOP s; HSET h a b; HRANDFIELD h; HRANDFIELD h -3 WITHVALUES",
        "SET a 1 EX 100; TTL a; SET a 2 KEEPTTL; TTL a; GETEX a PX 200000; TTL a; INCR a; TTL a",
      })
  void repliesToScriptAsValkeyDoes(String script) throws IOException {
    try (TestServer server = new TestServer();
        WireClient reference = new WireClient(valkey.port)) {
      reference.callCommand("FLUSHALL");
      String[] commands = script.split("; ");
      assertThat(server.connectClient().callCommands(commands))
          .isEqualTo(reference.callCommands(commands));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "HSET | m# v# | HSET @ m# v# m# #; HDEL @ m# m#; HINCRBY @ n# #; HMGET @ m# m# | HGETALL @",
        "RPUSH | m# | LPUSH @ m#; RPOP @ 2; LSET @ # #; LINSERT @ AFTER m# #; LREM @ 0 m#; LINDEX @ # | LRANGE @ 0 -1",
        "SADD | m# | SADD @ m# m#; SREM @ m# m#; SMOVE @ @ m#; SISMEMBER @ m#; SINTERCARD 2 @ @;"
            + " SUNIONSTORE {a}2 @ @; SDIFFSTORE {a}2 @ @; SINTERSTORE {a}2 @; TTL {a}2; SISMEMBER {a}2 m# | SMEMBERS @",
        "ZADD | # m# | ZADD @ # m# # m#; ZINCRBY @ # m#; ZREM @ m#; ZPOPMIN @; ZRANK @ m#; ZCOUNT @ 0 # | ZRANGE @ 0 -1 WITHSCORES"
      })
  void changesLargeCollectionsAsValkeyDoes(
      String add, String entry, String templates, String readAll) throws IOException {
    Random random = new Random(1);
    List<String> commands = new ArrayList<>();
    commands.add(add + " {a}0" + (" " + entry).repeat(40_000));
    commands.add(add + " {a}1" + (" " + entry).repeat(40_000));
    String[] choices = (templates + "; EXPIRE @ 9999#; PERSIST @").split("; ", -1);
    random.ints(500, 0, choices.length).forEach(index -> commands.add(choices[index]));
    commands.addAll(List.of(readAll.replace("@", "{a}0"), readAll.replace("@", "{a}1")));
    try (TestServer server = new TestServer();
        WireClient reference = new WireClient(valkey.port)) {
      WireClient client = server.connectClient();
      reference.callCommand("FLUSHALL");
      var packing = new Random(2);
      for (String template : commands) {
        String text =
            Pattern.compile("[#@]")
                .matcher(template)
                .replaceAll(
                    match ->
                        match.group().equals("@")
                            ? "{a}" + random.nextInt(2)
                            : "" + random.nextInt(50_000));
        List<List<String>> command = List.of(List.of(text.toLowerCase(Locale.ROOT).split(" ")));
        // Commands also meet the large packed collections of earlier releases, with cached offsets.
        byte[] record = server.service.getStoredRecord("{a}1");
        if (record != null
            && PagedHeader.isHeader(record)
            && (!template.contains("#") || packing.nextInt(8) == 0)) {
          server.service.packCollection("{a}1");
          assertThat(server.service.getStoredRecord("{a}1"))
              .hasSizeGreaterThan(Records.MIN_LARGE_BYTES);
        }
        assertThat(runCommands(client, command))
            .as("%.100s", text)
            .isEqualTo(runCommands(reference, command));
      }
      assertThat(server.service.getStoredRecord("{a}0")).matches(PagedHeader::isHeader);
    }
  }

  /** Bulk writes and removals take each collection across the size at which it is paged. */
  @ParameterizedTest(name = "RESP{0}, seed={1}, memberBytes={2}")
  @CsvSource({"2, 1, 8", "3, 2, 60", "2, 3, 700", "3, 4, 5000"})
  void repliesToRandomCommandsOnPagedCollectionsAsValkeyDoes(
      int protocol, long seed, int memberBytes) throws IOException {
    var generator = new PagedCommands(seed + Long.getLong("differential.seed", 0), memberBytes);
    Map<String, Boolean> pagedByKey = new HashMap<>();
    Set<String> transitions = new HashSet<>();
    try (TestServer server = new TestServer();
        WireClient reference = new WireClient(valkey.port)) {
      WireClient client = server.connectClient();
      reference.callCommands("CONFIG SET hz 500", "FLUSHALL", "HELLO " + protocol);
      client.callCommand("HELLO " + protocol);
      for (int step = 0; step < STEP_COUNT / 6; step++) {
        List<List<String>> commands = generator.createCommands();
        assertThat(runCommands(client, commands).equals(runCommands(reference, commands)))
            .as("seed=%d step=%d commands=%.300s", seed, step, commands)
            .isTrue();
        for (String key : PagedCommands.KEYS) {
          byte[] record = server.service.getStoredRecord(key);
          Boolean paged = record == null ? null : PagedHeader.isHeader(record);
          Boolean previous = pagedByKey.put(key, paged);
          if (paged != null && previous != null && !paged.equals(previous)) {
            transitions.add(ValueType.getTypeOf(record) + " " + paged);
          }
        }
      }
    }
    assertThat(transitions).as("each type in both directions").hasSize(8);
  }

  @Test
  void repliesToWritesThatExceedOneLogEntryAsValkeyDoes() throws IOException {
    var generator = new HugeCommands(1 + Long.getLong("differential.seed", 0));
    try (TestServer server = new TestServer();
        WireClient reference = new WireClient(valkey.port)) {
      WireClient client = server.connectClient();
      reference.callCommand("FLUSHALL");
      List<List<String>> commands = new ArrayList<>(generator.createLoad());
      commands.addAll(generator.createCommands());
      for (List<String> command : commands) {
        List<List<String>> batch = List.of(command);
        assertThat(runCommands(client, batch).equals(runCommands(reference, batch)))
            .as("%.100s", command.subList(0, Math.min(9, command.size())))
            .isTrue();
      }
      for (String read : List.of("zrange k 0 -1 withscores", "hgetall k")) {
        List<List<String>> reads = List.of(List.of(read.split(" ", -1)));
        String rename = read.startsWith("z") ? "{k}z1" : "{k}h";
        reference.callCommands("DEL k", "RENAME " + rename + " k");
        client.callCommand("DEL k");
        List<String> expected = runCommands(reference, reads);
        copyDump(reference, client);
        copyDump(client, reference);
        copyDump(reference, client);
        assertThat(runCommands(client, reads).equals(expected)).as(read).isTrue();
      }
      reference.callCommand("FLUSHALL");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void deliversMessagesAsValkeyDoes(int protocol) throws IOException {
    try (TestServer server = new TestServer()) {
      assertThat(exchangeMessages(server.server.getAddress().getPort(), protocol))
          .isEqualTo(exchangeMessages(valkey.port, protocol));
    }
  }

  private static List<String> exchangeMessages(int port, int protocol) throws IOException {
    try (WireClient subscriber = new WireClient(port);
        WireClient publisher = new WireClient(port)) {
      subscriber.callCommand("HELLO " + protocol);
      publisher.callCommand("HELLO " + protocol);
      subscriber.sendCommands("SUBSCRIBE a b a", "PSUBSCRIBE a*", "SSUBSCRIBE a");
      List<String> replies = new ArrayList<>(subscriber.readReplies(5));
      replies.addAll(
          publisher.callCommands(
              ("PUBLISH a 1; PUBLISH ab 2; PUBLISH c 3; SPUBLISH a 4; SPUBLISH ab 5; PUBSUB NUMPAT;"
                      + " PUBSUB CHANNELS b*; PUBSUB NUMSUB a c; PUBSUB SHARDCHANNELS; PUBSUB SHARDNUMSUB a b;"
                      + " MULTI; PUBLISH b discarded; DISCARD; WATCH k; SET k 1; MULTI; PUBLISH b aborted; EXEC;"
                      + " MULTI; SET k 2; PUBLISH b 6; EVAL redis.call('publish','b',7) 1 k; EXEC;"
                      + " EVAL return(redis.call('publish','b',8)) 0; EVAL return(redis.call('spublish','a',9)) 1 a")
                  .split("; ")));
      replies.addAll(subscriber.readReplies(8));
      replies.addAll(
          subscriber.callCommands(
              "UNSUBSCRIBE a", "UNSUBSCRIBE", "PING", "PUNSUBSCRIBE", "SUNSUBSCRIBE", "GET k"));
      replies.addAll(publisher.callCommands("PUBLISH a 10", "PUBSUB CHANNELS"));
      return replies;
    }
  }

  /** The sizes and elements select each of Valkey's encodings. A {@code #} is a random integer. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "APPEND | @ | get",
        "RPUSH | @ | lrange 0 -1",
        "SADD | @ | smembers",
        "HSET | @ @ | hgetall",
        "ZADD | # @ | zrange 0 -1 withscores",
        "ZADD | #.5 @ | zrange 0 -1 withscores",
        "ZADD | -inf @ | zrange 0 -1 withscores"
      })
  void exchangesDumpsWithValkey(String add, String entry, String read) throws IOException {
    Random random = new Random(1);
    List<String> readCommand = new ArrayList<>(List.of(read.split(" ")));
    readCommand.add(1, "k");
    try (TestServer server = new TestServer();
        WireClient reference = new WireClient(valkey.port)) {
      WireClient client = server.connectClient();
      for (String element :
          List.of(
              "7",
              "70000",
              "#",
              "m#",
              "m".repeat(100) + "#",
              "ab".repeat(2500) + "#",
              "abc".repeat(6000) + "#")) {
        for (int count : new int[] {1, 60, 600}) {
          reference.callCommand("FLUSHALL");
          Matcher template =
              Pattern.compile("#").matcher(add + " k " + entry.replace("@", element));
          int commandCount = Math.min(count, 2_000_000 / element.length());
          reference.callCommands(
              Stream.generate(
                      () ->
                          template.replaceAll(_ -> "" + (random.nextLong() >> random.nextInt(64))))
                  .limit(commandCount)
                  .toArray(String[]::new));
          List<String> expected = runCommands(reference, List.of(readCommand));

          copyDump(reference, client);
          assertThat(runCommands(client, List.of(readCommand))).isEqualTo(expected);
          copyDump(client, reference);
          assertThat(runCommands(reference, List.of(readCommand))).isEqualTo(expected);
        }
      }
    }
  }

  private static void copyDump(WireClient origin, WireClient target) throws IOException {
    String payload = origin.callCommand("DUMP k").text();
    assertThat(
            runCommands(
                target,
                List.of(
                    List.of("restore", "k", "1", payload, "replace", "absttl"),
                    List.of("exists", "k"),
                    List.of("restore", "k", "0", payload),
                    List.of("ttl", "k"),
                    List.of("restore", "k", "0", payload),
                    List.of("restore", "k", "900000", payload, "replace"),
                    List.of("ttl", "k"))))
        .containsExactly(
            "+OK",
            ":0",
            "+OK",
            ":-1",
            "-BUSYKEY Target key name already exists.",
            "+OK",
            ":positive");
  }

  @Test
  void reportsArityFlagsAndKeyPositionsAsValkeyDoes() throws IOException {
    try (TestServer server = new TestServer();
        WireClient reference = new WireClient(valkey.port)) {
      List<Reply> commands = server.connectClient().callCommand("COMMAND").elements();
      assertThat(commands).hasSizeGreaterThan(100);
      List<Reply> commandsAndSubcommands = new ArrayList<>(commands);
      commands.forEach(command -> commandsAndSubcommands.addAll(command.getElement(9).elements()));
      for (Reply actual : commandsAndSubcommands) {
        String name = actual.getElement(0).text();
        assertThat(summarizeCommand(actual))
            .isEqualTo(
                summarizeCommand(reference.callCommand("COMMAND INFO " + name).getElement(0)));
      }
    }
  }

  private static List<Object> summarizeCommand(Reply command) {
    return List.of(command.elements().size(), command.getTexts(), command.getElement(2).getTexts());
  }

  /**
   * Whether the result depends on the time between two commands, which only Valkey's clock sees.
   */
  private static boolean comparesRelativeExpiry(List<String> command) {
    return command.getFirst().equals("expire")
        && (command.contains("gt") || command.contains("lt"));
  }

  private static List<String> runCommands(WireClient client, List<List<String>> commands)
      throws IOException {
    client.sendBytes(
        commands.stream().map(WireClient::encodeRequest).collect(Collectors.joining()));
    List<String> replies = new ArrayList<>();
    List<String> queuedNames = new ArrayList<>();
    for (List<String> command : commands) {
      Reply reply = client.readReply();
      String name = command.getFirst();
      if (reply.toString().equals("+QUEUED")) {
        queuedNames.add(name);
      }
      if (name.equals("exec") && !reply.elements().isEmpty()) {
        for (int index = 0; index < reply.elements().size(); index++) {
          replies.add(normalizeReply(queuedNames.get(index), reply.getElement(index)));
        }
      } else {
        replies.add(normalizeReply(name, reply));
      }
    }
    return replies;
  }

  /** Removes what may differ: the order of unordered results, and times that depend on a clock. */
  private static String normalizeReply(String name, Reply reply) {
    if (TIME_DEPENDENT.matcher(name).matches() && reply.type() == ':') {
      long value = Long.parseLong(reply.text());
      boolean fixed =
          name.endsWith("expiretime")
              && value / (name.startsWith("p") ? 1000 : 1) >= MIN_FIXED_TIME_SECONDS;
      return value < 0 || fixed ? reply.toString() : ":positive";
    } else if (!UNORDERED.matcher(name).matches() || reply.elements().isEmpty()) {
      return replaceNegativeZero(reply);
    } else if (name.endsWith("scan")) {
      // ZSCAN in Valkey prints the scores of large sets with 17 digits.
      return reply.getElement(0)
          + " "
          + reply.getElement(1).getTexts().stream()
              .map(
                  text ->
                      text.matches("-?[\\d.]+(e[+-]\\d+)?") && name.equals("zscan")
                          ? Double.toString(Double.parseDouble(text) + 0.0)
                          : text)
              .sorted()
              .toList();
    }
    int width = name.equals("hgetall") ? 2 : 1;
    return reply.type()
        + IntStream.range(0, reply.elements().size() / width)
            .mapToObj(
                index ->
                    reply.elements().subList(index * width, (index + 1) * width).stream()
                        .map(ValkeyDifferentialTest::replaceNegativeZero)
                        .toList()
                        .toString())
            .sorted()
            .collect(Collectors.joining());
  }

  /** Valkey keeps a score of -0 in large sorted sets only; Headwater never does. */
  private static String replaceNegativeZero(Reply reply) {
    return reply.toString().replaceAll("(?<=[$,])-0(?=[],]|$)", "0");
  }
}
