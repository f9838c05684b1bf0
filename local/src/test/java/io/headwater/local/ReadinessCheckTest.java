package io.headwater.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.headwater.local.emulator.LinkConditions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node, whose admin API takes 11 s of simulated time for each status. */
class ReadinessCheckTest {
  private final AtomicLong nanoTime = new AtomicLong();
  private HttpServer server;
  private ReadinessCheck check;
  private volatile boolean loading;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean status = exchange.getRequestURI().getPath().equals("/v1/status");
          nanoTime.addAndGet(status ? Duration.ofSeconds(11).toNanos() : 0);
          byte[] body =
              "{\"role\": \"source\", \"loading_partitions\": [%s]}"
                  .formatted(loading ? "0" : "")
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(loading && !status ? 503 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    new DeploymentSettings(
            DeploymentSettings.FORMAT_VERSION,
            new DeploymentLayout(1, 1, server.getAddress().getPort() - 1),
            new LinkConditions(1000, List.of(80.0)),
            Map.of())
        .save(directory);
    check = new ReadinessCheck(directory, false, nanoTime::get);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void slowAnswersOfAReadyDeploymentAreNoStall() throws IOException {
    assertThat(check.findUnmetCondition()).isEmpty();
    assertThat(check.isStalled()).isFalse();
  }

  @Test
  void stallsOnlyWhileConsecutiveChecksFindNoSiteWithTheData() throws IOException {
    loading = true;
    assertThat(check.findUnmetCondition()).isPresent();
    assertThat(check.isStalled()).isFalse();
    assertThat(check.findUnmetCondition()).isPresent();
    assertThat(check.isStalled()).isTrue();

    loading = false;
    assertThat(check.findUnmetCondition()).isEmpty();
    assertThat(check.isStalled()).isFalse();
  }
}
