package io.headwater.frontend.commands;

import io.headwater.command.Command;
import io.headwater.command.Command.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The flags that {@code COMMAND} reports. Clients route by them, so they equal Valkey's, also where
 * they describe only Valkey's behavior. {@code name|*} stands for all subcommands.
 */
final class CommandFlags {
  private static final String SUBSCRIPTIONS =
      "subscribe psubscribe ssubscribe unsubscribe punsubscribe sunsubscribe";
  private static final String SCRIPT_CALLS = "eval eval_ro evalsha evalsha_ro";
  private static final String HANDSHAKE = "auth hello quit reset";
  private static final String WITHOUT_DATA =
      String.join(
          " ",
          SUBSCRIPTIONS,
          HANDSHAKE,
"""
client|* cluster|info cluster|myid cluster|nodes cluster|shards cluster|slots cluster|slot-stats
command command|* config|* discard echo exec info multi publish pubsub|* readonly
readwrite role select slowlog|* spublish time unwatch watch
""");

  private static final Pattern SEPARATOR = Pattern.compile("\\s+");

  private record Flag(String name, Set<String> commandNames) {}

  /** In the order in which Valkey lists them. */
  private static final List<Flag> FLAGS =
      List.of(
          createFlag(
              "denyoom",
"""
append bitfield bitop blmove brpoplpush copy decr decrby getset hincrby hincrbyfloat
hmset hset hsetnx incr incrby incrbyfloat linsert lmove lpush lpushx lset mset
msetnx psetex restore rpoplpush rpush rpushx sadd sdiffstore set setbit setex setnx
setrange sinterstore sunionstore zadd zdiffstore zincrby zinterstore zrangestore
zunionstore
"""),
          createFlag("admin", "client|kill client|list config|* slowlog|*"),
          createFlag("pubsub", SUBSCRIPTIONS, "publish spublish pubsub|*"),
          createFlag(
              "noscript",
              SUBSCRIPTIONS,
              SCRIPT_CALLS,
              HANDSHAKE,
              "client|* config|* script|* discard exec multi role unwatch watch"),
          createFlag(
              "blocking", "blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax bzpopmin wait"),
          createFlag("loading", WITHOUT_DATA),
          createFlag(
              "stale",
              WITHOUT_DATA,
              SCRIPT_CALLS,
              "cluster|keyslot script|exists script|flush script|load"),
          createFlag("skip_monitor", SCRIPT_CALLS),
          createFlag("skip_commandlog", "exec"),
          createFlag(
              "fast",
              HANDSHAKE,
"""
append asking bitfield_ro bzpopmax bzpopmin dbsize decr decrby delifeq discard echo
exists expire expireat expiretime get getbit getdel getex getset hdel hexists hget
hincrby hincrbyfloat hlen hmget hmset hset hsetnx hstrlen incr incrby incrbyfloat
llen lpop lpush lpushx mget multi persist pexpire pexpireat pexpiretime ping pttl
publish readonly readwrite renamenx role rpop rpush rpushx sadd scard select setnx
sismember smismember smove spop spublish srem strlen time touch ttl type unlink
unwatch watch zadd zcard zcount zincrby zlexcount zmscore zpopmax zpopmin zrank zrem
zrevrank zscore
"""),
          createFlag("no_auth", HANDSHAKE),
          createFlag("no_mandatory_keys", SCRIPT_CALLS),
          createFlag("no_multi", "multi watch"),
          createFlag(
              "allow_busy",
              HANDSHAKE,
"""
client|getname client|id client|setinfo client|setname discard multi script|kill
select unwatch watch
"""));

  private CommandFlags() {}

  static List<String> listFlags(Command command) {
    List<String> flags = new ArrayList<>();
    if (command.access() == Access.READ) {
      flags.add("readonly");
    } else if (command.access() == Access.WRITE && !command.name().startsWith("eval")) {
      flags.add("write");
    }
    String wildcard = command.name().replaceFirst("\\|.*", "|*");
    FLAGS.stream()
        .filter(
            flag ->
                flag.commandNames.contains(command.name()) || flag.commandNames.contains(wildcard))
        .forEach(flag -> flags.add(flag.name));
    if (command.keys().countIndex() > 0) {
      flags.add("movablekeys");
    }
    return flags;
  }

  private static Flag createFlag(String name, String... commandNames) {
    return new Flag(
        name, SEPARATOR.splitAsStream(String.join(" ", commandNames)).collect(Collectors.toSet()));
  }
}
