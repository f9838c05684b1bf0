package io.headwater.link.gateway;

import io.headwater.link.Bottleneck;
import io.headwater.link.compression.Effort;
import io.headwater.link.pacing.CompressionRatios;
import io.headwater.link.pacing.FramePlanner;
import io.headwater.link.pacing.PacketQueue;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Moves packets from the queue through the encoder to one connection, one frame at a time and just
 * ahead of the link. Runs on the I/O scheduler, except for {@link #encodeBatch}.
 */
final class FramePump {
  /** The link whose packets are pumped. */
  interface Owner {
    /** Returns the bottleneck that the frame of {@code batch} reports to the gateway. */
    Bottleneck getBottleneck(PacketQueue.Batch batch);

    /** Returns the size of the {@link StatementCache} for the next frame, or 0 for none. */
    int getStatementCacheBytes();

    void onFrameEncoded(PacketQueue.Batch batch, LinkFrameEncoder.Frame frame);
  }

  /** The least time between frames that are not full. Larger frames compress better. */
  private static final long BATCH_NANOS = 60_000_000;

  /** The same while a client waits for a queued packet (journal/decisions/forwarded-writes.md). */
  private static final long FLUSH_BATCH_NANOS = 5_000_000;

  /** The link time of encoded frames above which no further frame is encoded. */
  private static final double MAX_UNSENT_SECONDS = 0.04;

  /** The link time of queued packets: enough for two polls of the senders and one frame. */
  private static final double QUEUE_SECONDS = 0.08;

  /** The gateway's backlogs at which {@link Effort#MAXIMUM} stops, and at which all frames do. */
  private static final int SLOW_DECODER_FRAME_COUNT = 4;

  private static final int MAX_UNDECODED_FRAME_COUNT = 10;

  private final NodeContext node;
  private final SiteContext site;
  private final OutboundConnection connection;
  private final PacketQueue queue;
  private final CompressionRatios ratios;
  private final Owner owner;
  private final FramePlanner planner = new FramePlanner();

  /** Confined to the encode scheduler. */
  private @Nullable LinkFrameEncoder encoder;

  private long lastFrameNanos;
  private long lastFrameEndNanos;
  private boolean encoding;
  private boolean timerScheduled;
  private long timerDueNanos;
  private boolean suspended;
  private boolean closed;

  FramePump(
      NodeContext node,
      SiteContext site,
      OutboundConnection connection,
      PacketQueue queue,
      CompressionRatios ratios,
      Owner owner) {
    this.node = node;
    this.site = site;
    this.connection = connection;
    this.queue = queue;
    this.ratios = ratios;
    this.owner = owner;
    lastFrameNanos = node.clock().getNanoTime() - BATCH_NANOS;
    lastFrameEndNanos = lastFrameNanos;
  }

  OutboundConnection getConnection() {
    return connection;
  }

  /** While {@code suspended}, packets stay in the queue. */
  void setSuspended(boolean suspended) {
    this.suspended = suspended;
  }

  /** Returns whether the gateway has decoded every packet that left the queue. */
  boolean isFlushed() {
    return !encoding && connection.isFlushed();
  }

  /** Returns whether frames wait for the gateway's decoder. */
  boolean isDecoderSlow() {
    return connection.getUndecodedFrameCount() >= SLOW_DECODER_FRAME_COUNT;
  }

  boolean isEncoderStalled() {
    return encoding
        && node.clock().getNanoTime() - lastFrameNanos >= FrameDispatcher.CODEC_TIMEOUT_NANOS;
  }

  /** Starts to encode the next frame if it is due. */
  void pumpFrames() {
    if (closed || suspended || encoding) {
      return;
    }
    double linkBytesPerSecond = connection.getBytesPerSecond() / ratios.getOverallRatio();
    queue.setThresholdBytes((long) (planner.limitToEncoder(linkBytesPerSecond) * QUEUE_SECONDS));
    double unsentSeconds = connection.getUnsentBytes() / connection.getBytesPerSecond();
    long queuedBytes = queue.getBytes();
    if (queuedBytes == 0
        || unsentSeconds >= MAX_UNSENT_SECONDS
        || connection.getUndecodedFrameCount() >= MAX_UNDECODED_FRAME_COUNT) {
      return;
    }
    boolean needsMaximum = connection.isLinkLimited() && !isDecoderSlow();
    FramePlanner.Plan plan =
        planner.planFrame(
            linkBytesPerSecond,
            connection.isLinkLimited(),
            needsMaximum ? unsentSeconds : 0,
            queue.getFirstPacketBytes());
    long nowNanos = node.clock().getNanoTime();
    long waitNanos =
        lastFrameNanos + (queue.isFlushRequested() ? FLUSH_BATCH_NANOS : BATCH_NANOS) - nowNanos;
    if (queuedBytes < plan.maxBytes() && waitNanos > 0) {
      scheduleTimer(nowNanos + waitNanos, waitNanos);
      return;
    }
    lastFrameNanos = nowNanos;
    planner.recordIdleTime(nowNanos - lastFrameEndNanos);
    encoding = true;
    PacketQueue.Batch batch = queue.removeBatch(plan.maxBytes());
    Bottleneck bottleneck = owner.getBottleneck(batch);
    int cacheBytes = owner.getStatementCacheBytes();
    site.encodeScheduler().execute(() -> encodeBatch(batch, plan.effort(), bottleneck, cacheBytes));
  }

  /** Closes the connection and releases its encoder. */
  void close() {
    closed = true;
    connection.close();
    site.encodeScheduler()
        .execute(
            () -> {
              if (encoder != null) {
                encoder.close();
              }
            });
  }

  private void encodeBatch(
      PacketQueue.Batch batch, Effort effort, Bottleneck bottleneck, int cacheBytes) {
    if (encoder == null) {
      encoder = new LinkFrameEncoder(connection.getHandshake());
    }
    long startNanos = node.clock().getNanoTime();
    LinkFrameEncoder.Frame frame =
        encoder.encodeFrame(batch.packets(), effort, bottleneck, cacheBytes);
    long elapsedNanos = node.clock().getNanoTime() - startNanos;
    node.ioScheduler()
        .execute(
            () -> {
              encoding = false;
              lastFrameEndNanos = node.clock().getNanoTime();
              if (!closed) {
                planner.recordFrame(effort, batch.getBytes(), elapsedNanos);
                ratios.recordFrame(batch, frame.bytes().length);
                owner.onFrameEncoded(batch, frame);
                connection.sendFrame(frame.bytes());
                pumpFrames();
              }
            });
  }

  private void scheduleTimer(long dueNanos, long delayNanos) {
    if (!timerScheduled || dueNanos - timerDueNanos < 0) {
      timerDueNanos = dueNanos;
      timerScheduled = true;
      node.ioScheduler()
          .schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                timerScheduled = false;
                pumpFrames();
              });
    }
  }
}
