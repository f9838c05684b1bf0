package io.headwater.workload;

import static io.headwater.workload.Hashing.EPOCH_MILLIS;
import static io.headwater.workload.Hashing.computeHash;
import static io.headwater.workload.Hashing.computeMatchHash;
import static io.headwater.workload.Hashing.computePlayerHash;
import static io.headwater.workload.Hashing.deriveNumber;
import static io.headwater.workload.Hashing.selectElement;

/** The immutable record of a match with 6 to 12 participants. */
final class MatchDocument {
  private static final byte[][] MODES =
      OutputBuffer.encodeWords("ranked casual arena coop tournament");
  private static final byte[] MAP_PREFIX = OutputBuffer.encodeAscii("map_");

  private static final Field MATCH_ID = new Field(1, "matchId");
  private static final Field MODE = new Field(2, "mode");
  private static final Field MAP = new Field(3, "map");
  private static final Field SERVER_ID = new Field(4, "serverId");
  private static final Field STARTED_AT = new Field(5, "startedAt");
  private static final Field DURATION_MS = new Field(6, "durationMs");
  private static final Field WINNING_TEAM = new Field(7, "winningTeam");
  private static final Field PLAYERS = new Field(8, "players");
  private static final Field PLAYER_ID = new Field(1, "playerId");
  private static final Field NAME = new Field(2, "name");
  private static final Field TEAM = new Field(3, "team");
  private static final Field HERO = new Field(4, "hero");
  private static final Field KILLS = new Field(5, "kills");
  private static final Field DEATHS = new Field(6, "deaths");
  private static final Field ASSISTS = new Field(7, "assists");
  private static final Field DAMAGE = new Field(8, "damage");
  private static final Field SCORE = new Field(9, "score");
  private static final Field RATING_CHANGE = new Field(10, "ratingChange");
  private static final Field PING_MS = new Field(11, "pingMs");

  private MatchDocument() {}

  static void writeDocument(DocumentWriter writer, long seedHash, long match) {
    long matchHash = computeMatchHash(seedHash, match);
    writer.beginObject(Field.UNNAMED);
    writer.writeIdentifier(MATCH_ID, matchHash, Long.BYTES);
    writer.writeText(MODE, selectElement(MODES, computeHash(matchHash, 1)));
    writer.writeLabel(MAP, MAP_PREFIX, deriveNumber(matchHash, 2, 24));
    writer.writeUuid(SERVER_ID, computeHash(seedHash, -1 - deriveNumber(matchHash, 3, 20_000)));
    writer.writeNumber(
        STARTED_AT, EPOCH_MILLIS + match / 15 - deriveNumber(matchHash, 4, 1_800_000));
    writer.writeNumber(DURATION_MS, 240_000 + deriveNumber(matchHash, 5, 1_500_000));
    writer.writeNumber(WINNING_TEAM, matchHash & 1);
    writer.beginArray(PLAYERS);
    int participantCount = 6 + 2 * deriveNumber(matchHash, 6, 4);
    for (int index = 0; index < participantCount; index++) {
      writeParticipant(writer, seedHash, computeHash(matchHash, 10 + index), index & 1);
    }
    writer.endArray();
    writer.endObject();
  }

  private static void writeParticipant(
      DocumentWriter writer, long seedHash, long participantHash, int team) {
    long playerHash = computePlayerHash(seedHash, participantHash >>> 35);
    writer.beginObject(Field.UNNAMED);
    writer.writeUuid(PLAYER_ID, playerHash);
    writer.writePlayerName(NAME, playerHash);
    writer.writeNumber(TEAM, team);
    writer.writeText(
        HERO, selectElement(ProfileDocument.HERO_NAMES, computeHash(participantHash, 1)));
    writer.writeNumber(KILLS, deriveNumber(participantHash, 2, 25));
    writer.writeNumber(DEATHS, deriveNumber(participantHash, 3, 18));
    writer.writeNumber(ASSISTS, deriveNumber(participantHash, 4, 30));
    writer.writeNumber(DAMAGE, deriveNumber(participantHash, 5, 80_000));
    writer.writeNumber(SCORE, deriveNumber(participantHash, 6, 9000));
    writer.writeNumber(RATING_CHANGE, deriveNumber(participantHash, 7, 61) - 30);
    writer.writeNumber(PING_MS, 8 + deriveNumber(participantHash, 8, 120));
    writer.endObject();
  }
}
