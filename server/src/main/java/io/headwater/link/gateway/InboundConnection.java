package io.headwater.link.gateway;

import io.headwater.binary.MalformedDataException;
import io.headwater.link.Bottleneck;
import io.headwater.link.LinkConfig;
import io.headwater.link.RoutedPacket;
import io.headwater.link.gateway.LinkProtocol.ProbeReply;
import io.headwater.link.gateway.LinkProtocol.RouteProbe;
import io.headwater.link.gateway.LinkProtocol.Status;
import io.headwater.link.pacing.RelayCredit;
import io.headwater.transport.LogText;
import io.headwater.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway's end of an accepted connection: acknowledges chunks, and has their frames decoded
 * and routed. Runs on the I/O scheduler, except for {@link #decodeFrame}.
 */
final class InboundConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

  /** Senders stop far below this backlog; one that does not is disconnected. */
  private static final long MAX_UNDECODED_BYTES = 2L * LinkProtocol.MAX_ENCODED_FRAME_BYTES;

  private static final int CHUNK_OVERHEAD_BYTES = 64;

  private final NodeContext node;
  private final SiteContext site;
  private final FrameDispatcher dispatcher;
  private final Network.Connection connection;
  private final LinkProtocol.Handshake handshake;
  private final long startNanos;

  /** By third site; written by the decode scheduler. */
  private final Map<String, Long> receivedBytes = new ConcurrentHashMap<>();

  private Map<String, RelayCredit> reportedCredits = Map.of();
  private List<byte[]> chunks = new ArrayList<>();
  private long assembledBytes;
  private long frameStartNanos;
  private long undecodedBytes;
  private int undecodedFrameCount;
  private long decodeStartNanos;
  private boolean sentSinceTick;
  private boolean closed;

  /** Confined to the decode scheduler. */
  private @Nullable LinkFrameDecoder decoder;

  private boolean decoderFailed;

  InboundConnection(
      NodeContext node,
      SiteContext site,
      FrameDispatcher dispatcher,
      Network.Connection connection,
      LinkProtocol.Handshake handshake) {
    this.node = node;
    this.site = site;
    this.dispatcher = dispatcher;
    this.handshake = handshake;
    this.connection = connection;
    startNanos = node.clock().getNanoTime();
  }

  boolean isClosed() {
    return closed;
  }

  void handleChunk(byte[] chunk) {
    site.received().countMessage(chunk);
    if (chunk.length < LinkProtocol.CHUNK_HEADER_BYTES) {
      closeAsMalformed("chunk is empty");
      return;
    }
    boolean probe = RouteProbe.isProbe(chunk);
    boolean priority = LinkProtocol.isPriorityChunk(chunk);
    if (!probe && !priority && chunk.length > LinkProtocol.CHUNK_HEADER_BYTES) {
      recordSlowFrame();
      chunks.add(chunk);
      assembledBytes += (long) chunk.length + CHUNK_OVERHEAD_BYTES;
    }
    long backlogBytes = assembledBytes + undecodedBytes + connection.getQueuedBytes();
    if (backlogBytes > MAX_UNDECODED_BYTES) {
      closeAsMalformed(
          "backlog has %d bytes; the limit is %d".formatted(backlogBytes, MAX_UNDECODED_BYTES));
      return;
    }
    if (probe) {
      handleProbe(RouteProbe.decode(chunk));
    } else if (priority) {
      handlePriorityChunk(chunk);
    } else if (LinkProtocol.isLastChunk(chunk)) {
      submitFrame();
    }
    sendStatus((node.clock().getNanoTime() - startNanos) / 1000);
  }

  void reportRouting(int unroutableCount) {
    sendMessage(new LinkProtocol.RoutingReport(unroutableCount));
  }

  void handleTick() {
    if (!sentSinceTick) {
      sendStatus(Status.NO_ARRIVAL);
    }
    sentSinceTick = false;
  }

  /** Closes the connection. Frames that have arrived are still delivered. */
  void close() {
    if (!closed) {
      closed = true;
      connection.close();
      site.decodeScheduler()
          .execute(
              () -> {
                if (decoder != null) {
                  decoder.close();
                }
              });
    }
  }

  private void handlePriorityChunk(byte[] chunk) {
    try {
      dispatcher.dispatchPriorityPacket(
          handshake.senderSite(), LinkProtocol.decodePriorityChunk(chunk));
    } catch (MalformedDataException exception) {
      closeAsMalformed(String.valueOf(exception.getMessage()));
    }
  }

  private void handleProbe(RouteProbe probe) {
    if (!probe.route().destinationSite().equals(handshake.gatewaySite())
        && undecodedFrameCount > 0
        && node.clock().getNanoTime() - decodeStartNanos >= FrameDispatcher.CODEC_TIMEOUT_NANOS) {
      return;
    }
    dispatcher.dispatchProbe(
        handshake.senderSite(),
        probe,
        delivered -> {
          if (!closed) {
            sendMessage(new ProbeReply(probe.route().destinationSite(), probe.token(), delivered));
          }
        });
  }

  /** A threshold changes with most acknowledgements, so that alone causes no report. */
  private void reportRelayCredits() {
    if (receivedBytes.isEmpty()) {
      return;
    }
    Map<String, RelayCredit> credits = dispatcher.createRelayCredits(receivedBytes);
    if (credits.entrySet().stream()
        .anyMatch(entry -> !entry.getValue().hasEqualCounts(reportedCredits.get(entry.getKey())))) {
      reportedCredits = credits;
      sendMessage(new LinkProtocol.RelayReport(credits));
    }
  }

  /** A frame names its bottleneck, but on a slow link it takes seconds to arrive. */
  private void recordSlowFrame() {
    long nowNanos = node.clock().getNanoTime();
    if (chunks.isEmpty()) {
      frameStartNanos = nowNanos;
    } else if (nowNanos - frameStartNanos > LinkConfig.TICK_PERIOD.toNanos()) {
      site.received().recordBottleneck(Bottleneck.LINK, nowNanos);
    }
  }

  private void submitFrame() {
    List<byte[]> frameChunks = chunks;
    long chargedBytes = assembledBytes + CHUNK_OVERHEAD_BYTES;
    chunks = new ArrayList<>();
    assembledBytes = 0;
    undecodedBytes += chargedBytes;
    if (undecodedFrameCount++ == 0) {
      decodeStartNanos = node.clock().getNanoTime();
    }
    site.decodeScheduler()
        .execute(
            () -> {
              decodeFrame(frameChunks);
              node.ioScheduler().execute(() -> releaseFrame(chargedBytes));
            });
  }

  private void releaseFrame(long chargedBytes) {
    undecodedBytes -= chargedBytes;
    undecodedFrameCount--;
    decodeStartNanos = node.clock().getNanoTime();
    sendStatus(Status.NO_ARRIVAL);
  }

  private void decodeFrame(List<byte[]> frameChunks) {
    if (decoderFailed) {
      return;
    }
    if (decoder == null) {
      decoder = new LinkFrameDecoder(handshake, node.config().routing().enabled());
    }
    try {
      byte[] frame = LinkProtocol.joinChunks(frameChunks);
      LinkFrameDecoder.Frame decoded = decoder.decodeFrame(frame);
      dispatcher.dispatchFrame(decoded, frame.length);
      for (RoutedPacket packet : decoded.packets()) {
        if (!packet.route().destinationSite().equals(handshake.gatewaySite())) {
          receivedBytes.merge(packet.route().destinationSite(), packet.byteCount(), Long::sum);
        }
      }
    } catch (MalformedDataException exception) {
      decoderFailed = true;
      node.ioScheduler().execute(() -> closeAsMalformed(String.valueOf(exception.getMessage())));
    }
  }

  private void closeAsMalformed(String cause) {
    LOGGER.warn("closing link connection from {}: {}", site.name(), LogText.escape(cause));
    close();
  }

  private void sendStatus(long arrivalMicros) {
    if (!closed) {
      // A sender may leave after the status of its last frame, and needs that frame's credit first.
      reportRelayCredits();
      sendMessage(new Status(undecodedFrameCount, arrivalMicros));
    }
  }

  private void sendMessage(LinkProtocol.GatewayMessage message) {
    byte[] bytes = message.encode();
    site.sent().countMessage(bytes);
    // An acknowledgement never waits for the cap, but this node's next chunks wait for its cost.
    node.cap().chargeBytes(LinkCounters.getLinkBytes(bytes), node.clock().getNanoTime());
    sentSinceTick = true;
    connection.send(bytes);
  }
}
