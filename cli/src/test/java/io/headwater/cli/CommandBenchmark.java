package io.headwater.cli;

import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Credentials;
import io.headwater.client.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * Times commands over one connection to Headwater or a Valkey cluster; {@code
 * scripts/time-client-commands} runs it. Prints a line per case: its name, the median microseconds
 * of one command, and the same per command of a pipeline. {@link #expandArgument} defines the
 * placeholders of the templates.
 */
public final class CommandBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long PHASE_NANOS = 60_000_000;
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int PIPELINE_DEPTH = 16;
  private static final int MAX_PIPELINE_BYTES = 16 << 20;

  private static final String STRING_CASES =
      "SET @key @value|GET @key|EXISTS @key|GETRANGE @key 10 20|SETRANGE @key 10 @short"
          + "|GETBIT @key @index|SETBIT @key @index 1|BITCOUNT @key|BITPOS @key 1"
          + "|BITFIELD @key INCRBY u8 @index 1|BITOP XOR @copy @key @key|COPY @key @copy REPLACE"
          + "|DUMP @key|MEMORY USAGE @key|PEXPIRE @key @ttl|DEL @key;SET @key @value";
  private static final String KEY_CASES =
      "INCR @key|MGET @keys*100|MSET @pairs*100|SET @keys @short PX @ttl|SCAN 0 COUNT 100|DBSIZE"
          + "|KEYS *|KEYS none|RANDOMKEY|PUBLISH news @short|INFO keyspace|ROLE|SLOWLOG GET"
          + "|MULTI;INCR @key;SET @keys @short;EXEC|WATCH @key;MULTI;INCR @key;EXEC";

  /** The first template of each type fills the collection. The others keep its size. */
  private static final List<String> COLLECTION_CASES =
      List.of(
          "HSET @key @fields*size|HGET @key @member|HSET @key @member @short"
              + "|HSET @key @new @short;HDEL @key @new|HRANDFIELD @key|HSCAN @key 0 COUNT 10000"
              + "|HGETALL @key|DUMP @key|RESTORE @copy 0 @dump REPLACE",
          "RPUSH @key @next*size|LINDEX @key @index|LRANGE @key -10 -1|LSET @key @index @member"
              + "|RPUSH @key @member;LPOP @key|LPUSH @key @member;LTRIM @key 0 -2|LRANGE @key 0 -1"
              + "|RPUSH @key @member;BLPOP @key 1|RPUSH @key @member;LMPOP 1 @key LEFT"
              + "|BLMOVE @key @key LEFT RIGHT 1",
          "SADD @key @next*size|SISMEMBER @key @member|SADD @key @new;SREM @key @new"
              + "|SRANDMEMBER @key|SINTERCARD 2 @key @key|SINTER @key @absent|SMEMBERS @key",
          "ZADD @key @scores*size|ZSCORE @key @member|ZRANK @key @member|ZADD @key @index @member"
              + "|ZREVRANGE @key 0 9 WITHSCORES|ZCOUNT @key 0 @index|ZRANGE @key 0 -1"
              + "|ZUNION 2 @key @key|ZINTER 2 @key @key|ZDIFF 2 @key @absent|ZINTERCARD 2 @key @key"
              + "|ZUNIONSTORE @copy 2 @key @key|ZRANGESTORE @copy @key 0 -1"
              + "|ZADD @key -1 @new;ZMPOP 1 @key MIN|ZADD @key -1 @new;BZPOPMIN @key 1");

  private static final String SCRIPT_CASES =
      "EVALSHA @constant 0|EVALSHA_RO @constant 1 @key|EVALSHA @lock 1 @key @short";
  private static final String SIZED_SCRIPT_CASES =
      "EVALSHA_RO @range 1 @key|EVALSHA_RO @loop 1 @key @size|EVALSHA_RO @cjson 1 @key"
          + "|EVALSHA_RO @cmsgpack 1 @key|EVALSHA_RO @struct 1 @key @size"
          + "|EVALSHA_RO @bit 1 @key @size|EVALSHA_RO @gsub 1 @key @size|EVALSHA_RO @sort 1 @key";
  private static final String READ_LIST = "local list = redis.call('lrange', KEYS[1], 0, -1) ";
  private static final Map<String, String> SCRIPTS_BY_PLACEHOLDER =
      Map.of(
          "@constant",
          "return 1",
          "@lock",
          "redis.call('del', KEYS[1]) redis.call('hincrby', KEYS[1], ARGV[1], 1)"
              + " return redis.call('pexpire', KEYS[1], 30000)",
          "@range",
          READ_LIST + "return list",
          "@loop",
          "local sum = 0 for i = 1, ARGV[1] do sum = sum + i % 7 end return sum",
          "@cjson",
          READ_LIST + "return #cjson.decode(cjson.encode(list))",
          "@cmsgpack",
          READ_LIST + "return #cmsgpack.unpack(cmsgpack.pack(list))",
          "@struct",
          "for i = 1, ARGV[1] do struct.unpack('dL', struct.pack('dL', i, i)) end return 1",
          "@bit",
          "local bits = 0 for i = 1, ARGV[1] do bits = bit.bxor(bits, i) end return bits",
          "@gsub",
          "return #('member:12 '):rep(ARGV[1]):gsub('(%a+):(%d+)', '%2=%1')",
          "@sort",
          READ_LIST + "table.sort(list) return #list");
  private static final int SCRIPT_WARM_UP_PHASES = 15;

  private final Map<String, String> digestsByPlaceholder = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final ClusterClient client;
  private final Pattern filter;
  private InetSocketAddress node;
  private int size;
  private int nextIndex;
  private String newMember = "";

  private CommandBenchmark(ClusterClient client, Pattern filter) {
    this.client = client;
    this.filter = filter;
  }

  /** Takes a regular expression for case names, {@code HOST:PORT} and, for TLS, credentials. */
  public static void main(String[] arguments) throws IOException {
    var options =
        ClientOptions.DEFAULT
            .withTimeouts(TIMEOUT, TIMEOUT)
            .withCredentials(
                arguments.length > 2 ? Credentials.loadCredentials(Path.of(arguments[2])) : null);
    try (var client =
        new ClusterClient(List.of(ClusterClient.parseAddress(arguments[1])), options)) {
      var benchmark = new CommandBenchmark(client, Pattern.compile(arguments[0]));
      benchmark.warmUp();
      for (int valueBytes : new int[] {100, 10 << 10, 1 << 20, 16 << 20}) {
        benchmark.runCases(valueBytes, "SET @key @value|" + STRING_CASES);
      }
      for (String cases : COLLECTION_CASES) {
        for (int elementCount : new int[] {10, 1000, 100_000}) {
          benchmark.runCases(elementCount, cases);
        }
      }
      benchmark.runCases(10_000, "MSET @nextPair*size|" + KEY_CASES);
      benchmark.runCases(1, "DEL @key|" + SCRIPT_CASES);
      for (int elementCount : new int[] {10, 100_000}) {
        benchmark.runCases(elementCount, "RPUSH @key @next*size|" + SIZED_SCRIPT_CASES);
      }
    }
  }

  /** Also outlasts the leader balancing of a new site, so that the cases need no redirects. */
  private void warmUp() {
    client.sendToLeader("DEL", "{b}").join().getLong();
    for (long endNanos = System.nanoTime() + 5_000_000_000L; System.nanoTime() < endNanos; ) {
      client.sendToLeader("SET", "{b}", "value").join();
      client.sendToLeader("GET", "{b}").join();
    }
    client.refreshSlots().join();
    node = client.findNodes(encodeText("{b}")).join().getFirst();
  }

  private void runCases(int caseSize, String cases) {
    size = caseSize;
    nextIndex = 0;
    List<String> templates = List.of(cases.split("\\|"));
    boolean filled = false;
    for (String template : templates.subList(1, templates.size())) {
      String name = template.replace("@", "") + " [" + size + "]";
      if (!filter.matcher(name).find()) {
        continue;
      }
      if (!filled) {
        sendCommands(expandTemplate("DEL @key @copy", 1));
        sendCommands(expandTemplate(templates.getFirst().replace("*size", "*" + size), 1));
        filled = true;
      }
      int depth = Math.clamp(MAX_PIPELINE_BYTES / size, 2, PIPELINE_DEPTH);
      for (int phase = 0; name.startsWith("EVAL") && phase < SCRIPT_WARM_UP_PHASES; phase++) {
        measureMicros(template, 1);
      }
      System.out.printf(
          "%s\t%.1f\t%.1f%n", name, measureMicros(template, 1), measureMicros(template, depth));
    }
  }

  private double measureMicros(String template, int depth) {
    List<Long> samples = new ArrayList<>();
    long endNanos = System.nanoTime() + PHASE_NANOS;
    while (samples.size() < MIN_SAMPLE_COUNT || System.nanoTime() < endNanos) {
      samples.add(sendCommands(expandTemplate(template, depth)));
    }
    samples.sort(null);
    return samples.get(samples.size() / 2) / 1000.0 / depth;
  }

  /** Pipelines {@code commands} and returns the nanoseconds until the last reply. */
  private long sendCommands(List<byte[][]> commands) {
    var endNanos = new CompletableFuture<Long>();
    var remainingCount = new AtomicInteger(commands.size());
    long startNanos = System.nanoTime();
    for (byte[][] command : commands) {
      client.sendToNode(
          node,
          command,
          (Reply reply) -> {
            // No case reads a missing value or aborts a transaction.
            if (!reply.isSuccess() || reply.value() == null) {
              endNanos.completeExceptionally(new IllegalStateException("unexpected " + reply));
            } else if (remainingCount.decrementAndGet() == 0) {
              endNanos.complete(System.nanoTime());
            }
          });
    }
    return endNanos.join() - startNanos;
  }

  /** Expands commands separated by {@code ;}. An argument {@code X*N} stands for N times X. */
  private List<byte[][]> expandTemplate(String template, int repeatCount) {
    List<byte[][]> commands = new ArrayList<>();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      newMember = formatMember(random.nextInt(size)) + "+";
      for (String command : template.split(";", -1)) {
        List<byte[]> arguments = new ArrayList<>();
        for (String argument : command.split(" ", -1)) {
          String[] parts = argument.split("\\*(?=\\d)", -1);
          for (int count = parts.length > 1 ? Integer.parseInt(parts[1]) : 1; count > 0; count--) {
            arguments.addAll(expandArgument(parts[0]));
          }
        }
        commands.add(arguments.toArray(byte[][]::new));
      }
    }
    return commands;
  }

  private List<byte[]> expandArgument(String argument) {
    if (argument.equals("@value")) {
      byte[] value = new byte[size];
      random.nextBytes(value);
      return List.of(value);
    }
    if (argument.equals("@dump")) {
      return List.of((byte[]) client.sendToLeader("DUMP", "{b}").join().value());
    }
    if (SCRIPTS_BY_PLACEHOLDER.containsKey(argument)) {
      return List.of(encodeText(digestsByPlaceholder.computeIfAbsent(argument, this::loadScript)));
    }
    String shortValue = HexFormat.of().toHexDigits(random.nextLong());
    int index = random.nextInt(size);
    String text =
        switch (argument) {
          case "@key" -> "{b}";
          case "@copy" -> "{b}copy";
          case "@absent" -> "{b}absent";
          case "@keys" -> "{b}" + index;
          case "@nextPair" -> "{b}" + nextIndex++ + " " + shortValue;
          case "@pairs" -> "{b}" + index + " " + shortValue;
          case "@short" -> shortValue;
          case "@ttl" -> Integer.toString(3_600_000 + index);
          case "@size" -> Integer.toString(size);
          case "@index" -> Integer.toString(index);
          case "@member" -> formatMember(index);
          case "@new" -> newMember;
          case "@next" -> formatMember(nextIndex++);
          case "@fields" -> formatMember(nextIndex++) + " " + shortValue;
          case "@scores" -> index + " " + formatMember(nextIndex++);
          default -> argument;
        };
    return Arrays.stream(text.split(" ")).map(CommandBenchmark::encodeText).toList();
  }

  private String loadScript(String placeholder) {
    String source = SCRIPTS_BY_PLACEHOLDER.get(placeholder);
    return client.sendToNode(node, "SCRIPT", "LOAD", source).join().getText();
  }

  private static String formatMember(int index) {
    return "member:" + index;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
