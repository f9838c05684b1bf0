package io.headwater.frontend;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates commands, valid and invalid, over a few keys of one slot. Upper-case words of a
 * template are placeholders, and a part in brackets is repeated 0 to 2 times. It avoids three cases
 * in which Valkey 9.1 is inconsistent: a negative LIMIT offset, an LSET index above 32 bits, and a
 * weight of 0 for an infinite score in ZINTERSTORE.
 */
final class RandomCommands {
  static final List<String> KEYS =
      Stream.of("s1", "s2", "h1", "l1", "l2", "t1", "t2", "t3", "z1", "z2", "x1")
          .map(name -> "{k}" + name)
          .toList();

  private static final List<String> TEMPLATES =
      Pattern.compile("[;\\n]")
          .splitAsStream(
              """
              get S; set S VALUE [SETOPT] [SETOPT]; set S VALUE; set S VALUE ifeq VALUE [SETOPT]
              set S VALUE [SETOPT] UNIT TIME; setnx S VALUE; setex S TTL VALUE; psetex S TTL VALUE
              mget KEY [KEY]; mset S VALUE [S VALUE]; msetnx S VALUE [S VALUE]; getset S VALUE
              getdel S; getex S [GETEXOPT]; getex S UNIT TIME; delifeq S VALUE; strlen S
              append S MEMBER; getrange S INT INT; setrange S SMALL MEMBER; incr S; decr S
              incrby S INT; decrby S INT; incrbyfloat FLOATKEY DECIMAL
              del KEY [KEY]; unlink KEY; exists KEY [KEY]; touch KEY; type KEY; persist KEY
              expire KEY TTL [EXPIREOPT]; pexpire KEY TTL; ttl KEY; pttl KEY
              expireat KEY TIME [EXPIREOPT]; pexpireat KEY TIME [EXPIREOPT]; expiretime KEY
              pexpiretime KEY; rename S S; rename L L; renamenx KEY S
              hset H MEMBER VALUE [MEMBER VALUE]; hmset H MEMBER VALUE; hsetnx H MEMBER VALUE
              hget H MEMBER; hmget H MEMBER [MEMBER]; hgetall H; hkeys H; hvals H; hlen H
              hexists H MEMBER; hstrlen H MEMBER; hdel H MEMBER [MEMBER]; hincrby H MEMBER INT
              hincrbyfloat FLOATHASH MEMBER DECIMAL; hscan H 0 count 100 [match GLOB] [novalues]; hrandfield H 100 [withvalues]
              lpush L MEMBER [MEMBER]; rpush L MEMBER MEMBER [MEMBER]; lpushx L MEMBER; rpushx L MEMBER
              lpop L [INT]; rpop L [INT]; llen L; lrange L INT INT; lindex L INT; lset L INDEX MEMBER
              linsert L WHERE MEMBER MEMBER; lrem L INT MEMBER; ltrim L INT INT; rpoplpush L L
              lmove L L SIDE SIDE; lpos L MEMBER [LPOSOPT INT]
              sadd T MEMBER MEMBER [MEMBER]; sadd T MEMBER; srem T MEMBER [MEMBER]; scard T; smembers T
              sismember T MEMBER; smismember T MEMBER [MEMBER]; smove T T MEMBER; spop T 100; spop T 0
              srandmember T 100; sscan T 0 count 1000 [match GLOB] [count 100]; sunion T [T]; sinter T [T]
              sdiff T [T]; sunionstore T T [T]; sinterstore T T [T]; sdiffstore T T [T]
              sintercard 2 T T [limit INT]; sintercard SMALL T T
              zadd Z SCORE MEMBER [SCORE MEMBER]; zadd Z [ZADDOPT] [ZADDOPT] SCORE MEMBER [SCORE MEMBER]
              zadd Z SCORE MEMBER SCORE MEMBER; zincrby Z SCORE MEMBER; zrem Z MEMBER [MEMBER]; zcard Z
              zscore Z MEMBER; zmscore Z MEMBER [MEMBER]; zrank Z MEMBER [withscore]
              zrevrank Z MEMBER [withscore]; zpopmin Z [INT]; zpopmax Z [INT]; zrandmember Z 100 [withscores]
              zscan Z 0 count 100 [match GLOB] [noscores]; zrange Z INT INT [rev] [withscores]; zrange Z 0 -1 limit OFFSET INT
              zrevrange Z INT INT [withscores]; zrange Z BOUND BOUND byscore [rev] [withscores] [limit OFFSET INT]
              zrangebyscore Z BOUND BOUND [withscores] [limit OFFSET INT]; zcount Z BOUND BOUND
              zrevrangebyscore Z BOUND BOUND [withscores] [limit OFFSET INT]; zremrangebyrank Z INT INT
              zremrangebyscore Z BOUND BOUND; zadd LEXKEY 0 MEMBER 0 MEMBER; zlexcount LEXKEY LEX LEX
              zadd {k}rising 1 a 2 ab 2 b 3 c 4 d; zlexcount {k}rising LEX LEX; zremrangebylex {k}rising LEX LEX
              zrange {k}rising LEX LEX bylex [rev]
              zrange LEXKEY LEX LEX bylex [rev] [limit OFFSET INT] [withscores]; zrangebylex LEXKEY LEX LEX [limit OFFSET INT]
              zrevrangebylex LEXKEY LEX LEX; zremrangebylex LEXKEY LEX LEX; zdiffstore Z 2 Z INPUT
              zunionstore Z 2 INPUT INPUT [weights SMALL SMALL] [aggregate AGGREGATE]; zunionstore Z SMALL Z Z
              zinterstore Z 2 INPUT INPUT [weights NONZERO NONZERO] [aggregate AGGREGATE]
              zunion 2 INPUT INPUT [weights SMALL SMALL] [aggregate AGGREGATE] [withscores]; zunion SMALL Z Z
              zinter 2 INPUT INPUT [weights NONZERO NONZERO] [aggregate AGGREGATE] [withscores]
              zdiff 2 Z INPUT [withscores]; zintercard 2 INPUT INPUT [limit INT]; zintercard SMALL Z Z
              zrangestore Z Z INT INT [rev]; zrangestore Z Z BOUND BOUND byscore [rev] [limit OFFSET INT]
              zrangestore Z LEXKEY LEX LEX bylex [rev] [withscores]; zmpop 2 Z Z EXTREME [count INT]
              lmpop 2 L L SIDE [count INT]; lmpop SMALL L SIDE; blmpop 0.001 2 L L SIDE [count INT]
              bzmpop 0.001 SMALL Z EXTREME; blpop L [L] TIMEOUT; brpop L L TIMEOUT; brpoplpush L L TIMEOUT
              blmove L L SIDE SIDE 0.001; bzpopmin Z [Z] TIMEOUT; bzpopmax Z TIMEOUT; copy S S [replace] [db SMALL]; copy KEY KEY
              setbit BITKEY BITINDEX BIT; setbit S BITINDEX BIT; getbit BITKEY BITINDEX; bitcount BITKEY [INT]; bitcount BITKEY INT INT [BITUNIT]
              bitpos BITKEY BIT [INT]; bitpos BITKEY BIT INT INT [BITUNIT]; bitpos S BIT [INT]; bitop BITOP BITKEY S [BITKEY]
              bitfield BITKEY [get BITTYPE FIELD] [overflow OVERFLOW] FIELDOP BITTYPE FIELD OPERAND [FIELDOP BITTYPE FIELD OPERAND]
              bitfield_ro S [get BITTYPE FIELD] [set u8 0 1]; memory usage {k}absent [samples INT]
              restore KEY INT VALUE [replace] [absttl] [idletime INT] [freq INT]; dump {k}absent
              ping [VALUE]; echo VALUE; select 0; exec; discard; unwatch; nosuchcommand [MEMBER]
              mget S {other}; cluster keyslot VALUE
              """)
          .map(String::strip)
          .toList();

