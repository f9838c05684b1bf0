package io.headwater.link.compression;

import io.headwater.binary.ByteWriter;
import io.headwater.delta.Bytes;
import io.headwater.delta.Deltas;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.link.Statement.Kind;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.workload.GameData;
import io.headwater.workload.GameWorkload;
import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import io.headwater.workload.WorkloadConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The statements and packets that one node of a source site sends for the game workload. */
public final class GameTraffic {
  static final int PARTITION_COUNT = 8;
  static final int STATEMENTS_PER_FRAME = 250;

  private static final long EPOCH = 0x1_9f3c01a2b4L;
  private static final int KEY_WINDOW = 131_072;
  private static final int REPAIR_PACKET_BYTES = 64 << 10;
  private static final int REPAIR_VERSION_RANGE = 1_000_000;
  private static final byte[] EMPTY = {};

  private final GameWorkload workload;
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] sequences = new long[PARTITION_COUNT];
  private final Map<Key, Version> sentVersions = new HashMap<>();
  private long packetOffset;

  public GameTraffic(WorkloadConfig config) {
    workload = new GameWorkload(config);
  }

  public GameWorkload getWorkload() {
    return workload;
  }

  /** Returns the record after {@code write}, which is not a delete. */
  public byte[] buildRecord(Write write) {
    if (write.type() != WriteType.HSET_INVENTORY) {
      return createRecord(workload.buildValue(write));
    }
    GameData data = workload.getData();
    byte[][] fields = data.buildInventoryFields(write.id(), write.version());
    Map<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
    for (int index = 0; index < fields.length; index += 2) {
      sorted.put(fields[index], fields[index + 1]);
    }
    ByteWriter payload = new ByteWriter(4096);
    sorted.forEach((name, value) -> payload.writeSizedBytes(name).writeSizedBytes(value));
    return Records.createRecord(1, Records.NO_EXPIRY, payload.getBuffer(), 0, payload.getLength());
  }

  public static byte[] createRecord(byte[] value) {
    return Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
  }

  /** Returns the record of the key of {@code write} at {@code version}. */
  byte[] buildRecord(Write write, int version) {
    return buildRecord(new Write(write.type(), write.id(), version));
  }

  /** Returns the packets of the next frame of the real-time stream. */
  List<Packet> buildStreamFrame(int statementCount) {
    List<Packet> packets = new ArrayList<>();
    List<List<Statement>> statements = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      statements.add(new ArrayList<>());
    }
    for (int count = 0; count < statementCount; count++) {
      Write write = workload.nextWrite();
      Key key = new Key(workload.buildKey(write));
      int partition = Math.floorMod(key.getHash(), PARTITION_COUNT);
      Version version = new Version(EPOCH, ++sequences[partition]);
      statements.get(partition).add(buildStreamStatement(write, key, version));
    }
    packetOffset++;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      packets.add(createPacket(partition, statements.get(partition)));
    }
    return packets;
  }

  private Statement buildStreamStatement(Write write, Key key, Version version) {
    Version base = sentVersions.put(key, version);
    boolean isRecent = base != null && version.sequence() - base.sequence() < KEY_WINDOW;
    Kind kind = Kind.DELETE;
    byte[] payload = EMPTY;
    if (write.type() != WriteType.DEL_MATCH) {
      kind = Kind.PUT;
      payload = buildRecord(write);
    }
    if (kind == Kind.PUT && write.version() > 0) {
      byte[] delta = Deltas.encodeDelta(buildRecord(write, write.version() - 1), payload);
      kind = delta.length < payload.length ? Kind.DELTA : Kind.PUT;
      payload = kind == Kind.DELTA ? delta : payload;
    }
    return new Statement(
        kind, isRecent ? null : key, version, isRecent ? base : null, OptionalInt.empty(), payload);
  }

  /** Returns a repair with a random recent version, and a checksum if it is a delta. */
  Statement createRepair(Kind kind, byte[] key, byte[] payload) {
    Version version = new Version(EPOCH, 1L + random.nextInt(REPAIR_VERSION_RANGE));
    OptionalInt checksum =
        kind == Kind.DELTA ? OptionalInt.of(random.nextInt()) : OptionalInt.empty();
    return new Statement(kind, key == null ? null : new Key(key), version, null, checksum, payload);
  }

  static Statement createName(byte[] key) {
    return new Statement(Kind.NAME, new Key(key), Version.ZERO, null, OptionalInt.empty(), EMPTY);
  }

  /** Returns frames of one packet each that carry {@code repairs}. */
  List<List<Packet>> buildRepairFrames(List<Statement> repairs) {
    List<List<Packet>> frames = new ArrayList<>();
    int start = 0;
    long bytes = 0;
    for (int end = 1; end <= repairs.size(); end++) {
      bytes += repairs.get(end - 1).estimateBytes();
      if (bytes >= REPAIR_PACKET_BYTES || end == repairs.size()) {
        packetOffset++;
        frames.add(List.of(createPacket(0, repairs.subList(start, end))));
        start = end;
        bytes = 0;
      }
    }
    return frames;
  }

  private Packet createPacket(int partition, List<Statement> statements) {
    ByteWriter control = new ByteWriter().writeByte(3).writeVarint(sequences[partition]);
    control.writeVarint(1_790_000_000_000L + 50 * packetOffset + random.nextInt(8));
    control.writeVarint(sequences[partition] + random.nextInt(4));
    long sessionId = Bytes.HASH_MULTIPLIER * (partition + 1);
    return new Packet(3 * partition, sessionId, packetOffset, control.toByteArray(), statements);
  }
}
