package io.headwater.script;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The scripts of a node by digest. It evicts the least recently used ones. Thread-safe. */
public final class ScriptCache {
  private static final long CAPACITY_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private final SequencedMap<String, Script> scriptsByDigest =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long usedBytes;

  /** Returns the cached script with the digest of {@code script}, after adding it if necessary. */
  public synchronized Script addScript(Script script) {
    Script cached = scriptsByDigest.putIfAbsent(script.getDigest(), script);
    if (cached != null) {
      return cached;
    }
    usedBytes += countBytes(script);
    while (usedBytes > CAPACITY_BYTES) {
      usedBytes -= countBytes(scriptsByDigest.pollFirstEntry().getValue());
    }
    return script;
  }

  /** Returns the script with the lower-case {@code digest}, or null. */
  public synchronized @Nullable Script findScript(String digest) {
    Script script = scriptsByDigest.get(digest);
    return script == null || script.isInvalid() ? null : script;
  }

  public synchronized void removeAllScripts() {
    scriptsByDigest.clear();
    usedBytes = 0;
  }

  private static int countBytes(Script script) {
    return script.getSource().length + ENTRY_OVERHEAD_BYTES;
  }
}
