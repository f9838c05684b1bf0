package io.headwater.script;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Loads the native Lua library from its jar. Thread-safe. */
public final class LuaLibrary {
  private static boolean loaded;

  private LuaLibrary() {}

  /** Loads the library through a temporary file in {@code directory}, unless it is loaded. */
  @SuppressWarnings("restricted")
  public static synchronized void loadLibrary(Path directory) {
    if (loaded) {
      return;
    }
    String name =
        "liblua51"
            + (System.getProperty("os.arch").equals("aarch64") ? "arm64" : "64")
            + (System.getProperty("os.name").startsWith("Mac") ? ".dylib" : ".so");
    try (InputStream input = LuaLibrary.class.getResourceAsStream("/" + name)) {
      byte[] contents = Objects.requireNonNull(input, name).readAllBytes();
      StringHashPatch.applyPatch(name, contents);
      Path file = Files.createTempFile(directory, null, name);
      try {
        Files.write(file, contents);
        System.load(file.toAbsolutePath().toString());
      } finally {
        Files.delete(file);
      }
    } catch (IOException exception) {
      throw new LinkageError("cannot extract " + name + ": " + exception, exception);
    }
    loaded = true;
  }
}
