package io.headwater.security;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;

/**
 * The site that a node certificate belongs to: its one subject alternative name of the form {@code
 * URI:urn:headwater:site:NAME}.
 */
public final class SiteIdentity {
  /** The site of a certificate that names none, or several. It equals no valid site name. */
  static final String NO_SITE = "(none)";

  private static final String URI_PREFIX = "urn:headwater:site:";
  private static final int URI_NAME_TYPE = 6;

  private SiteIdentity() {}

  public static String formatUri(String site) {
    return URI_PREFIX + site;
  }

  static String extractSite(X509Certificate certificate) {
    Collection<List<?>> names;
    try {
      names = certificate.getSubjectAlternativeNames();
    } catch (CertificateParsingException _) {
      return NO_SITE;
    }
    if (names == null) {
      return NO_SITE;
    }
    List<String> uris =
        names.stream()
            .filter(name -> name.get(0).equals(URI_NAME_TYPE))
            .map(name -> String.valueOf(name.get(1)))
            .filter(uri -> uri.startsWith(URI_PREFIX))
            .toList();
    return uris.size() == 1 ? uris.getFirst().substring(URI_PREFIX.length()) : NO_SITE;
  }
}
