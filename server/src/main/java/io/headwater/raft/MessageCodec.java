package io.headwater.raft;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.raft.Message.Append;
import io.headwater.raft.Message.AppendResponse;
import io.headwater.raft.Message.Commit;
import io.headwater.raft.Message.DiskExhausted;
import io.headwater.raft.Message.ReadProbe;
import io.headwater.raft.Message.ReadReply;
import io.headwater.raft.Message.SnapshotAck;
import io.headwater.raft.Message.SnapshotChunk;
import io.headwater.raft.Message.SnapshotGrant;
import io.headwater.raft.Message.SnapshotOffer;
import io.headwater.raft.Message.SnapshotRequest;
import io.headwater.raft.Message.TimeoutNow;
import io.headwater.raft.Message.TokenDeposit;
import io.headwater.raft.Message.TokenReceipt;
import io.headwater.raft.Message.TokenRequest;
import io.headwater.raft.Message.TokenResponse;
import io.headwater.raft.Message.VoteRequest;
import io.headwater.raft.Message.VoteResponse;
import io.headwater.wal.Integrity;
import io.headwater.wal.LogEntry;
import io.headwater.wal.StopToken;

/**
 * The wire format. A batch is a format version byte followed by messages. A message is its group,
 * the sender's incarnation and term, the receiver's {@linkplain GroupConfiguration recovery
 * position}, a type byte, and the components of its {@link Message} record in order. Integers are
 * varints.
 */
final class MessageCodec {
  static final int FORMAT_VERSION = 3;

  private static final int VOTE_REQUEST = 1;
  private static final int VOTE_RESPONSE = 2;
  private static final int APPEND = 3;
  private static final int APPEND_RESPONSE = 4;
  private static final int COMMIT = 5;
  private static final int TIMEOUT_NOW = 6;
  private static final int READ_PROBE = 7;
  private static final int READ_REPLY = 8;
  private static final int SNAPSHOT_OFFER = 9;
  private static final int SNAPSHOT_CHUNK = 10;
  private static final int SNAPSHOT_ACK = 11;
  private static final int TOKEN_DEPOSIT = 12;
  private static final int TOKEN_RECEIPT = 13;
  private static final int TOKEN_REQUEST = 14;
  private static final int TOKEN_RESPONSE = 15;
  private static final int SNAPSHOT_REQUEST = 16;
  private static final int SNAPSHOT_GRANT = 17;
  private static final int DISK_EXHAUSTED = 18;

  /** Receives the messages of a batch. */
  interface Handler {
    void handleMessage(
        int groupId, int incarnation, long term, LogPosition recoveryPosition, Message message);
  }

  private MessageCodec() {}

  static void writeMessage(
      ByteWriter writer,
      int groupId,
      int incarnation,
      long term,
      LogPosition recoveryPosition,
      Message message) {
    writer.writeVarint(groupId).writeVarint(incarnation).writeVarint(term);
    writePosition(writer, recoveryPosition);
    switch (message) {
      case VoteRequest request -> {
        writer.writeByte(VOTE_REQUEST).writeBoolean(request.preVote());
        writePosition(writer.writeVarint(request.electionId()), request.lastPosition());
      }
      case VoteResponse response -> {
        writer.writeByte(VOTE_RESPONSE).writeBoolean(response.preVote());
        writer.writeVarint(response.electionId()).writeBoolean(response.granted());
        writer.writeVarint(response.recoveryId()).writeEnum(response.integrity());
        writer.writeBoolean(response.majorityLost()).writeBoolean(response.lossAccepted());
      }
      case Append append -> {
        writePosition(writer.writeByte(APPEND).writeVarint(append.attempt()), append.previous());
        writer.writeVarint(append.commitIndex()).writeVarint(append.recoveredId());
        writer.writeVarint(append.replicatedIndex()).writeList(append.entries(), LogEntry::writeTo);
      }
      case AppendResponse response -> {
        writer.writeByte(APPEND_RESPONSE).writeVarint(response.attempt());
        writePosition(writer.writeBoolean(response.accepted()), response.position());
        writer
            .writeVarint(response.durableIndex())
            .writeVarint(response.appliedIndex())
            .writeVarint(response.recoveryId());
        writer.writeBoolean(response.stateValid()).writeBoolean(response.paused());
      }
      case TokenDeposit deposit -> writer.writeByte(TOKEN_DEPOSIT).writeVarint(deposit.value());
      case TokenReceipt receipt ->
          writer.writeByte(TOKEN_RECEIPT).writeVarint(receipt.value()).writeBoolean(receipt.held());
      case TokenRequest request ->
          request
              .token()
              .writeTo(writer.writeByte(TOKEN_REQUEST).writeVarint(request.recoveryId()));
      case TokenResponse response -> {
        writer.writeByte(TOKEN_RESPONSE).writeVarint(response.recoveryId());
        writePosition(writer.writeBoolean(response.valid()), response.lastPosition());
      }
      case DiskExhausted report ->
          writer
              .writeByte(DISK_EXHAUSTED)
              .writeVarint(report.maxStateBytes())
              .writeVarint(report.freeBytes());
      case Commit commit -> writer.writeByte(COMMIT).writeVarint(commit.commitIndex());
      case TimeoutNow timeout ->
          writer
              .writeByte(TIMEOUT_NOW)
              .writeNullable(timeout.targetMembership(), Memberships::writeTo);
      case ReadProbe probe -> writer.writeByte(READ_PROBE).writeVarint(probe.round());
      case ReadReply reply -> {
        writer.writeByte(READ_REPLY).writeVarint(reply.round()).writeBoolean(reply.recovering());
        writer.writeVarint(reply.commitIndex()).writeVarint(reply.membershipIndex());
      }
      case SnapshotRequest _ -> writer.writeByte(SNAPSHOT_REQUEST);
      case SnapshotGrant _ -> writer.writeByte(SNAPSHOT_GRANT);
      case SnapshotOffer offer -> {
        writer.writeByte(SNAPSHOT_OFFER).writeVarint(offer.transferId());
        writePosition(writer, offer.position());
        writer.writeNullable(offer.configuration(), LogEntry::writeTo);
        writer.writeBoolean(offer.behindLog());
        writer.writeVarint(offer.byteCount()).writeVarint(offer.sentCount());
      }
      case SnapshotChunk chunk -> {
        writer.writeByte(SNAPSHOT_CHUNK).writeVarint(chunk.transferId());
        writer.writeVarint(chunk.sequence());
        writer.writeNullable(chunk.data(), (data, output) -> output.writeSizedBytes(data));
      }
      case SnapshotAck ack -> {
        writer.writeByte(SNAPSHOT_ACK).writeVarint(ack.transferId());
        writer.writeBoolean(ack.refused()).writeBoolean(ack.chunksLost());
        writer.writeVarint(ack.receivedCount()).writeVarint(ack.installedCount());
        writer.writeNullableBytes(ack.resumeToken());
      }
    }
  }

