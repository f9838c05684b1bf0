package io.headwater.delta;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Deltas against a record that only the receiver has, as in rsync. The receiver sends a hash of
 * each block of its record, and the sender finds those blocks at any offset of the target.
 *
 * <pre>
 * 1 byte    format version
 * varint    length of the base, which determines the block length and the hash length
 * 4+ bytes  for each block, its hash; the last block may be shorter than the others
 * </pre>
 *
 * <p>A hash collision yields a delta that produces a wrong record, so the caller must verify the
 * result with a checksum. All methods are thread-safe.
 */
public final class BlockSignatures {
  private static final int FORMAT_VERSION = 1;
  private static final int MIN_BLOCK_BYTES = 32;

  /**
   * Times the square root of the record length; journal/measurements/catch-up-bytes.md compares
   * factors.
   */
  private static final double BLOCK_FACTOR = 1.5;

  /** Even if no block is in the target, at most 1 in 2^14 deltas has a collision. */
  private static final int COLLISION_MARGIN_BITS = 14;

  private BlockSignatures() {}

  /** Returns the signatures of {@code base}. */
  public static byte[] computeSignatures(byte[] base) {
    int blockBytes = getBlockBytes(base.length);
    int hashBits = getHashBits(base.length);
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(base.length);
    for (int offset = 0; offset < base.length; offset += blockBytes) {
      int end = Math.min(base.length, offset + blockBytes);
      long hash = computeHash(base, offset, end);
      for (int shift = 0; shift < hashBits; shift += Byte.SIZE) {
        writer.writeByte((int) (hash >>> (Long.SIZE - Byte.SIZE - shift)));
      }
    }
    return writer.toByteArray();
  }

  /**
   * Returns a delta for {@link Deltas#applyDelta} from the record with {@code signatures} to {@code
   * target}, in time linear in their lengths.
   *
   * @throws MalformedDataException if {@code signatures} is invalid
   */
  public static byte[] encodeDelta(byte[] signatures, byte[] target) {
    ByteReader reader = new ByteReader(signatures);
    reader.readFormatVersion("block signatures", FORMAT_VERSION);
    int baseLength = reader.readVarintAsInt();
    int blockBytes = getBlockBytes(baseLength);
    int blockCount = Math.ceilDiv(baseLength, blockBytes);
    int hashBits = getHashBits(baseLength);
    if (baseLength > Records.MAX_RECORD_BYTES
        || reader.getRemaining() != blockCount * hashBits / Byte.SIZE) {
      throw new MalformedDataException(
          "%d bytes of block hashes do not fit baseLength=%d"
              .formatted(reader.getRemaining(), baseLength));
    }
    long[] hashes = new long[blockCount];
    for (int block = 0; block < blockCount; block++) {
      for (int shift = 0; shift < hashBits; shift += Byte.SIZE) {
        hashes[block] = hashes[block] << Byte.SIZE | reader.readByte();
      }
    }
    DeltaBuilder builder = new DeltaBuilder(baseLength, target);
    addBlockMatches(hashes, baseLength, target, builder);
    int tailBytes = baseLength % blockBytes;
    int tailOffset = target.length - tailBytes;
    if (tailBytes > 0
        && tailOffset >= builder.getTargetEnd()
        && computeHash(target, tailOffset, target.length) >>> -hashBits == hashes[blockCount - 1]) {
      builder.addMatch(baseLength - tailBytes, tailOffset, tailBytes);
    }
    return builder.finishDelta();
  }

  private static void addBlockMatches(
      long[] hashes, int baseLength, byte[] target, DeltaBuilder builder) {
    int blockBytes = getBlockBytes(baseLength);
    int blockCount = baseLength / blockBytes;
    int hashBits = getHashBits(baseLength);
    Long2IntOpenHashMap blocksByHash = new Long2IntOpenHashMap(4 * blockCount);
    blocksByHash.defaultReturnValue(-1);
    for (int block = blockCount - 1; block >= 0; block--) {
      blocksByHash.put(hashes[block], block);
    }
    long outgoingFactor = Bytes.HASH_MULTIPLIER;
    for (int index = 1; index < blockBytes; index++) {
      outgoingFactor *= Bytes.HASH_MULTIPLIER;
    }
    int offset = 0;
    int nextBlock = 0;
    long hash = 0;
    while (offset <= target.length - blockBytes) {
      hash =
          offset == builder.getTargetEnd()
              ? computeHash(target, offset, offset + blockBytes)
              : appendByte(
                  hash - target[offset - 1] * outgoingFactor, target[offset + blockBytes - 1]);
      long signature = hash >>> -hashBits;
      boolean isNext = nextBlock < blockCount && hashes[nextBlock] == signature;
      int block = isNext ? nextBlock : blocksByHash.get(signature);
      if (block < 0) {
        offset++;
      } else {
        builder.addMatch(block * blockBytes, offset, blockBytes);
        offset += blockBytes;
        nextBlock = block + 1;
      }
    }
  }

  private static int getBlockBytes(int baseLength) {
    return Math.max(MIN_BLOCK_BYTES, (int) (BLOCK_FACTOR * Math.sqrt(baseLength)));
  }

  /** Returns a multiple of 8 that suffices to compare every block with every target offset. */
  private static int getHashBits(int baseLength) {
    long comparisonCount = (long) baseLength * (baseLength / getBlockBytes(baseLength) + 1);
    int bits = Bytes.countBits(comparisonCount) + COLLISION_MARGIN_BITS;
    return Byte.SIZE * Math.max(Integer.BYTES, Math.ceilDiv(bits, Byte.SIZE));
  }

  /** Returns a polynomial hash modulo 2^64, which can be rolled by one byte in constant time. */
  private static long computeHash(byte[] bytes, int start, int end) {
    long hash = 0;
    for (int offset = start; offset < end; offset++) {
      hash = appendByte(hash, bytes[offset]);
    }
    return hash;
  }

  private static long appendByte(long hash, byte next) {
    return (hash + next) * Bytes.HASH_MULTIPLIER;
  }
}
