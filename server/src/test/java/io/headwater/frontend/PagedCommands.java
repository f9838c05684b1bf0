package io.headwater.frontend;

import io.headwater.collection.CollectionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Generates valid commands on collections that grow to a few times the size at which they are
 * paged, and shrink again. Upper-case words of a template are placeholders. The words after {@code
 * *} are repeated for a random run of consecutive members.
 */
final class PagedCommands {
  static final List<String> KEYS =
      List.of(
          "{k}h1", "{k}h2", "{k}l1", "{k}l2", "{k}t1", "{k}t2", "{k}z1", "{k}z2", "{k}x1", "{k}y1");

  private static final List<String> TEMPLATES =
      Pattern.compile("[;\\n]")
          .splitAsStream(
              """
              hset H * MEMBER VALUE; hset H * MEMBER VALUE; hdel H * MEMBER; hdel H * MEMBER; hset H MEMBER VALUE
              hdel H MEMBER; hsetnx H MEMBER VALUE; hincrby H MEMBER 3; hget H MEMBER; hmget H * MEMBER
              hlen H; hgetall H; hkeys H; hvals H; hstrlen H MEMBER; hscan H 0 count 1000000 match *1
              rpush L * MEMBER; lpush L * MEMBER; rpush L MEMBER; lpush L VALUE; lpop L; rpop L; lpop L COUNT
              rpop L COUNT; lrange L INDEX INDEX; lrange L 0 -1; lindex L INDEX; lset L INDEX VALUE; llen L
              linsert L before MEMBER VALUE; linsert L after MEMBER MEMBER; lrem L 0 MEMBER; lrem L -1 MEMBER
              ltrim L COUNT -1; ltrim L 0 COUNT; lmove L L left right; rpoplpush L L; blpop L 0.001
              lpos L MEMBER rank -1 count 0; lmpop 2 L L right count COUNT
              sadd T * MEMBER; sadd T * MEMBER; srem T * MEMBER; srem T * MEMBER; sadd T MEMBER; srem T MEMBER
              smove T T MEMBER; scard T; smembers T; smismember T * MEMBER; sunion T T; sinter T T; sdiff T T
              sunionstore T T T; sinterstore T T T; sdiffstore T T T; sintercard 2 T T; srandmember T 1000000
              sscan T 0 count 1000000
              zadd Z * SCORE MEMBER; zadd Z * SCORE MEMBER; zadd Z gt ch * SCORE MEMBER; zrem Z * MEMBER
              zincrby Z SCORE MEMBER; zincrby Z SCORE MEMBER; zrem Z MEMBER; zrank Z MEMBER withscore
              zrevrank Z MEMBER; zmscore Z * MEMBER; zcard Z; zrange Z INDEX INDEX withscores; zrange Z 0 -1 rev
              zrangebyscore Z SCORE SCORE limit COUNT COUNT; zrevrangebyscore Z SCORE (SCORE; zcount Z (SCORE SCORE
              zpopmin Z COUNT; zpopmax Z; bzpopmin Z 0.001; zremrangebyrank Z INDEX INDEX; zremrangebyscore Z SCORE SCORE
              zunionstore Z 2 Z T aggregate max; zinterstore Z 2 Z Z; zdiffstore Z 2 Z T; zinter 2 T Z withscores
              zdiff 2 Z Z; zrangestore Z Z INDEX INDEX; zscan Z 0 count 1000000 match *2 noscores
              zadd X * 0 MEMBER; zlexcount X [MEMBER (MEMBER; zrangebylex X (MEMBER [MEMBER; zremrangebylex X [MEMBER [MEMBER
              zadd Y * RISING PADDED; zadd Y * RISING PADDED; zlexcount Y [PADDED (PADDED; zrangebylex Y (PADDED [PADDED
              zrevrangebylex Y [PADDED - limit COUNT COUNT; zremrangebylex Y [PADDED (PADDED; zremrangebylex Y (PADDED +
              copy H H replace; copy L L replace; copy T T replace; copy Z Z replace; rename H H; rename L L
              renamenx T T; rename Z Z; pexpireat KEY 5000000000000; pexpiretime KEY; persist KEY; type KEY; del KEY
              """)
          .map(String::strip)
          .toList();

  private final Random random;
  private final String padding;

  /** The number of distinct members. */
  private final int memberCount;

  private int nextMember;

  PagedCommands(long seed, int memberBytes) {
    random = new Random(seed);
    padding = "m".repeat(memberBytes - 5);
    memberCount = 4 * CollectionStore.MAX_PACKED_BYTES / memberBytes;
  }

  /** Returns one command, or the commands of a transaction. */
  List<List<String>> createCommands() {
    return random.nextInt(20) > 0
        ? List.of(createCommand())
        : List.of(
            List.of("multi"), createCommand(), createCommand(), createCommand(), List.of("exec"));
  }

  private List<String> createCommand() {
    String[] parts = TEMPLATES.get(random.nextInt(TEMPLATES.size())).split(" \\* ", -1);
    List<String> arguments = new ArrayList<>();
    for (String word : parts[0].split(" ", -1)) {
      nextMember = random.nextInt(memberCount);
      arguments.add(expandWord(word));
    }
    for (int count = parts.length == 1 ? 0 : 1 + drawCount(); count > 0; count--) {
      nextMember = (nextMember + 1) % memberCount;
      List.of(parts[1].split(" ", -1)).forEach(word -> arguments.add(expandWord(word)));
    }
    return arguments;
  }

  private int drawCount() {
    return random.nextInt(memberCount) >> Math.max(0, random.nextInt(-3, 8));
  }

  private String expandWord(String word) {
    return switch (word) {
      case "H", "L", "T", "Z" -> "{k}" + word.toLowerCase(Locale.ROOT) + random.nextInt(1, 3);
      case "X" -> "{k}x1";
      case "Y" -> "{k}y1";
      // Valkey's lexicographic ranges are deterministic only if members ascend with their scores.
      case "RISING" -> "" + nextMember / 3;
      case "PADDED" -> padding + "%06d".formatted(nextMember);
      case "KEY" -> KEYS.get(random.nextInt(KEYS.size()));
      case "MEMBER" -> padding + nextMember;
      case "VALUE" -> random.nextInt(memberCount) < 3 ? "v".repeat(9000) : "" + drawCount();
      case "SCORE" -> "" + random.nextInt(-40, 40) / 2.0;
      case "COUNT" -> "" + (1 + drawCount());
      case "INDEX" -> "" + (random.nextBoolean() ? drawCount() : -drawCount());
      default -> word.matches("[(\\[].+") ? word.charAt(0) + expandWord(word.substring(1)) : word;
    };
  }
}
