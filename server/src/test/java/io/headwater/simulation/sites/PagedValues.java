package io.headwater.simulation.sites;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionStore;
import io.headwater.collection.CollectionView;
import io.headwater.collection.IndexSet;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.PageTree;
import io.headwater.collection.PagedHeader;
import io.headwater.collection.ValueType;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Stores the {@link Values} of one key as a collection, which is usually paged. One member is the
 * value's payload, and all others follow from it, so each write changes several pages. The checkers
 * see the decoded value, which is {@link #MIXED_RECORD} if the pages are of different writes.
 */
final class PagedValues {
  private static final byte[] MIXED_RECORD = Values.createRecord(null, -2, 1, 0, Records.NO_EXPIRY);

  /** A long common prefix makes the separators of a sorted set long, and its tree deep. */
  private static final String FILLER_PREFIX = "f".repeat(900);

  private final Key key;
  private final ValueType type;

  /** A log entry shows a header before its pages. */
  private final Map<ByteBuffer, byte[]> valuesByHeader = new HashMap<>();

  PagedValues(Key key, ValueType type) {
    this.key = key;
    this.type = type;
  }

  /** Returns the value in {@code record}, which may be null, without reading its pages. */
  byte[] findValue(byte[] record) {
    if (record == null || !PagedHeader.isHeader(record)) {
      return readValue(record, _ -> null);
    }
    byte[] value = valuesByHeader.getOrDefault(getHeaderPayload(record), MIXED_RECORD);
    return Records.replaceExpiry(value, Records.getExpiryMillis(record));
  }

  /** Returns the value in {@code record}, which may be null, and in its pages. */
  byte[] readValue(byte[] record, Function<Key, byte[]> pageReader) {
    if (record == null || ValueType.getTypeOf(record) == ValueType.STRING) {
      return record;
    }
    CollectionView collection =
        PagedHeader.isHeader(record)
            ? new PageTree(key, PagedHeader.decodeHeader(record), pageReader)
            : new PackedCollection(type, null, record);
    List<String> members = listMembers(collection);
    byte[] payload =
        members.stream()
            .filter(member -> member.startsWith("p"))
            .map(member -> member.substring(1).getBytes(ISO_8859_1))
            .findFirst()
            .orElse(null);
    if (payload == null) {
      return MIXED_RECORD;
    }
    byte[] value = Records.createRecord(0, collection.expiryMillis, payload, 0, payload.length);
    List<String> expected = computeMembers(value);
    return hasMembers(members, expected)
            && (type != ValueType.SORTED_SET
                || hasMembers(listMembers(collection.getMemberIndex()), expected))
        ? value
        : MIXED_RECORD;
  }

  /** Writes {@code value} by changing the members that differ or, if {@code replacing}, all. */
  void writeValue(Keyspace keyspace, byte[] value, boolean replacing) {
    List<String> members = computeMembers(value);
    if (replacing) {
      keyspace.deleteRecord(key);
    }
    if (type == ValueType.LIST) {
      editList(keyspace, members);
    } else {
      editMembers(keyspace, members);
    }
    byte[] record = keyspace.getRecord(key);
    if (PagedHeader.isHeader(record)) {
      valuesByHeader.put(getHeaderPayload(record), value);
    }
    keyspace.putRecord(key, Records.replaceExpiry(record, Records.getExpiryMillis(value)));
  }

  private void editList(Keyspace keyspace, List<String> members) {
    List<String> current = listMembers(openCollection(keyspace));
    int commonCount = Math.min(current.size(), members.size());
    for (int index = 0; index < commonCount; index++) {
      if (!current.get(index).equals(members.get(index))) {
        replaceElements(keyspace, index, index + 1, members.subList(index, index + 1));
      }
    }
    replaceElements(
        keyspace, commonCount, current.size(), members.subList(commonCount, members.size()));
  }

  private void replaceElements(Keyspace keyspace, int start, int end, List<String> elements) {
    var removed = new IndexSet();
    removed.addRange(start, end);
    var edit = new CollectionEdit(openCollection(keyspace), removed);
    edit.insertElements(start, elements.stream().map(text -> text.getBytes(ISO_8859_1)).toList());
    CollectionStore.applyEdit(keyspace, key, edit);
  }

  private void editMembers(Keyspace keyspace, List<String> members) {
    CollectionView collection = openCollection(keyspace);
    List<String> current = listMembers(collection);
    Set<String> added = new HashSet<>(members);
    var removed = new IndexSet();
    IntStream.range(0, current.size())
        .filter(index -> !added.remove(current.get(index)))
        .forEach(removed::addIndex);
    var edit = new CollectionEdit(collection, removed);
    for (String member : members.stream().filter(added::contains).toList()) {
      switch (type) {
        case HASH -> edit.addField(member.getBytes(ISO_8859_1), new byte[0]);
        case SORTED_SET -> edit.addScoredMember(member.getBytes(ISO_8859_1), 0);
        default -> edit.addMember(member.getBytes(ISO_8859_1));
      }
    }
    CollectionStore.applyEdit(keyspace, key, edit);
  }

  private CollectionView openCollection(Keyspace keyspace) {
    return CollectionStore.openCollection(keyspace, key, type, keyspace.getRecord(key));
  }

  /** Some values are small enough to be packed, and some keep the form of their predecessor. */
  private static List<String> computeMembers(byte[] value) {
    int offset = Records.getPayloadOffset(value);
    List<String> members = new ArrayList<>();
    members.add("p" + new String(value, offset, value.length - offset, ISO_8859_1));
    var random = new SplittableRandom(Values.getWriteId(value));
    int sizeClass = random.nextInt(24);
    int fillerCount = sizeClass == 0 ? 3 : sizeClass == 1 ? 40 : random.nextInt(76, 82);
    for (int index = 0; index < fillerCount; index++) {
      int tag = random.nextInt(32) == 0 ? Values.getWriteId(value) : 0;
      members.add(FILLER_PREFIX + index + ":" + tag);
    }
    return members;
  }

  private boolean hasMembers(List<String> members, List<String> expected) {
    return type == ValueType.LIST
        ? members.equals(expected)
        : members.size() == expected.size() && new HashSet<>(members).containsAll(expected);
  }

  private static List<String> listMembers(CollectionView collection) {
    return IntStream.range(0, collection.getCount())
        .mapToObj(index -> new String(collection.getMember(index), ISO_8859_1))
        .toList();
  }

  private static ByteBuffer getHeaderPayload(byte[] record) {
    return ByteBuffer.wrap(
        Arrays.copyOfRange(record, Records.getPayloadOffset(record), record.length));
  }
}
