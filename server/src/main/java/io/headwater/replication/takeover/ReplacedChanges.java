package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import org.jspecify.annotations.Nullable;

/**
 * At a promoted site, the changes of other sites that its writes have replaced before every sink
 * had them. If such a write is lost, the next source must adopt it, or this site would go back
 * beyond what it has shown as a sink.
 *
 * <p>A row of {@link Table#REPLACED_CHANGES} has the key of an {@link AdoptionEvidence} row, and
 * ends with those rows. Its value is the origin of a record, or the version of a tombstone. Sinks
 * need no copy, because they offer a replicated write in any case.
 */
public final class ReplacedChanges {
  private ReplacedChanges() {}

  /** Call this before a client's write gives {@code key} a new version. */
  public static void recordReplacement(LeaderContext context, Key key) {
    ReplicationState state = context.state();
    KeyMetadata replaced =
        state.evidence.bounds.isRecording() ? context.leader().getKeyMetadata(key) : null;
    if (replaced == null) {
      return;
    }
    Version version = replaced.version();
    boolean ownWrite =
        version.equals(replaced.origin()) && state.takeover.isOwnEpoch(version.epoch());
    if (!ownWrite
        && (!state.history.containsVersion(version)
            || state.source.getConfirmedSequence(version.sequence()) < version.sequence())) {
      putRow(context, key, replaced.isTombstone() ? version : replaced.origin());
    }
  }

  static void putRow(LeaderContext context, Key key, Version origin) {
    var value = new ByteWriter();
    origin.writeTo(value);
    context
        .leader()
        .changeRow(
            Table.REPLACED_CHANGES,
            AdoptionEvidence.encodeRowKey(key.getBytes()),
            value.toByteArray());
  }

  static @Nullable Version findOrigin(PartitionView view, Key key) {
    byte[] value =
        view.findRow(Table.REPLACED_CHANGES, AdoptionEvidence.encodeRowKey(key.getBytes()));
    return value == null ? null : Version.readFrom(new ByteReader(value));
  }

  /** Returns whether this source lacks the change of {@code key} from {@code origin}. */
  static boolean isMissing(LeaderContext context, Key key, Version origin) {
    KeyMetadata current = context.leader().getKeyMetadata(key);
    ReplayableRow row = ReplayableWrites.findCurrentRow(context, key, current);
    KeyMetadata base = row == null ? current : row.findBase(current);
    return base == null || origin.isAfter(base.origin());
  }
}
