package io.headwater.command;

import static io.headwater.collection.ValueType.SORTED_SET;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import io.headwater.collection.IndexSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commands on the members of sorted sets. {@link SortedSetRanges} has those on ranges. */
final class SortedSetCommands {
  private static final List<String> ADD_OPTIONS = List.of("nx", "xx", "gt", "lt", "ch", "incr");

  /**
   * For more members of a packed set, one pass with a look-up per entry is faster than a pass per
   * member.
   */
  private static final int MAX_SEPARATE_SEARCHES = 16;

  private SortedSetCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("zcard", 2, call -> CollectionCommands.countEntries(call, SORTED_SET));
    group.addRead("zscore", 3, SortedSetCommands::writeScores);
    group.addRead("zmscore", -3, SortedSetCommands::getScores);
    group.addRead("zrank", -3, call -> getRank(call, false));
    group.addRead("zrevrank", -3, call -> getRank(call, true));
    group.addRead("zscan", -3, call -> CollectionCommands.scanEntries(call, SORTED_SET));
    group.addRead(
        "zrandmember",
        -2,
        call -> CollectionCommands.getRandomEntries(call, SORTED_SET, "withscores"));
    group.addWrite("zadd", -4, call -> addMembers(call, new HashSet<>()));
    group.addWrite("zincrby", 4, call -> addMembers(call, new HashSet<>(List.of("incr"))));
    group.addWrite("zrem", -3, SortedSetCommands::removeMembers);
    group.addWrite("zpopmin", -2, call -> popMembers(call, true));
    group.addWrite("zpopmax", -2, call -> popMembers(call, false));
    new PopCommands(SORTED_SET, "min", "max").addCommands(group, "zmpop", "bzpopmin", "bzpopmax");
    SortedSetCombinations.addCommands(group);
    SortedSetRanges.addCommands(group);
  }

  static CollectionView getSortedSet(Call call) {
    return call.getCollection(call.getKey(), SORTED_SET);
  }

  private static void getScores(Call call) {
    call.reply.writeArrayHeader(call.getCount() - 2L);
    writeScores(call);
  }

  private static void writeScores(Call call) {
    CollectionView set = getSortedSet(call).getMemberIndex();
    Map<byte[], Integer> indexes = findMembers(set, call.getRemaining(2));
    for (byte[] member : call.getRemaining(2)) {
      Integer index = indexes.get(member);
      if (index == null) {
        call.reply.writeNull();
      } else {
        set.writeValue(index, call.reply);
      }
    }
  }

  private static void getRank(Call call, boolean reversed) {
    if (call.getCount() > 4) {
      throw CommandException.createArityError(call.commandName);
    }
    boolean withScore = call.getCount() == 4 && call.isKeyword(3, "withscore");
    call.requireAtMost(withScore ? 4 : 3);
    CollectionView set = getSortedSet(call);
    Integer index = findMembers(set, List.of(call.getBytes(2))).get(call.getBytes(2));
    if (index == null && withScore) {
      call.reply.writeNullArray();
    } else if (index == null) {
      call.reply.writeNull();
    } else if (withScore) {
      call.reply.writeArrayHeader(2);
      call.reply.writeInteger(reversed ? set.getCount() - 1 - index : index);
      set.writeValue(index, call.reply);
    } else {
      call.reply.writeInteger(reversed ? set.getCount() - 1 - index : index);
    }
  }

  private static void addMembers(Call call, Set<String> options) {
    int firstIndex = parseAddOptions(call, options);
    double[] inputScores = new double[(call.getCount() - firstIndex) / 2];
    List<byte[]> members = new ArrayList<>();
    for (int index = firstIndex; index < call.getCount(); index += 2) {
      inputScores[members.size()] = Numbers.parseDouble(call.getBytes(index), Numbers.NOT_A_FLOAT);
      members.add(call.getBytes(index + 1));
    }
    CollectionView set = getSortedSet(call);
    Map<byte[], Integer> indexes = findMembers(set, members);
    NavigableMap<byte[], Double> scores = new TreeMap<>(Arrays::compareUnsigned);
    indexes.forEach((member, index) -> scores.put(member, set.getScore(index)));
    int changedCount = 0;
    Double result = null;
    for (int index = 0; index < members.size(); index++) {
      Double previous = scores.get(members.get(index));
      result = computeScore(options, previous, inputScores[index]);
      if (result != null && (previous == null || result.doubleValue() != previous.doubleValue())) {
        scores.put(members.get(index), result);
        changedCount++;
      }
    }
    if (changedCount > 0) {
      var edit = new CollectionEdit(set, toIndexSet(indexes.values()));
      scores.forEach(edit::addScoredMember);
      call.applyEdit(call.getKey(), edit);
    } else if (!options.contains("incr")) {
      call.confirmWrite();
    }
    if (!options.contains("incr")) {
      call.reply.writeInteger(
          options.contains("ch") ? changedCount : scores.size() - indexes.size());
    } else if (result == null) {
      call.reply.writeNull();
    } else {
      call.reply.writeDouble(result);
    }
  }

  /** Adds the options of {@code ZADD} to {@code options}, and returns the first score's index. */
  private static int parseAddOptions(Call call, Set<String> options) {
    int index = 2;
    while (index < call.getCount() && ADD_OPTIONS.contains(call.getKeyword(index))) {
      options.add(call.getKeyword(index++));
    }
    int remainingCount = call.getCount() - index;
    if (remainingCount == 0 || remainingCount % 2 != 0) {
      throw CommandException.createSyntaxError();
    } else if (options.contains("nx") && options.contains("xx")) {
      throw new CommandException("ERR XX and NX options at the same time are not compatible");
    } else if (Stream.of("gt", "lt", "nx").filter(options::contains).count() > 1) {
      throw new CommandException(
          "ERR GT, LT, and/or NX options at the same time are not compatible");
    } else if (options.contains("incr") && remainingCount > 2) {
      throw new CommandException("ERR INCR option supports a single increment-element pair");
    }
    return index;
  }

  /** Returns a member's new score, or null if {@code options} reject the update. */
  private static @Nullable Double computeScore(
      Set<String> options, @Nullable Double previous, double input) {
    if (options.contains(previous == null ? "xx" : "nx")) {
      return null;
    } else if (previous == null) {
      return input;
    }
    double score = options.contains("incr") ? previous + input : input;
    if (Double.isNaN(score)) {
      throw new CommandException("ERR resulting score is not a number (NaN)");
    }
    boolean rejected =
        (options.contains("gt") && score <= previous)
            || (options.contains("lt") && score >= previous);
    return rejected ? null : score;
  }

  private static void removeMembers(Call call) {
    CollectionView set = getSortedSet(call);
    IndexSet indexes = toIndexSet(findMembers(set, call.getRemaining(2)).values());
    call.reply.writeInteger(CollectionCommands.removeSelectedEntries(call, set, indexes));
  }

  private static void popMembers(Call call, boolean lowest) {
    call.requireAtMost(3);
    boolean hasCount = call.getCount() == 3;
    long count = hasCount ? call.parseCount(2) : 1;
    CollectionView set = getSortedSet(call);
    IndexRange range = IndexRange.selectEnd(lowest, count, set.getCount());
    if (hasCount || range.getLength() == 0) {
      CollectionCommands.writeRange(call.reply, set, range, !lowest, true);
    } else {
      call.reply.writeArrayHeader(2);
      set.writeMember(range.start(), call.reply);
      set.writeValue(range.start(), call.reply);
    }
    CollectionCommands.removeEntries(call, set, range.toIndexSet());
  }

  /** Returns the indexes of those {@code members} that are in {@code set}. */
  private static Map<byte[], Integer> findMembers(CollectionView set, List<byte[]> members) {
    Map<byte[], Integer> indexes = new TreeMap<>(Arrays::compareUnsigned);
    if (members.size() <= MAX_SEPARATE_SEARCHES || set.isPaged()) {
      members.forEach(member -> indexes.put(member, set.findMember(member)));
      indexes.values().removeIf(index -> index < 0);
      return indexes;
    }
    Set<byte[]> missing = new TreeSet<>(Arrays::compareUnsigned);
    missing.addAll(members);
    for (int index = 0; index < set.getCount() && !missing.isEmpty(); index++) {
      byte[] member = set.getMember(index);
      if (missing.remove(member)) {
        indexes.put(member, index);
      }
    }
    return indexes;
  }

  private static IndexSet toIndexSet(Collection<Integer> indexes) {
    var set = new IndexSet();
    indexes.forEach(set::addIndex);
    return set;
  }
}
