package io.headwater.link.compression;

import com.github.luben.zstd.Zstd;
import io.headwater.binary.ByteWriter;
import io.headwater.link.Packet;
import java.lang.management.ManagementFactory;
import java.util.List;

/** The totals for a sequence of frames that went through one encoder and one decoder. */
public record FrameMeasurement(
    long statementCount, long inputBytes, long frameBytes, long encodeNanos, long decodeNanos) {

  /** Measures the frames from {@code firstMeasured}; the earlier ones only train the models. */
  public static FrameMeasurement measureFrames(
      List<List<Packet>> frames, int firstMeasured, Effort effort) {
    long statementCount = 0;
    long inputBytes = 0;
    long frameBytes = 0;
    long encodeNanos = 0;
    long decodeNanos = 0;
    try (FrameEncoder encoder = new FrameEncoder();
        FrameDecoder decoder = new FrameDecoder()) {
      for (int index = 0; index < frames.size(); index++) {
        List<Packet> packets = frames.get(index);
        long startNanos = getCpuNanos();
        byte[] frame = encoder.encodeFrame(packets, effort);
        long encodedNanos = getCpuNanos();
        List<Packet> decoded = decoder.decodeFrame(frame);
        long decodedNanos = getCpuNanos();
        PacketAssertions.assertEqualPackets(decoded, packets);
        if (index >= firstMeasured) {
          statementCount += packets.stream().mapToLong(packet -> packet.statements().size()).sum();
          inputBytes += packets.stream().mapToLong(Packet::estimateBytes).sum();
          frameBytes += frame.length;
          encodeNanos += encodedNanos - startNanos;
          decodeNanos += decodedNanos - encodedNanos;
        }
      }
    }
    return new FrameMeasurement(statementCount, inputBytes, frameBytes, encodeNanos, decodeNanos);
  }

  /** Returns the size of the payloads alone, compressed frame by frame with zstd level 3. */
  static long measureZstdPayloadBytes(List<List<Packet>> frames) {
    long bytes = 0;
    for (List<Packet> packets : frames) {
      ByteWriter payloads = new ByteWriter();
      for (Packet packet : packets) {
        packet.statements().forEach(statement -> payloads.writeBytes(statement.payload()));
      }
      bytes += Zstd.compress(payloads.toByteArray(), 3).length;
    }
    return bytes;
  }

  static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  public double getBytesPerStatement() {
    return (double) frameBytes / statementCount;
  }
}
