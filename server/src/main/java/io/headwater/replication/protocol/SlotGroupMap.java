package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An immutable value for each slot group of a partition, stored as runs of equal values.
 *
 * @param runs by the first slot group of each run; neighbors differ
 */
public record SlotGroupMap<T>(NavigableMap<Integer, T> runs) {
  public static <T> SlotGroupMap<T> createUniform(T value) {
    return new SlotGroupMap<>(new TreeMap<>(Map.of(0, value)));
  }

  public static <T> SlotGroupMap<T> computeValues(IntFunction<T> function) {
    NavigableMap<Integer, T> runs = new TreeMap<>();
    listSlotGroups().forEach(slotGroup -> appendValue(runs, slotGroup, function.apply(slotGroup)));
    return new SlotGroupMap<>(runs);
  }

  public static IntStream listSlotGroups() {
    return IntStream.range(0, Key.SLOT_GROUP_COUNT);
  }

  public static <T> SlotGroupMap<T> readFrom(ByteReader reader, Function<ByteReader, T> decoder) {
    NavigableMap<Integer, T> runs = new TreeMap<>();
    int slotGroup = 0;
    while (slotGroup < Key.SLOT_GROUP_COUNT) {
      int runLength = reader.readVarintAsInt();
      if (runLength < 1 || runLength > Key.SLOT_GROUP_COUNT - slotGroup) {
        throw new MalformedDataException(
            "runLength=%d at slotGroup=%d; expected 1 to %d"
                .formatted(runLength, slotGroup, Key.SLOT_GROUP_COUNT - slotGroup));
      }
      appendValue(runs, slotGroup, decoder.apply(reader));
      slotGroup += runLength;
    }
    return new SlotGroupMap<>(runs);
  }

  /** Writes the length and the value of each run. */
  public void writeTo(ByteWriter writer, BiConsumer<T, ByteWriter> encoder) {
    runs.forEach(
        (slotGroup, value) -> {
          int end = Objects.requireNonNullElse(runs.higherKey(slotGroup), Key.SLOT_GROUP_COUNT);
          encoder.accept(value, writer.writeVarint(end - slotGroup));
        });
  }

  public T getValue(int slotGroup) {
    return Objects.requireNonNull(runs.floorEntry(slotGroup)).getValue();
  }

  /** Returns the value of each run. */
  public Stream<T> listValues() {
    return runs.values().stream();
  }

  public boolean isUniform() {
    return runs.size() == 1;
  }

  private static <T> void appendValue(NavigableMap<Integer, T> runs, int slotGroup, T value) {
    if (runs.isEmpty() || !runs.lastEntry().getValue().equals(value)) {
      runs.put(slotGroup, value);
    }
  }
}
