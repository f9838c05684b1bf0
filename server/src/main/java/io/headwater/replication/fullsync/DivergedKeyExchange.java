package io.headwater.replication.fullsync;

import io.headwater.hashtree.TreeSummary;
import io.headwater.link.SiteLink;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.stream.GapTracker.ActiveRange;
import io.headwater.replication.stream.RepairStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks a diverged receiver for the keys that it has changed outside the sender's history, and
 * passes them to the {@link RepairSender}. Sketches would find them too, but only by a scan at both
 * sites. {@link DivergedKeyReader} answers.
 */
final class DivergedKeyExchange {
  private static final int MAX_REQUESTS_IN_FLIGHT = 16;
  private static final int MAX_REPLY_BYTES = 256 << 10;

  /** The page of {@code range} after {@code cursor}, which has at most one key. */
  private record Page(ActiveRange range, List<Key> cursor, Runnable onRangeRepaired) {}

  private record SentRequest(Page page, int maxReplyBytes) {}

  private final LeaderContext context;
  private final SendWindow window;
  private final RepairStream stream;
  private final FullsyncRequests requests;
  private final RepairSender repairs;
  private final ListingMemory memory;
  private final Deque<Page> waitingPages = new ArrayDeque<>();
  private final Map<Long, SentRequest> sentRequests = new HashMap<>();
  private long requestedGroups = SlotGroups.NONE;
  private long lastRequestId;

  DivergedKeyExchange(
      LeaderContext context,
      SendWindow window,
      RepairStream stream,
      FullsyncRequests requests,
      RepairSender repairs,
      ListingMemory memory) {
    this.context = context;
    this.window = window;
    this.stream = stream;
    this.requests = requests;
    this.repairs = repairs;
    this.memory = memory;
  }

  /**
   * Runs {@code onRepaired} once the repairs of the diverged keys of {@code range} are sent.
   * Returns false, and does nothing, if this session has requested all its slot groups before.
   */
  boolean tryAddRange(ActiveRange range, Runnable onRepaired) {
    long groups = range.getLeaves().getSlotGroups();
    if ((groups & ~requestedGroups) == SlotGroups.NONE) {
      return false;
    }
    requestedGroups |= groups;
    waitingPages.add(new Page(range, List.of(), onRepaired));
    return true;
  }

  boolean isRequestDue() {
    return !waitingPages.isEmpty()
        && sentRequests.size()
            < Math.clamp(
                stream.getSinkHeapShareBytes() / MAX_REPLY_BYTES, 1, MAX_REQUESTS_IN_FLIGHT);
  }

  /** Requests the next page, whose keys take at most {@code maxBytes} of heap. */
  void sendRequest(long maxBytes) {
    Page page = waitingPages.remove();
    int maxReplyBytes =
        (int) Math.min(Math.min(MAX_REPLY_BYTES, maxBytes), stream.getSinkHeapShareBytes());
    memory.chargeBytes(maxReplyBytes);
    sentRequests.put(++lastRequestId, new SentRequest(page, maxReplyBytes));
    requests.countPacket(
        window.sendPacket(
            new SourceMessage.DivergenceRequest(
                lastRequestId, page.range.getLeaves(), maxReplyBytes),
            Statements.createNames(page.cursor),
            SiteLink.Traffic.REPAIR),
        0);
  }

  void receiveReply(SinkMessage.DivergenceReply reply, List<Key> keys) {
    SentRequest request = Fullsync.takeRequest(sentRequests, reply.requestId());
    memory.releaseBytes(request.maxReplyBytes);
    Page page = request.page;
    boolean last = reply.last() || keys.isEmpty();
    if (!last) {
      waitingPages.addFirst(new Page(page.range, List.of(keys.getLast()), page.onRangeRepaired));
    }
    TreeSummary summary = context.getStore().summarizeLeaves(page.range.getLeaves());
    int recordBytes = (int) (summary.recordBytes() / Math.max(1, summary.getRecordCount()));
    repairs.addKeys(
        page.range,
        keys.stream()
            .map(key -> new RepairSender.Candidate(key, Version.ZERO, recordBytes, false))
            .toList(),
        last ? page.onRangeRepaired : () -> {});
  }
}
