package io.headwater.storage.migration;

import io.headwater.storage.EngineView;
import org.jspecify.annotations.Nullable;

/** Read access to a database of store format 1 or 2, with the contract of {@link EngineView}. */
public interface LegacyView {
  /** The column families. {@code STATE} is RocksDB's default one. */
  enum LegacyFamily {
    STATE,
    METADATA,
    RECORDS,
    INDEXES,
    QUEUE
  }

  byte @Nullable [] getValue(LegacyFamily family, byte[] key);

  EngineView.Cursor openCursor(LegacyFamily family, byte[] startKey, byte[] endKey);
}
