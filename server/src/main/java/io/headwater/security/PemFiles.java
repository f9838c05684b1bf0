package io.headwater.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads certificates and keys. Every failure is a {@link SecurityFileException}. */
public final class PemFiles {
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private PemFiles() {}

  /** Returns the certificates in {@code file}, of which there is at least one. */
  public static List<X509Certificate> readCertificates(Path file) {
    byte[] pem = new String(readFile(file), UTF_8).replace("\uFEFF", "").getBytes(UTF_8);
    try {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException();
      }
      return certificates;
    } catch (CertificateException _) {
      throw new SecurityFileException(file, "expected one or more PEM certificates");
    }
  }

  /** Returns the key in {@code file}, which must belong to {@code certificate}. */
  public static PrivateKey readPrivateKey(Path file, X509Certificate certificate) {
    Matcher matcher = PRIVATE_KEY.matcher(new String(readPrivateFile(file), ISO_8859_1));
    if (!matcher.find()) {
      throw new SecurityFileException(
          file,
          "expected an unencrypted PKCS #8 PEM key; convert it with 'openssl pkcs8 -topk8 -nocrypt'");
    }
    try {
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
      requireMatchingKeys(key, certificate);
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      throw new SecurityFileException(
          file,
          "expected the EC or RSA key of the certificate " + certificate.getSubjectX500Principal());
    }
  }

  static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw createReadError(file, e);
    }
  }

  /** Reads a file that only its owner and group may access. */
  static byte[] readPrivateFile(Path file) {
    Set<PosixFilePermission> permissions;
    try {
      permissions = Files.getPosixFilePermissions(file);
    } catch (IOException e) {
      throw createReadError(file, e);
    }
    if (permissions.contains(PosixFilePermission.OTHERS_READ)
        || permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
      throw new SecurityFileException(file, "all users can access it; run 'chmod o= " + file + "'");
    }
    return readFile(file);
  }

  private static SecurityFileException createReadError(Path file, IOException cause) {
    return new SecurityFileException(file, "cannot read it: " + cause.getClass().getSimpleName());
  }

  private static void requireMatchingKeys(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    var signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the keys are not a pair");
    }
  }
}
