package io.headwater.hashtree;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An invertible Bloom lookup table of 64-bit hashes. Its size depends on the number of differences
 * that it can reveal, about two cells each, and not on the size of the set.
 *
 * <p>The encoding of a cell is the XOR of its elements (8 bytes) and the XOR of their checksums (4
 * bytes).
 */
public final class SetSketch {
  private static final int CELLS_PER_ELEMENT = 4;
  private static final int CELL_BYTES = Long.BYTES + Integer.BYTES;

  private final long[] elementSums;
  private final int[] checksumSums;

  private SetSketch(int cellCount) {
    elementSums = new long[cellCount];
    checksumSums = new int[cellCount];
  }

  /** Returns a sketch of {@code elements} with at least {@code minimumCellCount} cells. */
  public static byte[] encodeSketch(long[] elements, int minimumCellCount) {
    int cellCount =
        Math.ceilDiv(Math.max(1, minimumCellCount), CELLS_PER_ELEMENT) * CELLS_PER_ELEMENT;
    SetSketch sketch = new SetSketch(cellCount);
    Arrays.stream(elements).forEach(sketch::toggleElement);
    ByteWriter writer = new ByteWriter(cellCount * CELL_BYTES);
    for (int cell = 0; cell < cellCount; cell++) {
      writer.writeLong(sketch.elementSums[cell]).writeInt(sketch.checksumSums[cell]);
    }
    return writer.getBuffer();
  }

  /**
   * Returns the elements that are in exactly one of the two sets, or null if the sketch is too
   * small for them.
   */
  public static long @Nullable [] decodeDifference(byte[] remoteSketch, long[] localElements) {
    int cellCount = remoteSketch.length / CELL_BYTES;
    if (cellCount == 0 || remoteSketch.length % (CELLS_PER_ELEMENT * CELL_BYTES) != 0) {
      return null;
    }
    SetSketch sketch = new SetSketch(cellCount);
    ByteReader reader = new ByteReader(remoteSketch);
    for (int cell = 0; cell < cellCount; cell++) {
      sketch.elementSums[cell] = reader.readLong();
      sketch.checksumSums[cell] = reader.readInt();
    }
    Arrays.stream(localElements).forEach(sketch::toggleElement);
    return sketch.peelElements();
  }

  private long @Nullable [] peelElements() {
    LongArrayList difference = new LongArrayList();
    int previousSize;
    do {
      previousSize = difference.size();
      for (int cell = 0; cell < elementSums.length; cell++) {
        long element = elementSums[cell];
        if (!isEmpty(cell) && checksumSums[cell] == (int) mixBits(element, CELLS_PER_ELEMENT)) {
          difference.add(element);
          toggleElement(element);
        }
      }
    } while (difference.size() > previousSize && difference.size() <= elementSums.length);
    for (int cell = 0; cell < elementSums.length; cell++) {
      if (!isEmpty(cell)) {
        return null;
      }
    }
    return difference.toLongArray();
  }

  private boolean isEmpty(int cell) {
    return elementSums[cell] == 0 && checksumSums[cell] == 0;
  }

  /** Each element has one cell in each quarter of the table, so its cells are distinct. */
  private void toggleElement(long element) {
    int sectionSize = elementSums.length / CELLS_PER_ELEMENT;
    int checksum = (int) mixBits(element, CELLS_PER_ELEMENT);
    for (int section = 0; section < CELLS_PER_ELEMENT; section++) {
      int cell = section * sectionSize + Math.floorMod(mixBits(element, section), sectionSize);
      elementSums[cell] ^= element;
      checksumSums[cell] ^= checksum;
    }
  }

  private static long mixBits(long element, int salt) {
    return Hashing.xxh3_64().hashLongLongToLong(element, salt);
  }
}
