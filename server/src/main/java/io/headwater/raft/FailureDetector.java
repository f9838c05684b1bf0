package io.headwater.raft;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Suspects a node that leads local replicas before {@link Ticks#LEADER_TIMEOUT}, if it has been
 * punctual so far. Each delay of its messages or of the local ticks extends its timeout for {@link
 * Ticks#DELAY_HISTORY}, so a busy machine keeps the full one
 * (journal/decisions/failure-detection.md).
 *
 * <p>A wrong suspicion costs at most an election. No read or write depends on a timeout.
 */
final class FailureDetector {
  /** The ticks of timeout that each tick of a recent delay adds. */
  private static final int DELAY_FACTOR = 3;

  /** Heartbeats and the two nodes' tick phases explain a silence of this length. */
  private static final int EXPECTED_SILENT_TICKS = Ticks.HEARTBEAT_INTERVAL + 1;

  private final Int2ObjectLinkedOpenHashMap<Peer> peers = new Int2ObjectLinkedOpenHashMap<>();
  private final IntPredicate isMessageArriving;
  private final IntConsumer suspicionListener;
  private final DelayHistory localDelays = new DelayHistory();
  private long tickCount;

  /**
   * @param isMessageArriving tells whether a node's heartbeats wait behind a large message
   * @param suspicionListener gets a node's identifier once per silence
   */
  FailureDetector(IntPredicate isMessageArriving, IntConsumer suspicionListener) {
    this.isMessageArriving = isMessageArriving;
    this.suspicionListener = suspicionListener;
    // A process that has just started compiles its code and replays its log.
    localDelays.recordDelay(Ticks.LEADER_TIMEOUT);
  }

  void recordMessage(int nodeId) {
    Peer peer = peers.get(nodeId);
    if (peer != null) {
      peer.delays.recordDelay(peer.silentTicks - EXPECTED_SILENT_TICKS);
      peer.silentTicks = 0;
      peer.suspected = false;
    }
  }

  /** Call this before each tick for each leader of a local replica. Only those send heartbeats. */
  void expectHeartbeats(int nodeId) {
    peers.computeIfAbsent(nodeId, _ -> new Peer()).leading = true;
  }

  /** {@code delayTicks} is the time by which this tick is late, rounded down. */
  void handleTick(long delayTicks) {
    tickCount++;
    localDelays.recordDelay((int) Math.min(delayTicks, Ticks.LEADER_TIMEOUT));
    peers.forEach(this::checkPeer);
  }

  private void checkPeer(int nodeId, Peer peer) {
    if (peer.suspected) {
      return;
    }
    peer.silentTicks = peer.leading ? peer.silentTicks + 1 : 0;
    peer.leading = false;
    int delayTicks = Math.max(localDelays.getMaxTicks(), peer.delays.getMaxTicks());
    int timeoutTicks = Ticks.MIN_LEADER_TIMEOUT + DELAY_FACTOR * delayTicks;
    if (peer.silentTicks >= Ticks.LEADER_TIMEOUT
        || (peer.silentTicks >= timeoutTicks && !isMessageArriving.test(nodeId))) {
      peer.suspected = true;
      suspicionListener.accept(nodeId);
    }
  }

  private final class Peer {
    final DelayHistory delays = new DelayHistory();
    int silentTicks;
    boolean leading;
    boolean suspected;
  }

  /** The longest delay of the last one or two halves of {@link Ticks#DELAY_HISTORY}. */
  private final class DelayHistory {
    private long period;
    private int currentMaxTicks;
    private int previousMaxTicks;

    void recordDelay(int delayTicks) {
      advancePeriod();
      currentMaxTicks = Math.max(currentMaxTicks, delayTicks);
    }

    int getMaxTicks() {
      advancePeriod();
      return Math.max(currentMaxTicks, previousMaxTicks);
    }

    private void advancePeriod() {
      long currentPeriod = tickCount / (Ticks.DELAY_HISTORY / 2);
      if (currentPeriod != period) {
        previousMaxTicks = currentPeriod == period + 1 ? currentMaxTicks : 0;
        currentMaxTicks = 0;
        period = currentPeriod;
      }
    }
  }
}
