package io.headwater.command;

import io.headwater.collection.CollectionView;
import io.headwater.collection.ValueType;
import io.headwater.command.Command.KeyPositions;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Commands on a range of a sorted set, by rank, by score or by member. */
final class SortedSetRanges {
  private static final String SCORE_ERROR = "ERR min or max is not a float";

  private enum RangeKind {
    RANK,
    SCORE,
    MEMBER
  }

  /** One end of a range, as the index in a set at which it cuts. */
  @FunctionalInterface
  private interface Bound {
    int findIndex(CollectionView set);
  }

  private SortedSetRanges() {}

  static void addCommands(CommandGroup group) {
    group.addRead("zrange", -4, call -> getRange(call, null, false));
    group.addRead("zrevrange", -4, call -> getRange(call, RangeKind.RANK, true));
    group.addRead("zrangebyscore", -4, call -> getRange(call, RangeKind.SCORE, false));
    group.addRead("zrevrangebyscore", -4, call -> getRange(call, RangeKind.SCORE, true));
    group.addRead("zrangebylex", -4, call -> getRange(call, RangeKind.MEMBER, false));
    group.addRead("zrevrangebylex", -4, call -> getRange(call, RangeKind.MEMBER, true));
    group.addRead("zcount", 4, call -> countRange(call, RangeKind.SCORE));
    group.addRead("zlexcount", 4, call -> countRange(call, RangeKind.MEMBER));
    group.addWrite("zrangestore", -5, KeyPositions.FIRST_TWO, call -> getRange(call, null, false));
    group.addWrite("zremrangebyrank", 4, call -> removeRange(call, RangeKind.RANK));
    group.addWrite("zremrangebyscore", 4, call -> removeRange(call, RangeKind.SCORE));
    group.addWrite("zremrangebylex", 4, call -> removeRange(call, RangeKind.MEMBER));
  }

  /**
   * Replies with a range of the last key, or stores it if the command has two keys. If {@code
   * fixedKind} is null, options give the kind and direction.
   */
  private static void getRange(Call call, @Nullable RangeKind fixedKind, boolean reversed) {
    RangeKind kind = fixedKind == null ? RangeKind.RANK : fixedKind;
    boolean withScores = false;
    long offset = 0;
    long limit = -1;
    boolean stores = call.keys.size() == 2;
    for (int index = 3 + call.keys.size(); index < call.getCount(); index++) {
      String option = call.getKeyword(index);
      if (!stores && option.equals("withscores")) {
        withScores = true;
      } else if (option.equals("limit") && index + 2 < call.getCount()) {
        offset = call.parseLong(++index);
        limit = call.parseLong(++index);
      } else if (fixedKind == null && !reversed && option.equals("rev")) {
        reversed = true;
      } else if (fixedKind == null && kind == RangeKind.RANK && option.matches("byscore|bylex")) {
        kind = option.equals("byscore") ? RangeKind.SCORE : RangeKind.MEMBER;
      } else {
        throw CommandException.createSyntaxError();
      }
    }
    if (kind == RangeKind.RANK && limit != -1) {
      throw new CommandException(
          "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
    } else if (kind == RangeKind.MEMBER && withScores) {
      throw new CommandException(
          "ERR syntax error, WITHSCORES not supported in combination with BYLEX");
    }
    Function<CollectionView, IndexRange> selector = parseRange(call, kind, reversed);
    CollectionView set = call.getCollection(call.keys.getLast(), ValueType.SORTED_SET);
    IndexRange range = selector.apply(set);
    if (kind != RangeKind.RANK) {
      range =
          range.limitRange(
              offset < 0 ? Long.MAX_VALUE : offset, limit < 0 ? Long.MAX_VALUE : limit, reversed);
    }
    if (stores) {
      IndexRange stored = range;
      call.storeResult(
          ValueType.SORTED_SET, writer -> writer.addEntries(set, stored.start(), stored.end()));
    } else {
      CollectionCommands.writeRange(call.reply, set, range, reversed, withScores);
    }
  }

  private static void countRange(Call call, RangeKind kind) {
    call.reply.writeInteger(
        parseRange(call, kind, false).apply(SortedSetCommands.getSortedSet(call)).getLength());
  }

  private static void removeRange(Call call, RangeKind kind) {
    Function<CollectionView, IndexRange> selector = parseRange(call, kind, false);
    CollectionView set = SortedSetCommands.getSortedSet(call);
    call.reply.writeInteger(
        CollectionCommands.removeSelectedEntries(call, set, selector.apply(set).toIndexSet()));
  }

  /**
   * Parses the two arguments after the keys. With {@code reversed} they count, or are given, from
   * the top.
   */
  private static Function<CollectionView, IndexRange> parseRange(
      Call call, RangeKind kind, boolean reversed) {
    int firstIndex = 1 + call.keys.size();
    if (kind == RangeKind.RANK) {
      long first = call.parseLong(firstIndex);
      long last = call.parseLong(firstIndex + 1);
      return set -> {
        IndexRange ranks = IndexRange.resolveIndexes(first, last, set.getCount());
        return new IndexRange(0, set.getCount())
            .limitRange(ranks.start(), ranks.getLength(), reversed);
      };
    }
    byte[] minimum = call.getBytes(reversed ? firstIndex + 1 : firstIndex);
    byte[] maximum = call.getBytes(reversed ? firstIndex : firstIndex + 1);
    boolean byScore = kind == RangeKind.SCORE;
    Bound start = byScore ? parseScoreBound(minimum, false) : parseMemberBound(minimum, false);
    Bound end = byScore ? parseScoreBound(maximum, true) : parseMemberBound(maximum, true);
    return set -> new IndexRange(start.findIndex(set), end.findIndex(set));
  }

  private static Bound parseScoreBound(byte[] text, boolean upper) {
    boolean exclusive = text.length > 0 && text[0] == '(';
    double score =
        Numbers.parseRoundedDouble(
            Arrays.copyOfRange(text, exclusive ? 1 : 0, text.length), SCORE_ERROR);
    return set -> set.countScoresBelow(score, upper != exclusive);
  }

  private static Bound parseMemberBound(byte[] text, boolean upper) {
    int prefix = text.length == 0 ? 0 : text[0];
    if (text.length == 1 && (prefix == '-' || prefix == '+')) {
      return set -> prefix == '-' ? 0 : set.getCount();
    } else if (prefix != '(' && prefix != '[') {
      throw new CommandException("ERR min or max not valid string range item");
    }
    byte[] member = Arrays.copyOfRange(text, 1, text.length);
    return set -> set.countMembersBelow(member, upper != (prefix == '('));
  }
}
