package io.headwater.command;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import io.headwater.collection.IndexSet;
import io.headwater.collection.SizeLimitException;
import io.headwater.collection.ValueType;
import io.headwater.keyspace.WorkMeter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What the commands on hashes, lists, sets and sorted sets have in common. */
final class CollectionCommands {
  /**
   * Each page of a scan reads the whole of a packed collection, so their number is kept near this.
   */
  private static final int MAX_SCAN_PAGE_COUNT = 16;

  private static final int MIN_SCAN_PAGE_SIZE = 128;
  private static final long CURSOR_LIMIT = 1L << Integer.SIZE;

  private static final int EMPTY_STRING_BYTES = "$0\r\n\r\n".length();

  /** The heap that {@link #chooseIndexes} needs for each index. */
  private static final int CHOSEN_INDEX_BYTES = 15;

  private CollectionCommands() {}

  static void countEntries(Call call, ValueType type) {
    call.reply.writeInteger(call.getCollection(call.getKey(), type).getCount());
  }

  /** Returns the {@code LIMIT} of {@code SINTERCARD} or {@code ZINTERCARD}. */
  static long parseCardinalityLimit(Call call) {
    long limit = 0;
    for (int index = 2 + call.keys.size(); index < call.getCount(); index += 2) {
      if (!call.isKeyword(index, "limit")) {
        throw CommandException.createSyntaxError();
      }
      limit = call.parseLong(index + 1, 0, "ERR LIMIT can't be negative");
    }
    return limit == 0 ? Long.MAX_VALUE : limit;
  }

  /** Removes the members named from argument 2 on from a hash or set. */
  static void removeMembers(Call call, ValueType type) {
    CollectionView collection = call.getCollection(call.getKey(), type);
    IndexSet indexes = new IndexSet();
    for (byte[] member : call.getRemaining(2)) {
      int index = collection.findMember(member);
      if (index >= 0) {
        indexes.addIndex(index);
      }
    }
    call.reply.writeInteger(removeSelectedEntries(call, collection, indexes));
  }

  /**
   * Like {@link #removeEntries}, for a command whose reply states that the selected entries are
   * gone.
   */
  static int removeSelectedEntries(Call call, CollectionView collection, IndexSet indexes) {
    if (indexes.isEmpty()) {
      call.confirmWrite();
    }
    return removeEntries(call, collection, indexes);
  }

  /** Removes {@code indexes} from the first key's {@code collection} and returns their number. */
  static int removeEntries(Call call, CollectionView collection, IndexSet indexes) {
    if (!indexes.isEmpty()) {
      call.applyEdit(call.getKey(), new CollectionEdit(collection, indexes));
    }
    return indexes.getCount();
  }

  /**
   * Runs {@code HSCAN}, {@code SSCAN} or {@code ZSCAN}. A page is a range of member hashes, so
   * changes between pages neither skip nor repeat the other members.
   */
  static void scanEntries(Call call, ValueType type) {
    long start = Math.min(CURSOR_LIMIT, ScanOptions.parseCursor(call, 2));
    CollectionView collection = call.getCollection(call.getKey(), type).getMemberIndex();
    int count = collection.getCount();
    // Valkey ignores the options if the key is absent.
    ScanOptions options = new ScanOptions(call, count == 0 ? call.getCount() : 3, type);
    long end = findScanEnd(collection, start, Math.max(options.count, MIN_SCAN_PAGE_SIZE));
    int firstIndex = collection.isPaged() ? collection.countBeforeCursor(start) : 0;
    int endIndex = collection.isPaged() ? collection.countBeforeCursor(end) : count;
    IntArrayList page = new IntArrayList();
    for (int index = firstIndex; index < endIndex; index++) {
      byte[] member = collection.getMember(index);
      long hash = CollectionView.computeCursor(member);
      if (hash >= start && hash < end && options.matchesPattern(member)) {
        requireElementCount(page.size());
        page.add(index);
      }
    }
    boolean withValues = type.entryWidth == 2 && !options.omitsValues;
    call.reply.writeArrayHeader(2);
    call.reply.writeBulk(Long.toString(end >= CURSOR_LIMIT ? 0 : end));
    call.reply.writeArrayHeader(withValues ? 2L * page.size() : page.size());
    for (int index : page.toIntArray()) {
      collection.writeMember(index, call.reply);
      if (withValues && type == ValueType.SORTED_SET) {
        call.reply.writeBulk(Numbers.formatDouble(collection.getScore(index)));
      } else if (withValues) {
        collection.writeValue(index, call.reply);
      }
    }
  }