  static void readBatch(byte[] batch, Handler handler) {
    var reader = new ByteReader(batch);
    reader.readFormatVersion("Raft message batch", FORMAT_VERSION);
    while (reader.getRemaining() > 0) {
      handler.handleMessage(
          reader.readVarintAsInt(),
          reader.readVarintAsInt(),
          reader.readVarint(),
          readPosition(reader),
          readMessage(reader));
    }
  }

  private static Message readMessage(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case VOTE_REQUEST ->
          new VoteRequest(reader.readBoolean(), reader.readVarint(), readPosition(reader));
      case VOTE_RESPONSE ->
          new VoteResponse(
              reader.readBoolean(),
              reader.readVarint(),
              reader.readBoolean(),
              reader.readVarint(),
              reader.readEnum(Integrity.values()),
              reader.readBoolean(),
              reader.readBoolean());
      case APPEND ->
          new Append(
              reader.readVarintAsInt(),
              readPosition(reader),
              reader.readVarint(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readList(LogEntry::readFrom));
      case APPEND_RESPONSE ->
          new AppendResponse(
              reader.readVarintAsInt(),
              reader.readBoolean(),
              readPosition(reader),
              reader.readVarint(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readBoolean(),
              reader.readBoolean());
      case TOKEN_DEPOSIT -> new TokenDeposit(reader.readVarint());
      case TOKEN_RECEIPT -> new TokenReceipt(reader.readVarint(), reader.readBoolean());
      case TOKEN_REQUEST -> new TokenRequest(reader.readVarint(), StopToken.readFrom(reader));
      case TOKEN_RESPONSE ->
          new TokenResponse(reader.readVarint(), reader.readBoolean(), readPosition(reader));
      case DISK_EXHAUSTED -> new DiskExhausted(reader.readVarint(), reader.readVarint());
      case COMMIT -> new Commit(reader.readVarint());
      case TIMEOUT_NOW -> new TimeoutNow(reader.readNullable(Memberships::readFrom));
      case READ_PROBE -> new ReadProbe(reader.readVarint());
      case READ_REPLY ->
          new ReadReply(
              reader.readVarint(), reader.readBoolean(), reader.readVarint(), reader.readVarint());
      case SNAPSHOT_REQUEST -> new SnapshotRequest();
      case SNAPSHOT_GRANT -> new SnapshotGrant();
      case SNAPSHOT_OFFER ->
          new SnapshotOffer(
              reader.readVarint(),
              readPosition(reader),
              reader.readNullable(LogEntry::readFrom),
              reader.readBoolean(),
              reader.readVarint(),
              reader.readVarint());
      case SNAPSHOT_CHUNK ->
          new SnapshotChunk(
              reader.readVarint(),
              reader.readVarint(),
              reader.readNullable(ByteReader::readSizedBytes));
      case SNAPSHOT_ACK ->
          new SnapshotAck(
              reader.readVarint(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readNullable(ByteReader::readSizedBytes));
      default -> throw new MalformedDataException("Raft message has unknown type=" + type);
    };
  }

  private static void writePosition(ByteWriter writer, LogPosition position) {
    writer.writeVarint(position.term()).writeVarint(position.index());
  }

  private static LogPosition readPosition(ByteReader reader) {
    return new LogPosition(reader.readVarint(), reader.readVarint());
  }
}
