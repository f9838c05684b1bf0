package io.headwater.command;

import static io.headwater.collection.ValueType.SET;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import io.headwater.collection.IndexSet;
import io.headwater.collection.PackedCollection;
import io.headwater.command.Command.KeyPositions;
import io.headwater.record.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Commands on sets. */
final class SetCommands {

  private SetCommands() {}

  static void addCommands(CommandGroup group) {
    group.addRead("scard", 2, call -> CollectionCommands.countEntries(call, SET));
    group.addRead(
        "smembers", 2, call -> writeMembers(call, call.getCollection(call.getKey(), SET)));
    group.addRead("sismember", 3, SetCommands::writeMemberships);
    group.addRead("smismember", -3, SetCommands::checkMembers);
    group.addRead("srandmember", -2, call -> CollectionCommands.getRandomEntries(call, SET, null));
    group.addRead("sscan", -3, call -> CollectionCommands.scanEntries(call, SET));
    group.addRead("sintercard", -3, KeyPositions.COUNTED, SetCommands::countIntersection);
    group.addWrite(
        "sadd",
        -3,
        call -> call.reply.writeInteger(addMembers(call, call.getKey(), call.getRemaining(2))));
    group.addWrite("srem", -3, call -> CollectionCommands.removeMembers(call, SET));
    group.addWrite("spop", -2, SetCommands::popMembers);
    group.addWrite("smove", 4, KeyPositions.FIRST_TWO, SetCommands::moveMember);
    for (SetOperation operation : SetOperation.values()) {
      String name = "s" + operation.commandSuffix;
      group.addRead(name, -2, KeyPositions.ALL, call -> writeCombination(call, operation));
      group.addWrite(
          name + "store", -3, KeyPositions.ALL, call -> storeCombination(call, operation));
    }
  }

  private static void writeMembers(Call call, CollectionView set) {
    ReplyWriter.requireReplySize(set.getByteCount());
    call.reply.writeSetHeader(set.getCount());
    set.writeEntries(0, set.getCount(), call.reply);
  }

  private static void checkMembers(Call call) {
    call.reply.writeArrayHeader(call.getCount() - 2L);
    writeMemberships(call);
  }

  private static void writeMemberships(Call call) {
    CollectionView set = call.getCollection(call.getKey(), SET);
    call.getRemaining(2).forEach(member -> call.reply.writeFlag(set.findMember(member) >= 0));
  }

  /** Adds {@code members} to the set at {@code key}, and returns the number of new ones. */
  private static int addMembers(Call call, Key key, List<byte[]> members) {
    CollectionView set = call.getCollection(key, SET);
    if (members.stream().allMatch(member -> set.findMember(member) >= 0)) {
      call.keyspace.confirmRecord(key);
      return 0;
    }
    var edit = new CollectionEdit(set);
    members.forEach(edit::addMember);
    return call.applyEdit(key, edit) - set.getCount();
  }

  private static void popMembers(Call call) {
    call.requireAtMost(3);
    boolean hasCount = call.getCount() == 3;
    long count = hasCount ? call.parseCount(2) : 1;
    CollectionView set = call.getCollection(call.getKey(), SET);
    int[] chosenIndexes = CollectionCommands.chooseIndexes(set.getCount(), count);
    Arrays.sort(chosenIndexes);
    if (hasCount) {
      call.reply.writeSetHeader(chosenIndexes.length);
    } else if (chosenIndexes.length == 0) {
      call.reply.writeNull();
    }
    var indexes = new IndexSet();
    for (int index : chosenIndexes) {
      set.writeMember(index, call.reply);
      indexes.addIndex(index);
    }
    CollectionCommands.removeEntries(call, set, indexes);
  }

  private static void moveMember(Call call) {
    CollectionView source = call.getCollection(call.getKey(), SET);
    Key destination = call.keys.get(1);
    if (source.getCount() > 0) {
      call.getRecord(destination, SET); // Fails for another type, even if nothing is moved.
    }
    int index = source.findMember(call.getBytes(3));
    if (index >= 0 && !destination.equals(call.getKey())) {
      CollectionCommands.removeEntries(call, source, new IndexRange(index, index + 1).toIndexSet());
      addMembers(call, destination, call.getRemaining(3));
    }
    call.reply.writeFlag(index >= 0);
  }

  private static void writeCombination(Call call, SetOperation operation) {
    List<PackedCollection> parts = new ArrayList<>();
    long[] byteCount = {0};
    combineSets(
        call,
        operation,
        call.keys,
        part -> {
          byteCount[0] += part.getByteCount();
          ReplyWriter.requireReplySize(byteCount[0]);
          parts.add(part);
        });
    call.reply.writeSetHeader(parts.stream().mapToInt(PackedCollection::getCount).sum());
    parts.forEach(part -> part.writeEntries(0, part.getCount(), call.reply));
  }

  private static void storeCombination(Call call, SetOperation operation) {
    List<Key> inputKeys = call.keys.subList(1, call.keys.size());
    call.storeResult(SET, writer -> combineSets(call, operation, inputKeys, writer::addEntries));
  }

  private static void countIntersection(Call call) {
    if (call.parseLong(1, 1, "ERR numkeys should be greater than 0") > call.getCount() - 2) {
      throw new CommandException("ERR Number of keys can't be greater than number of args");
    }
    long limit = CollectionCommands.parseCardinalityLimit(call);
    long[] count = {0};
    combineSets(call, SetOperation.INTERSECTION, call.keys, part -> count[0] += part.getCount());
    call.reply.writeInteger(Math.min(limit, count[0]));
  }

  private static void combineSets(
      Call call, SetOperation operation, List<Key> keys, Consumer<PackedCollection> output) {
    Stream<Key> inputKeys = Stream.concat(keys.stream().limit(1), keys.stream().skip(1).distinct());
    operation.combineSets(inputKeys.toList(), key -> call.getCollection(key, SET), output);
  }
}
