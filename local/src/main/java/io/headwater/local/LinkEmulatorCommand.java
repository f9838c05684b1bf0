package io.headwater.local;

import io.headwater.client.ClusterClient;
import io.headwater.local.LocalCommand.LinkOptions;
import io.headwater.local.emulator.LinkConditions;
import io.headwater.local.emulator.LinkConditions.Cut;
import io.headwater.local.emulator.LinkEmulator;
import io.headwater.local.emulator.Route;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code link-emulator} command: the link of {@code local}, for nodes on other machines. */
@Command(name = "link-emulator", description = "Emulate the link between sites on other machines.")
public final class LinkEmulatorCommand {
  /** The content of the state file, which lasts for one {@code run}. */
  record State(int controlPort, LinkConditions link) {}

  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The directory of the emulator's state file.")
  private Path directory = Path.of(".headwater");

  @Command(name = "run", description = "Run the emulator until it is terminated.")
  void runEmulator(
      @Option(
              names = "--listen",
              required = true,
              paramLabel = "HOST:PORT",
              description = "The address that the nodes connect to, with the first port to use.")
          String listen,
      @Option(
              names = "--site",
              required = true,
              paramLabel = "HOST:PORT[,HOST:PORT...]",
              description = "The link addresses of a site: first the source, then each sink.")
          List<String> sites,
      @Mixin LinkOptions options)
      throws IOException {
    List<Route> routes;
    LinkConditions conditions;
    try {
      routes = createRoutes(resolveAddress(listen), sites);
      conditions = applyOptions(options, new LinkConditions(1000, List.of(80.0, 150.0)));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    Files.createDirectories(directory);
    try (var emulator = new LinkEmulator(sites.size(), routes, conditions);
        var server = new ServerSocket(0, 0, NetUtil.LOCALHOST4)) {
      writeState(new State(server.getLocalPort(), conditions));
      for (Route route : routes) {
        printLine(
            "site %d reaches %s through %s"
                .formatted(
                    route.fromSite() + 1,
                    formatAddress(route.targetAddress()),
                    formatAddress(route.listenAddress())));
      }
      EmulatorControl.serveRequests(server, emulator, () -> readState().link());
    }
  }

  @Command(name = "cut", description = "Silently cut the source off from the sinks.")
  void cutLink() throws IOException {
    updateLink(link -> link.withCut(0, Cut.SILENT));
  }

  @Command(name = "heal", description = "End the cut.")
  void healLink() throws IOException {
    updateLink(link -> link.withCut(0, Cut.NONE));
  }

  @Command(name = "set", description = "Change the cap or the round-trip times.")
  void setLink(@Mixin LinkOptions options) throws IOException {
    if (options.linkMbps == null && options.rttMillis == null) {
      throw new ParameterException(spec.commandLine(), "expected --link-mbps, --rtt-ms or both");
    }
    updateLink(link -> applyOptions(options, link));
  }

  @Command(name = "bytes", description = "Print the source's cumulative bytes: SENT RECEIVED.")
  void printBytes() throws IOException {
    long[][] bytes = EmulatorControl.synchronizeEmulator(readState().controlPort());
    printLine(
        Arrays.stream(bytes[0]).sum() + " " + Arrays.stream(bytes).mapToLong(row -> row[0]).sum());
  }

  /** Assigns consecutive ports, ordered by connecting site, target site and target node. */
  private static List<Route> createRoutes(InetSocketAddress listen, List<String> sites) {
    if (sites.size() < 2) {
      throw new IllegalArgumentException("expected --site for the source and at least one sink");
    }
    List<Route> routes = new ArrayList<>();
    for (int fromSite = 0; fromSite < sites.size(); fromSite++) {
      for (int toSite = 0; toSite < sites.size(); toSite++) {
        if (fromSite != toSite) {
          for (String target : sites.get(toSite).split(",", -1)) {
            var proxy =
                new InetSocketAddress(listen.getAddress(), listen.getPort() + routes.size());
            routes.add(new Route(fromSite, toSite, proxy, resolveAddress(target)));
          }
        }
      }
    }
    return routes;
  }

  private static InetSocketAddress resolveAddress(String text) {
    InetSocketAddress parsed = ClusterClient.parseAddress(text);
    var address = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve the host of '" + text + "'");
    }
    return address;
  }

  private static String formatAddress(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
  }

  private static LinkConditions applyOptions(LinkOptions options, LinkConditions link) {
    return link.withSpeed(options.linkMbps, options.rttMillis);
  }

  private void updateLink(UnaryOperator<LinkConditions> update) throws IOException {
    int controlPort = readState().controlPort();
    StateFiles.runLocked(
        directory, () -> writeState(new State(controlPort, update.apply(readState().link()))));
    var _ = EmulatorControl.synchronizeEmulator(controlPort);
  }

  private State readState() throws IOException {
    if (!Files.exists(getStateFile())) {
      throw new IOException(getStateFile() + " does not exist; start 'link-emulator run' first");
    }
    return Json.MAPPER.readValue(getStateFile().toFile(), State.class);
  }

  private void writeState(State state) throws IOException {
    StateFiles.replaceFile(getStateFile(), Json.formatJson(state));
  }

  private Path getStateFile() {
    return directory.resolve("link-emulator.json");
  }

  private void printLine(String line) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(line);
    output.flush();
  }
}
