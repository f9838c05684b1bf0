package io.headwater.link;

import java.util.List;

/**
 * One message between the leaders of a partition at two sites.
 *
 * @param sessionId random, and constant for a partition over long periods
 * @param offset one above that of the partition's previous packet in the same session
 * @param control the encoded message apart from its statements: usually 5 to 30 bytes, or kilobytes
 *     of incompressible block signatures
 */
public record Packet(
    int partition, long sessionId, long offset, byte[] control, List<Statement> statements) {
  /** The objects of a {@link Statement} and its key. */
  private static final long HEAP_BYTES_PER_STATEMENT = 200;

  public long estimateHeapBytes() {
    return estimateBytes() + HEAP_BYTES_PER_STATEMENT * (1 + statements.size());
  }

  /** Returns the approximate uncompressed size, for flow control. */
  public long estimateBytes() {
    long bytes = 16L + control.length;
    for (Statement statement : statements) {
      bytes += statement.estimateBytes();
    }
    return bytes;
  }
}
