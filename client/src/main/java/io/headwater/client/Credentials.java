package io.headwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * A user's name and password, and the authority that signs the nodes' certificates. They come from
 * a TOML file, so that no password appears in process arguments:
 *
 * <pre>
 * user = "admin"
 * password = "..."
 * authority_file = "authority.pem"   # relative to this file
 * </pre>
 */
public record Credentials(String userName, String password, Path authorityFile) {
  private static final List<String> KEYS = List.of("user", "password", "authority_file");

  /** Reads {@code file}, which must not be readable by all users. Errors never quote it. */
  public static Credentials loadCredentials(Path file) throws IOException {
    JsonNode table;
    try {
      if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
        throw new IOException(file + ": all users can read it; run 'chmod o= " + file + "'");
      }
      table = new TomlMapper().readTree(Files.readString(file).replaceFirst("^\uFEFF", ""));
    } catch (NoSuchFileException e) {
      throw new IOException(file + ": the credentials file does not exist", e);
    } catch (CharacterCodingException e) {
      throw new IOException(file + ": expected UTF-8 text; save the file in that encoding", e);
    } catch (JsonProcessingException _) {
      throw createFormatError(file);
    }
    if (table.size() != KEYS.size()
        || !KEYS.stream().allMatch(key -> table.path(key).isTextual())) {
      throw createFormatError(file);
    }
    var credentials =
        new Credentials(
            table.get("user").asText(),
            table.get("password").asText(),
            file.toAbsolutePath().resolveSibling(table.get("authority_file").asText()));
    // Reports an unusable authority file here, rather than at the first connection.
    try {
      credentials.createJdkContext();
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
    return credentials;
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "Credentials[userName=" + userName + ", authorityFile=" + authorityFile + "]";
  }

  /** Returns a context that verifies the server's certificate and host name. */
  SslContext createNettyContext() {
    try {
      return SslContextBuilder.forClient()
          .trustManager(createTrustManagers())
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (IOException | GeneralSecurityException e) {
      throw createAuthorityError(e);
    }
  }

  /** Uses no class of Netty, whose initialization would delay each short command. */
  SSLContext createJdkContext() {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, createTrustManagers().getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw createAuthorityError(e);
    }
  }

  String formatBasicAuthorization() {
    return "Basic "
        + Base64.getEncoder().encodeToString((userName + ":" + password).getBytes(UTF_8));
  }

  private IllegalArgumentException createAuthorityError(Exception cause) {
    return new IllegalArgumentException(
        "authority_file " + authorityFile + " is not a readable file of PEM certificates", cause);
  }

  private TrustManagerFactory createTrustManagers() throws IOException, GeneralSecurityException {
    byte[] pem =
        new String(Files.readAllBytes(authorityFile), UTF_8).replace("\uFEFF", "").getBytes(UTF_8);
    var authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (var certificate :
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem))) {
      authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
    }
    if (authorities.size() == 0) {
      throw new CertificateException("the file has no certificate");
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return factory;
  }

  private static IOException createFormatError(Path file) {
    return new IOException(file + ": expected TOML with exactly the strings " + KEYS);
  }
}
