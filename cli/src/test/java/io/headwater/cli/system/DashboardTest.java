package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.headwater.client.AdminClient;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The dashboard in a real browser. */
class DashboardTest {
  private static final String SINK = "site-b";
  private static final String FEW_PARTITIONS = "--set=cluster.partition_count=6";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();
  private Browser browser;

  @BeforeEach
  void startBrowser() throws IOException {
    browser = deployment.registerResource(new Browser(deployment.getScratchDirectory(), Map.of()));
  }

  @Test
  void showsStreamingPauseCutAndFullsync() throws IOException {
    deployment.start(2, 1, FEW_PARTITIONS, "--set=replication.queue_max_bytes=16KiB");
    openDashboard(SINK);
    browser.awaitText("#sites", "site-a · source", "site-b · sink streaming");
    browser.callPage("waitForSelector", "#lag-chart .series-1");
    deployment.runAdmin(SOURCE, "sink", "pause", SINK).assertSuccess();
    browser.awaitText("#sites", "site-b · sink paused");

    deployment.runLocal("link", "cut");
    deployment.runAdmin(SOURCE, "sink", "resume", SINK).assertSuccess();
    browser.awaitText("#sites", "site-b · sink disconnected", "link down");
    new ExpectedData(deployment.getClient(SOURCE)).writeKeys(createKeys("key", 4321), 2000);
    openDashboard(SOURCE);
    browser.awaitText("#sites", "disconnected", "accepting writes", "Pending writes 4,321 ");
    browser.awaitText("#sites", "Queue overflows");
    browser.callPage("waitForSelector", "#lag-chart .series-1");

    // At this rate the fullsync outlasts the timeout of the wait.
    deployment.runLocal("link", "set", "--link-mbps=0.4");
    deployment.runLocal("link", "heal");
    browser.awaitText("article:has(progress)", "sink fullsync", "% of the key space is repaired");
  }

  @Test
  void warnsOfAnOverloadedLinkAndShowsTheReplay() throws IOException {
    deployment.start(2, 1, FEW_PARTITIONS, "--link-mbps=0.4");
    openDashboard(SOURCE);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    try (var load = new WriteLoad(data, createKeys("key", 10_000), 4000, 64, WriteLoad.Mix.SETS)) {
      browser.awaitText("#sites", "sink lagging", "link full", "Live writes need");
      // The replay must outlast the 15 s over which rates are measured.
      load.awaitWrites(700);
      load.stop();
    }
    browser.awaitText("#sites", "% of the backlog is confirmed", "Current in about");
    lookUpKey("absent", "site-a source absent", "site-b sink absent");
  }

  @Test
  void looksUpAKeyAndShowsTheLossOfAPromotion() throws IOException {
    deployment.start(2, 1, FEW_PARTITIONS);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(List.of("kept"), 10);
    deployment.assertConvergence(data);
    openDashboard(SINK);
    String version =
        deployment
            .runAdmin(SOURCE, "key", "kept", "--json")
            .parseJson()
            .requiredAt("/sites/0/version")
            .asText();
    lookUpKey(
        "kept",
        "equal at all sites",
        "site-a source present " + version,
        "site-b sink present " + version);
    lookUpKey("k".repeat(300_000), "The key has 300,000 bytes; the limit is 65,536.");

    deployment.runLocal("link", "cut");
    data.writeKeys(createKeys("lost", 100), 10);
    lookUpKey("lost:1", "site-a – no answer", "site-b sink absent");
    assertThat(browser.getText("#key-result")).doesNotContain("equal");
    deployment.runOnSite("kill", SOURCE);
    deployment.runAdmin(SINK, "promote", "--yes").assertSuccess();
    browser.awaitText(
        "#sites",
        "Takeover from site-a · epoch 2 revocable",
        "loss window",
        "may still accept writes");

    deployment.runLocal("link", "heal");
    browser.awaitText("#sites", "the nodes of site-a are down");
    deployment.runOnSite("start", SOURCE);
    browser.awaitText("#alerts", "site-a holds 100 keys of unresolved lost writes");
    browser.awaitText("#sites", "epoch 2 final", "upper bound");
  }

  @Test
  void showsTheBusiestKeyAsText() throws IOException {
    deployment.start(1, 1, FEW_PARTITIONS);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    try (var _ = new WriteLoad(data, List.of("<b>hot</b>"), 10, 1, WriteLoad.Mix.SETS)) {
      openDashboard(SOURCE);
      browser.awaitText("#hot-keys", "<b>hot</b>");
    }
  }

