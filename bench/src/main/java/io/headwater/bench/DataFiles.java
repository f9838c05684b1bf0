package io.headwater.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.headwater.runtime.LibcFunction;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of a running node, on disk and in Linux's page cache. Evicting their pages needs no
 * privilege, unlike a cgroup (journal/decisions/benchmark-slice.md). Thread-safe.
 */
final class DataFiles {
  /** The number of {@code cachestat} on all architectures, since Linux 6.5. */
  private static final long CACHESTAT = 451;

  /** The size of {@code struct cachestat}, whose first field counts the cached pages. */
  private static final int CACHESTAT_FIELD_COUNT = 5;

  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final LibcFunction OPEN =
      new LibcFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final LibcFunction CLOSE =
      new LibcFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final LibcFunction GET_PAGE_SIZE =
      new LibcFunction("getpagesize", FunctionDescriptor.of(JAVA_INT));
  private static final LibcFunction ADVISE =
      new LibcFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final LibcFunction SYSCALL =
      new LibcFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(1));

  private final Path directory;

  DataFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns whether this system reports the cached pages of {@code file}, which must exist. */
  static boolean isEvictionSupported(Path file) {
    return System.getProperty("os.name").equals("Linux")
        && applyToFile(file.toFile(), DataFiles::countCachedBytes) >= 0;
  }

  long countDiskBytes() {
    return listFiles(directory.toFile()).mapToLong(File::length).sum();
  }

  /**
   * Evicts files in random order until at most {@code maxBytes} are cached, and returns the bytes
   * that were cached before. Pages that are not yet written to disk stay.
   */
  long evictPages(long maxBytes) {
    List<File> files =
        listFiles(directory.toFile()).collect(Collectors.toCollection(ArrayList::new));
    long cachedBytes =
        files.stream().mapToLong(file -> applyToFile(file, DataFiles::countCachedBytes)).sum();
    Collections.shuffle(files);
    long remainingBytes = cachedBytes;
    for (int index = 0; index < files.size() && remainingBytes > maxBytes; index++) {
      remainingBytes -= applyToFile(files.get(index), DataFiles::evictFile);
    }
    return cachedBytes;
  }

  /** Returns the bytes that left the cache. */
  private static long evictFile(int descriptor) {
    long cachedBytes = countCachedBytes(descriptor);
    if (cachedBytes > 0) {
      var _ = ADVISE.callFunction(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
    }
    return cachedBytes - countCachedBytes(descriptor);
  }

  /** Returns -1 if the system call fails. */
  private static long countCachedBytes(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment wholeFile = arena.allocate(JAVA_LONG, 2);
      MemorySegment counts = arena.allocate(JAVA_LONG, CACHESTAT_FIELD_COUNT);
      return (long) SYSCALL.callFunction(CACHESTAT, descriptor, wholeFile, counts, 0) == 0
          ? counts.get(JAVA_LONG, 0) * (int) GET_PAGE_SIZE.callFunction()
          : -1;
    }
  }

  /** Applies {@code action} to a descriptor of {@code file}; returns 0 if the file is deleted. */
  private static long applyToFile(File file, IntToLongFunction action) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.callFunction(arena.allocateFrom(file.getPath()), O_RDONLY);
      if (descriptor < 0) {
        return 0;
      }
      try {
        return action.applyAsLong(descriptor);
      } finally {
        var _ = CLOSE.callFunction(descriptor);
      }
    }
  }

  /** Unlike {@code Files.walk}, this tolerates files that are deleted meanwhile. */
  private static Stream<File> listFiles(File file) {
    File[] children = file.listFiles();
    return children == null
        ? Stream.of(file)
        : Arrays.stream(children).flatMap(DataFiles::listFiles);
  }
}
