package io.headwater.binary;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A mutation fuzzer. A parser must return or throw {@link MalformedDataException}, and allocate
 * little. An input with a new outcome joins the corpus, so the search reaches every message type
 * without a sample of each. {@code -Dfuzz.seed} and {@code -Dfuzz.iterations} change the search.
 */
public final class ParserFuzzer {
  public static final long SEED = Long.getLong("fuzz.seed", 1);
  public static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 50_000);

  private static final int MAX_INPUT_BYTES = 512;

  /** Includes class loading; a trusted length field asks for far more. */
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+");
  private static final long[] BOUNDARY_VALUES = {
    127,
    128,
    4095,
    4096,
    4097,
    1 << 28,
    Integer.MAX_VALUE,
    1L << 31,
    Long.MAX_VALUE,
    Long.MIN_VALUE,
    -1
  };
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private ParserFuzzer() {}

  /**
   * Returns the results of {@code parser} for the inputs that it accepted.
   *
   * @param parser returns the kind of what it parsed, such as a message's class
   * @param samples the initial corpus; at least one input
   */
  public static <T> Set<T> fuzzParser(Function<byte[], T> parser, byte[]... samples) {
    var random = new Random(SEED);
    List<byte[]> corpus = new ArrayList<>(List.of(samples));
    Set<Object> outcomes = new HashSet<>();
    Set<T> results = new HashSet<>();
    int rejectedCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] input = mutateBytes(random, corpus.get(random.nextInt(corpus.size())));
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      Object outcome;
      try {
        T result = parser.apply(input);
        results.add(result);
        outcome = List.of(result, input.length / 16);
      } catch (MalformedDataException e) {
        rejectedCount++;
        outcome =
            NUMBER
                .matcher(e.getMessage().substring(0, Math.min(24, e.getMessage().length())))
                .replaceAll("");
      } catch (RuntimeException e) {
        throw new AssertionError("unexpected exception for " + describeInput(input), e);
      }
      if (THREADS.getCurrentThreadAllocatedBytes() - startBytes > MAX_ALLOCATED_BYTES) {
        throw new AssertionError("excessive allocation for " + describeInput(input));
      }
      if (input.length <= MAX_INPUT_BYTES && outcomes.add(outcome)) {
        corpus.add(input);
      }
    }
    assertThat(rejectedCount).as("rejected inputs").isBetween(1, ITERATION_COUNT - 1);
    return results;
  }

  /**
   * Returns {@code source} after one to three replacements, insertions, deletions or truncations.
   */
  public static byte[] mutateBytes(Random random, byte[] source) {
    byte[] bytes = source;
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      int start =
          random.nextInt(1 + (random.nextBoolean() ? bytes.length : Math.min(4, bytes.length)));
      var writer = new ByteWriter().writeBytes(bytes, 0, start);
      int skippedCount = random.nextInt(2);
      switch (random.nextInt(8)) {
        case 0 -> writer.writeByte(random.nextInt(256));
        case 1, 2 -> writer.writeByte(random.nextInt(32));
        case 3 -> writer.writeByte(random.nextInt(3));
        case 4 -> writer.writeVarint(BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
        case 5 -> random.ints(random.nextInt(48), 0, 3).forEach(writer::writeByte);
        case 6 -> skippedCount = random.nextInt(8);
        default -> skippedCount = random.nextInt(1 + bytes.length);
      }
      int end = Math.min(bytes.length, start + skippedCount);
      bytes = writer.writeBytes(bytes, end, bytes.length - end).toByteArray();
    }
    return bytes;
  }

  private static String describeInput(byte[] input) {
    return "fuzz.seed=%d input=%s".formatted(SEED, HexFormat.of().formatHex(input));
  }
}
