package io.headwater.link.compression;

import io.headwater.delta.BlockSignatures;
import io.headwater.delta.Deltas;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.link.Statement.Kind;
import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import io.headwater.workload.WorkloadConfig.Writers;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints bytes and CPU time per statement. The first two thirds of the frames train the models and
 * the JIT compiler. Each argument is a scenario:
 *
 * <pre>
 * stream:FORMAT:WRITERS:EFFORT:COUNT   the real-time stream of one node of three
 * put:FORMAT:TYPE:EFFORT:COUNT         whole records of a WriteType
 * named:FORMAT:COUNT                   NAME statements, then new records without keys
 * delta:FORMAT:TYPE:WRITES:COUNT       repairs with deltas that span WRITES writes
 * blocks:FORMAT:TYPE:WRITES:COUNT      the same against block signatures
 * shop:FORMAT:SHUFFLED:COUNT           the stream of ShopAccounts
 * file:PATH:EFFORT:RECORD_BYTES        the first 16 MiB of a file, cut into records
 * </pre>
 */
final class CodecBenchmark {
  private static final int PLAYER_COUNT = 500_000;
  private static final int NAMES_PER_BATCH = 250;
  private static final int MAX_FILE_BYTES = 16 << 20;

  private CodecBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    for (String scenario : arguments) {
      String[] parts = scenario.split(":", -1);
      int count = Integer.parseInt(parts[parts.length - 1]);
      System.out.printf("%-46s ", scenario.replaceAll(":/.*/", ":"));
      if (parts[0].equals("file")) {
        measureFile(Path.of(parts[1]), Effort.valueOf(parts[2]), count);
        continue;
      }
      if (parts[0].equals("shop")) {
        ShopAccounts accounts =
            new ShopAccounts(ShopAccounts.Format.valueOf(parts[1]), Boolean.parseBoolean(parts[2]));
        List<List<Packet>> frames =
            accounts.buildStreamFrames(count / GameTraffic.STATEMENTS_PER_FRAME);
        System.out.printf("[entropy of the order %.1f B] ", accounts.getOrderEntropyBytes());
        printFrames(frames, Effort.FAST);
        continue;
      }
      Writers writers = parts[0].equals("stream") ? Writers.valueOf(parts[2]) : Writers.UNIFORM;
      GameTraffic traffic =
          new GameTraffic(
              new WorkloadConfig(42, PLAYER_COUNT, writers, ValueFormat.valueOf(parts[1])));
      switch (parts[0]) {
        case "stream" -> measureStream(traffic, Effort.valueOf(parts[3]), count);
        case "put" ->
            measurePuts(traffic, WriteType.valueOf(parts[2]), Effort.valueOf(parts[3]), count);
        case "named" -> measureNamedPuts(traffic, count);
        case "delta", "blocks" ->
            measureDeltas(
                traffic,
                parts[0].equals("blocks"),
                WriteType.valueOf(parts[2]),
                Integer.parseInt(parts[3]),
                count);
        default -> throw new IllegalArgumentException("unknown scenario " + scenario);
      }
    }
  }

  private static void measureStream(GameTraffic traffic, Effort effort, int count) {
    printFrames(
        Stream.generate(() -> traffic.buildStreamFrame(GameTraffic.STATEMENTS_PER_FRAME))
            .limit(count / GameTraffic.STATEMENTS_PER_FRAME)
            .toList(),
        effort);
  }

  private static void measurePuts(GameTraffic traffic, WriteType type, Effort effort, int count) {
    printRepairs(
        traffic,
        effort,
        count,
        id -> {
          Write write = new Write(type, id, 0);
          byte[] key = traffic.getWorkload().buildKey(write);
          return traffic.createRepair(Kind.PUT, key, traffic.buildRecord(write));
        });
  }

  /** Prints the mean of a NAME and a PUT. One in eight records is a profile, the others matches. */
  private static void measureNamedPuts(GameTraffic traffic, int count) {
    List<Statement> repairs = new ArrayList<>();
    List<Statement> pending = new ArrayList<>();
    for (int id = 0; id < count; id++) {
      Write write = new Write(id % 8 == 0 ? WriteType.SET_PROFILE : WriteType.SET_MATCH, id, 0);
      repairs.add(GameTraffic.createName(traffic.getWorkload().buildKey(write)));
      pending.add(traffic.createRepair(Kind.PUT, null, traffic.buildRecord(write)));
      if (pending.size() == NAMES_PER_BATCH) {
        repairs.addAll(pending);
        pending.clear();
      }
    }
    printFrames(traffic.buildRepairFrames(repairs), Effort.MAXIMUM);
  }

  private static void measureDeltas(
      GameTraffic traffic, boolean useSignatures, WriteType type, int writeCount, int count) {
    List<Statement> repairs = new ArrayList<>();
    long encodeNanos = 0;
    long applyNanos = 0;
    long signatureBytes = 0;
    for (int id = 0; id < count; id++) {
      Write write = new Write(type, id, id % 100 + writeCount);
      byte[] base = traffic.buildRecord(write, id % 100);
      byte[] target = traffic.buildRecord(write);
      long startNanos = System.nanoTime();
      byte[] signatures = useSignatures ? BlockSignatures.computeSignatures(base) : new byte[0];
      byte[] delta =
          useSignatures
              ? BlockSignatures.encodeDelta(signatures, target)
              : Deltas.encodeDelta(base, target);
      long encodedNanos = System.nanoTime();
      byte[] result = Deltas.applyDelta(base, delta);
      if (id >= count / 2) {
        applyNanos += System.nanoTime() - encodedNanos;
        encodeNanos += encodedNanos - startNanos;
      }
      signatureBytes += signatures.length;
      byte[] key = useSignatures ? null : traffic.getWorkload().buildKey(write);
      repairs.add(
          Arrays.equals(result, target)
              ? traffic.createRepair(Kind.DELTA, key, delta)
              : traffic.createRepair(Kind.PUT, key, target));
    }
    System.out.printf(
        "[diff %.1f us, apply %.2f us, signatures %d B] ",
        encodeNanos / 500.0 / count, applyNanos / 500.0 / count, signatureBytes / count);
    printFrames(traffic.buildRepairFrames(repairs), Effort.MAXIMUM);
  }

  private static void measureFile(Path path, Effort effort, int recordBytes) throws IOException {
    byte[] bytes;
    try (InputStream input = Files.newInputStream(path)) {
      bytes = input.readNBytes(MAX_FILE_BYTES);
    }
    GameTraffic traffic =
        new GameTraffic(new WorkloadConfig(42, 1, Writers.UNIFORM, ValueFormat.JSON));
    printRepairs(
        traffic,
        effort,
        bytes.length / recordBytes,
        index ->
            traffic.createRepair(
                Kind.PUT,
                ("file:" + index).getBytes(StandardCharsets.US_ASCII),
                GameTraffic.createRecord(
                    Arrays.copyOfRange(bytes, index * recordBytes, (index + 1) * recordBytes))));
  }

  private static void printRepairs(
      GameTraffic traffic, Effort effort, int count, IntFunction<Statement> factory) {
    printFrames(
        traffic.buildRepairFrames(IntStream.range(0, count).mapToObj(factory).toList()), effort);
  }

  private static void printFrames(List<List<Packet>> frames, Effort effort) {
    int first = 2 * frames.size() / 3;
    FrameMeasurement result = FrameMeasurement.measureFrames(frames, first, effort);
    double count = (double) result.statementCount();
    System.out.printf(
        "%.0f -> %.2f B (zstd of payloads %.0f), encode %.1f us, decode %.1f us, %.0f MB/s%n",
        result.inputBytes() / count,
        result.getBytesPerStatement(),
        FrameMeasurement.measureZstdPayloadBytes(frames.subList(first, frames.size())) / count,
        result.encodeNanos() / 1000.0 / count,
        result.decodeNanos() / 1000.0 / count,
        1000.0 * result.inputBytes() / Math.max(result.encodeNanos(), result.decodeNanos()));
  }
}
