package io.headwater.replication.fullsync;

import io.headwater.link.SiteLink;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.RepairStream;
import io.headwater.storage.PartitionStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** The source's side of the hash comparisons of one session. */
final class RangeComparison {
  /** Gets the result of a comparison at {@code position}; see {@link SinkMessage.CheckReply}. */
  interface Handler {
    void onCompared(Version position, List<LeafRange> differingParts, boolean diverged);
  }

  private record SentCheck(
      LeafRange range, Version position, List<Long> partHashes, Handler handler) {}

  private final LeaderContext context;
  private final SendWindow window;
  private final RepairStream stream;
  private final FullsyncRequests requests;
  private final Map<Long, SentCheck> sentChecks = new HashMap<>();
  private long lastRequestId;

  RangeComparison(
      LeaderContext context, SendWindow window, RepairStream stream, FullsyncRequests requests) {
    this.context = context;
    this.window = window;
    this.stream = stream;
    this.requests = requests;
  }

  /** Returns the low half of the hash of each part of {@code range}. */
  static long[] readPartHashes(PartitionStore store, LeafRange range) {
    long[] hashes = new long[SinkMessage.CheckReply.PART_COUNT];
    Arrays.setAll(
        hashes, part -> store.summarizeLeaves(range.getPart(part, hashes.length)).hash().low());
    return hashes;
  }

  /**
   * Compares {@code range} at the applied position.
   *
   * @param binding see {@link SourceMessage.Check}
   * @param beforeSend runs when the stream is at that position; false cancels the comparison
   */
  void compareRange(LeafRange range, boolean binding, BooleanSupplier beforeSend, Handler handler) {
    RepairStream.Insertion insertion = stream.reserveInsertion();
    var check =
        new SourceMessage.Check(
            ++lastRequestId,
            range,
            context.getStore().summarizeLeaves(range).hash(),
            binding,
            insertion.getPosition());
    var sent =
        new SentCheck(
            range,
            insertion.getPosition(),
            Arrays.stream(readPartHashes(context.getStore(), range)).boxed().toList(),
            handler);
    insertion.setAction(
        () -> {
          if (beforeSend.getAsBoolean()) {
            sentChecks.put(check.requestId(), sent);
            requests.countPacket(window.sendPacket(check, List.of(), SiteLink.Traffic.REPAIR), 0);
          }
        });
  }

  void receiveReply(SinkMessage.CheckReply reply) {
    SentCheck sent = Fullsync.takeRequest(sentChecks, reply.requestId());
    List<Long> sinkHashes = reply.partHashes();
    List<LeafRange> differingParts = new ArrayList<>();
    if (sinkHashes != null) {
      int partCount = sent.partHashes.size();
      for (int part = 0; part < Math.min(partCount, sinkHashes.size()); part++) {
        if (!sinkHashes.get(part).equals(sent.partHashes.get(part))) {
          differingParts.add(sent.range.getPart(part, partCount));
        }
      }
      if (differingParts.isEmpty()) {
        differingParts.add(sent.range);
      }
    }
    sent.handler.onCompared(sent.position, differingParts, reply.diverged());
  }
}
