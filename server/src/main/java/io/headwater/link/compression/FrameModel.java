package io.headwater.link.compression;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Bytes;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All adaptive state of one end of a connection. Codes the packets of each frame. */
final class FrameModel {
  /** Table sizes: about 200 KiB, or 5 MiB; larger tables miss the CPU caches and gain little. */
  enum Size {
    SMALL(1 << 11, 1 << 11, 1 << 14, 1 << 8, 1 << 8),
    LARGE(1 << 15, 1 << 16, 1 << 19, 1 << 13, 1 << 17);

    private final int directHistograms;
    private final int mixingHistograms;
    private final int historyBytes;
    private final int fieldCount;
    private final int cacheEntries;

    Size(
        int directHistograms,
        int mixingHistograms,
        int historyBytes,
        int fieldCount,
        int cacheEntries) {
      this.directHistograms = directHistograms;
      this.mixingHistograms = mixingHistograms;
      this.historyBytes = historyBytes;
      this.fieldCount = fieldCount;
      this.cacheEntries = cacheEntries;
    }
  }

  private static final Packet UNKNOWN = new Packet(0, 0, 0, new byte[0], List.of());
  private static final int PARTITION_SLOTS = 1024;
  private static final int MAX_SHORT_CONTROL_BYTES = 64;

  // What takes as long as one unit of the WorkBudget.
  private static final int DIRECT_SYMBOLS_PER_WORK = 3;
  private static final int BYTES_PER_WORK = 16;

  private static final int PACKET_COUNT_CONTEXT = 0x10;
  private static final int PARTITION_CONTEXT = 0x11;
  private static final int SESSION_CONTEXT = 0x12;
  private static final int OFFSET_CONTEXT = 0x13;
  private static final int CONTROL_CONTEXT = 0x14;
  private static final int CONTROL_BYTE_CONTEXT = 0x15;
  private static final int STATEMENT_COUNT_CONTEXT = 0x16;

  /** What the last packet of a partition had. Partitions that share a slot only cost bytes. */
  private static final class PartitionState {
    long sessionId;
    long offset;
    final byte[] control = new byte[MAX_SHORT_CONTROL_BYTES];
    int controlLength;
    Version version = Version.ZERO;
  }

  private final Size size;
  private final RangeCoder coder;
  private final BulkStream bulk;
  private final WorkBudget budget;
  private final DirectModel direct;
  private final MixingModel mixing;
  private final ContentModel content;
  private final StatementModel statements;
  private final @Nullable PartitionState[] partitions = new PartitionState[PARTITION_SLOTS];
  private int previousPartition;
  private int remainingEntries;
  private long frameBytes;
  private long chargedWork;

  FrameModel(Size size, RangeCoder coder, BulkStream bulk, WorkBudget budget) {
    this.size = size;
    this.coder = coder;
    this.bulk = bulk;
    this.budget = budget;
    direct = new DirectModel(coder, size.directHistograms);
    mixing = new MixingModel(coder, size.mixingHistograms);
    SequenceModel sequence = new SequenceModel(coder, mixing, size.historyBytes);
    TokenModel tokens = new TokenModel(coder, direct, size.fieldCount, size.cacheEntries);
    TextModel text =
        new TextModel(coder, new PhraseModel(coder, direct, size.fieldCount / 2), sequence, tokens);
    content = new ContentModel(coder, direct, sequence, text, bulk);
    statements =
        new StatementModel(coder, direct, content, new DeltaModel(coder, direct, mixing, content));
  }

  Size getSize() {
    return size;
  }

  /** Codes {@code packets}; a decoder passes an empty list. */
  List<Packet> codePackets(List<Packet> packets) {
    frameBytes = 0;
    remainingEntries = FrameEncoder.MAX_FRAME_ENTRIES;
    mixing.symbolCount = 0;
    direct.symbolCount = 0;
    chargedWork = 0;
    int count = codeCount(PACKET_COUNT_CONTEXT, packets.size());
    List<Packet> result = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      result.add(codePacket(coder.isDecoding() ? UNKNOWN : packets.get(index)));
    }
    content.finishFrame();
    return result;
  }

  private Packet codePacket(Packet packet) {
    int partitionContext = Bytes.computeHash(PARTITION_CONTEXT, previousPartition);
    int partition = (int) direct.codeInteger(partitionContext, 16, packet.partition());
    previousPartition = partition;
    PartitionState state = partitions[partition & (PARTITION_SLOTS - 1)];
    if (state == null) {
      state = new PartitionState();
      partitions[partition & (PARTITION_SLOTS - 1)] = state;
    }
    if (direct.codeFlag(SESSION_CONTEXT, packet.sessionId() != state.sessionId)) {
      state.sessionId = coder.codeUniformBits(Long.SIZE, packet.sessionId());
    }
    state.offset += direct.codeSignedInteger(OFFSET_CONTEXT, 0, packet.offset() - state.offset);
    byte[] control = codeControl(state, packet.control());
    accountBytes(UNKNOWN.estimateBytes() + control.length);
    int context = Bytes.computeHash(STATEMENT_COUNT_CONTEXT, control.length == 0 ? 0 : control[0]);
    int count = codeCount(context, packet.statements().size());
    List<Statement> result = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Statement statement =
          coder.isDecoding() ? StatementModel.UNKNOWN : packet.statements().get(index);
      statement = statements.codeStatement(statement, state.version, budget);
      if (!statement.version().equals(Version.ZERO)) {
        state.version = statement.version();
      }
      accountBytes(statement.estimateBytes());
      result.add(statement);
    }
    return new Packet(partition, state.sessionId, state.offset, control, result);
  }

  private int codeCount(int context, int count) {
    int result = direct.codeLength(context, remainingEntries, count);
    remainingEntries -= result;
    return result;
  }

  /** Codes a short array as its bytewise difference from the partition's previous one. */
  private byte[] codeControl(PartitionState state, byte[] control) {
    int length =
        direct.codeLength(
            Bytes.computeHash(CONTROL_CONTEXT, state.controlLength),
            MAX_SHORT_CONTROL_BYTES + 1,
            Math.min(control.length, MAX_SHORT_CONTROL_BYTES + 1));
    if (length > MAX_SHORT_CONTROL_BYTES) {
      return content.codeBytes(CONTROL_CONTEXT, budget.allowsLongControl(), control);
    }
    int shape = length << 8 | state.controlLength;
    for (int offset = 0; offset < length; offset++) {
      int context = Bytes.computeHash(CONTROL_BYTE_CONTEXT + (offset << 8), shape);
      int previous = state.control[offset] & 0xFF;
      int value = coder.isDecoding() ? 0 : control[offset] & 0xFF;
      if (direct.codeFlag(context, value != previous)) {
        state.control[offset] += (byte) direct.codeByte(context + 1, value - previous);
      }
    }
    state.controlLength = length;
    return Arrays.copyOf(state.control, length);
  }

  private void accountBytes(long bytes) {
    frameBytes += bytes;
    if (frameBytes > FrameEncoder.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "frame decodes to more than the limit of " + FrameEncoder.MAX_FRAME_BYTES + " bytes");
    }
    long symbolWork = mixing.symbolCount + direct.symbolCount / DIRECT_SYMBOLS_PER_WORK;
    long byteWork = (frameBytes - bulk.getLength()) / BYTES_PER_WORK;
    budget.chargeWork(symbolWork + byteWork - chargedWork);
    chargedWork = symbolWork + byteWork;
  }
}
