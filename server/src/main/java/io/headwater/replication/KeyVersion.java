package io.headwater.replication;

import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.repair.PublishedView;
import io.headwater.partition.repair.Quarantine;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Records;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.state.LeaderContext;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What one site holds for a key.
 *
 * @param version the position of the key's last change; null if {@code state} is {@code ABSENT}
 * @param completePosition the site has every change of the key through this position
 * @param serving whether the site answers reads of the key
 */
public record KeyVersion(
    String site,
    boolean source,
    int partition,
    State state,
    @Nullable String version,
    @Nullable String checksum,
    int recordBytes,
    @Nullable Instant expiresAt,
    String completePosition,
    boolean serving) {
  /** A deleted key becomes absent when its tombstone is purged. */
  public enum State {
    PRESENT,
    DELETED,
    ABSENT
  }

  /** Describes {@code key} as reads see it. Call it on the partition's scheduler. */
  static KeyVersion describeKey(LeaderContext context, Key key) {
    ReplicaView replica = context.getReplica();
    PartitionState applied = context.getAppliedState();
    KeyMetadata metadata = PublishedView.createView(context.getStore(), applied).getMetadata(key);
    KeyMetadata live = metadata == null || metadata.isTombstone() ? null : metadata;
    return new KeyVersion(
        context.getConfig().siteName(),
        applied.role() == PartitionRole.SOURCE,
        replica.getPartition(),
        metadata == null ? State.ABSENT : live == null ? State.DELETED : State.PRESENT,
        metadata == null ? null : metadata.version().toString(),
        live == null ? null : "%08x".formatted(live.hash().getChecksum()),
        live == null ? 0 : live.recordBytes(),
        live == null || live.expiryMillis() == Records.NO_EXPIRY
            ? null
            : Instant.ofEpochMilli(live.expiryMillis()),
        ReplicationStateReader.decodeState(replica.getAppliedReplicationState())
            .coverage
            .getCompletePosition(key.getLeaf(), applied.position())
            .toString(),
        replica.isServing() && !Quarantine.containsKey(context.getStore(), applied, key));
  }
}
