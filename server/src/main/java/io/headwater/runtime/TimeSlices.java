package io.headwater.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/**
 * Tells Linux that a thread runs briefly and is urgent. From 6.12 on, its wakeup then preempts a
 * compaction, the compiler or the collector, and its share of the CPU time stays the same. Earlier
 * kernels ignore the request (journal/decisions/batching-by-load.md).
 */
public final class TimeSlices {
  private static final long SHORT_SLICE_NANOS = 100_000;

  /** The numbers of {@code sched_setattr}; that of {@code sched_getattr} is the next one. */
  private static final Map<String, Long> SYSTEM_CALLS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  // The layout of struct sched_attr, and its values.
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;

  private static final LibcFunction SYSCALL =
      new LibcFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private TimeSlices() {}

  /** Keeps the calling thread's nice value, and any other policy that the operator has set. */
  public static void requestShortSlice() {
    Long setCall =
        SYSTEM_CALLS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (setCall == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if (SYSCALL.callFunction(setCall + 1, 0L, attributes, ATTRIBUTE_BYTES, 0L).equals(0L)
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
        // This fails only if a sandbox forbids the call.
        var _ = SYSCALL.callFunction(setCall, 0L, attributes, 0L, 0L);
      }
    }
  }
}
