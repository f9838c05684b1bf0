package io.headwater.simulation.sites;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Runs seeds on a copy of the project's classes in which each seed reduces some page, sketch and
 * packet limits. A few small keys then need as many steps as a large partition.
 */
public final class ReducedLimits extends TransformingLoader {
  /** The constant {@code fieldName} of {@code className} in {@code io.headwater}. */
  private record Limit(String className, String fieldName, int minValue) {}

  /** No other constant in the class of a limit may have its type and value. */
  private static final List<Limit> LIMITS =
      List.of(
          new Limit("partition.repair.PublishedView", "PAGE_SIZE", 1),
          new Limit("partition.repair.RepairFinisher", "MAX_ENTRY_KEYS", 1),
          new Limit("replication.lostwrites.LostWriteDiscard", "MAX_PAGE_ROW_COUNT", 1),
          new Limit("replication.stream.StatementApplier", "PAGE_SIZE", 1),
          new Limit("replication.InboundPipeline", "MAX_ENTRY_BYTES", 64),
          new Limit("replication.lostwrites.ListingPage", "MAX_PAGE_BYTES", 256),
          new Limit("replication.lostwrites.LostCollections", "PART_BYTES", 8 << 10),
          new Limit("partition.write.PageReclaimer", "MAX_BATCH_PAGES", 3),
          new Limit("replication.fullsync.ChangedKeyListing", "RANGE_KEYS", 1),
          new Limit("replication.fullsync.ChangedKeyListing", "MAX_PAGE_KEYS", 1),
          new Limit("replication.fullsync.DivergedKeyReader", "MAX_PAGE_KEYS", 1),
          new Limit("replication.fullsync.RepairReader", "MAX_REPAIR_BYTES", 64),
          new Limit("replication.fullsync.RepairSender", "MAX_CHUNK_KEYS", 1),
          new Limit("replication.fullsync.SketchExchange", "MAX_REPLY_BYTES", 64),
          new Limit("replication.fullsync.SketchReader", "MAX_SINK_INDEX_BYTES", 256),
          new Limit("replication.lostwrites.LostTransactions", "PAGE_BYTES", 64),
          new Limit("replication.lostwrites.RestorePage", "MAX_ROW_COUNT", 1),
          new Limit("replication.stream.DeferredDeletes", "MAX_KEY_COUNT", 2),
          new Limit("replication.stream.DivergentTombstones", "MAX_PAGE_HEAP_BYTES", 128),
          new Limit("replication.stream.StreamSender", "MAX_PACKET_RECORD_BYTES", 64),
          new Limit("storage.recent.RecentChanges", "MAX_CHUNK_BYTES", 16),
          new Limit("storage.recent.Retention", "BYTES_PER_STORED_KEY", 1),
          new Limit("storage.recent.Retention", "MIN_BOUND_BYTES", 64),
          new Limit("storage.recent.Retention", "SEGMENT_MILLIS", 500),
          new Limit("storage.recent.Retention", "RETAINED_MILLIS", 500));

  private static final ReducedLimits LOADER = new ReducedLimits();

  /** By index in {@link #LIMITS}, for the seed that runs on this thread. */
  private static final ThreadLocal<int[]> MAX_VALUES = new ThreadLocal<>();

  private ReducedLimits() {}

  /** The transformed classes pass the original {@code value} of each limit through this method. */
  public static long reduceLimit(long value, int limitIndex) {
    return Math.min(value, MAX_VALUES.get()[limitIndex]);
  }

  /** Like {@link SimulationRun#runSeed}. */
  static void runSeed(long seed, boolean traced, Map<String, Long> counts) {
    try {
      Method method =
          LOADER
              .loadClass(ReducedLimits.class.getName())
              .getDeclaredMethod("runWithDrawnLimits", long.class, boolean.class, Map.class);
      method.setAccessible(true);
      method.invoke(null, seed, traced, counts);
    } catch (InvocationTargetException failure) {
      throw failure.getCause() instanceof AssertionError violation
          ? violation
          : new AssertionError(failure.getCause());
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(failure.getMessage(), failure);
    }
  }

  static void runWithDrawnLimits(long seed, boolean traced, Map<String, Long> counts) {
    var random = new SplittableRandom(-seed);
    MAX_VALUES.set(
        LIMITS.stream()
            .mapToInt(
                limit ->
                    random.nextBoolean() ? limit.minValue << random.nextInt(3) : Integer.MAX_VALUE)
            .toArray());
    var run = new SimulationRun(seed, traced);
    run.deployment.log.traceEvent(() -> "limits " + Arrays.toString(MAX_VALUES.get()));
    run.runAndCountEvents(counts);
  }

  @Override
  byte[] transformClass(String name, byte[] bytes) {
    Map<Object, Integer> limitIndexes = new HashMap<>();
    for (Limit limit : LIMITS) {
      String className = "io.headwater." + limit.className;
      if (name.equals(className) || name.startsWith(className + "$")) {
        limitIndexes.put(readConstant(className, limit.fieldName), LIMITS.indexOf(limit));
      }
    }
    if (limitIndexes.isEmpty()) {
      return bytes;
    }
    ClassFile classFile = ClassFile.of();
    // The compiler inlines constants, so their uses are found by value.
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethodBodies(
            (code, element) -> {
              code.with(element);
              if (element instanceof ConstantInstruction constant
                  && limitIndexes.containsKey(constant.constantValue())) {
                boolean narrow = constant.typeKind() == TypeKind.INT;
                if (narrow) {
                  code.i2l();
                }
                code.loadConstant(limitIndexes.get(constant.constantValue()))
                    .invokestatic(
                        ClassDesc.of(ReducedLimits.class.getName()),
                        "reduceLimit",
                        MethodTypeDesc.ofDescriptor("(JI)J"));
                if (narrow) {
                  code.l2i();
                }
              }
            }));
  }

  private static Object readConstant(String className, String fieldName) {
    try {
      Field field = Class.forName(className).getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(className + " has no constant " + fieldName, failure);
    }
  }
}