  @Test
  void looksUpABusyKeyByItsListedName() throws IOException {
    deployment.start(1, 1, FEW_PARTITIONS);
    var data = new ExpectedData(deployment.getClient(SOURCE));
    try (var _ = new WriteLoad(data, List.of("café  \\x41\n"), 10, 1, WriteLoad.Mix.SETS)) {
      openDashboard(SOURCE);
      browser.awaitText("#hot-keys", "caf");
      browser.callPage(
          "evaluate",
          "document.querySelector('#key').value = document.querySelector('#hot-keys td +"
              + " td').innerText");
    }
    browser.callPage("click", "#key-button");
    browser.awaitText("#key-result", "site-a source present");
  }

  @Test
  void showsOnlyTheResultOfTheLastLookup() throws IOException {
    deployment.start(1, 1, FEW_PARTITIONS);
    new ExpectedData(deployment.getClient(SOURCE)).writeKeys(List.of("first"), 10);
    openDashboard(SOURCE);
    browser.callPage(
        "evaluate",
        """
        const sendRequest = fetch;
        const released = new Promise(resolve => window.releaseFirstReply = resolve);
        window.fetch = async (url, options) => {
          const reply = await sendRequest(url, options);
          if (!options.body?.includes(btoa('first'))) {
            return reply;
          }
          const text = await reply.text();
          await released;
          setTimeout(() => window.firstReplyDelivered = true);
          return {ok: true, json: async () => JSON.parse(text)};
        };
        undefined;
        """);
    browser.callPage("fill", "#key", "first");
    browser.callPage("press", "#key", "Enter");
    browser.callPage("fill", "#key", "second");
    browser.callPage("press", "#key", "Enter");
    browser.awaitText("#key-result", "second at", "site-a source absent");

    browser.callPage("evaluate", "releaseFirstReply()");
    awaitCondition().untilAsserted(() -> assertScript("window.firstReplyDelivered === true"));

    assertThat(browser.getText("#key-result")).contains("second at").doesNotContain("present");
  }

  @Test
  void tellsFaultsOfOtherNodesFromItsOwn() throws IOException {
    deployment.start(1, 3, FEW_PARTITIONS, "--set=storage.min_free_bytes=7MiB");
    openDashboard(SOURCE);
    browser.awaitText("#nodes", "site-a-1 (this node) up");

    LocalNode other = deployment.getLocalDeployment().getNodes(SOURCE).getLast();
    deployment.runLocal("node", "kill", other.name());
    browser.awaitText("#alerts", "site-a-3 does not answer");
    assertRefreshKeepsSelectionAndAlert();
    Files.writeString(
        other.getConfigFile(),
        Files.readString(other.getConfigFile()).replace("\"7MiB", "\"1000000GiB"));
    deployment.runLocal("node", "start", other.name());
    browser.awaitText("#alerts", "site-a-3 has a full disk");

    deployment.runLocal("node", "isolate", "site-a-1");
    browser.awaitText("#alerts", "site-a-1 cannot reach most of its peers");
    browser.awaitText("#sites", "source unknown", "unknown keys");
    assertThat(browser.getText("main")).doesNotContain("refusing", "unreachable", "no leader");
    browser.awaitText(
        "#alerts", "As seen by site-a-1, 6 partitions: waiting for site-a-2, site-a-3");
    lookUpKey("key", "unknown; this node cannot reach most of its peers");
    deployment.runLocal("node", "reconnect", "site-a-1");

    deployment.runLocal("node", "pause", "site-a-1");
    browser.awaitText("#alerts", "site-a-1, which serves this page, does not answer");
    assertThat(browser.getText(".stale #nodes")).doesNotContain(" up ");
    browser.callPage("click", "#alerts a:text('site-a-2')");
    browser.awaitText("#summary", "as seen by site-a-2");

    browser.callPage("setViewportSize", Map.of("width", 390, "height", 800));
    browser.callPage("waitForSelector", "#lag-chart text");
    assertScript("document.querySelector('#lag-chart text').getBoundingClientRect().height >= 11");
    assertScript("document.documentElement.scrollWidth <= 390");
  }

