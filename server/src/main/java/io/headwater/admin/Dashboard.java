package io.headwater.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Objects;

/**
 * The page at {@code /}: one document that holds no data and loads only from this node. Its content
 * security policy permits only its own script and style sheet.
 */
final class Dashboard {
  private Dashboard() {}

  static AdminResponse createPage() {
    String script =
        readResource("dashboard-dom.js")
            + readResource("dashboard-status.js")
            + readResource("dashboard-charts.js")
            + readResource("dashboard.js");
    String style = readResource("dashboard.css");
    String policy =
        "default-src 'none'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; script-src '%s'; style-src '%s'"
            .formatted(computeHash(script), computeHash(style));
    String page =
        readResource("dashboard.html")
            .replace("@POLICY@", policy)
            .replace("@STYLE@", style)
            .replace("@SCRIPT@", script);
    return new AdminResponse(
        HttpResponseStatus.OK, "text/html; charset=utf-8", page.getBytes(UTF_8));
  }

  /** Browsers normalize line endings before they hash an inline element. */
  private static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(Dashboard.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8).replace("\r\n", "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String computeHash(String text) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return "sha256-" + Base64.getEncoder().encodeToString(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
