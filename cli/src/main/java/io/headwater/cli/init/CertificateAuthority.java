package io.headwater.cli.init;

import io.headwater.security.SiteIdentity;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues node certificates. Keys are ECDSA P-256, which every browser and Redis client accepts. */
final class CertificateAuthority {
  /** Below the 825 days that Apple's platforms accept for a server certificate. */
  static final Duration NODE_VALIDITY = Duration.ofDays(730);

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /** Certificates are also valid on a host whose clock is behind by this much. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  record CertifiedKey(X509Certificate certificate, PrivateKey key) {}

  private final CertifiedKey authority;

  CertificateAuthority(CertifiedKey authority) {
    this.authority = authority;
  }

  /**
   * Returns a new self-signed authority. Its name is unique, so that two can be trusted at once.
   */
  static CertifiedKey generateAuthority() throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeys();
    X500Name name =
        createName("Headwater authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys, Instant.now(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    return new CertifiedKey(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
  }

  /**
   * Returns a new key whose certificate names {@code host} for clients and {@code site} for nodes.
   */
  CertifiedKey issueCertificate(String site, String nodeName, String host, Instant issueTime)
      throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeys();
    boolean ipAddress = NetUtil.createByteArrayFromIpAddressString(host) != null;
    GeneralName[] names = {
      new GeneralName(ipAddress ? GeneralName.iPAddress : GeneralName.dNSName, host),
      new GeneralName(GeneralName.uniformResourceIdentifier, SiteIdentity.formatUri(site))
    };
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X500Name issuer =
        X500Name.getInstance(authority.certificate().getSubjectX500Principal().getEncoded());
    X509v3CertificateBuilder builder =
        createBuilder(issuer, createName(nodeName), keys, issueTime, NODE_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(authority.certificate().getPublicKey()));
    return new CertifiedKey(signCertificate(builder, authority.key()), keys.getPrivate());
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Instant issueTime, Duration validity)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM).add(BigInteger.ONE),
            Date.from(issueTime.minus(CLOCK_TOLERANCE)),
            Date.from(issueTime.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("the authority's key must be an EC key", e);
    }
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }
}
