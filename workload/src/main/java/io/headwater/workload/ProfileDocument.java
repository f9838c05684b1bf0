package io.headwater.workload;

import static io.headwater.workload.Hashing.EPOCH_MILLIS;
import static io.headwater.workload.Hashing.computeCounter;
import static io.headwater.workload.Hashing.computeGauge;
import static io.headwater.workload.Hashing.computeHash;
import static io.headwater.workload.Hashing.computePlayerHash;
import static io.headwater.workload.Hashing.computeTimestampMillis;
import static io.headwater.workload.Hashing.countChanges;
import static io.headwater.workload.Hashing.countEvents;
import static io.headwater.workload.Hashing.deriveFraction;
import static io.headwater.workload.Hashing.deriveNumber;
import static io.headwater.workload.Hashing.mixBits;
import static io.headwater.workload.Hashing.reduceHash;
import static io.headwater.workload.Hashing.selectElement;
import static io.headwater.workload.OutputBuffer.encodeAscii;
import static io.headwater.workload.OutputBuffer.encodeWords;

/**
 * One version of a player's profile. Each version changes {@code updatedAt}, one wallet counter
 * and, each with probability 1/2, one statistic, one quest, one hero, and one of: the session, a
 * setting, a new array element. An array that is at its capacity drops its oldest element.
 */
final class ProfileDocument {
  static final byte[][] HERO_NAMES =
      encodeWords(
          "aldric brynn cassia doran elowen fenrik garruk hestia ivar juno kael lyra morwen nyx orin"
              + " pyra quill rook sable thane ursa vex wren xara yorick zephyr");

  private static final byte[][] COUNTRIES =
      encodeWords("US DE BR JP KR FR GB CA PL TR MX ES IT AU SE IN");
  private static final byte[][] PLATFORMS = encodeWords("ios android steam ps5 xbox switch");
  private static final byte[][] TIERS = encodeWords("bronze silver gold platinum diamond master");
  private static final byte[][] CLIENT_RELEASES = encodeWords("4.10. 4.11. 4.12. 4.13.");
  private static final byte[] QUEST_PREFIX = encodeAscii("q_");
  private static final byte[] ACHIEVEMENT_PREFIX = encodeAscii("ach_");
  private static final int MILLIS_PER_DAY = 86_400_000;

  private static final Field PLAYER_ID = new Field(1, "playerId");
  private static final Field DISPLAY_NAME = new Field(2, "displayName");
  private static final Field COUNTRY = new Field(3, "country");
  private static final Field CREATED_AT = new Field(4, "createdAt");
  private static final Field UPDATED_AT = new Field(5, "updatedAt");
  private static final Field LEVEL = new Field(6, "level");
  private static final Field TIER = new Field(7, "tier");
  private static final Field GUILD_ID = new Field(8, "guildId");
  private static final Field SESSION = new Field(9, "session");
  private static final Field WALLET = new Field(10, "wallet");
  private static final Field STATS = new Field(11, "stats");
  private static final Field SETTINGS = new Field(12, "settings");
  private static final Field HEROES = new Field(13, "heroes");
  private static final Field QUESTS = new Field(14, "quests");
  private static final Field ACHIEVEMENTS = new Field(15, "achievements");
  private static final Field FRIENDS = new Field(16, "friends");
  private static final Field RECENT_MATCHES = new Field(17, "recentMatches");
  private static final Field TOKEN = new Field(1, "token");
  private static final Field PLATFORM = new Field(2, "platform");
  private static final Field CLIENT_VERSION = new Field(3, "clientVersion");
  private static final Field XP = new Field(1, "xp");
  private static final Field GOLD = new Field(2, "gold");
  private static final Field GEMS = new Field(3, "gems");
  private static final Field ENERGY = new Field(4, "energy");
  private static final Field SEASON_POINTS = new Field(5, "seasonPoints");
  private static final Field PUSH_ENABLED = new Field(6, "pushEnabled");
  private static final Field HERO = new Field(2, "hero");
  private static final Field SKIN = new Field(3, "skin");
  private static final Field TALENTS = new Field(4, "talents");
  private static final Field QUEST_ID = new Field(1, "questId");
  private static final Field PROGRESS = new Field(2, "progress");
  private static final Field TARGET = new Field(3, "target");
  private static final Field EXPIRES_AT = new Field(4, "expiresAt");
  private static final Field ID = new Field(1, "id");
  private static final Field UNLOCKED_AT = new Field(2, "unlockedAt");
  private static final Field NAME = new Field(2, "name");
  private static final Field[] SETTING_FIELDS =
      Field.createFields("musicVolume sfxVolume sensitivity fov brightness");
  private static final Field[] STAT_FIELDS =
      Field.createFields(
          "matchesPlayed wins losses kills deaths assists headshots damageDealt damageTaken"
              + " healingDone playTimeSec distanceM chestsOpened itemsCrafted bossesDefeated"
              + " revives");
  private static final int[] STAT_STEPS = {
    2, 2, 2, 14, 12, 18, 6, 42000, 39000, 9000, 1500, 5200, 4, 3, 2, 4
  };

