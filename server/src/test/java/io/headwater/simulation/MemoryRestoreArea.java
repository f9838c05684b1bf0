package io.headwater.simulation;

import io.headwater.storage.EngineView;
import io.headwater.storage.Importer;
import io.headwater.storage.RestoreArea;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The {@link RestoreArea} of a {@link MemoryEngine}. A restart loses its copy. */
final class MemoryRestoreArea implements RestoreArea {
  private final Map<Long, MemoryEngine> copies = new ConcurrentHashMap<>();

  @Override
  public Importer openImporter(long copyId, Consumer<EngineView> verifier) {
    deleteCopies();
    var copy = new MemoryEngine(MemoryEngine.Image.EMPTY, 0, Runnable::run);
    return new Importer() {
      @Override
      public byte[] createResumeToken() {
        return new byte[0];
      }

      @Override
      public void writeChunk(byte[] chunk) {
        copy.writeBatch(MemoryExporter.decodeChunk(chunk));
      }

      @Override
      public void finishImport() {
        verifier.accept(copy);
        copies.put(copyId, copy);
      }
    };
  }

  @Override
  public boolean containsCopy(long copyId) {
    return copies.containsKey(copyId);
  }

  @Override
  public void deleteCopies() {
    copies.clear();
  }

  MemoryEngine getCopy(long copyId) {
    return copies.get(copyId);
  }
}