  @Test
  void treatsMarkupAsTextAndNamesRareFaults() throws IOException {
    deployment.start(2, 1, FEW_PARTITIONS);
    var admin = new AdminClient(getAdminAddress(SOURCE));
    awaitCondition().until(() -> admin.getJson("/v1/history").required("samples").size() > 1);
    HttpServer server = startServer();
    for (String path : List.of("/", "/v1/status", "/v1/history")) {
      addResponse(
          server,
          path,
          200,
          admin
              .getText(path)
              .replace("site-", "<i>site</i>-")
              .replace("\"cause\":\"", "\"cause\":\"<i>cause</i>")
              .replaceAll("\"(corrupt_file|draining)\":false", "\"$1\":true"));
    }

    browser.callPage("goto", "http://127.0.0.1:" + server.getAddress().getPort());
    browser.awaitText("#sites", "<i>site</i>-b · sink", "<i>cause</i>");
    browser.awaitText(
        "#alerts", "<i>site</i>-a-1 has a corrupt file", "a switchover is in progress");
    assertScript("document.querySelector('i') === null");

    server.removeContext("/v1/status");
    browser.awaitText(".stale #alerts", "does not answer");
  }

  @Test
  void reportsASourceWithoutAMajority() throws IOException {
    deployment.start(2, 3, FEW_PARTITIONS);
    openDashboard(SOURCE);
    browser.awaitText("#lag-legend", "site-b ");
    deployment.runLocal("node", "kill", "site-a-2", "site-a-3");

    openDashboard(SINK);
    browser.awaitText("#sites", "site-a · source not streaming");
    openDashboard(SOURCE);
    browser.awaitText("#alerts", "6 partitions: waiting for site-a-2, site-a-3");
    // The legend has a value only if the last sample has one.
    awaitCondition()
        .untilAsserted(() -> assertThat(browser.getText("#lag-legend")).isEqualTo("site-b"));
  }

  @Test
  void combinesTheAlertsOfALargeSiteAndNamesARefusal() throws IOException {
    deployment.start(1, 1, FEW_PARTITIONS);
    var admin = new AdminClient(getAdminAddress(SOURCE));
    var status = (ObjectNode) admin.getJson("/v1/status");
    for (int index = 2; index <= 40; index++) {
      status
          .withArray("nodes")
          .addObject()
          .put("name", "site-a-" + index)
          .put("client_address", "")
          .put("reachable", index > 14);
      status
          .withArray("outages")
          .addObject()
          .put("cause", "waiting for site-a-" + index)
          .withArray("partitions")
          .add(index);
    }
    HttpServer server = startServer();
    addResponse(server, "/", 200, admin.getText("/"));
    addResponse(server, "/v1/history", 200, admin.getText("/v1/history"));
    addResponse(server, "/v1/status", 200, status.toString());

    browser.callPage("goto", "http://127.0.0.1:" + server.getAddress().getPort());
    browser.awaitText(
        "#alerts",
        "Each of these 13 nodes does not answer: site-a-2, site-a-3,",
        "36 more partitions have other causes");
    assertScript("document.querySelectorAll('#alerts p').length === 5");

    server.removeContext("/v1/status");
    addResponse(server, "/v1/status", 401, "");
    browser.awaitText(".stale #alerts", "refuses the user name or password");
  }

  private HttpServer startServer() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    deployment.registerResource(() -> server.stop(0));
    server.start();
    return server;
  }

  private static void addResponse(HttpServer server, String path, int statusCode, String body) {
    server.createContext(
        path,
        exchange -> {
          exchange
              .getResponseHeaders()
              .set("Content-Type", path.equals("/") ? "text/html" : "application/json");
          exchange.sendResponseHeaders(statusCode, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
  }

  private void assertRefreshKeepsSelectionAndAlert() throws IOException {
    browser.awaitText("#sites", "Partitions reached 6 of 6");
    browser.callPage(
        "evaluate",
        """
        window.firstAlert = document.querySelector('#alerts p').firstChild;
        getSelection().selectAllChildren(document.querySelector('#nodes td:nth-child(5)'));
        """);
    String summary = browser.getText("#summary");
    awaitCondition().until(() -> !browser.getText("#summary").equals(summary));

    assertScript("firstAlert.isConnected && String(getSelection()).startsWith('127.0.0.1:')");
    awaitCondition()
        .untilAsserted(
            () ->
                assertScript(
                    "performance.getEntries().some(entry => /history.from=[1-9]/.test(entry.name))"));
  }

  private void assertScript(String condition) throws IOException {
    assertThat(browser.callPage("evaluate", condition)).as(condition).isEqualTo("true");
  }

  private void lookUpKey(String key, String... expectedRows) throws IOException {
    browser.callPage("fill", "#key", key);
    browser.callPage("click", "#key-button");
    browser.awaitText("#key-result", expectedRows);
  }

  private void openDashboard(String site) throws IOException {
    browser.callPage("goto", "http://" + getAdminAddress(site));
  }

  private String getAdminAddress(String site) throws IOException {
    return deployment.getLocalDeployment().getAdminAddresses(site).getFirst();
  }
}
