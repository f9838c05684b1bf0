package io.headwater.cluster.operations;

import io.headwater.binary.ByteReader;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.rpc.SiteMessageType;
import io.headwater.record.Epochs;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries a promotion's request for a switchover to the source, and the replies back. The leaders
 * of partition 0 exchange the messages. The sink repeats its request, and the source answers each
 * copy with the current state.
 */
public final class DrainMessages {
  /** Asks {@code sourceSite} to hand over {@code epoch}. */
  public record Request(long requestId, String sourceSite, long epoch) {}

  /**
   * The state of a request at the source. With neither a result nor a failure, it is in progress.
   *
   * @param newEpoch the requesting site's epoch if {@code result} is {@code DRAINED}
   */
  record Reply(@Nullable DrainResult result, long newEpoch, @Nullable String failure) {
    static final Reply IN_PROGRESS = new Reply(null, Epochs.NONE, null);

    static Reply createUndrained(DrainResult result) {
      return new Reply(result, Epochs.NONE, null);
    }
  }

  /** Whether the link took a request, and the reply that has arrived since the previous one. */
  public record Exchange(boolean sent, @Nullable Reply reply) {}

  public static final Procedure<Request, Exchange> SEND_REQUEST =
      new Procedure<>("send_drain_request", Request.class, Exchange.class);

  private record Attempt(long requestId, CompletableFuture<Reply> reply) {}

  private final LocalNode node;
  private final SwitchoverCoordinator switchover;
  private final Map<String, Attempt> attemptsBySite = new HashMap<>();
  private long answeredRequestId;
  private @Nullable Reply receivedReply;

  public DrainMessages(LocalNode node, SwitchoverCoordinator switchover) {
    this.node = node;
    this.switchover = switchover;
  }

  public Exchange sendRequest(Request request) {
    boolean sent =
        node.sendSiteMessage(
            request.sourceSite(),
            () ->
                SiteMessageType.DRAIN_REQUEST
                    .beginMessage()
                    .writeLong(request.requestId())
                    .writeLong(request.epoch())
                    .toByteArray());
    if (answeredRequestId != request.requestId()) {
      return new Exchange(sent, null);
    }
    var exchange = new Exchange(sent, receivedReply);
    receivedReply = null;
    return exchange;
  }

  public void handleRequest(String remoteSite, ByteReader reader) {
    long requestId = reader.readLong();
    long epoch = reader.readLong();
    Attempt attempt = attemptsBySite.get(remoteSite);
    if (attempt == null || (attempt.requestId() != requestId && attempt.reply().isDone())) {
      attempt =
          new Attempt(
              requestId,
              switchover
                  .handOverEpoch(epoch, remoteSite)
                  .exceptionally(DrainMessages::describeFailure));
      attemptsBySite.put(remoteSite, attempt);
    }
    Reply reply = attempt.reply().getNow(Reply.IN_PROGRESS);
    node.sendSiteMessage(remoteSite, () -> encodeReply(requestId, reply));
  }

  public void handleReply(ByteReader reader) {
    long requestId = reader.readLong();
    receivedReply =
        new Reply(
            reader.readNullable(input -> input.readEnum(DrainResult.values())),
            reader.readLong(),
            reader.readNullable(ByteReader::readString));
    answeredRequestId = requestId;
  }

  private static Reply describeFailure(Throwable failure) {
    return new Reply(
        null, Epochs.NONE, String.valueOf(OperationException.unwrapFailure(failure).getMessage()));
  }

  private static byte[] encodeReply(long requestId, Reply reply) {
    return SiteMessageType.DRAIN_REPLY
        .beginMessage()
        .writeLong(requestId)
        .writeNullable(reply.result(), (result, output) -> output.writeEnum(result))
        .writeLong(reply.newEpoch())
        .writeNullable(reply.failure(), (failure, output) -> output.writeString(failure))
        .toByteArray();
  }
}
