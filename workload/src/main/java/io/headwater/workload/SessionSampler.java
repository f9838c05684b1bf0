package io.headwater.workload;

import java.util.BitSet;
import java.util.random.RandomGenerator;

/**
 * Samples uniformly among a fixed number of open sessions. After each sample the session ends with
 * a constant probability, and a player without a session starts one.
 */
final class SessionSampler {
  private final int playerCount;
  private final double endProbability;
  private final int[] sessionPlayers;
  private final BitSet activePlayers = new BitSet();

  /** {@code sessionCount} must be below {@code playerCount}. */
  SessionSampler(
      int playerCount, int sessionCount, double meanSamplesPerSession, RandomGenerator random) {
    this.playerCount = playerCount;
    endProbability = 1 / meanSamplesPerSession;
    sessionPlayers = new int[sessionCount];
    for (int session = 0; session < sessionCount; session++) {
      startSession(session, random);
    }
  }

  int samplePlayer(RandomGenerator random) {
    int session = random.nextInt(sessionPlayers.length);
    int player = sessionPlayers[session];
    if (random.nextDouble() < endProbability) {
      activePlayers.clear(player);
      startSession(session, random);
    }
    return player;
  }

  private void startSession(int session, RandomGenerator random) {
    int player;
    do {
      player = random.nextInt(playerCount);
    } while (activePlayers.get(player));
    activePlayers.set(player);
    sessionPlayers[session] = player;
  }
}