  private final DocumentWriter writer;
  private final long seedHash;
  private final long playerHash;
  private final int version;

  /** Approximately log-normal; scales the lengths of the arrays. */
  private final double sizeFactor;

  /** The number of changes before version 0. */
  private final long initialChangeCount;

  private final long otherEventCount;

  ProfileDocument(DocumentWriter writer, long seedHash, long playerHash, int version) {
    this.writer = writer;
    this.seedHash = seedHash;
    this.playerHash = playerHash;
    this.version = version;
    double fractionSum =
        deriveFraction(playerHash, 1)
            + deriveFraction(playerHash, 2)
            + deriveFraction(playerHash, 3);
    sizeFactor = StrictMath.exp(0.55 * 2 * (fractionSum - 1.5));
    initialChangeCount =
        (long) (sizeFactor * sizeFactor * 150 * (0.5 + deriveFraction(playerHash, 4)));
    otherEventCount = countEvents(playerHash, 4, version);
  }

  void writeDocument() {
    writer.beginObject(Field.UNNAMED);
    writeIdentity();
    writeSession();
    writeWallet();
    writeStatistics();
    writeSettings();
    writeHeroes();
    writeQuests();
    writeAchievements();
    writeFriends();
    writeRecentMatches();
    writer.endObject();
  }

  private void writeIdentity() {
    writer.writeUuid(PLAYER_ID, playerHash);
    writer.writePlayerName(DISPLAY_NAME, playerHash);
    writer.writeText(COUNTRY, selectElement(COUNTRIES, deriveHash(5)));
    writer.writeNumber(CREATED_AT, EPOCH_MILLIS - (deriveHash(6) >>> 28));
    writer.writeNumber(UPDATED_AT, computeTimestampMillis(deriveHash(7), version, 60_000));
    writer.writeNumber(LEVEL, 1 + (long) Math.sqrt(initialChangeCount * 6.0));
    writer.writeText(TIER, selectElement(TIERS, deriveHash(8)));
    writer.writeUuid(GUILD_ID, computeHash(seedHash, -1 - deriveNumber(playerHash, 9, 1 << 22)));
  }

  private void writeSession() {
    writer.beginObject(SESSION);
    writer.writeUuid(TOKEN, computeHash(deriveHash(10), countOtherChanges(0)));
    writer.writeText(PLATFORM, selectElement(PLATFORMS, deriveHash(11)));
    writer.writeLabel(
        CLIENT_VERSION,
        selectElement(CLIENT_RELEASES, deriveHash(12)),
        deriveNumber(playerHash, 13, 6));
    writer.endObject();
  }

  private void writeWallet() {
    long eventCount = countEvents(playerHash, 0, version);
    writer.beginObject(WALLET);
    writer.writeNumber(
        XP,
        computeCounter(deriveHash(20), initialChangeCount + countChanges(eventCount, 0, 5), 900));
    writer.writeNumber(GOLD, computeGauge(deriveHash(21), countChanges(eventCount, 1, 5), 200_000));
    writer.writeNumber(GEMS, computeGauge(deriveHash(22), countChanges(eventCount, 2, 5), 3000));
    writer.writeNumber(ENERGY, computeGauge(deriveHash(23), countChanges(eventCount, 3, 5), 120));
    writer.writeNumber(
        SEASON_POINTS,
        computeCounter(deriveHash(24), initialChangeCount + countChanges(eventCount, 4, 5), 40));
    writer.endObject();
  }

  private void writeStatistics() {
    long eventCount = countEvents(playerHash, 1, version);
    writer.beginObject(STATS);
    for (int index = 0; index < STAT_FIELDS.length; index++) {
      long fieldHash = deriveHash(40 + index);
      long changeCount =
          reduceHash(fieldHash, (int) initialChangeCount + 1)
              + initialChangeCount / 2
              + countChanges(eventCount, index, STAT_FIELDS.length);
      writer.writeNumber(
          STAT_FIELDS[index], computeCounter(fieldHash, changeCount, STAT_STEPS[index]));
    }
    writer.endObject();
  }

