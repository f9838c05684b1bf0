package io.headwater.raft;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * The payload of a configuration entry: a membership, and then up to the payload's end a node
 * identifier, a term and an index for each current or former member that has recovered.
 *
 * @param recoveryPositions for such a member, the entry that began its last recovery. A log of that
 *     member that ends earlier is a copy from before that recovery, whatever its high-water mark
 *     says (journal/bugs/006-former-path.md).
 */
record GroupConfiguration(Membership membership, Map<Integer, LogPosition> recoveryPositions) {
  LogPosition getRecoveryPosition(int nodeId) {
    return recoveryPositions.getOrDefault(nodeId, LogPosition.START);
  }

  /** A removed node keeps its position, because it can rejoin with its log, and so not recover. */
  GroupConfiguration withMembership(Membership newMembership) {
    return new GroupConfiguration(newMembership, recoveryPositions);
  }

  GroupConfiguration withRecoveries(Collection<Integer> nodeIds, LogPosition position) {
    var positions = new TreeMap<>(recoveryPositions);
    nodeIds.forEach(nodeId -> positions.put(nodeId, position));
    return new GroupConfiguration(membership, positions);
  }

  byte[] encodePayload() {
    var writer = new ByteWriter();
    Memberships.writeTo(membership, writer);
    recoveryPositions.forEach(
        (nodeId, position) ->
            writer.writeVarint(nodeId).writeVarint(position.term()).writeVarint(position.index()));
    return writer.toByteArray();
  }

  static GroupConfiguration decodePayload(byte[] payload) {
    var reader = new ByteReader(payload);
    Membership membership = Memberships.readFrom(reader);
    var positions = new TreeMap<Integer, LogPosition>();
    while (reader.getRemaining() > 0) {
      positions.put(
          reader.readVarintAsInt(), new LogPosition(reader.readVarint(), reader.readVarint()));
    }
    return new GroupConfiguration(membership, positions);
  }
}
