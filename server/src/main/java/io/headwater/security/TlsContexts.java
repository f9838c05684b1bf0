package io.headwater.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * The TLS configurations built from one version of a node's files. Netty uses BoringSSL where its
 * native library loads, and the JDK's provider elsewhere; journal/decisions/security.md compares
 * them.
 *
 * @param publicServer for the client and admin ports, whose users authenticate by password
 * @param nodeServer for the peer and link ports, which require a certificate
 * @param nodeClient for connections to those ports
 * @param expiryTime the earliest expiry in the node's certificate chain
 */
record TlsContexts(
    SslContext publicServer, SslContext nodeServer, SslContext nodeClient, Instant expiryTime) {
  private static final String TLS_1_3 = "TLSv1.3";

  /** Only authenticated encryption with forward secrecy. */
  private static final List<String> CIPHER_SUITES =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

  /**
   * Throws {@link SecurityFileException} unless the other nodes of {@code site} would accept it.
   */
  static TlsContexts loadContexts(SecurityFiles files, String site) {
    List<X509Certificate> chain = PemFiles.readCertificates(files.certificateFile());
    PrivateKey key = PemFiles.readPrivateKey(files.keyFile(), chain.getFirst());
    String certifiedSite = SiteIdentity.extractSite(chain.getFirst());
    if (!certifiedSite.equals(site)) {
      throw new SecurityFileException(
          files.certificateFile(),
          "the certificate is for site %s; expected the subject alternative name URI:%s"
              .formatted(certifiedSite, SiteIdentity.formatUri(site)));
    }
    try {
      X509TrustManager trustManager =
          createTrustManager(PemFiles.readCertificates(files.authorityFile()));
      validateChain(files, chain, trustManager);
      return new TlsContexts(
          SslContextBuilder.forServer(key, chain)
              .protocols(TLS_1_3, "TLSv1.2")
              .ciphers(CIPHER_SUITES, SupportedCipherSuiteFilter.INSTANCE)
              .build(),
          SslContextBuilder.forServer(key, chain)
              .protocols(TLS_1_3)
              .trustManager(trustManager)
              .clientAuth(ClientAuth.REQUIRE)
              .build(),
          SslContextBuilder.forClient()
              .protocols(TLS_1_3)
              .keyManager(key, chain)
              .trustManager(trustManager)
              // Nodes verify the site instead of the host, which a proxy or NAT may replace.
              .endpointIdentificationAlgorithm(null)
              .build(),
          chain.stream()
              .map(certificate -> certificate.getNotAfter().toInstant())
              .min(Instant::compareTo)
              .orElseThrow());
    } catch (GeneralSecurityException | IOException e) {
      throw new SecurityFileException(files.certificateFile(), "cannot configure TLS: " + e);
    }
  }

  private static X509TrustManager createTrustManager(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  private static void validateChain(
      SecurityFiles files, List<X509Certificate> chain, X509TrustManager trustManager) {
    X509Certificate[] certificates = chain.toArray(X509Certificate[]::new);
    try {
      certificates[0].checkValidity();
    } catch (CertificateException _) {
      throw new SecurityFileException(
          files.certificateFile(),
          "the certificate is valid only from %s to %s; run 'headwater init --renew-certificates'"
              .formatted(
                  certificates[0].getNotBefore().toInstant(),
                  certificates[0].getNotAfter().toInstant()));
    }
    try {
      // TLS 1.3 has no key exchange name, and the JDK passes this authentication type for it.
      trustManager.checkClientTrusted(certificates, "UNKNOWN");
      trustManager.checkServerTrusted(certificates, "UNKNOWN");
    } catch (CertificateException e) {
      throw new SecurityFileException(
          files.certificateFile(),
          "expected a certificate for TLS clients and servers from an authority in %s: %s"
              .formatted(files.authorityFile(), e.getMessage()));
    }
  }
}
