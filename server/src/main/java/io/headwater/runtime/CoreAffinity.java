package io.headwater.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Confines a thread to some of the cores of this process. Linux only. */
public final class CoreAffinity {

  /** The thread id that means the calling thread. */
  public static final int CURRENT_THREAD = 0;

  public static final int MAX_CPU_COUNT = 8192;

  private static final int MASK_WORD_COUNT = MAX_CPU_COUNT / Long.SIZE;

  private static final FunctionDescriptor AFFINITY_SIGNATURE =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final LibcFunction GET_AFFINITY =
      new LibcFunction("sched_getaffinity", AFFINITY_SIGNATURE);
  private static final LibcFunction SET_AFFINITY =
      new LibcFunction("sched_setaffinity", AFFINITY_SIGNATURE);

  private CoreAffinity() {}

  /** Returns the CPUs of the main thread, or none if the system does not report them. */
  public static List<Integer> listProcessCpus() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return List.of();
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      int processId = (int) ProcessHandle.current().pid();
      // A failed call leaves the mask empty.
      var _ = GET_AFFINITY.callFunction(processId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList();
    }
  }

  /**
   * Sets the CPUs of all threads, which later ones inherit. Returns whether the system allows all
   * of {@code cpus}.
   */
  public static boolean confineProcess(List<Integer> cpus) {
    if (listProcessCpus().isEmpty()) {
      return false;
    }
    for (String threadId : Objects.requireNonNull(new File("/proc/self/task").list())) {
      confineThread(Integer.parseInt(threadId), cpus);
    }
    return listProcessCpus().containsAll(cpus);
  }

  /** Lets a thread run only on {@code cpus}. Does nothing if that is empty. */
  public static void confineThread(int threadId, List<Integer> cpus) {
    if (cpus.isEmpty()) {
      return;
    }
    var bits = new BitSet();
    cpus.forEach(bits::set);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(bits.toLongArray(), MASK_WORD_COUNT));
      // This fails only if the thread has ended or a sandbox forbids the call.
      var _ = SET_AFFINITY.callFunction(threadId, mask.byteSize(), mask);
    }
  }
}
