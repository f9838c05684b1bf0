package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.workload.GameData;
import java.util.Arrays;

/**
 * The commands and values of each kind of key. A match has three versions: absent before its
 * creation, present, and absent after its deletion.
 */
enum KeyKind {
  PROFILE,
  INVENTORY,
  MATCH;

  static final int MATCH_PRESENT_VERSION = 1;

  private static final byte[] GET = "GET".getBytes(US_ASCII);
  static final byte[] SET = "SET".getBytes(US_ASCII);
  static final byte[] DEL = "DEL".getBytes(US_ASCII);
  private static final byte[] HGETALL = "HGETALL".getBytes(US_ASCII);
  private static final byte[] HSET = "HSET".getBytes(US_ASCII);

  byte[] buildKey(GameData data, long id) {
    return switch (this) {
      case PROFILE -> data.buildProfileKey(id);
      case INVENTORY -> data.buildInventoryKey(id);
      case MATCH -> data.buildMatchKey(id);
    };
  }

  byte[][] buildRead(GameData data, long id) {
    return new byte[][] {this == INVENTORY ? HGETALL : GET, buildKey(data, id)};
  }

  /**
   * Returns a command that takes the key to {@code toVersion} from any version between {@code
   * fromVersion} and that one; from absence if {@code fromVersion} is -1.
   */
  byte[][] buildWrite(GameData data, long id, int fromVersion, int toVersion) {
    byte[] key = buildKey(data, id);
    return switch (this) {
      case PROFILE -> new byte[][] {SET, key, data.buildProfile(id, toVersion)};
      case MATCH ->
          toVersion == MATCH_PRESENT_VERSION
              ? new byte[][] {SET, key, data.buildMatch(id)}
              : new byte[][] {DEL, key};
      case INVENTORY -> {
        byte[][] fields = data.buildChangedFields(id, fromVersion, toVersion);
        byte[][] command = new byte[2 + fields.length][];
        command[0] = HSET;
        command[1] = key;
        System.arraycopy(fields, 0, command, 2, fields.length);
        yield command;
      }
    };
  }

  /** Returns the hash of the value that {@link #buildWrite} with {@code command} writes. */
  static long hashWrittenValue(byte[][] command) {
    if (Arrays.equals(command[0], HSET)) {
      return ValueHashes.hashFields(Arrays.asList(command).subList(2, command.length));
    }
    return Arrays.equals(command[0], SET) ? ValueHashes.hashString(command[2]) : ValueHashes.ABSENT;
  }

  /** Generates the whole value at {@code version} and returns its hash. */
  long computeValueHash(GameData data, long id, int version) {
    return hashWrittenValue(buildWrite(data, id, -1, version));
  }
}
