package io.headwater.replication.lostwrites;

import io.headwater.collection.PackedCollection;
import io.headwater.collection.PagedHeader;
import io.headwater.collection.ValueType;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Content;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.storage.PartitionView;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that an overwrite would take back. It is computed from this site's copy of the source.
 *
 * @param keyCount those that have changed since their lost writes, or that an apply has kept
 * @param uncheckedKeyCount the others. Only the source knows if they have had a write that left no
 *     version, or a delete whose tombstone this site has purged.
 * @param collectionCount the part of {@code keyCount} that holds a collection now
 * @param largestKeys at most {@link #MAX_LISTED_KEYS}, collections first, by descending size
 * @param preUpgradeKeyCount the selected keys for which an apply without an overwrite cannot see
 *     all changes either; see {@link ApplyResult#preUpgradeCount}
 * @param mayRepeatWrites whether another site may have applied some of these writes, and the record
 *     of that may be unavailable
 */
public record OverwritePreview(
    long keyCount,
    long uncheckedKeyCount,
    long collectionCount,
    List<Replacement> largestKeys,
    long preUpgradeKeyCount,
    boolean mayRepeatWrites) {
  public static final int MAX_LISTED_KEYS = 20;

  private static final int MAX_KEY_CHARACTERS = 256;
  private static final OverwritePreview EMPTY = new OverwritePreview(0, 0, 0, List.of());
  private static final OverwritePreview UNCHECKED = new OverwritePreview(0, 1, 0, List.of());
  private static final Comparator<Replacement> ORDER =
      Comparator.comparing(
              Replacement::current,
              Comparator.comparing(Value::isCollection).thenComparingLong(Value::size).reversed())
          .thenComparing(Replacement::key);

  private static final OverwritePreview PRE_UPGRADE =
      new OverwritePreview(0, 0, 0, List.of(), 1, false);

  public OverwritePreview(
      long keyCount, long uncheckedKeyCount, long collectionCount, List<Replacement> largestKeys) {
    this(keyCount, uncheckedKeyCount, collectionCount, largestKeys, 0, false);
  }

  /**
   * One changed key.
   *
   * @param key as {@code lost-writes list} prints it; a long one is truncated
   */
  public record Replacement(String key, Value current, Value lost) {}

  /**
   * The type and size of a value.
   *
   * @param type the reply of {@code TYPE}
   * @param size the bytes of a string, or the members of a collection
   */
  public record Value(String type, long size) {
    private static final Value ABSENT = new Value("none", 0);

    private static Value describeRecord(byte @Nullable [] record) {
      if (record == null) {
        return ABSENT;
      }
      ValueType type = ValueType.getTypeOf(record);
      if (type == ValueType.STRING) {
        return new Value(type.protocolName, record.length - Records.getPayloadOffset(record));
      }
      return new Value(
          type.protocolName,
          PagedHeader.isHeader(record)
              ? PagedHeader.decodeHeader(record).count()
              : new PackedCollection(type, null, record).getCount());
    }

    private boolean isCollection() {
      return !equals(ABSENT) && !type.equals(ValueType.STRING.protocolName);
    }
  }

  /** An apply has covered the incidents of {@code checkedEpochs}, so it has kept all their rows. */
  public static OverwritePreview computePreview(
      PartitionView view, List<Groups> selected, Set<Long> checkedEpochs, long upgradeEpoch) {
    OverwritePreview[] total = {EMPTY};
    for (Groups groups : selected) {
      boolean checked = checkedEpochs.contains(groups.epoch());
      groups.scanRows(
          view,
          row -> {
            total[0] = total[0].addPreview(previewWrite(view, row.content(), checked));
            if (row.precedesEpoch(upgradeEpoch)) {
              total[0] = total[0].addPreview(PRE_UPGRADE);
            }
            return true;
          });
    }
    return total[0];
  }

  public OverwritePreview addPreview(OverwritePreview other) {
    return new OverwritePreview(
        keyCount + other.keyCount,
        uncheckedKeyCount + other.uncheckedKeyCount,
        collectionCount + other.collectionCount,
        other.largestKeys.isEmpty()
            ? largestKeys
            : Stream.concat(largestKeys.stream(), other.largestKeys.stream())
                .sorted(ORDER)
                .limit(MAX_LISTED_KEYS)
                .toList(),
        preUpgradeKeyCount + other.preUpgradeKeyCount,
        mayRepeatWrites || other.mayRepeatWrites);
  }

  public OverwritePreview withMayRepeatWrites(boolean value) {
    return new OverwritePreview(
        keyCount,
        uncheckedKeyCount,
        collectionCount,
        largestKeys,
        preUpgradeKeyCount,
        value && keyCount + uncheckedKeyCount > 0);
  }

  private static OverwritePreview previewWrite(PartitionView view, Content write, boolean checked) {
    KeyMetadata metadata = view.getMetadata(write.key());
    if (write.uncertain()
        || (write.record() == null && (metadata == null || metadata.isTombstone()))) {
      return EMPTY;
    }
    if (!checked && !hasChanged(write, metadata)) {
      return UNCHECKED;
    }
    Value current = Value.describeRecord(view.getRecord(write.key()));
    Value lost = Value.describeRecord(write.record());
    String key = write.key().toString();
    String shownKey =
        key.length() > MAX_KEY_CHARACTERS ? key.substring(0, MAX_KEY_CHARACTERS) + "..." : key;
    return new OverwritePreview(
        1, 0, current.isCollection() ? 1 : 0, List.of(new Replacement(shownKey, current, lost)));
  }

  private static boolean hasChanged(Content write, @Nullable KeyMetadata current) {
    Version recordVersion = current == null || current.isTombstone() ? null : current.version();
    return write.superseded()
        || !Objects.equals(write.replacedBy(), recordVersion)
        || (current != null && current.version().isAfter(write.version()));
  }
}
