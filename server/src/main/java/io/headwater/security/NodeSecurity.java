package io.headwater.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS and users for all ports of a node. New connections use the latest valid version of the files;
 * established connections keep the certificates of their handshake.
 */
public final class NodeSecurity {
  /** How often the node calls {@link #reloadFiles}. */
  public static final Duration RELOAD_PERIOD = Duration.ofSeconds(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeSecurity.class);
  private static final Duration EXPIRY_WARNING_TIME = Duration.ofDays(30);
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofHours(1);

  private final ReloadableValue<TlsContexts> contexts;
  private final ReloadableValue<Users> users;
  private final TlsHandlers publicHandlers = TlsHandlers.createWithPool("tls-client-", 2);
  private final TlsHandlers nodeHandlers = TlsHandlers.createWithPool("tls-node-", 1);
  private final AtomicLong authenticationFailureCount = new AtomicLong();
  private Instant nextWarningTime = Instant.MIN;

  /** Loads the files of a node of {@code site}, or throws {@link SecurityFileException}. */
  public NodeSecurity(SecurityFiles files, String site) {
    contexts =
        new ReloadableValue<>(
            List.of(files.authorityFile(), files.certificateFile(), files.keyFile()),
            () -> TlsContexts.loadContexts(files, site));
    users =
        new ReloadableValue<>(List.of(files.usersFile()), () -> Users.loadUsers(files.usersFile()));
    LOGGER.info(
        "TLS provider: {}; the certificate expires at {}",
        SslContext.defaultServerProvider(),
        getCertificateExpiryTime());
  }

  /** Returns the site in the other end's certificate, or null if {@code channel} has no TLS. */
  public static @Nullable String findCertifiedSite(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null) {
      return null;
    }
    try {
      return SiteIdentity.extractSite(
          (X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException _) {
      return SiteIdentity.NO_SITE;
    }
  }

  /** Applies changed files. It blocks on the disk. */
  public synchronized void reloadFiles() {
    contexts.reloadIfChanged();
    users.reloadIfChanged();
    Instant now = Instant.now();
    Instant expiryTime = getCertificateExpiryTime();
    if (now.plus(EXPIRY_WARNING_TIME).isAfter(expiryTime) && now.isAfter(nextWarningTime)) {
      nextWarningTime = now.plus(EXPIRY_WARNING_PERIOD);
      LOGGER.warn(
          "the certificate expires at {}; run 'headwater init --renew-certificates'", expiryTime);
    }
  }

  /**
   * Appends TLS to the empty pipeline of a client or admin connection.
   *
   * @param plaintextReply the answer to a client that does not use TLS
   */
  public void securePublicChannel(Channel channel, byte[] plaintextReply) {
    publicHandlers.addHandlers(channel, contexts.getValue().publicServer(), plaintextReply);
  }

  /** Appends mutual TLS to the empty pipeline of a peer or link connection. */
  public void secureNodeChannel(Channel channel, boolean accepted) {
    if (accepted) {
      nodeHandlers.addHandlers(channel, contexts.getValue().nodeServer(), new byte[0]);
    } else {
      nodeHandlers.addHandlers(channel, contexts.getValue().nodeClient());
    }
  }

  /** Returns the current users. A reload replaces the instance. */
  public Users getUsers() {
    return users.getValue();
  }

  /** Returns the user if the password is theirs and their role is valid on the given port. */
  public @Nullable User authenticateUser(String name, byte[] password, boolean clientPort) {
    User user = getUsers().authenticateUser(name, password);
    if (user == null || !user.role().isValidOnPort(clientPort)) {
      authenticationFailureCount.incrementAndGet();
      return null;
    }
    return user;
  }

  public Instant getCertificateExpiryTime() {
    return contexts.getValue().expiryTime();
  }

  /** Returns whether a changed file is invalid, so that its previous version is in use. */
  public boolean hasReloadFailed() {
    return contexts.hasFailed() || users.hasFailed();
  }

  public long getAuthenticationFailureCount() {
    return authenticationFailureCount.get();
  }

  public long getTlsFailureCount() {
    return publicHandlers.getFailureCount() + nodeHandlers.getFailureCount();
  }
}
