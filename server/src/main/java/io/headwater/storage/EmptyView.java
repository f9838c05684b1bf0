package io.headwater.storage;

import org.jspecify.annotations.Nullable;

/** The snapshot and the cursor of an engine without rows. */
public enum EmptyView implements Engine.Snapshot, EngineView.Cursor {
  INSTANCE;

  @Override
  public byte @Nullable [] getValue(Family family, byte[] key) {
    return null;
  }

  @Override
  public byte[] getValue() {
    throw new IllegalStateException("the cursor has no row");
  }

  @Override
  public byte[] getKey() {
    return getValue();
  }

  @Override
  public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    return this;
  }

  @Override
  public boolean advanceRow() {
    return false;
  }

  @Override
  public void close() {}
}
