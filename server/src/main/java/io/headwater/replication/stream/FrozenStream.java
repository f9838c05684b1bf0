package io.headwater.replication.stream;

import io.headwater.delta.InflatedDeltas;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;

/** The stream of a donor. It has no changes, so it is always at the position of its request. */
public final class FrozenStream implements RepairStream, RepairStream.Insertion {
  private final SinkMessage.CopyRequest request;
  private final GapTracker gaps;

  public FrozenStream(SinkMessage.CopyRequest request, long heapShareBytes) {
    this.request = request;
    this.gaps =
        new GapTracker(
            request.coverage().createCopy(), request.position().version(), heapShareBytes);
  }

  @Override
  public boolean isFrozen() {
    return true;
  }

  @Override
  public GapTracker getGaps() {
    return gaps;
  }

  @Override
  public Insertion reserveInsertion() {
    return this;
  }

  @Override
  public Version getPosition() {
    return request.position().version();
  }

  @Override
  public void setAction(Runnable readyAction) {
    readyAction.run();
  }

  @Override
  public boolean allowsInflatedDeltas() {
    return request.deflaterFingerprint() == InflatedDeltas.DEFLATER_FINGERPRINT;
  }

  @Override
  public long getSinkHeapShareBytes() {
    return request.heapShareBytes();
  }

  @Override
  public void recordRepair(Key key, Version version) {}
}
