package io.headwater.transport;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request on a peer address, for which neither node needs to know the other. Confined to the
 * consensus scheduler.
 *
 * <pre>
 * request:   "HWPQ" | version:u8 | siteName:string | the requester's bytes
 * reply:     refusal:string, empty if accepted
 * response:  the responder's bytes, after one version byte
 * </pre>
 */
final class PeerQuery implements Network.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerQuery.class);
  private static final int MAGIC = 0x48575051;
  private static final int FORMAT_VERSION = 5;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final String address;
  private final Consumer<Optional<byte[]>> callback;
  private final Network.Connection connection;
  private boolean accepted;
  private boolean finished;

  private PeerQuery(
      Network network, Scheduler scheduler, String address, Consumer<Optional<byte[]>> callback) {
    this.address = address;
    this.callback = callback;
    connection = network.connect(address, scheduler, this);
  }

  static void startQuery(
      Network network,
      Scheduler scheduler,
      String siteName,
      String address,
      byte[] payload,
      Consumer<Optional<byte[]>> callback) {
    var query = new PeerQuery(network, scheduler, address, callback);
    query.connection.send(
        new ByteWriter()
            .writeInt(MAGIC)
            .writeByte(FORMAT_VERSION)
            .writeString(siteName)
            .writeSizedBytes(payload)
            .toByteArray());
    scheduler.schedule(TIMEOUT, () -> query.finishQuery(Optional.empty()));
  }

  static boolean isRequest(byte[] message) {
    return new ByteReader(message).readInt() == MAGIC;
  }

  static void answerRequest(
      byte[] request,
      String siteName,
      UnaryOperator<byte[]> responder,
      Network.Connection connection) {
    var reader = new ByteReader(request);
    reader.readInt();
    reader.readFormatVersion("peer query", FORMAT_VERSION);
    String expectedSite = reader.readString();
    if (!expectedSite.equals(siteName)) {
      throw new MalformedDataException(
          "this is site %s; the query expected site %s".formatted(siteName, expectedSite));
    }
    byte[] response = responder.apply(reader.readSizedBytes());
    connection.send(new ByteWriter().writeString("").toByteArray());
    connection.send(
        new ByteWriter().writeByte(FORMAT_VERSION).writeSizedBytes(response).toByteArray());
  }

  @Override
  public void onMessage(byte[] message) {
    var reader = new ByteReader(message);
    try {
      if (accepted) {
        reader.readFormatVersion("peer query response", FORMAT_VERSION);
        finishQuery(Optional.of(reader.readSizedBytes()));
        return;
      }
      String refusal = reader.readString();
      if (!refusal.isEmpty()) {
        throw new MalformedDataException(refusal);
      }
      accepted = true;
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "the query to {} failed: {}",
          address,
          Refusals.explainRefusal(String.valueOf(exception.getMessage())));
      // The timeout ends the query, which limits the rate of these warnings.
      connection.close();
    }
  }

  @Override
  public void onClose(String cause) {
    finishQuery(Optional.empty());
  }

  private void finishQuery(Optional<byte[]> response) {
    if (!finished) {
      finished = true;
      connection.close();
      callback.accept(response);
    }
  }
}
