package io.headwater.command;

import static io.headwater.collection.ValueType.LIST;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import io.headwater.collection.IndexSet;
import io.headwater.collection.SizeLimitException;
import io.headwater.command.Command.KeyPositions;
import io.headwater.record.Key;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Commands on lists. */
final class ListCommands {
  private ListCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("llen", 2, call -> CollectionCommands.countEntries(call, LIST));
    group.addRead("lrange", 4, ListCommands::getRange);
    group.addRead("lindex", 3, ListCommands::getElement);
    group.addRead("lpos", -3, ListCommands::findElement);
    group.addWrite("lpush", -3, call -> pushElements(call, true, true));
    group.addWrite("rpush", -3, call -> pushElements(call, false, true));
    group.addWrite("lpushx", -3, call -> pushElements(call, true, false));
    group.addWrite("rpushx", -3, call -> pushElements(call, false, false));
    group.addWrite("lpop", -2, call -> popElements(call, true));
    group.addWrite("rpop", -2, call -> popElements(call, false));
    group.addWrite("lset", 4, ListCommands::setElement);
    group.addWrite("linsert", 5, ListCommands::insertElement);
    group.addWrite("lrem", 4, ListCommands::removeElements);
    group.addWrite("ltrim", 4, ListCommands::trimList);
    DataHandler move = call -> moveElement(call, parseSide(call, 3), parseSide(call, 4));
    DataHandler moveLastToFirst = call -> moveElement(call, false, true);
    group.addWrite("lmove", 5, KeyPositions.FIRST_TWO, move);
    group.addWrite("rpoplpush", 3, KeyPositions.FIRST_TWO, moveLastToFirst);
    group.addBlocking("blmove", 6, KeyPositions.FIRST_TWO, move);
    group.addBlocking("brpoplpush", 4, KeyPositions.FIRST_TWO, moveLastToFirst);
    new PopCommands(LIST, "left", "right").addCommands(group, "lmpop", "blpop", "brpop");
  }

  private static void getRange(Call call) {
    long first = call.parseLong(2);
    long last = call.parseLong(3);
    CollectionView list = getList(call);
    IndexRange range = IndexRange.resolveIndexes(first, last, list.getCount());
    CollectionCommands.requireElementCount(range.getLength());
    call.reply.writeArrayHeader(range.getLength());
    list.writeEntries(range.start(), range.start() + range.getLength(), call.reply);
  }

  private static void getElement(Call call) {
    CollectionView list = getList(call);
    int index = list.getCount() == 0 ? -1 : parseIndex(call, list);
    call.reply.writeBulk(index < 0 ? null : list.getMember(index));
  }

  private static void findElement(Call call) {
    long rank = 1;
    long count = -1;
    long maximumLength = 0;
    for (int index = 3; index < call.getCount(); index += 2) {
      switch (call.getKeyword(index)) {
        case "rank" -> rank = parseRank(call, index + 1);
        case "count" -> count = call.parseLong(index + 1, 0, "ERR COUNT can't be negative");
        case "maxlen" ->
            maximumLength = call.parseLong(index + 1, 0, "ERR MAXLEN can't be negative");
        default -> throw CommandException.createSyntaxError();
      }
    }
    CollectionView list = getList(call);
    var indexes = new IntArrayList();
    findMatches(list, call.getBytes(2), rank < 0, maximumLength)
        .skip(Math.abs(rank) - 1)
        .limit(count == 0 ? Long.MAX_VALUE : Math.abs(count))
        .forEach(
            index -> {
              SizeLimitException.requireWorkingSetSize((long) Integer.BYTES * indexes.size());
              indexes.add(index);
            });
    if (count >= 0) {
      call.reply.writeArrayHeader(indexes.size());
    } else if (indexes.isEmpty()) {
      call.reply.writeNull();
    }
    indexes.intStream().forEach(call.reply::writeInteger);
  }

  private static long parseRank(Call call, int index) {
    long rank = call.parseNegatableLong(index);
    if (rank == 0) {
      throw new CommandException(
          "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or"
              + " use negative to start from the end of the list");
    }
    return rank;
  }

  private static void pushElements(Call call, boolean atStart, boolean createsList) {
    CollectionView list = getList(call);
    if (list.getCount() == 0 && !createsList) {
      call.reply.writeInteger(0);
      return;
    }
    List<byte[]> elements = call.getRemaining(2);
    int index = atStart ? 0 : list.getCount();
    replaceRange(
        call,
        call.getKey(),
        list,
        new IndexRange(index, index),
        atStart ? elements.reversed() : elements);
    call.reply.writeInteger((long) list.getCount() + elements.size());
  }

  private static void popElements(Call call, boolean atStart) {
    if (call.getCount() > 3) {
      throw CommandException.createArityError(call.commandName);
    }
    boolean hasCount = call.getCount() == 3;
    long count = hasCount ? call.parseCount(2) : 1;
    CollectionView list = getList(call);
    IndexRange range = IndexRange.selectEnd(atStart, count, list.getCount());
    if (!hasCount) {
      call.reply.writeBulk(list.getCount() == 0 ? null : list.getMember(range.start()));
    } else if (list.getCount() == 0) {
      call.reply.writeNullArray();
    } else {
      CollectionCommands.writeRange(call.reply, list, range, !atStart, false);
    }
    CollectionCommands.removeEntries(call, list, range.toIndexSet());
  }

  private static void setElement(Call call) {
    CollectionView list = getList(call);
    if (list.getCount() == 0) {
      throw new CommandException("ERR no such key");
    }
    int index = parseIndex(call, list);
    if (index < 0) {
      throw new CommandException("ERR index out of range");
    }
    replaceRange(call, call.getKey(), list, new IndexRange(index, index + 1), call.getRemaining(3));
    call.reply.writeOk();
  }

  private static void insertElement(Call call) {
    boolean after = call.parseChoice(2, "after", "before");
    CollectionView list = getList(call);
    int pivotIndex = findMatches(list, call.getBytes(3), false, 0).findFirst().orElse(-1);
    if (pivotIndex < 0) {
      call.reply.writeInteger(list.getCount() == 0 ? 0 : -1);
      return;
    }
    int index = after ? pivotIndex + 1 : pivotIndex;
    replaceRange(call, call.getKey(), list, new IndexRange(index, index), call.getRemaining(4));
    call.reply.writeInteger(list.getCount() + 1L);
  }

  private static void removeElements(Call call) {
    long count = call.parseNegatableLong(2);
    CollectionView list = getList(call);
    IndexSet indexes = new IndexSet();
    findMatches(list, call.getBytes(3), count < 0, 0)
        .limit(count == 0 ? Long.MAX_VALUE : Math.abs(count))
        .forEach(indexes::addIndex);
    call.reply.writeInteger(CollectionCommands.removeSelectedEntries(call, list, indexes));
  }

  private static void trimList(Call call) {
    long first = call.parseLong(2);
    long last = call.parseLong(3);
    CollectionView list = getList(call);
    IndexSet kept = IndexRange.resolveIndexes(first, last, list.getCount()).toIndexSet();
    CollectionCommands.removeSelectedEntries(call, list, kept.computeComplement(list.getCount()));
    call.reply.writeOk();
  }

  private static void moveElement(Call call, boolean fromStart, boolean toStart) {
    CollectionView source = getList(call);
    if (source.getCount() == 0) {
      call.reply.writeNull();
      return;
    }
    byte[] element = source.getMember(fromStart ? 0 : source.getCount() - 1);
    IndexRange removed = IndexRange.selectEnd(fromStart, 1, source.getCount());
    Key destinationKey = call.keys.get(1);
    if (destinationKey.equals(call.getKey())) {
      // One step keeps the expiry time of a one-element list, and never holds the element twice.
      call.applyEdit(
          destinationKey,
          new CollectionEdit(source, removed.toIndexSet())
              .insertElements(toStart ? 0 : source.getCount(), List.of(element)));
    } else {
      CollectionView destination = call.getCollection(destinationKey, LIST);
      replaceRange(
          call,
          destinationKey,
          destination,
          IndexRange.selectEnd(toStart, 0, destination.getCount()),
          List.of(element));
      CollectionCommands.removeEntries(call, source, removed.toIndexSet());
    }
    call.reply.writeBulk(element);
  }

  private static CollectionView getList(Call call) {
    return call.getCollection(call.getKey(), LIST);
  }

  /** Returns the index that argument 2 names, or -1 if it is outside {@code list}. */
  private static int parseIndex(Call call, CollectionView list) {
    long index = call.parseLong(2);
    long resolved = index < 0 ? list.getCount() + index : index;
    return resolved >= 0 && resolved < list.getCount() ? (int) resolved : -1;
  }

  private static boolean parseSide(Call call, int index) {
    return call.parseChoice(index, "left", "right");
  }

  /** Returns the indexes of {@code element} among {@code maximumLength} entries, or all if 0. */
  private static IntStream findMatches(
      CollectionView list, byte[] element, boolean reversed, long maximumLength) {
    IndexRange range =
        IndexRange.selectEnd(
            !reversed, maximumLength == 0 ? Long.MAX_VALUE : maximumLength, list.getCount());
    return IntStream.range(0, range.getLength())
        .map(offset -> range.getIndex(offset, reversed))
        .filter(index -> list.compareMember(index, element) == 0);
  }

  private static void replaceRange(
      Call call, Key key, CollectionView list, IndexRange range, List<byte[]> elements) {
    call.applyEdit(
        key, new CollectionEdit(list, range.toIndexSet()).insertElements(range.start(), elements));
  }
}
