package io.headwater.frontend;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Generates commands on collections whose pages exceed one write, and reads of their results. */
final class HugeCommands {
  private static final int MEMBER_COUNT = 60_000;
  private static final int BATCH_SIZE = 20_000;
  private static final String PADDING = "m".repeat(700);

  /** Each writes the key {@code {k}out}, and names the command that reads it. */
  private static final List<String> TEMPLATES =
      List.of(
          "zrange: copy {k}z1 {k}out; zremrangebyrank {k}out LOW HIGH",
          "zrange: copy {k}z2 {k}out; zremrangebyscore {k}out LOW HIGH; zpopmax {k}out LOW",
          "zrange: zrangestore {k}out {k}z1 LOW -1",
          "zrange: zunionstore {k}out 4 {k}z1 {k}small {k}z2 {k}t1 weights 0.5 3 2 1",
          "zrange: zinterstore {k}out 2 {k}z1 {k}z2 aggregate max; zintercard 2 {k}z1 {k}t2",
          "zrange: zdiffstore {k}out 3 {k}z1 {k}small {k}t1; zinter 2 {k}z1 {k}small withscores",
          "smembers: sunionstore {k}out {k}t1 {k}t2; sintercard 2 {k}t1 {k}t2",
          "smembers: sinterstore {k}out {k}t1 {k}t2; sdiff {k}t2 {k}out",
          "smembers: sdiffstore {k}out {k}t1 {k}t2",
          "hgetall: copy {k}h {k}out",
          "lrange: copy {k}l {k}out; ltrim {k}out LOW HIGH");

  private final Random random;

  HugeCommands(long seed) {
    random = new Random(seed);
  }

  /** Returns the commands that create the inputs. Each has scattered members. */
  List<List<String>> createLoad() {
    List<List<String>> commands = new ArrayList<>();
    commands.add(createBatch("zadd", "{k}small", 50));
    for (int start = 0; start < MEMBER_COUNT; start += BATCH_SIZE) {
      for (String target : "zadd z1,zadd z2,sadd t1,sadd t2,hset h,rpush l".split(",", -1)) {
        String[] words = target.split(" ", -1);
        commands.add(createBatch(words[0], "{k}" + words[1], BATCH_SIZE));
      }
    }
    return commands;
  }

  private List<String> createBatch(String name, String key, int memberCount) {
    List<String> command = new ArrayList<>(List.of(name, key));
    for (int count = 0; count < memberCount; count++) {
      if (name.equals("zadd")) {
        command.add("" + random.nextInt(MEMBER_COUNT));
      }
      command.add(random.nextInt(2 * MEMBER_COUNT) + PADDING);
      if (name.equals("hset")) {
        command.add("" + count);
      }
    }
    return command;
  }

  /** Returns the commands of each template, and reads of every entry of the result. */
  List<List<String>> createCommands() {
    List<String> commands = new ArrayList<>();
    for (String template : TEMPLATES) {
      String[] parts = template.split(": ", -1);
      commands.add("del {k}out");
      for (String command : parts[1].split("; ", -1)) {
        int low = random.nextInt(MEMBER_COUNT / 8);
        int high = low + MEMBER_COUNT / 4 + random.nextInt(MEMBER_COUNT / 8);
        commands.add(command.replace("LOW", "" + low).replace("HIGH", "" + high));
      }
      commands.addAll(
          switch (parts[0]) {
            case "zrange" ->
                List.of(
                    "zrange {k}out 0 40000 withscores",
                    "zrange {k}out 40001 -1 withscores",
                    "zintercard 2 {k}out {k}z1");

            case "lrange" -> List.of("lrange {k}out 0 -1");
            default -> List.of(parts[0] + " {k}out");
          });
    }
    return commands.stream().map(command -> List.of(command.split(" ", -1))).toList();
  }
}
