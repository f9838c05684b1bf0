package io.headwater.replication.session;

import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SessionBudgets;
import io.headwater.runtime.HeapBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The sending half of a source's session. It bounds what the sink must hold in memory, and does
 * nothing once closed.
 */
public final class SendWindow {
  /**
   * The range of the unconfirmed bytes at which repairs wait. The minimum keeps a gigabit link full
   * at 150 ms with a few dozen sessions. Fewer sessions have larger shares of the heap.
   */
  private static final long MIN_REPAIR_BYTES = 2 << 20;

  private static final long MAX_REPAIR_BYTES = 8 << 20;

  /** The room of the stream above that of the repairs. */
  private static final long EXTRA_STREAM_BYTES = 2 << 20;

  /** Repairs may have this much unconfirmed even if a backlog of the stream fills the window. */
  private static final long RESERVED_REPAIR_BYTES = 512 << 10;

  /** A packet whose records are smaller needs no {@link SourceMessage.Reserve}. */
  private static final long MIN_RESERVED_BYTES = 384 << 10;

  private record SentPacket(
      long offset, long byteCount, SiteLink.Traffic traffic, long heapBytes) {}

  private final LeaderContext context;
  private final SessionChannel channel;
  private final SessionScope scope;
  private final HeapBudget.Account streamMemory;
  private final HeapBudget.Account repairMemory;
  private final HeapBudget.Account listingMemory;
  private final Deque<SentPacket> unconfirmedPackets = new ArrayDeque<>();
  private long maxRepairBytes = MIN_REPAIR_BYTES;
  private long unconfirmedBytes;
  private long unconfirmedRepairBytes;
  private long lastSendNanos;

  public SendWindow(LeaderContext context, SessionChannel channel, String sink) {
    this.context = context;
    this.channel = channel;
    this.scope = new SessionScope(context);
    SessionBudgets budgets = context.site().budgets();
    streamMemory = scope.openAccount(budgets.getSendBudget(sink, SiteLink.Traffic.STREAM));
    repairMemory = scope.openAccount(budgets.getSendBudget(sink, SiteLink.Traffic.REPAIR));
    listingMemory = scope.openAccount(budgets.getListingBudget(sink));
  }

  /** Returns the account to which unconfirmed packets of {@code traffic} are charged. */
  public HeapBudget.Account getMemory(SiteLink.Traffic traffic) {
    return traffic == SiteLink.Traffic.STREAM ? streamMemory : repairMemory;
  }

  /** See {@link SessionBudgets#getListingBudget}. */
  public HeapBudget.Account getListingMemory() {
    return listingMemory;
  }

  /** Call this before sending statements whose results have {@code recordBytes}. */
  public void announceRecords(long recordBytes) {
    if (recordBytes >= MIN_RESERVED_BYTES) {
      sendMessage(new SourceMessage.Reserve(Math.toIntExact(recordBytes)));
    }
  }

  public SessionChannel getChannel() {
    return channel;
  }

  public SiteLink getLink() {
    return channel.getLink();
  }

  public SessionScope getScope() {
    return scope;
  }

  /** Widens the window to half of {@code shareBytes}, which the session has at both sites. */
  public void setHeapShare(long shareBytes) {
    maxRepairBytes = Math.clamp(shareBytes / 2, MIN_REPAIR_BYTES, MAX_REPAIR_BYTES);
  }

  public boolean hasCapacity(SiteLink.Traffic traffic) {
    boolean fits =
        traffic == SiteLink.Traffic.STREAM
            ? unconfirmedBytes < maxRepairBytes + EXTRA_STREAM_BYTES
            : unconfirmedBytes < maxRepairBytes || unconfirmedRepairBytes < RESERVED_REPAIR_BYTES;
    return !scope.isClosed()
        && fits
        && getLink().hasCapacity(context.getReplica().getPartition(), traffic);
  }

  public boolean isIdleFor(Duration duration) {
    return context.hasElapsed(duration, lastSendNanos);
  }

  /** Sends a small message regardless of capacity, and returns its offset. */
  public long sendMessage(SourceMessage message) {
    return scope.isClosed()
        ? -1
        : transmitPacket(message, List.of(), SiteLink.Traffic.STREAM).offset();
  }

  /** Sends a packet regardless of capacity. The session must be open. */
  public Packet sendPacket(
      SourceMessage message, List<Statement> statements, SiteLink.Traffic traffic) {
    Packet packet = transmitPacket(message, statements, traffic);
    unconfirmedPackets.add(
        new SentPacket(
            packet.offset(), packet.estimateBytes(), traffic, packet.estimateHeapBytes()));
    getMemory(traffic).chargeBytes(unconfirmedPackets.getLast().heapBytes);
    addUnconfirmedBytes(traffic, unconfirmedPackets.getLast().byteCount);
    return packet;
  }

  private Packet transmitPacket(
      SourceMessage message, List<Statement> statements, SiteLink.Traffic traffic) {
    lastSendNanos = context.getNanoTime();
    return channel.sendPacket(message, statements, traffic);
  }

  public void confirmPackets(long endOffset) {
    while (!unconfirmedPackets.isEmpty() && unconfirmedPackets.element().offset < endOffset) {
      SentPacket confirmed = unconfirmedPackets.remove();
      addUnconfirmedBytes(confirmed.traffic, -confirmed.byteCount);
      getMemory(confirmed.traffic).releaseBytes(confirmed.heapBytes);
    }
  }

  private void addUnconfirmedBytes(SiteLink.Traffic traffic, long byteCount) {
    unconfirmedBytes += byteCount;
    unconfirmedRepairBytes += traffic == SiteLink.Traffic.REPAIR ? byteCount : 0;
  }
}