  private void writeSettings() {
    writer.beginObject(SETTINGS);
    for (int index = 0; index < SETTING_FIELDS.length; index++) {
      long changeCount = countChanges(countOtherChanges(4), index, SETTING_FIELDS.length);
      writer.writeNumber(
          SETTING_FIELDS[index], computeGauge(deriveHash(60 + index), changeCount, 100));
    }
    writer.writeBoolean(PUSH_ENABLED, (playerHash & 1) == 0);
    writer.endObject();
  }

  private void writeHeroes() {
    long eventCount = countEvents(playerHash, 3, version);
    int heroCount = Math.min(HERO_NAMES.length, 3 + (int) (5.5 * sizeFactor));
    int firstHero = reduceHash(playerHash, HERO_NAMES.length);
    writer.beginArray(HEROES);
    for (int index = 0; index < heroCount; index++) {
      long heroHash = deriveHash(100 + index);
      long changeCount = reduceHash(heroHash, 300) + countChanges(eventCount, index, heroCount);
      writer.beginObject(Field.UNNAMED);
      writer.writeText(HERO, HERO_NAMES[(firstHero + index * 7) % HERO_NAMES.length]);
      writer.writeNumber(LEVEL, 1 + reduceHash(heroHash, 60));
      writer.writeNumber(XP, computeCounter(heroHash, changeCount, 700));
      writer.writeNumber(SKIN, reduceHash(mixBits(heroHash), 400));
      writer.beginArray(TALENTS);
      for (int talent = 0; talent < 4; talent++) {
        writer.writeNumber(Field.UNNAMED, deriveNumber(heroHash, -2 - talent, 12));
      }
      writer.endArray();
      writer.endObject();
    }
    writer.endArray();
  }

  /** A quest is replaced by a new one after 8 changes. */
  private void writeQuests() {
    long eventCount = countEvents(playerHash, 2, version);
    int questCount = 3 + deriveNumber(playerHash, 14, 4);
    writer.beginArray(QUESTS);
    for (int index = 0; index < questCount; index++) {
      long questHash = deriveHash(200 + index);
      long changeCount = countChanges(eventCount, index, questCount) + reduceHash(questHash, 8);
      long instanceHash = computeHash(questHash, changeCount / 8);
      int step = 1 + reduceHash(instanceHash, 25);
      writer.beginObject(Field.UNNAMED);
      writer.writeLabel(QUEST_ID, QUEST_PREFIX, reduceHash(mixBits(instanceHash), 2000));
      writer.writeNumber(PROGRESS, computeCounter(instanceHash, changeCount % 8, step));
      writer.writeNumber(TARGET, 8L * step);
      writer.writeNumber(
          EXPIRES_AT, computeTimestampMillis(questHash, changeCount / 8, MILLIS_PER_DAY) / 1000);
      writer.endObject();
    }
    writer.endArray();
  }

  private void writeAchievements() {
    long baseCount = (long) (9 * sizeFactor);
    long end = 1 + baseCount + countOtherChanges(2) + countOtherChanges(6);
    writer.beginArray(ACHIEVEMENTS);
    for (long index = Math.max(0, end - 5 - baseCount); index < end; index++) {
      writer.beginObject(Field.UNNAMED);
      writer.writeLabel(ID, ACHIEVEMENT_PREFIX, deriveNumber(deriveHash(15), index, 900));
      writer.writeNumber(
          UNLOCKED_AT, computeTimestampMillis(deriveHash(16), index, MILLIS_PER_DAY) / 1000);
      writer.endObject();
    }
    writer.endArray();
  }

  private void writeFriends() {
    long baseCount = (long) (5.5 * sizeFactor);
    long end = baseCount + countOtherChanges(3);
    writer.beginArray(FRIENDS);
    for (long index = Math.max(0, end - 2 - baseCount); index < end; index++) {
      long friendHash = computePlayerHash(seedHash, computeHash(deriveHash(17), index) >>> 35);
      writer.beginObject(Field.UNNAMED);
      writer.writeUuid(PLAYER_ID, friendHash);
      writer.writePlayerName(NAME, friendHash);
      writer.endObject();
    }
    writer.endArray();
  }

  private void writeRecentMatches() {
    long playedCount = countOtherChanges(1) + countOtherChanges(5) + countOtherChanges(7);
    long end = 2 + deriveNumber(playerHash, 18, 8) + playedCount;
    writer.beginArray(RECENT_MATCHES);
    for (long index = Math.max(0, end - 8); index < end; index++) {
      writer.writeIdentifier(Field.UNNAMED, computeHash(deriveHash(19), index), Long.BYTES);
    }
    writer.endArray();
  }

  /** Counts the changes of one of the 8 kinds that share the last group of events. */
  private long countOtherChanges(int kind) {
    return countChanges(otherEventCount, kind, 8);
  }

  private long deriveHash(int salt) {
    return computeHash(playerHash, salt);
  }
}
