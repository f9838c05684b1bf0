package io.headwater.link;

import io.headwater.binary.MalformedDataException;
import io.headwater.codec.FrameDecoder;
import io.headwater.codec.Packet;
import io.headwater.link.LinkProtocol.Status;
import io.headwater.transport.LogText;
import io.headwater.transport.Network;
import java.util.ArrayList;
import java.util.List;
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
  private final PacketRouter router;
  private final Network.Connection connection;
  private final long startNanos;
  private List<byte[]> chunks = new ArrayList<>();
  private long assembledBytes;
  private long undecodedBytes;
  private int undecodedFrameCount;
  private boolean sentSinceTick;
  private boolean closed;

  /** Confined to the decode scheduler. */
  private @Nullable FrameDecoder decoder;

  private boolean decoderFailed;

  InboundConnection(
      NodeContext node, SiteContext site, PacketRouter router, Network.Connection connection) {
    this.node = node;
    this.site = site;
    this.router = router;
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
    if (chunk.length > LinkProtocol.CHUNK_HEADER_BYTES) {
      chunks.add(chunk);
      assembledBytes += (long) chunk.length + CHUNK_OVERHEAD_BYTES;
    }
    long backlogBytes = assembledBytes + undecodedBytes + connection.getQueuedBytes();
    if (backlogBytes > MAX_UNDECODED_BYTES) {
      closeAsMalformed(
          "backlog has %d bytes; the limit is %d".formatted(backlogBytes, MAX_UNDECODED_BYTES));
      return;
    }
    if (LinkProtocol.isLastChunk(chunk)) {
      submitFrame();
    }
    sendStatus((node.clock().getNanoTime() - startNanos) / 1000);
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

  private void submitFrame() {
    List<byte[]> frameChunks = chunks;
    long chargedBytes = assembledBytes + CHUNK_OVERHEAD_BYTES;
    chunks = new ArrayList<>();
    assembledBytes = 0;
    undecodedBytes += chargedBytes;
    undecodedFrameCount++;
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
    sendStatus(Status.NO_ARRIVAL);
  }

  private void decodeFrame(List<byte[]> frameChunks) {
    if (decoderFailed) {
      return;
    }
    if (decoder == null) {
      decoder = new FrameDecoder();
    }
    try {
      List<Packet> packets = decoder.decodeFrame(LinkProtocol.joinChunks(frameChunks));
      site.received().countPackets(packets);
      router.routePackets(site.site().name(), packets);
    } catch (MalformedDataException exception) {
      decoderFailed = true;
      node.ioScheduler().execute(() -> closeAsMalformed(String.valueOf(exception.getMessage())));
    }
  }

  private void closeAsMalformed(String cause) {
    LOGGER.warn("closing link connection from {}: {}", site.site().name(), LogText.escape(cause));
    close();
  }

  private void sendStatus(long arrivalMicros) {
    if (!closed) {
      byte[] status = new Status(undecodedFrameCount, arrivalMicros).encode();
      site.sent().countMessage(status);
      sentSinceTick = true;
      connection.send(status);
    }
  }
}
