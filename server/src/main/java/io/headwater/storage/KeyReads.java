package io.headwater.storage;

import io.headwater.record.Key;
import java.util.ArrayList;
import java.util.List;

/** The keys whose records some work will read, and those of which it needs only the metadata. */
public record KeyReads(List<Key> recordKeys, List<Key> metadataKeys) {
  public KeyReads() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  public void addKey(Key key, boolean recordRead) {
    (recordRead ? recordKeys : metadataKeys).add(key);
  }
}