  private static final Map<String, List<String>> CHOICES = new HashMap<>();

  static {
    """
    VALUE a b 1 10 -5 007 +1 1.5 9223372036854775807 -9223372036854775808 \u00ff\u0001 x{y}z
    MEMBER a b c d ab B 1 10 \u00ff\u0001
    INT 0 0 1 1 -1 -1 2 -2 3 5 -5 100 -100 x 01 9223372036854775807 -9223372036854775807
    OFFSET 0 0 1 2 100 x
    INDEX 0 1 -1 -2 3 100 -100 x
    NONZERO 4 1 2 3 -1 x
    SMALL 0 1 2 3 -1 x
    DECIMAL 1 -2 0.5 -0.25 1e2 .5 3. x inf nan
    SCORE 0 1 1 2 -1 1.5 0.1 3e20 1e-9 1234567.125 inf -inf +inf nan x 1e999
    BOUND -inf -inf +inf +inf 0 1 (1 2 (2 1.5 (-1 x
    LEX - - + + [a (a [b (c [d [ ( x
    GLOB * a* ? [a-c] [^a] *b \\a [ 1?
    TTL 1000000 2000000 0 -1 x 9223372036854775807
    TIME 4000000000000 5000000000500 6000000000000 1 0 -1 x
    UNIT exat pxat
    SETOPT nx xx get keepttl get persist
    GETEXOPT persist nx ex
    EXPIREOPT nx xx gt lt x
    ZADDOPT nx xx gt lt ch ch incr
    LPOSOPT rank count maxlen
    WHERE before after AFTER x
    SIDE left right LEFT x
    AGGREGATE sum min max x
    INPUT {k}z1 {k}z2 {k}t1
    EXTREME min max MAX x
    TIMEOUT 0.001 0.001 1e-4 -1 x 1e30
    BITKEY {k}b1 {k}b1 {k}b2 {k}s1
    BITINDEX 0 1 7 8 63 64 200 1000 -1 x 4294967296
    BIT 0 0 1 1 1 2 x
    BITUNIT bit byte BIT x
    BITOP and or xor not x
    BITTYPE u1 i1 u4 i5 u8 i8 u16 i32 u63 i64 u64 i0 x
    FIELD 0 3 8 61 #0 #2 -1 #x
    FIELDOP set incrby incrby
    OPERAND 0 1 -1 7 -8 100 -100 255 128 -129 4611686018427387904 -4611686018427387904 x
    OVERFLOW wrap sat sat fail x
    LEXKEY {k}lex
    FLOATKEY {k}float
    FLOATHASH {k}floats
    """
        .lines()
        .map(line -> List.of(line.split(" ")))
        .forEach(words -> CHOICES.put(words.getFirst(), words.subList(1, words.size())));
  }

