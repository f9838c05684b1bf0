package io.headwater.command;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import io.headwater.collection.ValueType;
import io.headwater.command.Command.KeyPositions;
import io.headwater.record.Key;
import java.util.function.BiConsumer;

/**
 * Commands that pop from the first of several lists or sorted sets that exists.
 *
 * @param startKeyword the option that selects the first entries of a collection
 */
record PopCommands(ValueType type, String startKeyword, String endKeyword) {

  /** Adds {@code multiName}, its blocking form, and the two blocking commands for one entry. */
  void addCommands(CommandGroup group, String multiName, String startName, String endName) {
    group.addWrite(multiName, -4, KeyPositions.COUNTED, call -> popEntries(call, 1));
    group.addWrite(
        "b" + multiName,
        -5,
        KeyPositions.COUNTED_AFTER_TIMEOUT,
        new BlockingHandler(1, false, call -> popEntries(call, 2)));
    group.addBlocking(startName, -3, KeyPositions.ALL_BUT_LAST, call -> popEntry(call, true));
    group.addBlocking(endName, -3, KeyPositions.ALL_BUT_LAST, call -> popEntry(call, false));
  }

  private void popEntry(Call call, boolean atStart) {
    popFromFirstKey(
        call,
        atStart,
        1,
        1 + type.entryWidth,
        (collection, range) -> writeEntry(call.reply, collection, range.start()));
  }

  private void popEntries(Call call, int keyCountIndex) {
    long keyCount = call.parseLong(keyCountIndex, 1, "ERR numkeys should be greater than 0");
    int sideIndex = keyCountIndex + 1 + (int) Math.min(keyCount, call.getCount());
    boolean atStart = call.parseChoice(sideIndex, startKeyword, endKeyword);
    boolean hasCount = sideIndex + 2 < call.getCount() && call.isKeyword(sideIndex + 1, "count");
    long count =
        hasCount ? call.parseLong(sideIndex + 2, 1, "ERR count should be greater than 0") : 1;
    call.requireAtMost(sideIndex + (hasCount ? 3 : 1));
    popFromFirstKey(
        call,
        atStart,
        count,
        2,
        (collection, range) -> {
          call.reply.writeArrayHeader(range.getLength());
          for (int offset = 0; offset < range.getLength(); offset++) {
            if (type.entryWidth > 1) {
              call.reply.writeArrayHeader(type.entryWidth);
            }
            writeEntry(call.reply, collection, range.getIndex(offset, !atStart));
          }
        });
  }

  /** Replies with a null, or with {@code replyLength} elements: the key and its popped entries. */
  private void popFromFirstKey(
      Call call,
      boolean atStart,
      long count,
      int replyLength,
      BiConsumer<CollectionView, IndexRange> entryWriter) {
    for (Key key : call.keys) {
      CollectionView collection = call.getCollection(key, type);
      if (collection.getCount() > 0) {
        IndexRange range = IndexRange.selectEnd(atStart, count, collection.getCount());
        call.reply.writeArrayHeader(replyLength);
        call.reply.writeBulk(key.getBytes());
        entryWriter.accept(collection, range);
        call.applyEdit(key, new CollectionEdit(collection, range.toIndexSet()));
        return;
      }
    }
    call.reply.writeNullArray();
  }

  private void writeEntry(ReplyWriter reply, CollectionView collection, int index) {
    collection.writeMember(index, reply);
    if (type.entryWidth > 1) {
      collection.writeValue(index, reply);
    }
  }
}
