package io.headwater.replication.takeover;

import io.headwater.binary.ByteWriter;
import io.headwater.replication.protocol.EvidenceCursor;
import io.headwater.replication.protocol.SinkMessage;
import java.util.Arrays;

/**
 * Lets the next session of the same leader continue the adoption of one sink's offer, so that an
 * offer arrives although no connection lasts for all of it.
 */
public final class AdoptionCheckpoint {
  private byte[] sinkState = new byte[0];
  private long nextHash;
  private EvidenceCursor evidenceCursor = EvidenceCursor.ZERO;

  /** Returns the key hash below which the offer of {@code hello} is adopted. */
  long findFirstHash(SinkMessage.Hello hello) {
    return Arrays.equals(sinkState, encodeSinkState(hello)) ? nextHash : 0;
  }

  void recordProgress(SinkMessage.Hello hello, long newNextHash) {
    selectOffer(hello);
    nextHash = newNextHash;
  }

  /** Returns the cursor through which the sink's replayable writes are adopted. */
  EvidenceCursor findEvidenceCursor(SinkMessage.Hello hello) {
    return Arrays.equals(sinkState, encodeSinkState(hello)) ? evidenceCursor : EvidenceCursor.ZERO;
  }

  void recordEvidenceCursor(SinkMessage.Hello hello, EvidenceCursor cursor) {
    selectOffer(hello);
    evidenceCursor = cursor;
  }

  private void selectOffer(SinkMessage.Hello hello) {
    nextHash = findFirstHash(hello);
    evidenceCursor = findEvidenceCursor(hello);
    sinkState = encodeSinkState(hello);
  }

  /** Until the stream starts, equal results imply equal offers. */
  private static byte[] encodeSinkState(SinkMessage.Hello hello) {
    ByteWriter writer = new ByteWriter().writeLong(hello.runId());
    hello.history().writeTo(writer);
    hello.position().writeTo(writer);
    hello.coverage().writeTo(writer);
    hello.tombstoneHorizon().writeTo(writer);
    return writer.toByteArray();
  }
}
