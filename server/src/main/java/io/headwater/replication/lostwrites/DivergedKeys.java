package io.headwater.replication.lostwrites;

import io.headwater.partition.DivergenceHook;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import org.jspecify.annotations.Nullable;

/** Decides which of the keys that a repair replaces are lost writes, and lists them. */
public record DivergedKeys(LeaderContext context) implements DivergenceHook {
  @Override
  public Verdict classifyChange(Key key, @Nullable KeyState published, KeyState next) {
    ReplicationState state = context.state();
    return published != null
            && state.incidents.export != null
            && state.isDivergent(key.getSlotGroup(), published.metadata().version())
        ? Verdict.LIST
        : Verdict.NONE;
  }

  @Override
  public void listKey(
      Key key, @Nullable KeyState replaced, @Nullable KeyState current, Verdict verdict) {
    if (replaced != null) {
      LostWriteExporter.exportWrite(
          context, key, replaced, current == null ? null : current.metadata());
    }
  }
}
