package io.headwater.command;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.keyspace.WorkMeter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What the commands on hashes, lists, sets and sorted sets have in common. */
final class CollectionCommands {
  /** Each page of a scan reads the whole record, so their number is kept near this. */
  private static final int MAX_SCAN_PAGE_COUNT = 16;

  private static final int MIN_SCAN_PAGE_SIZE = 128;
  private static final long CURSOR_LIMIT = 1L << Integer.SIZE;
  private static final Hasher64 CURSOR_HASHER = Hashing.xxh3_64();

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
    PackedCollection collection = call.getCollection(call.getKey(), type);
    BitSet indexes = new BitSet();
    for (byte[] member : call.getRemaining(2)) {
      int index = collection.searchMember(member);
      if (index >= 0) {
        indexes.set(index);
      }
    }
    call.reply.writeInteger(removeSelectedEntries(call, collection, indexes));
  }

  /**
   * Like {@link #removeEntries}, for a command whose reply states that the selected entries are
   * gone.
   */
  static int removeSelectedEntries(Call call, PackedCollection collection, BitSet indexes) {
    if (indexes.isEmpty()) {
      call.confirmWrite();
    }
    return removeEntries(call, collection, indexes);
  }

  /** Removes {@code indexes} from the first key's {@code collection} and returns their number. */
  static int removeEntries(Call call, PackedCollection collection, BitSet indexes) {
    if (!indexes.isEmpty()) {
      call.putCollection(call.getKey(), CollectionBuilder.removeEntries(collection, indexes));
    }
    return indexes.cardinality();
  }

  /**
   * Runs {@code HSCAN}, {@code SSCAN} or {@code ZSCAN}. A page is a range of member hashes, so
   * changes between pages neither skip nor repeat the other members.
   */
  static void scanEntries(Call call, ValueType type) {
    long start = ScanOptions.parseCursor(call, 2);
    PackedCollection collection = call.getCollection(call.getKey(), type);
    int count = collection.getCount();
    // Valkey ignores the options if the key is absent.
    ScanOptions options = new ScanOptions(call, count == 0 ? call.getCount() : 3, type);
    long pageSize =
        Math.max(options.count, Math.max(MIN_SCAN_PAGE_SIZE, count / MAX_SCAN_PAGE_COUNT));
    long width = pageSize >= count ? CURSOR_LIMIT : CURSOR_LIMIT * pageSize / count;
    IntArrayList page = new IntArrayList();
    for (int index = 0; index < count; index++) {
      byte[] member = collection.getMember(index);
      long hash = CURSOR_HASHER.hashBytesToLong(member) >>> Integer.SIZE;
      if (hash >= start && hash - start < width && options.matchesPattern(member)) {
        page.add(index);
      }
    }
    boolean withValues = type.entryWidth == 2 && !options.omitsValues;
    call.reply.writeArrayHeader(2);
    call.reply.writeBulk(Long.toString(start >= CURSOR_LIMIT - width ? 0 : start + width));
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

  /**
   * Runs {@code HRANDFIELD}, {@code SRANDMEMBER} or {@code ZRANDMEMBER}.
   *
   * @param valuesOption the option that adds values to the reply, or null
   */
  static void getRandomEntries(Call call, ValueType type, @Nullable String valuesOption) {
    if (call.getCount() == 2) {
      PackedCollection collection = call.getCollection(call.getKey(), type);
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
    PackedCollection collection = call.getCollection(call.getKey(), type);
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
      PackedCollection collection,
      IndexRange range,
      boolean reversed,
      boolean withValues) {
    writeEntryListHeader(reply, range.getLength(), withValues);
    for (int offset = 0; offset < range.getLength(); offset++) {
      writeEntry(reply, collection, range.getIndex(offset, reversed), withValues);
    }
  }

  private static void writeEntryListHeader(ReplyWriter reply, long count, boolean withValues) {
    reply.writeArrayHeader(withValues && !reply.isResp3() ? 2 * count : count);
  }

  /** Writes a member, or a member and its value: a nested pair in RESP3, flat in RESP2. */
  private static void writeEntry(
      ReplyWriter reply, PackedCollection collection, int index, boolean withValue) {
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
