package io.headwater.workload;

import static io.headwater.workload.Hashing.computeHash;
import static io.headwater.workload.Hashing.computeMatchHash;
import static io.headwater.workload.Hashing.computePlayerHash;
import static io.headwater.workload.Hashing.computeTimestampMillis;
import static io.headwater.workload.Hashing.countChanges;
import static io.headwater.workload.Hashing.countEvents;
import static io.headwater.workload.Hashing.mixBits;
import static io.headwater.workload.Hashing.reduceHash;
import static io.headwater.workload.Hashing.selectElement;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Builds keys and values. Each is a pure function of (seed, id, version) and takes time independent
 * of the version. A key is a prefix followed by 16 hexadecimal digits.
 */
public final class GameData {
  /** Changes the key of the player or match {@code id}. Distinct keys must stay distinct. */
  public interface KeyMapper {
    KeyMapper IDENTITY = (key, _) -> key;

    byte[] mapKey(byte[] key, long id);
  }

  private static final byte[] PROFILE_PREFIX = OutputBuffer.encodeAscii("profile:");
  private static final byte[] INVENTORY_PREFIX = OutputBuffer.encodeAscii("inventory:");
  private static final byte[] MATCH_PREFIX = OutputBuffer.encodeAscii("match:");
  private static final byte[][] ITEM_PREFIXES =
      OutputBuffer.encodeWords("wpn_ arm_ gem_ pot_ mat_ skin_ rune_ pet_");
  private static final Field UID = new Field(1, "uid");
  private static final Field QUANTITY = new Field(2, "qty");
  private static final Field LEVEL = new Field(3, "lvl");
  private static final Field TIMESTAMP = new Field(4, "ts");

  /** A write changes one item of the first group and, with probability 1/2, of each other group. */
  private static final int ITEM_GROUP_COUNT = 3;

  private final long seedHash;
  private final ValueFormat format;
  private final KeyMapper keyMapper;
  private final DocumentWriter writer;
  private final OutputBuffer nameBuffer = new OutputBuffer();

  public GameData(long seed, ValueFormat format) {
    this(seed, format, KeyMapper.IDENTITY);
  }

  public GameData(long seed, ValueFormat format, KeyMapper keyMapper) {
    this.keyMapper = keyMapper;
    seedHash = mixBits(seed + 0x1234567L);
    this.format = format;
    writer = format.createWriter();
  }

  public byte[] buildProfileKey(long player) {
    return buildKey(PROFILE_PREFIX, player, computePlayerHash(seedHash, player));
  }

  public byte[] buildInventoryKey(long player) {
    return buildKey(INVENTORY_PREFIX, player, computePlayerHash(seedHash, player));
  }

  public byte[] buildMatchKey(long match) {
    return buildKey(MATCH_PREFIX, match, computeMatchHash(seedHash, match));
  }

  /** Returns a profile, which differs from its previous version in 2 to 6 fields. */
  public byte[] buildProfile(long player, int version) {
    long playerHash = computePlayerHash(seedHash, player);
    new ProfileDocument(writer, seedHash, playerHash, version).writeDocument();
    long versionHash = computeHash(mixBits(playerHash), version);
    return ProfileVariants.convertProfile(takeValue(versionHash), format, versionHash);
  }

  public byte[] buildMatch(long match) {
    MatchDocument.writeDocument(writer, seedHash, match);
    return takeValue(mixBits(computeMatchHash(seedHash, match)));
  }

  /** Returns the 40 to 80 fields of an inventory as name, value, name, value, and so on. */
  public byte[][] buildInventoryFields(long player, int version) {
    return buildChangedFields(player, -1, version);
  }

  /**
   * Returns the names and values, at {@code toVersion}, of the inventory fields that differ from
   * {@code fromVersion}. Either version may be the higher one; {@code fromVersion} -1 selects all.
   */
  public byte[][] buildChangedFields(long player, int fromVersion, int toVersion) {
    long inventoryHash = computeHash(computePlayerHash(seedHash, player), 900);
    int itemCount = 40 + reduceHash(inventoryHash, 41);
    long[] fromEventCounts = new long[ITEM_GROUP_COUNT];
    long[] toEventCounts = new long[ITEM_GROUP_COUNT];
    for (int group = 0; group < ITEM_GROUP_COUNT; group++) {
      fromEventCounts[group] = countEvents(inventoryHash, group, Math.max(0, fromVersion));
      toEventCounts[group] = countEvents(inventoryHash, group, toVersion);
    }
    byte[][] fields = new byte[2 * itemCount][];
    int length = 0;
    for (int item = 0; item < itemCount; item++) {
      int group = item % ITEM_GROUP_COUNT;
      int indexInGroup = item / ITEM_GROUP_COUNT;
      int groupSize = Math.ceilDiv(itemCount - group, ITEM_GROUP_COUNT);
      long changeCount = countChanges(toEventCounts[group], indexInGroup, groupSize);
      if (fromVersion < 0
          || changeCount != countChanges(fromEventCounts[group], indexInGroup, groupSize)) {
        long itemHash = computeHash(inventoryHash, 10 + item);
        fields[length++] = buildItemName(item, itemHash);
        fields[length++] = buildItemValue(itemHash, changeCount);
      }
    }
    return Arrays.copyOf(fields, length);
  }

  /** Concatenates {@code fields}, each preceded by its length in one byte. */
  public static byte[] serializeFields(byte[][] fields) {
    int totalLength = 0;
    for (byte[] field : fields) {
      totalLength += 1 + field.length;
    }
    byte[] output = new byte[totalLength];
    int offset = 0;
    for (byte[] field : fields) {
      output[offset++] = (byte) field.length;
      System.arraycopy(field, 0, output, offset, field.length);
      offset += field.length;
    }
    return output;
  }

  long getSeedHash() {
    return seedHash;
  }

  private byte[] buildItemName(int item, long itemHash) {
    nameBuffer.appendBytes(selectElement(ITEM_PREFIXES, itemHash));
    nameBuffer.appendDecimal(1000 + item * 100L + reduceHash(mixBits(itemHash), 100));
    return nameBuffer.takeBytes();
  }

  private byte[] buildItemValue(long itemHash, long changeCount) {
    long stateHash = computeHash(itemHash, changeCount);
    int maxQuantity = 1 << reduceHash(mixBits(itemHash + 2), 11);
    writer.beginObject(Field.UNNAMED);
    writer.writeIdentifier(UID, mixBits(itemHash + 1), Integer.BYTES);
    writer.writeNumber(QUANTITY, 1 + reduceHash(stateHash, maxQuantity));
    writer.writeNumber(LEVEL, 1 + (reduceHash(mixBits(itemHash + 3), 20) + changeCount / 8) % 60);
    writer.writeNumber(TIMESTAMP, computeTimestampMillis(itemHash, changeCount, 3_600_000) / 1000);
    writer.endObject();
    return takeValue(stateHash);
  }

  private byte[] buildKey(byte[] prefix, long id, long hash) {
    nameBuffer.appendBytes(prefix);
    nameBuffer.appendHex(hash, 16);
    return keyMapper.mapKey(nameBuffer.takeBytes(), id);
  }

  private byte[] takeValue(long randomSeed) {
    byte[] value = writer.takeDocument();
    if (format == ValueFormat.INCOMPRESSIBLE) {
      new SplittableRandom(randomSeed).nextBytes(value);
    }
    return value;
  }
}
