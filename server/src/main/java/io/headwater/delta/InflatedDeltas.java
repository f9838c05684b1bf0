package io.headwater.delta;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Deltas between the contents of two values that a client has compressed: {@link #MARKER}, then a
 * delta between their {@link InflatedRecords inflated forms}. Their result depends on the
 * platform's zlib, so only a sink's leader applies them, and verifies a checksum; replicas get the
 * record (journal/decisions/deflated-values.md). The static methods are thread-safe.
 */
public final class InflatedDeltas {
  /** Differs, with high probability, between platforms whose zlib gives different bytes. */
  public static final int DEFLATER_FINGERPRINT = computeFingerprint();

  /** No version of {@link EditWriter}'s format. */
  private static final byte MARKER = (byte) 0x80;

  /** An ordinary delta below this size is not worth the CPU time of compression at every site. */
  private static final int MIN_REPLACED_BYTES = 128;

  /**
   * After this many consecutive failures, one compressed value in {@link #RETRY_PERIOD} is tried.
   */
  private static final int MAX_FAILURE_COUNT = 16;

  private static final int RETRY_PERIOD = 64;

  private long failureCount;

  /**
   * Like {@link #encodeDelta}, but mostly skips the attempt while clients use another compressor.
   */
  public byte @Nullable [] encodeWithBackoff(byte[] base, byte[] target, int ordinaryBytes) {
    if (++failureCount > MAX_FAILURE_COUNT && failureCount % RETRY_PERIOD != 0) {
      return null;
    }
    byte[] delta = encodeDelta(base, target, ordinaryBytes);
    if (delta != null) {
      failureCount = 0;
    }
    return delta;
  }

  /**
   * Returns a delta that reproduces the record {@code target} on this platform, or null if there is
   * none below {@code ordinaryBytes}.
   */
  public static byte @Nullable [] encodeDelta(byte[] base, byte[] target, int ordinaryBytes) {
    byte[] inflatedBase =
        isCandidate(target, ordinaryBytes) ? InflatedRecords.inflateRecord(base) : null;
    if (inflatedBase == null) {
      return null;
    }
    byte[] inflatedTarget = InflatedRecords.inflateRecord(target);
    if (inflatedTarget == null || !InflatedRecords.trySelectLevel(inflatedTarget, target)) {
      return null;
    }
    byte[] delta = addMarker(Deltas.encodeDelta(inflatedBase, inflatedTarget));
    return delta.length < Math.min(ordinaryBytes, target.length) ? delta : null;
  }

  /**
   * Returns the target of {@code delta}, which the caller must verify.
   *
   * @throws MalformedDataException if {@code delta} is invalid or does not fit {@code base}
   */
  static byte[] applyDelta(byte[] base, byte[] delta) {
    byte[] inflatedBase = Records.isWellFormed(base) ? InflatedRecords.inflateRecord(base) : null;
    if (inflatedBase == null) {
      throw new MalformedDataException("inflated delta has a base that is not compressed");
    }
    return InflatedRecords.deflateRecord(
        Deltas.applyOrdinaryDelta(inflatedBase, removeMarker(delta)));
  }

  public static boolean hasMarker(byte[] delta) {
    return delta.length > 0 && delta[0] == MARKER;
  }

  public static byte[] addMarker(byte[] delta) {
    return new ByteWriter(1 + delta.length).writeByte(MARKER).writeBytes(delta).getBuffer();
  }

  public static byte[] removeMarker(byte[] delta) {
    return Arrays.copyOfRange(delta, 1, delta.length);
  }

  /** Returns whether {@link #encodeDelta} may succeed, in constant time. */
  public static boolean isCandidate(byte[] target, int ordinaryBytes) {
    return target.length <= InflatedRecords.MAX_INFLATED_BYTES
        && ordinaryBytes >= MIN_REPLACED_BYTES
        && DeflateContainer.findContainer(target, Records.getPayloadOffset(target)) != null;
  }

  private static int computeFingerprint() {
    ByteWriter sample = new ByteWriter().writeBytes(new byte[] {0, 0x78, (byte) 0x9C});
    for (int index = 0; index < 500; index++) {
      sample.writeBytes(
          ("field" + index % 37 + "=" + index * index).getBytes(StandardCharsets.US_ASCII));
    }
    var checksum = new CRC32();
    for (int level = Deflater.BEST_SPEED; level <= Deflater.BEST_COMPRESSION; level++) {
      checksum.update(InflatedRecords.deflateRecord(sample.writeByte(level).toByteArray()));
    }
    return (int) checksum.getValue();
  }
}
