package io.headwater.command;

import static io.headwater.command.ValueType.SET;

import io.headwater.command.Command.KeyPositions;
import io.headwater.record.Key;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Commands on sets. */
final class SetCommands {
  private static final byte[] NO_VALUE = {};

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
      group.addRead(
          name,
          -2,
          KeyPositions.ALL,
          call -> writeMembers(call, combineSets(call, operation, call.keys)));
      group.addWrite(
          name + "store", -3, KeyPositions.ALL, call -> storeCombination(call, operation));
    }
  }

  private static void writeMembers(Call call, PackedCollection set) {
    call.reply.writeSetHeader(set.getCount());
    set.writeEntries(0, set.getCount(), call.reply);
  }

  private static void checkMembers(Call call) {
    call.reply.writeArrayHeader(call.getCount() - 2L);
    writeMemberships(call);
  }

  private static void writeMemberships(Call call) {
    PackedCollection set = call.getCollection(call.getKey(), SET);
    call.getRemaining(2).forEach(member -> call.reply.writeFlag(set.searchMember(member) >= 0));
  }

  /** Adds {@code members} to the set at {@code key}, and returns the number of new ones. */
  private static int addMembers(Call call, Key key, List<byte[]> members) {
    PackedCollection set = call.getCollection(key, SET);
    Map<byte[], byte[]> changes = CollectionBuilder.createMemberMap();
    members.forEach(member -> changes.put(member, NO_VALUE));
    CollectionBuilder updated = CollectionBuilder.mergeEntries(set, changes);
    if (updated.getCount() > set.getCount()) {
      call.putCollection(key, updated);
    } else {
      call.keyspace.confirmRecord(key);
    }
    return updated.getCount() - set.getCount();
  }

  private static void popMembers(Call call) {
    call.requireAtMost(3);
    boolean hasCount = call.getCount() == 3;
    long count = hasCount ? call.parseCount(2) : 1;
    PackedCollection set = call.getCollection(call.getKey(), SET);
    BitSet indexes = new BitSet();
    Arrays.stream(CollectionCommands.chooseIndexes(set.getCount(), count)).forEach(indexes::set);
    if (hasCount) {
      call.reply.writeSetHeader(indexes.cardinality());
    } else if (indexes.isEmpty()) {
      call.reply.writeNull();
    }
    indexes.stream().forEach(index -> set.writeMember(index, call.reply));
    CollectionCommands.removeEntries(call, set, indexes);
  }

  private static void moveMember(Call call) {
    PackedCollection source = call.getCollection(call.getKey(), SET);
    Key destination = call.keys.get(1);
    if (source.getCount() > 0) {
      call.getRecord(destination, SET); // Fails for another type, even if nothing is moved.
    }
    int index = source.searchMember(call.getBytes(3));
    if (index >= 0 && !destination.equals(call.getKey())) {
      CollectionCommands.removeEntries(call, source, new IndexRange(index, index + 1).toBitSet());
      addMembers(call, destination, call.getRemaining(3));
    }
    call.reply.writeFlag(index >= 0);
  }

  private static void storeCombination(Call call, SetOperation operation) {
    call.storeResult(combineSets(call, operation, call.keys.subList(1, call.keys.size())));
  }

  private static void countIntersection(Call call) {
    if (call.parseLong(1, 1, "ERR numkeys should be greater than 0") > call.getCount() - 2) {
      throw new CommandException("ERR Number of keys can't be greater than number of args");
    }
    long limit = CollectionCommands.parseCardinalityLimit(call);
    call.reply.writeInteger(
        Math.min(limit, combineSets(call, SetOperation.INTERSECTION, call.keys).getCount()));
  }

  /** Returns a temporary set, without the expiry time of any input. */
  private static PackedCollection combineSets(Call call, SetOperation operation, List<Key> keys) {
    Stream<Key> inputKeys = Stream.concat(keys.stream().limit(1), keys.stream().skip(1).distinct());
    return operation.combineSets(inputKeys.toList(), key -> call.getCollection(key, SET));
  }
}
