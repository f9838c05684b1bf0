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
  /** The constant {@code fieldName} of {@code className} in {@code io.headwater.replication}. */
  private record Limit(String className, String fieldName, int minValue) {}

  /** No other constant in the class of a limit may have its type and value. */
  private static final List<Limit> LIMITS =
      List.of(
          new Limit("InboundSession", "MAX_ENTRY_BYTES", 64),
          new Limit("LostWriteRequests", "MAX_PAGE_BYTES", 256),
          new Limit("fullsync.ChangedKeyListing", "RANGE_KEYS", 1),
          new Limit("fullsync.ChangedKeyListing", "MAX_PAGE_KEYS", 1),
          new Limit("fullsync.RepairReader", "MAX_REPAIR_BYTES", 64),
          new Limit("fullsync.RepairSender", "MAX_CHUNK_KEYS", 1),
          new Limit("fullsync.SketchExchange", "MAX_REPLY_BYTES", 64),
          new Limit("fullsync.SketchReader", "MAX_SINK_INDEX_BYTES", 256),
          new Limit("lostwrites.LostTransactions", "PAGE_BYTES", 64),
          new Limit("lostwrites.RestorePage", "MAX_ROW_COUNT", 1),
          new Limit("stream.DivergentTombstones", "MAX_PAGE_HEAP_BYTES", 128),
          new Limit("stream.StreamSender", "MAX_PACKET_RECORD_BYTES", 64),
          new Limit("takeover.Adoption", "MAX_UNLISTED_BYTES", 64),
          new Limit("takeover.Adoption", "MAX_ENTRY_BYTES", 64),
          new Limit("takeover.OfferPublisher", "MAX_BYTES_PER_TASK", 256),
          new Limit("takeover.OfferReader", "MAX_OFFER_BYTES", 64),
          new Limit("takeover.OfferReader", "MAX_SCANNED_KEYS", 1),
          new Limit("takeover.OfferTable", "MAX_PAGE_BYTES", 1024));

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
      String className = "io.headwater.replication." + limit.className;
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
