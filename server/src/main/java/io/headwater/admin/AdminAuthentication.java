package io.headwater.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.security.NodeSecurity;
import io.headwater.security.Role;
import io.headwater.security.User;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Base64;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * TLS and HTTP Basic authentication, which browsers, curl and Prometheus all support. A browser
 * resends the password by itself, so {@link BrowserGuard} must reject cross-origin requests.
 */
final class AdminAuthentication {
  /** The {@code WWW-Authenticate} header of a 401 response. */
  static final String CHALLENGE = "Basic realm=\"Headwater\", charset=\"UTF-8\"";

  private static final String SCHEME = "Basic ";

  /** The API paths of the monitor role. None of them returns keys or values. */
  private static final Set<String> MONITOR_API_PATHS = Set.of("/v1/status", "/v1/history");

  private static final String PLAINTEXT_ERROR =
      "{\"error\": \"this port requires TLS; use https://, or pass --credentials FILE\"}";
  private static final byte[] PLAINTEXT_RESPONSE =
      String.join(
              "\r\n",
              "HTTP/1.1 426 Upgrade Required",
              "Content-Type: application/json",
              "Content-Length: " + PLAINTEXT_ERROR.length(),
              "Connection: close",
              "",
              PLAINTEXT_ERROR)
          .getBytes(US_ASCII);

  private final @Nullable NodeSecurity security;

  /** With a null {@code security}, connections are plaintext and every request is permitted. */
  AdminAuthentication(@Nullable NodeSecurity security) {
    this.security = security;
  }

  /** Appends TLS to the empty pipeline of {@code channel}. */
  void secureChannel(Channel channel) {
    if (security != null) {
      security.securePublicChannel(channel, PLAINTEXT_RESPONSE);
    }
  }

  /** Returns the response that refuses {@code request}, or null if it is permitted. */
  @Nullable AdminResponse findRefusal(HttpRequest request, String path) {
    if (security == null || AdminApi.isHealthCheck(path)) {
      return null;
    }
    User user = findUser(security, request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
    if (user == null) {
      return AdminResponse.createError(
          HttpResponseStatus.UNAUTHORIZED,
          "expected the name and password of a user with the role admin or monitor");
    }
    boolean monitoring =
        AdminApi.isQuery(request.method())
            && (!path.startsWith("/v1/") || MONITOR_API_PATHS.contains(path));
    return monitoring || user.role() == Role.ADMIN
        ? null
        : AdminResponse.createError(
            HttpResponseStatus.FORBIDDEN,
            "user %s has the role %s; this request requires admin"
                .formatted(user.name(), user.role()));
  }

  private static @Nullable User findUser(NodeSecurity security, String authorization) {
    if (!authorization.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())) {
      return null;
    }
    byte[] decoded;
    try {
      decoded = Base64.getDecoder().decode(authorization.substring(SCHEME.length()).strip());
    } catch (IllegalArgumentException _) {
      return null;
    }
    String[] parts = new String(decoded, ISO_8859_1).split(":", 2);
    return parts.length < 2
        ? null
        : security.authenticateUser(
            parts[0], parts[1].getBytes(ISO_8859_1), /* clientPort= */ false);
  }
}
