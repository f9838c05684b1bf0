package io.headwater.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/** Confines a thread to some of the cores of this process. Linux only. */
public final class CoreAffinity {
  /** The thread id that means the calling thread. */
  public static final int CURRENT_THREAD = 0;

  /** With fewer cores, reserving one would take too much from the other threads. */
  private static final int MIN_CORE_COUNT = 4;

  private static final int MASK_WORD_COUNT = 128;

  private static final FunctionDescriptor AFFINITY_SIGNATURE =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final LibcFunction GET_AFFINITY =
      new LibcFunction("sched_getaffinity", AFFINITY_SIGNATURE);
  private static final LibcFunction SET_AFFINITY =
      new LibcFunction("sched_setaffinity", AFFINITY_SIGNATURE);

  private CoreAffinity() {}

  /** Lets a thread run on the main thread's cores, except the first {@code excludedFraction}. */
  public static void excludeCores(int threadId, double excludedFraction) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      int processId = (int) ProcessHandle.current().pid();
      if ((int) GET_AFFINITY.callFunction(processId, mask.byteSize(), mask) == 0) {
        BitSet cores = selectCores(BitSet.valueOf(mask.toArray(JAVA_LONG)), excludedFraction);
        mask.copyFrom(MemorySegment.ofArray(Arrays.copyOf(cores.toLongArray(), MASK_WORD_COUNT)));
        // This fails only if the thread has ended or a sandbox forbids the call.
        var _ = SET_AFFINITY.callFunction(threadId, mask.byteSize(), mask);
      }
    }
  }

  static BitSet selectCores(BitSet processCores, double excludedFraction) {
    int coreCount = processCores.cardinality();
    var selected = new BitSet();
    processCores.stream()
        .skip(coreCount < MIN_CORE_COUNT ? 0 : (long) (coreCount * excludedFraction))
        .forEach(selected::set);
    return selected;
  }
}
