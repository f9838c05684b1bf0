package io.headwater.bench;

import io.headwater.bench.load.SiteAddresses;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.ResourceSample.LinkCounters;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sites that are already running. Process 0 injects faults with the user's shell commands. */
final class RemoteSites implements Sites {
  private static final Pattern LINK_BYTES = Pattern.compile("(\\d{1,18})\\s+(\\d{1,18})");

  private final RemoteOptions options;
  private final BenchmarkPlan.Cluster cluster;
  private final List<SiteAddresses> addresses;
  private final @Nullable Credentials adminCredentials;
  private boolean linkCut;

  RemoteSites(RemoteOptions options, BenchmarkPlan.Cluster cluster) throws IOException {
    this.options = options;
    this.cluster = cluster;
    adminCredentials = options.credentials.loadAdminCredentials();
    ClientOptions clientOptions = options.credentials.loadClientOptions();
    addresses = options.sites.stream().map(site -> parseSite(site, clientOptions)).toList();
  }

  @Override
  public List<SiteAddresses> getAddresses() {
    return addresses;
  }

  @Override
  public List<String> getSourceAdminAddresses() {
    return options.processIndex == 0 ? options.adminAddresses : List.of();
  }

  @Override
  public @Nullable Credentials getAdminCredentials() {
    return adminCredentials;
  }

  @Override
  public Map<String, Long> countKeys() throws IOException {
    Map<String, Long> keyCounts = Sites.super.countKeys();
    keyCounts.replaceAll((_, count) -> count - options.otherKeyCount);
    return keyCounts;
  }

  @Override
  public void setLinkCut(boolean cut) throws IOException, InterruptedException {
    linkCut = cut;
    runCommand(cut ? options.cutCommand : options.healCommand, "");
  }

  @Override
  public void setLinkCapped(boolean capped) throws IOException, InterruptedException {
    runCommand(options.capCommand, Double.toString(capped ? cluster.linkMbps() : UNCAPPED_MBPS));
  }

  @Override
  public List<String> listNodeNames(int siteIndex) {
    return IntStream.rangeClosed(1, cluster.nodeCount())
        .mapToObj(number -> addresses.get(siteIndex).name() + "-" + number)
        .toList();
  }

  @Override
  public void restartNodes(List<String> names, boolean graceful)
      throws IOException, InterruptedException {
    String command = options.restartCommand;
    if (command == null || options.processIndex != 0) {
      return;
    }
    // The commands run concurrently, so that the nodes are down at the same time.
    List<Process> processes = new ArrayList<>();
    for (String name : names) {
      processes.add(startCommand(command, name, graceful ? "TERM" : "KILL"));
    }
    for (Process process : processes) {
      readOutput(command, process);
    }
  }

  @Override
  public ResourceSample sampleResources(double timeSeconds, double generatorCpuSeconds)
      throws IOException, InterruptedException {
    String output = runCommand(options.linkBytesCommand, "");
    LinkCounters link = null;
    if (output != null) {
      Matcher matcher = LINK_BYTES.matcher(output.strip());
      if (!matcher.matches()) {
        throw new IOException("--link-bytes-command printed '" + output + "', not two integers");
      }
      link = new LinkCounters(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }
    return new ResourceSample(
        timeSeconds, link, List.of(), 0, Machine.readStealSeconds(), generatorCpuSeconds);
  }

  /** Ends a cut that a failed run left behind. */
  @Override
  public void close() throws IOException {
    try {
      if (linkCut) {
        setLinkCut(false);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the command's output, or null if this process has no such command to run. */
  private @Nullable String runCommand(@Nullable String command, String argument)
      throws IOException, InterruptedException {
    if (command == null || options.processIndex != 0) {
      return null;
    }
    return readOutput(command, startCommand(command, argument));
  }

  private static Process startCommand(String command, String... arguments) throws IOException {
    List<String> commandLine = new ArrayList<>(List.of("sh", "-c", command, "sh"));
    commandLine.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(commandLine).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    process.getOutputStream().close();
    return process;
  }

  private static String readOutput(String command, Process process)
      throws IOException, InterruptedException {
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("'%s' exited with code %d".formatted(command, process.exitValue()));
    }
    return output;
  }

  private static SiteAddresses parseSite(String option, ClientOptions clientOptions) {
    int separator = option.indexOf('=');
    if (separator < 1) {
      throw new IllegalArgumentException(
          "--site '" + option + "' must have the form NAME=HOST:PORT[,HOST:PORT...]");
    }
    return new SiteAddresses(
        option.substring(0, separator),
        Arrays.stream(option.substring(separator + 1).split(",", -1))
            .map(ClusterClient::parseAddress)
            .toList(),
        clientOptions);
  }
}
