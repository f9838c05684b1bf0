package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The dashboard in a real browser, and the files under deploy/ against a node's metrics. */
class MonitoringTest {
  private static final Path DEPLOY_DIRECTORY = Path.of("..", "deploy");
  private static final Pattern METRIC_NAME = Pattern.compile("\\bheadwater_\\w+");

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void dashboardShowsStreamingCutAndFullsync() throws Exception {
    var browser = ExternalProgram.findProgram("chromium", deployment.getScratchDirectory());
    deployment.start(2, 1, "--set=replication.queue_max_bytes=16KiB");
    String source = getAdminAddress(SOURCE);
    awaitText(
        browser,
        source,
        "site-a · source",
        "site-b · sink",
        ">streaming<",
        "class=\"line series-0\"");

    deployment.runLocal("link", "cut");
    new ExpectedData(deployment.getClient(SOURCE)).writeKeys(createKeys("key", 4321), 2000);
    awaitText(
        browser,
        source,
        ">disconnected<",
        ">accepting writes<",
        "Pending writes</dt><dd class=\"\">4,321<");
    awaitText(browser, getAdminAddress("site-b"), ">disconnected<", ">link down<");

    // At this rate the fullsync outlasts the timeout of the wait.
    deployment.runLocal("link", "set", "--link-mbps=0.4");
    deployment.runLocal("link", "heal");
    awaitText(browser, source, ">fullsync<", "<progress", "% of the key space is current");
  }

  @Test
  void dashboardTreatsMarkupAsTextAndReportsFailedRequests() throws Exception {
    var browser = ExternalProgram.findProgram("chromium", deployment.getScratchDirectory());
    deployment.start(2, 1);
    var admin = new AdminClient(getAdminAddress(SOURCE));
    awaitCondition().until(() -> admin.getJson("/v1/history").required("samples").size() > 1);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    deployment.registerResource(() -> server.stop(0));
    for (String path : List.of("/", "/v1/status", "/v1/history")) {
      String text = admin.getText(path);
      byte[] body =
          text.replace("site-", "<i>site</i>-")
              .replace("\"cause\":\"", "\"cause\":\"<i>cause</i>")
              .getBytes(UTF_8);
      server.createContext(
          path,
          exchange -> {
            exchange
                .getResponseHeaders()
                .set("Content-Type", path.equals("/") ? "text/html" : "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
          });
    }
    server.start();
    String address = "127.0.0.1:" + server.getAddress().getPort();

    awaitText(browser, address, "&lt;i&gt;site&lt;/i&gt;-b · sink", "&lt;i&gt;cause&lt;/i&gt;");
    assertThat(renderPage(browser, address)).doesNotContain("<i>");

    server.removeContext("/v1/status");
    awaitText(browser, address, "class=\"stale\"", "This node does not answer");
  }

  @Test
  void alertRulesAndGrafanaDashboardNameOnlyExportedMetrics() throws IOException {
    deployment.start(2, 1);
    List<String> exportedNames =
        new AdminClient(getAdminAddress(SOURCE))
            .getText("/metrics")
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split("[{ ]", 2)[0])
            .toList();

    for (String file : List.of("prometheus-alerts.yml", "grafana-dashboard.json")) {
      String text = Files.readString(DEPLOY_DIRECTORY.resolve(file));
      assertThat(METRIC_NAME.matcher(text).results().map(MatchResult::group))
          .as(file)
          .isNotEmpty()
          .isSubsetOf(exportedNames);
    }
  }

  private String getAdminAddress(String site) throws IOException {
    return deployment.getLocalDeployment().getAdminAddresses(site).getFirst();
  }

  private void awaitText(ExternalProgram browser, String address, String... expectedTexts) {
    awaitCondition()
        .untilAsserted(() -> assertThat(renderPage(browser, address)).contains(expectedTexts));
  }

  /** Returns the rendered body without its script. The browser can resolve no host name. */
  private String renderPage(ExternalProgram browser, String address) throws Exception {
    String output =
        browser.runProgram(
            "--headless",
            "--no-sandbox", // The sandbox does not start as root, which CI may be.
            "--disable-gpu",
            "--disable-background-networking",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--user-data-dir=" + deployment.getScratchDirectory().resolve("browser"),
            "--virtual-time-budget=500",
            "--dump-dom",
            "http://" + address + "/");
    String document = new String(output.getBytes(ISO_8859_1), UTF_8);
    assertThat(document).contains("<body", "<script").doesNotContain("Content Security Policy");
    return document.substring(document.indexOf("<body"), document.indexOf("<script"));
  }
}
