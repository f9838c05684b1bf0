package io.headwater.client;

import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link ClusterClient}.
 *
 * @param replyTimeout limits the wait for a connection and for each reply. Exceeding it closes the
 *     connection, so every command in flight on it has an unknown outcome.
 * @param retryDuration how long a command that had no effect is sent again; zero disables retries,
 *     after {@code MOVED} too. A retried command can be overtaken by a later one.
 * @param replicaReads whether connections send {@code READONLY}, which {@link
 *     ClusterClient#sendToReplica} requires
 * @param maxPendingBytes past this total size of unfinished commands, new ones are refused
 * @param userName null for the default user
 */
public record ClientOptions(
    Duration replyTimeout,
    Duration retryDuration,
    boolean replicaReads,
    long maxPendingBytes,
    @Nullable String userName,
    @Nullable String password,
    @Nullable SslContext sslContext) {
  public static final ClientOptions DEFAULT =
      new ClientOptions(
          Duration.ofSeconds(10), Duration.ofSeconds(10), false, 256L << 20, null, null, null);

  public ClientOptions withTimeouts(Duration replyTimeout, Duration retryDuration) {
    return new ClientOptions(
        replyTimeout, retryDuration, replicaReads, maxPendingBytes, userName, password, sslContext);
  }

  public ClientOptions withReplicaReads(boolean replicaReads) {
    return new ClientOptions(
        replyTimeout, retryDuration, replicaReads, maxPendingBytes, userName, password, sslContext);
  }

  public ClientOptions withMaxPendingBytes(long maxPendingBytes) {
    return new ClientOptions(
        replyTimeout, retryDuration, replicaReads, maxPendingBytes, userName, password, sslContext);
  }

  public ClientOptions withSecurity(
      @Nullable String userName, @Nullable String password, @Nullable SslContext sslContext) {
    return new ClientOptions(
        replyTimeout, retryDuration, replicaReads, maxPendingBytes, userName, password, sslContext);
  }

  /** Uses TLS and {@code credentials}; with null, uses neither. */
  public ClientOptions withCredentials(@Nullable Credentials credentials) {
    return credentials == null
        ? withSecurity(null, null, null)
        : withSecurity(
            credentials.userName(), credentials.password(), credentials.createNettyContext());
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "ClientOptions[userName=" + userName + ", tls=" + (sslContext != null) + "]";
  }
}
