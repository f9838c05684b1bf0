package io.headwater.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.headwater.runtime.CoreAffinity;
import io.headwater.runtime.LibcFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts this process under the same process id, with execv(3). All threads end at once and all
 * descriptors close, so the node and its peers see a crash and a start. Needs Linux 5.11 and glibc
 * 2.34.
 */
final class ProcessRestart {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessRestart.class);
  private static final int FIRST_CLOSED_DESCRIPTOR = 3;
  private static final int CLOSE_RANGE_CLOEXEC = 4;
  private static final LibcFunction CLOSE_RANGE =
      new LibcFunction(
          "close_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private static final LibcFunction EXECV =
      new LibcFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

  private final ThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("restart").daemon().factory());

  /** Call this on a thread of normal priority, which the new process then has too. */
  ProcessRestart() {
    executor.prestartCoreThread();
  }

  /**
   * Runs this process's command line again. Returns only if that is impossible, or if {@code
   * stopping} has become true, because the new process would not know of that stop.
   */
  void restartProcess(BooleanSupplier stopping) {
    CompletableFuture.runAsync(() -> replaceProcess(stopping), executor).join();
  }

  private static void replaceProcess(BooleanSupplier stopping) {
    try (Arena arena = Arena.ofConfined()) {
      // The new process inherits the cores of this thread.
      CoreAffinity.confineThread(CoreAffinity.CURRENT_THREAD, CoreAffinity.listProcessCpus());
      MemorySegment executable =
          arena.allocateFrom(Path.of("/proc/self/exe").toRealPath().toString());
      MemorySegment arguments =
          createArgumentVector(arena, Files.readAllBytes(Path.of("/proc/self/cmdline")));
      // An empty path fails. This links the function, which would delay the call after the check.
      var _ = EXECV.callFunction(arena.allocateFrom(""), arguments);
      // The JVM opens files and sockets without O_CLOEXEC; they would keep the ports and locks.
      int result = (int) CLOSE_RANGE.callFunction(FIRST_CLOSED_DESCRIPTOR, -1, CLOSE_RANGE_CLOEXEC);
      if (stopping.getAsBoolean()) {
        return;
      }
      if (result == 0) {
        result = (int) EXECV.callFunction(executable, arguments);
      }
      LOGGER.warn("cannot restart this process: close_range or execv returned {}", result);
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("cannot restart this process: {}", failure.toString());
    }
  }

  /** {@code commandLine} holds the arguments, each followed by a zero byte. */
  private static MemorySegment createArgumentVector(Arena arena, byte[] commandLine) {
    MemorySegment strings = arena.allocateFrom(JAVA_BYTE, commandLine);
    // The arena fills it with zeros, which supplies the terminating null pointer.
    MemorySegment vector = arena.allocate(ADDRESS, commandLine.length + 1L);
    int argumentCount = 0;
    for (int offset = 0; offset < commandLine.length; offset++) {
      if (offset == 0 || commandLine[offset - 1] == 0) {
        vector.setAtIndex(ADDRESS, argumentCount++, strings.asSlice(offset));
      }
    }
    return vector;
  }
}
