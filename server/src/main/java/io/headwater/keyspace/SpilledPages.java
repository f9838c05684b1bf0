package io.headwater.keyspace;

import io.headwater.record.Key;
import org.jspecify.annotations.Nullable;

/**
 * New pages of one collection in a {@link SpillFile}. They count toward no limit of their write,
 * because they are logged before it, in entries of their own. Until then no stored header refers to
 * them, and their <i>guard</i>, a garbage row, has them deleted if the write never follows. The
 * write itself deletes or replaces the guard.
 */
public interface SpilledPages {
  Key getGuardKey();

  /** Returns the guard, which reaches every prefix of the pages. */
  byte[] getGuardRecord();

  int getPageCount();

  long getByteCount();

  /** Returns the key of the page at {@code index}, in the order in which they must be stored. */
  Key getPageKey(int index);

  /** Returns the record of {@code key}, or null if that is none of these pages. */
  byte @Nullable [] findPage(Key key);
}
