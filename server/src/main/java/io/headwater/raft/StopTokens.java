package io.headwater.raft;

import io.headwater.raft.Message.TokenDeposit;
import io.headwater.raft.Message.TokenReceipt;
import io.headwater.raft.Message.TokenRequest;
import io.headwater.raft.Message.TokenResponse;
import io.headwater.wal.GroupLog;
import io.headwater.wal.Integrity;
import io.headwater.wal.StopToken;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Lets a cleanly stopped replica prove after a reboot that its log is current, in a group that has
 * no majority without it.
 *
 * <p>The replica leaves a token in the memory of the running voters, and stores it as its log's
 * last change. It starts as a recovering replica, and every way out of that state invalidates the
 * token: either all holders answer its request, or a leader recovers it, for which some holder must
 * have heard from a voter that is not a holder. So a copy of that log cannot pass once the replica
 * has counted toward a majority again (journal/decisions/disk-rollback.md).
 *
 * <p>A log with a valid high-water mark passes with an invalid token too, because its holder may
 * have restarted. But a copy may have used the token on another host, so the replica keeps the
 * token, and helps to elect no shorter log, until it has reached the end of that holder's log.
 */
final class StopTokens {
  private static final class HeldToken {
    final long value;
    final Set<Integer> activeVoterIds = new HashSet<>();

    /** That of the start which has used the token, or 0. */
    long recoveryId;

    final long depositTick;

    HeldToken(long value, long depositTick) {
      this.value = value;
      this.depositTick = depositTick;
    }
  }

  private final GroupReplica replica;
  private final Map<Integer, HeldToken> heldTokens = new HashMap<>();
  private final Map<Integer, Boolean> receipts = new TreeMap<>();
  private final Map<Integer, TokenResponse> responses = new HashMap<>();
  private long depositedValue;
  private long tickCount;

  StopTokens(GroupReplica replica) {
    this.replica = replica;
  }

  /** Offers a token to the other voters. Call it once the replica has stopped. */
  void depositToken() {
    if (!replica.isRecovering() && replica.log.getStopToken() == null && replica.isVoter()) {
      depositedValue = replica.context.createId();
      for (int nodeId : replica.getMembership().voters()) {
        if (nodeId != replica.context.localNodeId) {
          sendMessage(nodeId, new TokenDeposit(depositedValue));
        }
      }
    }
  }

  boolean isAwaitingReceipts() {
    return depositedValue != 0 && receipts.size() < replica.getMembership().voters().size() - 1;
  }

  /**
   * With more holders a leader recovers this replica, and with fewer the token proves too little.
   */
  void saveToken() {
    List<Integer> holders =
        receipts.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey).toList();
    Membership membership = replica.getMembership();
    if (Memberships.hasQuorum(
            membership, nodeId -> nodeId == replica.context.localNodeId || holders.contains(nodeId))
        && !Memberships.hasAnyMajority(membership, holders::contains)
        && holders.size() + 1 < membership.voters().size()
        && !isGroupStopping(holders)) {
      replica.log.saveStopToken(new StopToken(depositedValue, holders));
    }
  }

  void handleTick() {
    tickCount++;
    StopToken token = replica.log.getStopToken();
    if (token == null) {
      return;
    }
    for (int nodeId : token.holderNodeIds()) {
      TokenResponse response = responses.get(nodeId);
      if (response == null || isAheadOf(response, replica.getLastPosition())) {
        sendMessage(nodeId, new TokenRequest(replica.getRecoveryId(), token));
      }
    }
    if (!replica.isRecovering() && !isHolderAheadOf(replica.getLastPosition())) {
      replica.log.saveStopToken(null);
    }
  }

  /** Returns whether a copy of this replica may have committed entries after {@code position}. */
  boolean isHolderAheadOf(LogPosition position) {
    return !replica.isRecovering()
        && replica.log.getStopToken() != null
        && responses.values().stream().anyMatch(response -> isAheadOf(response, position));
  }

  private static boolean isAheadOf(TokenResponse response, LogPosition position) {
    return !response.valid() && LogPosition.compareLogs(response.lastPosition(), position) > 0;
  }

  /** Must see every message of the group; returns whether it was about a token. */
  boolean handleMessage(int senderNodeId, long term, Message message) {
    switch (message) {
      case TokenDeposit(long value) -> {
        heldTokens.put(senderNodeId, new HeldToken(value, tickCount));
        sendMessage(senderNodeId, new TokenReceipt(value, !replica.context.stopping));
      }
      case TokenReceipt(long value, boolean held) -> {
        if (value == depositedValue) {
          receipts.put(senderNodeId, held);
        }
      }
      case TokenRequest request ->
          sendMessage(
              senderNodeId,
              new TokenResponse(
                  request.recoveryId(),
                  useToken(senderNodeId, request),
                  replica.getLastPosition()));
      case TokenResponse response -> handleResponse(senderNodeId, term, response);
      default -> {
        if (!heldTokens.isEmpty() && replica.getMembership().voters().contains(senderNodeId)) {
          heldTokens.values().forEach(held -> held.activeVoterIds.add(senderNodeId));
          int voterCount = replica.getMembership().voters().size();
          heldTokens.values().removeIf(held -> held.activeVoterIds.size() >= voterCount - 1);
        }
        return false;
      }
    }
    return true;
  }

  /** Holders that are about to stop would lose the token, and this replica would wait for them. */
  private boolean isGroupStopping(List<Integer> holders) {
    return heldTokens.entrySet().stream()
        .anyMatch(
            held ->
                !holders.contains(held.getKey())
                    && tickCount - held.getValue().depositTick < Ticks.SITE_STOP_INTERVAL);
  }

  private boolean useToken(int ownerNodeId, TokenRequest request) {
    HeldToken held = heldTokens.get(ownerNodeId);
    if (held == null || held.value != request.token().value()) {
      return false;
    }
    if (held.recoveryId == 0) {
      held.recoveryId = request.recoveryId();
    }
    return held.recoveryId == request.recoveryId()
        && held.activeVoterIds.stream()
            .allMatch(
                nodeId ->
                    nodeId == ownerNodeId || request.token().holderNodeIds().contains(nodeId));
  }

  private void handleResponse(int holderNodeId, long term, TokenResponse response) {
    StopToken token = replica.log.getStopToken();
    if (token == null || replica.isStopped() || response.recoveryId() != replica.getRecoveryId()) {
      return;
    }
    // A repeated response matters only if the holder has since lost entries.
    responses.merge(
        holderNodeId,
        response,
        (earlier, later) -> isAheadOf(earlier, later.lastPosition()) ? later : earlier);
    if (term > replica.getTerm()) {
      replica.enterTerm(term, GroupLog.NO_VOTE);
    }
    boolean allValid = responses.values().stream().allMatch(TokenResponse::valid);
    Integrity integrity = replica.log.getIntegrity();
    if (replica.isRecovering()
        && responses.keySet().containsAll(token.holderNodeIds())
        && (integrity == Integrity.CURRENT || (integrity == Integrity.UNPROVEN && allValid))) {
      replica.finishRecovery(replica.log.getVotedFor(), allValid ? null : token);
    }
  }

  /** Unlike {@link GroupReplica#sendMessage}, this also works after the replica has stopped. */
  private void sendMessage(int nodeId, Message message) {
    replica.context.sendMessage(nodeId, replica, message);
  }
}
