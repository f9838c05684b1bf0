package io.headwater.node;

import com.github.luben.zstd.Zstd;
import io.headwater.config.ConfigException;
import io.headwater.script.LuaLibrary;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Loads the libraries of zstd, Lua and Netty from their jars, through temporary files. */
final class NativeLibraries {
  private NativeLibraries() {}

  /**
   * Uses the temporary directory or, if that cannot hold an executable file, {@code dataDirectory}.
   * Call it before any use of Netty, which loads its TLS library from the same directory.
   */
  static void loadLibraries(Path dataDirectory) {
    Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    boolean executable = allowsExecution(temporaryDirectory);
    if (!executable) {
      System.getProperties().putIfAbsent("ZstdTempFolder", dataDirectory.toString());
      System.getProperties().putIfAbsent("io.netty.native.workdir", dataDirectory.toString());
    }
    try {
      // This call binds all of zstd's functions. Later they could resolve to the older copy that
      // RocksDB exports.
      var _ = Zstd.compressBound(0);
      LuaLibrary.loadLibrary(executable ? temporaryDirectory : dataDirectory);
    } catch (LinkageError e) {
      throw new ConfigException(
          "cannot load zstd or Lua; java.io.tmpdir = %s or node.data_directory = %s must be writable and mounted without noexec: %s"
              .formatted(temporaryDirectory, dataDirectory, e.toString().replace('\n', ' ')));
    }
    var _ = Epoll.isAvailable();
  }

  /** On a noexec mount, access(2) denies execution whatever the file's mode is. */
  private static boolean allowsExecution(Path directory) {
    try {
      Path probe =
          Files.createTempFile(
              directory,
              "headwater-",
              ".probe",
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      boolean executable = Files.isExecutable(probe);
      Files.delete(probe);
      return executable;
    } catch (IOException _) {
      return false;
    }
  }
}
