package io.headwater.checker;

import io.headwater.checker.faults.FaultContext;
import io.headwater.checker.faults.FaultKind;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.load.Site;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Credentials;
import io.headwater.config.FailoverConfig;
import io.headwater.config.Units;
import io.headwater.local.CredentialsOptions;
import io.headwater.local.DeploymentOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options of {@code check}. Methods throw {@link IllegalArgumentException} for an invalid one.
 */
final class CheckOptions {
  private static final int MAX_RATE = 20_000;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Receives the history, the report and, until the check has passed, the local sites.")
  Path directory = Path.of(".headwater-check");

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Check this saved history instead of recording one.")
  @Nullable Path historyFile;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description =
          "Duration of the load. Local sites also run every selected fault at least once.")
  String duration = "1m";

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the operations and faults.")
  long seed = 1;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Operations per second at each site; about half are writes at the source.")
  int rate = 500;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      completionCandidates = FaultNames.class,
      description =
          "The fault mix; repeat a name to weight it. Default: all of ${COMPLETION-CANDIDATES} that suit replication.failover.")
  @Nullable List<String> faultNames;

  @Option(
      names = "--upgrade-to",
      paramLabel = "LAUNCHER",
      description =
          "After the faults, upgrade the local sites node by node to the release of this bin/headwater.")
  @Nullable Path upgradeLauncher;

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      description = "Mean duration of a fault; cuts last twice as long.")
  String faultDuration = "4s";

  @Option(
      names = "--recovery-timeout",
      paramLabel = "DURATION",
      description = "A longer recovery is a violation.")
  String recoveryTimeout = "2m";

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes in each of the three local sites.")
  int nodeCount = 3;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port of the local sites. Default: a free range.")
  @Nullable Integer basePort;

  @Option(
      names = "--small-bounds",
      description =
          "Use queue and tombstone bounds that every cut exceeds, and frequent fullsyncs.")
  boolean smallBounds;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a configuration key on all local nodes.")
  Map<String, String> configOverrides = new LinkedHashMap<>();

  @Option(
      names = "--site",
      paramLabel = "NAME=HOST:PORT[,HOST:PORT...]",
      description =
          "A running site and the client addresses of all its nodes, as it advertises them: first the source, then each sink. The check then injects no faults, and only --failover may change the source.")
  List<String> clientAddresses = new ArrayList<>();

  @Option(
      names = "--admin",
      paramLabel = "NAME=HOST:PORT[,HOST:PORT...]",
      description = "The admin addresses of a --site.")
  List<String> adminAddresses = new ArrayList<>();

  @Mixin CredentialsOptions credentials = new CredentialsOptions();

  @Option(
      names = "--failover",
      description =
          "If no node of the source answers for 3 s, promote the first sink. When the former source has rejoined, apply its lost writes and switch back to it.")
  boolean failover;

  @Option(
      names = "--clock-tolerance",
      paramLabel = "DURATION",
      description =
          "Assumed bound on the offset between this process's clock and any node's. It weakens only the checks of expiry, lag and loss windows. Default: 10ms, or 250ms with --site.")
  @Nullable String clockTolerance;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  /** The names in the help text of {@code --faults}. */
  static final class FaultNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Stream.of(FaultKind.values()).map(FaultKind::toString).iterator();
    }
  }

  void validateOptions() {
    if (rate < 1 || rate > MAX_RATE) {
      throw new IllegalArgumentException(
          "--rate is %d; expected 1 to %d".formatted(rate, MAX_RATE));
    }
    if (nodeCount < 3) {
      throw new IllegalArgumentException(
          "--nodes is %d; expected at least 3, so that a minority can fail".formatted(nodeCount));
    }
    validateRunningSites();
    if (!clientAddresses.isEmpty()
        && (faultNames != null || smallBounds || basePort != null || !configOverrides.isEmpty())) {
      throw new IllegalArgumentException(
          "--faults, --small-bounds, --base-port and --set apply only without --site");
    }
    if (upgradeLauncher != null && !clientAddresses.isEmpty()) {
      throw new IllegalArgumentException("--upgrade-to applies only without --site");
    }
    if (upgradeLauncher != null
        && !(Files.isRegularFile(upgradeLauncher) && Files.isExecutable(upgradeLauncher))) {
      throw new IllegalArgumentException(
          "--upgrade-to is %s; expected the bin/headwater of a release".formatted(upgradeLauncher));
    }
    Stream.of(duration, faultDuration, recoveryTimeout).forEach(Units::parseDuration);
    var _ = getClockTolerance();
    var _ = listFaults();
  }

  List<FaultKind> listFaults() {
    String failover = findSetting("replication.failover", "manual");
    boolean automatic = failover.equals("automatic");
    List<FaultKind> supported =
        Stream.of(FaultKind.values()).filter(kind -> kind.supportsFailover(automatic)).toList();
    List<FaultKind> faults =
        faultNames == null ? supported : faultNames.stream().map(FaultKind::parseName).toList();
    if (!supported.containsAll(faults)) {
      throw new IllegalArgumentException(
          "--faults is %s; with replication.failover=%s, expected some of %s"
              .formatted(faults, failover, supported));
    }
    return faults;
  }

  Duration getFailoverTimeout() {
    return Units.parseDuration(
        findSetting(
            "replication.failover_timeout", FailoverConfig.DEFAULT.timeout().toSeconds() + "s"));
  }

  /** Returns the value of {@code --set key=VALUE}, without TOML's quotes. */
  private String findSetting(String key, String defaultValue) {
    return configOverrides.getOrDefault(key, defaultValue).replace("\"", "");
  }

  Duration getClockTolerance() {
    return Units.parseDuration(
        Objects.requireNonNullElse(clockTolerance, clientAddresses.isEmpty() ? "10ms" : "250ms"));
  }

  List<Site> listRunningSites() throws IOException {
    ClientOptions clientOptions = credentials.loadClientOptions();
    Credentials adminCredentials = credentials.loadAdminCredentials();
    Map<String, List<String>> admins = parseAddresses("--admin", adminAddresses);
    return parseAddresses("--site", clientAddresses).entrySet().stream()
        .map(
            site ->
                new Site(
                    site.getKey(),
                    site.getValue(),
                    clientOptions,
                    Site.createAdminClients(
                        Objects.requireNonNull(admins.get(site.getKey())), adminCredentials)))
        .toList();
  }

  DeploymentOptions createDeploymentOptions() {
    var options =
        new DeploymentOptions()
            .setNodeCount(nodeCount)
            .setLinkMbps(FaultContext.LINK_MBPS)
            .setNodeMemory("768MiB")
            .setConfig(
                "replication.synchronous_key_prefixes", "[\"" + KeyKind.SYNCHRONOUS_PREFIX + "\"]");
    if (smallBounds) {
      options
          .setConfig("replication.queue_max_bytes", "128KiB")
          .setConfig("replication.tombstone_max_bytes", "8KiB")
          .setConfig("replication.fullsync_interval", "10s");
    }
    configOverrides.forEach(options::setConfig);
    return options;
  }

  private void validateRunningSites() {
    Set<String> siteNames = parseAddresses("--site", clientAddresses).keySet();
    Set<String> adminSiteNames = parseAddresses("--admin", adminAddresses).keySet();
    if (!siteNames.equals(adminSiteNames)) {
      throw new IllegalArgumentException(
          "--admin names the sites %s; expected those of --site, %s"
              .formatted(adminSiteNames, siteNames));
    }
    if (credentials.hasClientFile() != credentials.hasAdminFile()
        || (credentials.hasClientFile() && siteNames.isEmpty())) {
      throw new IllegalArgumentException(
          "--credentials and --admin-credentials require each other and --site");
    }
    if (failover && siteNames.size() < 2) {
      throw new IllegalArgumentException("--failover requires --site for the source and a sink");
    }
  }

  private static Map<String, List<String>> parseAddresses(String option, List<String> values) {
    Map<String, List<String>> addressesBySite = new LinkedHashMap<>();
    for (String value : values) {
      int separator = value.indexOf('=');
      List<String> addresses = List.of(value.substring(separator + 1).split(",", -1));
      if (separator < 1 || addressesBySite.put(value.substring(0, separator), addresses) != null) {
        throw new IllegalArgumentException(
            "%s is '%s'; expected NAME=HOST:PORT[,HOST:PORT...], once for each site"
                .formatted(option, value));
      }
      addresses.forEach(ClusterClient::parseAddress);
    }
    return addressesBySite;
  }
}
