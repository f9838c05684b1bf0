package io.headwater.checker.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.headwater.checker.history.History;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Site;
import io.headwater.checker.load.StatusMonitor;
import io.headwater.client.ClientOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Two sites of one node each, whose admin APIs give scripted replies. */
final class ScriptedSites implements AutoCloseable {
  record Response(int statusCode, String body) {}

  /** Closes the connection without a reply. */
  static final Response NO_REPLY = new Response(0, "");

  final Site siteA;
  final Site siteB;
  final List<String> progressMessages = new ArrayList<>();

  private final Map<String, HttpServer> servers = new HashMap<>();
  private final Path historyFile;
  private final Recorder recorder;

  ScriptedSites(Path directory) throws IOException {
    siteA = startSite("site-a");
    siteB = startSite("site-b");
    historyFile = directory.resolve("history.jsonl.gz");
    recorder = new Recorder(historyFile, 1, List.of("site-a", "site-b"), Duration.ZERO);
  }

  /** Its monitor takes no samples in the background, so it consumes no scripted reply. */
  Operator createOperator(Duration timeout) {
    return new Operator(
        List.of(siteA, siteB),
        recorder,
        new StatusMonitor(List.of(), recorder),
        new SplittableRandom(1),
        timeout,
        progressMessages::add);
  }

  /** Serves {@code responses} in order and repeats the last. Returns the request counter. */
  AtomicInteger setResponses(Site site, String path, Response... responses) {
    var requestCount = new AtomicInteger();
    setHandler(
        site,
        path,
        () -> responses[Math.min(requestCount.getAndIncrement(), responses.length - 1)]);
    return requestCount;
  }

  void setHandler(Site site, String path, Supplier<Response> handler) {
    servers.get(site.name()).createContext(path, exchange -> sendResponse(exchange, handler.get()));
  }

  /** Ends the recording. */
  History readHistory() throws IOException {
    recorder.close();
    return History.readFile(historyFile);
  }

  @Override
  public void close() throws IOException {
    servers.values().forEach(server -> server.stop(0));
    recorder.close();
  }

  private Site startSite(String name) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
    server.start();
    servers.put(name, server);
    String address = "localhost:" + server.getAddress().getPort();
    return new Site(
        name, List.of(), ClientOptions.DEFAULT, Site.createAdminClients(List.of(address), null));
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      if (!response.equals(NO_REPLY)) {
        byte[] body = response.body().getBytes(UTF_8);
        exchange.sendResponseHeaders(response.statusCode(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }
}
