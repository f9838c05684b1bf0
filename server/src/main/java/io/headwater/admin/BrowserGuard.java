package io.headwater.admin;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from using an operator's browser to reach the API. A page of another origin is
 * recognized by the headers that browsers add. A page that has rebound its own DNS name to this
 * node is recognized by that name in the Host header.
 */
final class BrowserGuard {
  private final String scheme;
  private final List<String> hostNames;

  /** {@code hostNames} are accepted in the Host header, as are IP addresses and localhost. */
  BrowserGuard(String scheme, List<String> hostNames) {
    this.scheme = scheme;
    this.hostNames = hostNames;
  }

  /** Returns why {@code request} for {@code path} must be rejected, or null. */
  @Nullable String findViolation(HttpRequest request, String path) {
    if (AdminApi.isHealthCheck(path)) {
      // A load balancer sends its own host name, and the response holds no data.
      return null;
    }
    HttpHeaders headers = request.headers();
    String authority = headers.get(HttpHeaderNames.HOST, "localhost").toLowerCase(Locale.ROOT);
    String host = authority.replaceFirst(":[0-9]*$", "");
    if (!host.equals("localhost")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)
        && hostNames.stream().noneMatch(host::equalsIgnoreCase)) {
      return "the Host header must be an IP address, localhost or the host of this node's admin_address";
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String fetchSite = headers.get("Sec-Fetch-Site", "none");
    boolean sameOrigin =
        (origin == null || origin.equalsIgnoreCase(scheme + "://" + authority))
            && (fetchSite.equals("none") || fetchSite.equals("same-origin"));
    // A page that links to the dashboard cannot read it. A frame has another destination.
    boolean followedLink =
        path.equals("/") && headers.contains("Sec-Fetch-Dest", "document", /* ignoreCase= */ true);
    return sameOrigin || followedLink ? null : "cross-origin requests are not allowed";
  }
}