  /** Returns the cursor about {@code pageSize} members after {@code start}. */
  private static long findScanEnd(CollectionView collection, long start, long pageSize) {
    int count = collection.getCount();
    if (!collection.isPaged()) {
      long size = Math.max(pageSize, count / MAX_SCAN_PAGE_COUNT);
      return size >= count ? CURSOR_LIMIT : start + CURSOR_LIMIT * size / count;
    }
    long lastIndex = collection.countBeforeCursor(start) + pageSize - 1;
    return lastIndex + 1 >= count
        ? CURSOR_LIMIT
        : CollectionView.computeCursor(collection.getMember((int) lastIndex)) + 1;
  }

  /**
   * Runs {@code HRANDFIELD}, {@code SRANDMEMBER} or {@code ZRANDMEMBER}.
   *
   * @param valuesOption the option that adds values to the reply, or null
   */
  static void getRandomEntries(Call call, ValueType type, @Nullable String valuesOption) {
    if (call.getCount() == 2) {
      CollectionView collection = call.getCollection(call.getKey(), type);
      int count = collection.getCount();
      call.reply.writeBulk(
          count == 0 ? null : collection.getMember(ThreadLocalRandom.current().nextInt(count)));
      return;
    }
    if (valuesOption == null) {
      call.requireAtMost(3);
    }
    long requestedCount = call.parseNegatableLong(2);
    call.requireAtMost(
        valuesOption != null && call.getCount() > 3 && call.isKeyword(3, valuesOption) ? 4 : 3);
    boolean withValues = call.getCount() == 4;
    CollectionView collection = call.getCollection(call.getKey(), type);
    int count = collection.getCount();
    int[] distinctIndexes = chooseIndexes(count, Math.max(0, requestedCount));
    long replyCount = requestedCount < 0 && count > 0 ? -requestedCount : distinctIndexes.length;
    if (replyCount > ReplyWriter.MAX_REPLY_BYTES) {
      throw new CommandException("ERR value is out of range");
    }
    writeEntryListHeader(call.reply, replyCount, withValues);
    for (int ordinal = 0; ordinal < replyCount; ordinal++) {
      WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS);
      int index =
          requestedCount < 0
              ? ThreadLocalRandom.current().nextInt(count)
              : distinctIndexes[ordinal];
      writeEntry(call.reply, collection, index, withValues);
    }
  }

  static void writeRange(
      ReplyWriter reply,
      CollectionView collection,
      IndexRange range,
      boolean reversed,
      boolean withValues) {
    requireElementCount(range.getLength());
    writeEntryListHeader(reply, range.getLength(), withValues);
    for (int offset = 0; offset < range.getLength(); offset++) {
      writeEntry(reply, collection, range.getIndex(offset, reversed), withValues);
    }
  }

  /** Refuses a reply of {@code count} strings that is too large even if they are empty. */
  static void requireElementCount(long count) {
    ReplyWriter.requireReplySize(count * EMPTY_STRING_BYTES);
  }

  private static void writeEntryListHeader(ReplyWriter reply, long count, boolean withValues) {
    reply.writeArrayHeader(withValues && !reply.isResp3() ? 2 * count : count);
  }

  /** Writes a member, or a member and its value: a nested pair in RESP3, flat in RESP2. */
  private static void writeEntry(
      ReplyWriter reply, CollectionView collection, int index, boolean withValue) {
    if (withValue && reply.isResp3()) {
      reply.writeArrayHeader(2);
    }
    collection.writeMember(index, reply);
    if (withValue) {
      collection.writeValue(index, reply);
    }
  }

  /** Returns up to {@code requestedCount} distinct random indexes below {@code count}. */
  static int[] chooseIndexes(int count, long requestedCount) {
    SizeLimitException.requireWorkingSetSize(CHOSEN_INDEX_BYTES * Math.min(count, requestedCount));
    // A partial Fisher-Yates shuffle that stores only the displaced indexes.
    Int2IntMap displacedIndexes = new Int2IntOpenHashMap();
    int[] indexes = new int[(int) Math.min(count, requestedCount)];
    for (int index = 0; index < indexes.length; index++) {
      int otherIndex = ThreadLocalRandom.current().nextInt(index, count);
      indexes[index] = displacedIndexes.getOrDefault(otherIndex, otherIndex);
      displacedIndexes.put(otherIndex, displacedIndexes.getOrDefault(index, index));
    }
    return indexes;
  }
}
