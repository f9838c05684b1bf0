package io.headwater.link.compression;

import io.headwater.delta.BlockSignatures;
import io.headwater.delta.Deltas;
import io.headwater.delta.Patches;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.link.Statement.Kind;
import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import io.headwater.workload.WorkloadConfig.Writers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Prints the link bytes per missed write of each catch-up method, for a 20-minute cut at 1/20 of
 * the full scale. The arguments are a {@link Writers} name, the number of players, and the sampling
 * period: only keys whose id is a multiple of it are encoded.
 */
final class CatchUpBytes {
  private static final int MISSED_WRITES = 15_000 * 20 * 60;
  private static final int CONCURRENT_PLAYERS = 150_000;
  private static final int NODE_COUNT = 3;
  private static final int REPLAY_FRAME_COUNT = 360;
  private static final int REPLAY_FRAME_STATEMENTS = 2500;

  private enum Method {
    COMPOSED,
    RETAINED,
    SIGNATURES,
    WHOLE
  }

  private final GameTraffic traffic;
  private long signatureBytes;
  private long collisionCount;

  private CatchUpBytes(WorkloadConfig config) {
    traffic = new GameTraffic(config);
  }

  public static void main(String[] arguments) {
    Writers writers = Writers.valueOf(arguments[0]);
    int playerCount = Integer.parseInt(arguments[1]);
    new CatchUpBytes(createConfig(writers, playerCount, 1))
        .printRepairs(Integer.parseInt(arguments[2]));
    new CatchUpBytes(createConfig(writers, playerCount, NODE_COUNT)).printReplay();
  }

  private static WorkloadConfig createConfig(Writers writers, int playerCount, int divisor) {
    return new WorkloadConfig(
        42,
        playerCount / divisor,
        writers,
        ValueFormat.JSON,
        CONCURRENT_PLAYERS / divisor,
        WorkloadConfig.DEFAULT_WRITES_PER_SESSION);
  }

  private void printReplay() {
    List<List<Packet>> frames =
        Stream.generate(() -> traffic.buildStreamFrame(REPLAY_FRAME_STATEMENTS))
            .limit(REPLAY_FRAME_COUNT)
            .toList();
    FrameMeasurement result =
        FrameMeasurement.measureFrames(frames, 2 * frames.size() / 3, Effort.MAXIMUM);
    System.out.printf("replay: %.1f B per missed write%n", result.getBytesPerStatement());
  }

  private void printRepairs(int samplingPeriod) {
    Map<Write, Write> lastWrites = new LinkedHashMap<>();
    for (int count = 0; count < MISSED_WRITES; count++) {
      Write write = traffic.getWorkload().nextWrite();
      if (write.id() % samplingPeriod == 0) {
        WriteType type = write.type() == WriteType.DEL_MATCH ? WriteType.SET_MATCH : write.type();
        lastWrites.put(new Write(type, write.id(), 0), write);
      }
    }
    List<Write> writes = new ArrayList<>(lastWrites.values());
    Collections.shuffle(writes, new Random(1));
    double sampledWriteCount = (double) MISSED_WRITES / samplingPeriod;
    System.out.printf("%.3f changed keys per missed write%n", writes.size() / sampledWriteCount);
    for (Method method : Method.values()) {
      List<Statement> repairs = writes.stream().map(write -> buildRepair(method, write)).toList();
      FrameMeasurement result =
          FrameMeasurement.measureFrames(traffic.buildRepairFrames(repairs), 0, Effort.MAXIMUM);
      System.out.printf(
          "%s: %.1f B and %.1f us to encode per missed write%n",
          method.name().toLowerCase(Locale.ROOT),
          result.frameBytes() / sampledWriteCount,
          result.encodeNanos() / 1000.0 / sampledWriteCount);
    }
    System.out.printf(
        "signatures in reverse: %.1f B per missed write; %d collisions in %d keys%n",
        signatureBytes / sampledWriteCount, collisionCount, writes.size());
  }

  /** Returns the repair of a key that the sink has at version 0, or lacks if it is a new match. */
  private Statement buildRepair(Method method, Write write) {
    byte[] key = traffic.getWorkload().buildKey(write);
    if (write.type() == WriteType.DEL_MATCH) {
      return traffic.createRepair(Kind.DELETE, key, new byte[0]);
    }
    byte[] record = traffic.buildRecord(write);
    if (write.type() == WriteType.SET_MATCH || method == Method.WHOLE) {
      return traffic.createRepair(Kind.PUT, key, record);
    }
    byte[] base = traffic.buildRecord(write, 0);
    byte[] delta;
    if (method == Method.SIGNATURES) {
      byte[] signatures = BlockSignatures.computeSignatures(base);
      signatureBytes += signatures.length;
      delta = BlockSignatures.encodeDelta(signatures, record);
    } else {
      delta = method == Method.RETAINED ? Deltas.encodeDelta(base, record) : composeDeltas(write);
    }
    boolean isCorrect = Arrays.equals(Deltas.applyDelta(base, delta), record);
    if (!isCorrect && method != Method.SIGNATURES) {
      throw new IllegalStateException("method=" + method + " gave a wrong delta for " + write);
    }
    collisionCount += isCorrect ? 0 : 1;
    return isCorrect && delta.length < record.length
        ? traffic.createRepair(Kind.DELTA, method == Method.SIGNATURES ? null : key, delta)
        : traffic.createRepair(Kind.PUT, key, record);
  }

  private byte[] composeDeltas(Write write) {
    byte[] previous = traffic.buildRecord(write, 0);
    List<byte[]> patches = new ArrayList<>();
    for (int version = 1; version <= write.version(); version++) {
      byte[] record = traffic.buildRecord(write, version);
      byte[] delta = Deltas.encodeDelta(previous, record);
      if (write.version() == 1) {
        return delta;
      }
      patches.add(Patches.createPatch(previous.length, delta, record));
      previous = record;
    }
    return Patches.composePatches(patches);
  }
}
