package io.headwater.replication;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/** At a former source, saves each unreplicated write in the entry that overwrites it. */
final class LostWriteExporter {
  private LostWriteExporter() {}

  /**
   * Call this before {@code replacement} becomes the evaluated state of {@code key}.
   *
   * @param streamedBaseVersion for a streamed change, the version that it replaced at the source
   */
  static void exportIfLost(
      LeaderContext context, Key key, KeyState replacement, @Nullable Version streamedBaseVersion) {
    KeyState held = context.leader().getKeyState(key);
    if (held == null) {
      return;
    }
    ReplicationState state = context.state();
    Version origin = replacement.metadata().origin();
    if (state.isLostWrite(held.metadata(), state.history)) {
      boolean replicated =
          held.metadata().origin().equals(origin)
              || held.metadata().version().equals(streamedBaseVersion);
      if (!replicated) {
        LostWriteTable.exportWrite(
            context.leader(), key, held, replacement, origin.epoch() > state.ownEpochs.getLast());
      }
    } else if (state.seeded && isRevival(held, replacement)) {
      // The source had no record to delete when this site rejoined, and has adopted one since.
      LostWriteTable.exportWrite(context.leader(), key, held, replacement, false);
    }
  }

  /**
   * Returns whether an older record replaces a delete, which only an unreplicated delete permits.
   */
  private static boolean isRevival(KeyState held, KeyState replacement) {
    Version origin = held.metadata().origin();
    return held.record() == null
        && replacement.record() != null
        && origin.equals(held.metadata().version())
        && origin.isAfter(replacement.metadata().origin());
  }
}