  private static final Pattern TOKEN = Pattern.compile("\\[([^]]+)]|\\S+");

  private final Random random;

  RandomCommands(long seed) {
    random = new Random(seed);
  }

  /** Returns one command, or the commands of a transaction. */
  List<List<String>> createCommands() {
    if (random.nextInt(20) > 0) {
      return List.of(createCommand());
    }
    List<List<String>> commands = new ArrayList<>(List.of(List.of("multi")));
    IntStream.range(0, random.nextInt(5)).forEach(_ -> commands.add(createCommand()));
    commands.add(List.of(random.nextInt(8) == 0 ? "discard" : "exec"));
    return commands;
  }

  private List<String> createCommand() {
    List<String> arguments = new ArrayList<>();
    expandTemplate(chooseElement(TEMPLATES), arguments);
    // Removing the count of these commands would make their results random.
    boolean countRequired = arguments.getFirst().matches("spop|.rand.*");
    if (random.nextInt(40) == 0 && arguments.size() > 1 && !countRequired) {
      arguments.removeLast();
    } else if (random.nextInt(40) == 0) {
      arguments.add("{k}extra");
    }
    return arguments;
  }

  private void expandTemplate(String template, List<String> arguments) {
    for (Matcher token = TOKEN.matcher(template); token.find(); ) {
      if (token.group(1) == null) {
        arguments.add(expandWord(token.group()));
      } else {
        for (int count = (random.nextInt(7) + 1) / 4 + (random.nextInt(8) == 0 ? 1 : 0);
            count > 0;
            count--) {
          expandTemplate(token.group(1), arguments);
        }
      }
    }
  }

  private String expandWord(String word) {
    if (word.matches("[SHLTZ]") && random.nextInt(25) > 0) {
      String prefix = "{k}" + word.toLowerCase(Locale.ROOT);
      return chooseElement(KEYS.stream().filter(key -> key.startsWith(prefix)).toList());
    } else if (word.matches("[SHLTZ]|KEY")) {
      return chooseElement(KEYS);
    } else if (word.matches("VALUE|MEMBER") && random.nextInt(20) == 0) {
      return "m".repeat(random.nextBoolean() ? 0 : 300);
    }
    return CHOICES.containsKey(word) ? chooseElement(CHOICES.get(word)) : word;
  }

  private String chooseElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
