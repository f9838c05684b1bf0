package io.headwater.replication.fullsync;

import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.SinkRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The fullsyncs and verifications that are due for one sink of a partition. They outlast sessions.
 */
public final class FullsyncRequests {
  private record Fullsync(
      long number,
      long initialKeysSent,
      double initialBytesSent,
      CompletableFuture<FullsyncResult> result) {}

  private record Verification(long number, CompletableFuture<VerifyResult> result) {}

  private final LeaderContext context;
  private final SinkRecord record;
  private final SiteLink link;
  private final List<Fullsync> fullsyncs = new ArrayList<>();
  private final List<Verification> verifications = new ArrayList<>();

  /** A comparison answers only the requests that were made before it. */
  private long lastRequestNumber;

  private double bytesSent;

  public FullsyncRequests(LeaderContext context, SinkRecord record, SiteLink link) {
    this.context = context;
    this.record = record;
    this.link = link;
  }

  public void addFullsync(CompletableFuture<FullsyncResult> result) {
    fullsyncs.add(new Fullsync(++lastRequestNumber, record.fullsyncKeysSent, bytesSent, result));
  }

  public void addVerification(CompletableFuture<VerifyResult> result) {
    verifications.add(new Verification(++lastRequestNumber, result));
  }

  long getLastRequestNumber() {
    return lastRequestNumber;
  }

  public boolean isPending() {
    return !fullsyncs.isEmpty() || !verifications.isEmpty();
  }

  /** Returns whether an operator or the schedule asks for a fullsync. */
  boolean isFullsyncDue() {
    return !fullsyncs.isEmpty()
        || Math.abs(context.getClock().getWallTimeMillis() - record.lastFullsyncMillis)
            >= context.getConfig().fullsyncInterval().toMillis();
  }

  boolean isVerificationDue() {
    return !verifications.isEmpty();
  }

  /** Counts a packet of a fullsync, which repairs {@code keyCount} keys. */
  void countPacket(Packet packet, int keyCount) {
    record.fullsyncKeysSent += keyCount;
    bytesSent +=
        (double) packet.estimateBytes() * link.getCompressionRatio(SiteLink.Traffic.REPAIR);
  }

  /** The trees were equal in a comparison that began after request {@code requestNumber}. */
  void completeFullsync(long requestNumber) {
    record.fullsyncCount++;
    record.lastFullsyncMillis = context.getClock().getWallTimeMillis();
    while (!fullsyncs.isEmpty() && fullsyncs.getFirst().number <= requestNumber) {
      Fullsync fullsync = fullsyncs.removeFirst();
      fullsync.result.complete(
          new FullsyncResult(
              record.fullsyncKeysSent - fullsync.initialKeysSent,
              Math.round(bytesSent - fullsync.initialBytesSent)));
    }
  }

  void completeVerification(long requestNumber, VerifyResult result) {
    while (!verifications.isEmpty() && verifications.getFirst().number <= requestNumber) {
      verifications.removeFirst().result.complete(result);
    }
  }

  public void failRequests(RequestRefusedException refusal) {
    fullsyncs.forEach(fullsync -> fullsync.result.completeExceptionally(refusal));
    verifications.forEach(verification -> verification.result.completeExceptionally(refusal));
    fullsyncs.clear();
    verifications.clear();
  }
}
