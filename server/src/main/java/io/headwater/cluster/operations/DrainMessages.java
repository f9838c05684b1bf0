package io.headwater.cluster.operations;

import io.headwater.binary.ByteReader;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.rpc.RequestLeases;
import io.headwater.cluster.rpc.SiteMessageType;
import io.headwater.record.Epochs;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries a promotion's request for a drain to the source, and the replies back. The leaders of
 * partition 0 exchange the messages. The sink repeats its request, and the source answers each copy
 * with the current state and a token of {@link RequestLeases}. The source drains only while
 * requests return its tokens, so it refuses no writes for a command that has ended.
 */
public final class DrainMessages {
  /**
   * Asks {@code sourceSite} to drain {@code epoch}, or a raise of it. Without {@code permitsDrain},
   * it asks only for a reply.
   */
  public record Request(long requestId, String sourceSite, long epoch, boolean permitsDrain) {}

  /**
   * The state of a request at the source. With neither a result nor a failure, it is in progress.
   *
   * @param epoch the drained epoch if {@code result} is {@code DRAINED}
   * @param drainId identifies that drain
   */
  record Reply(@Nullable DrainResult result, long epoch, long drainId, @Nullable String failure) {
    static final Reply IN_PROGRESS = new Reply(null, Epochs.NONE, 0, null);

    static Reply createUndrained(DrainResult result) {
      return new Reply(result, Epochs.NONE, 0, null);
    }
  }

  /** Whether the link took a request, and the reply that has arrived since the previous one. */
  public record Exchange(boolean sent, @Nullable Reply reply) {}

  public static final Procedure<Request, Exchange> SEND_REQUEST =
      new Procedure<>("send_drain_request", Request.class, Exchange.class);

  /** Covers a round trip at the highest lag at which a source drains. */
  private static final Duration LEASE_DURATION = Duration.ofSeconds(5);

  /** More concurrent promotions than this can lose replies and repeat a drain. */
  private static final int MAX_REQUEST_COUNT = 64;

  /** One drain, which all requests of {@code site} for {@code epoch} share while it runs. */
  private record Attempt(String site, long epoch, CompletableFuture<Reply> reply) {}

  private final RequestLeases leases;
  private final LocalNode node;
  private final SwitchoverCoordinator switchover;
  private final SequencedMap<Long, Attempt> attemptsByRequestId = new LinkedHashMap<>();
  private final SequencedMap<Long, Reply> repliesByRequestId = new LinkedHashMap<>();

  /** At a sink, the token of each request's last reply. */
  private final SequencedMap<Long, Long> tokensByRequestId = new LinkedHashMap<>();

  /** At the source, the last valid token that each sink has returned. */
  private final Map<String, Long> tokensBySite = new HashMap<>();

  public DrainMessages(ControlContext context, LocalNode node, SwitchoverCoordinator switchover) {
    leases = new RequestLeases(context, LEASE_DURATION);
    this.node = node;
    this.switchover = switchover;
  }

  public Exchange sendRequest(Request request) {
    long token =
        request.permitsDrain()
            ? tokensByRequestId.getOrDefault(request.requestId(), RequestLeases.NO_TOKEN)
            : RequestLeases.NO_TOKEN;
    boolean sent =
        node.sendSiteMessage(
            request.sourceSite(),
            () ->
                SiteMessageType.DRAIN_REQUEST
                    .beginMessage()
                    .writeLong(request.requestId())
                    .writeLong(request.epoch())
                    .writeLong(token)
                    .toByteArray());
    return new Exchange(sent, repliesByRequestId.remove(request.requestId()));
  }

  public void handleRequest(String remoteSite, ByteReader reader) {
    long requestId = reader.readLong();
    long epoch = reader.readLong();
    long token = reader.readLong();
    boolean leased = leases.isValid(token);
    if (leased) {
      tokensBySite.put(remoteSite, token);
    }
    Attempt attempt = attemptsByRequestId.get(requestId);
    if (attempt == null && leased) {
      attempt = joinOrStartAttempt(remoteSite, epoch);
      putBounded(attemptsByRequestId, requestId, attempt);
    }
    Reply reply = attempt == null ? Reply.IN_PROGRESS : attempt.reply().getNow(Reply.IN_PROGRESS);
    node.sendSiteMessage(remoteSite, () -> encodeReply(requestId, reply));
  }

  public void handleReply(ByteReader reader) {
    long requestId = reader.readLong();
    var reply =
        new Reply(
            reader.readNullable(input -> input.readEnum(DrainResult.values())),
            reader.readLong(),
            reader.readLong(),
            reader.readNullable(ByteReader::readString));
    putBounded(tokensByRequestId, requestId, reader.readLong());
    putBounded(repliesByRequestId, requestId, reply);
  }

  private Attempt joinOrStartAttempt(String site, long epoch) {
    return attemptsByRequestId.values().stream()
        .filter(
            attempt ->
                attempt.site.equals(site) && attempt.epoch == epoch && !attempt.reply.isDone())
        .findFirst()
        .orElseGet(
            () ->
                new Attempt(
                    site,
                    epoch,
                    switchover
                        .drainForPromotion(
                            epoch,
                            site,
                            () ->
                                leases.isValid(
                                    tokensBySite.getOrDefault(site, RequestLeases.NO_TOKEN)))
                        .exceptionally(DrainMessages::describeFailure)));
  }

  private static <T> void putBounded(SequencedMap<Long, T> entries, long requestId, T value) {
    entries.put(requestId, value);
    if (entries.size() > MAX_REQUEST_COUNT) {
      entries.pollFirstEntry();
    }
  }

  private static Reply describeFailure(Throwable failure) {
    return new Reply(
        null,
        Epochs.NONE,
        0,
        String.valueOf(OperationException.unwrapFailure(failure).getMessage()));
  }

  private byte[] encodeReply(long requestId, Reply reply) {
    return SiteMessageType.DRAIN_REPLY
        .beginMessage()
        .writeLong(requestId)
        .writeNullable(reply.result(), (result, output) -> output.writeEnum(result))
        .writeLong(reply.epoch())
        .writeLong(reply.drainId())
        .writeNullable(reply.failure(), (failure, output) -> output.writeString(failure))
        .writeLong(leases.issueToken())
        .toByteArray();
  }
}
