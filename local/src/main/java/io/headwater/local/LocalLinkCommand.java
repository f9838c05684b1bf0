package io.headwater.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.client.AdminClient;
import io.headwater.local.LocalCommand.LinkOptions;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** The {@code local link} command. */
@Command(name = "link", description = "Cut, heal or change the link between the sites.")
final class LocalLinkCommand {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  @ParentCommand private LocalCommand parent;

  @Command(name = "cut", description = "Cut one site off from the others, or from one.")
  void cutLink(
      @Option(names = "--site", paramLabel = "NAME", description = "Default: the source.")
          @Nullable String site,
      @Option(names = "--to", paramLabel = "NAME", description = "Cut only the path to this site.")
          @Nullable String toSite,
      @Option(names = "--one-way", description = "With --to: stall only what --site sends.")
          boolean oneWay,
      @Option(names = "--reset", description = "Reset connections instead of stalling them.")
          boolean reset)
      throws IOException {
    parent.runAction(
        deployment -> {
          String selectedSite = site != null ? site : findSourceSite(deployment);
          if (toSite != null) {
            deployment.cutPath(selectedSite, toSite, oneWay, reset);
            parent.printProgress(
                (oneWay ? "Cut the direction from %s to %s" : "Cut the path between %s and %s")
                    .formatted(selectedSite, toSite));
          } else if (oneWay) {
            throw new IllegalArgumentException("--one-way needs --to");
          } else {
            deployment.cutLink(selectedSite, reset);
            parent.printProgress("Cut " + selectedSite + " off from the other sites");
          }
        });
  }

  @Command(name = "heal", description = "End a cut.")
  void healLink(
      @Option(names = "--site", paramLabel = "NAME", description = "Default: all cuts.")
          @Nullable String site,
      @Option(
              names = "--to",
              paramLabel = "NAME",
              description = "With --site: end the cut of the path to this site.")
          @Nullable String toSite)
      throws IOException {
    parent.runAction(
        deployment -> {
          if (site == null && toSite != null) {
            throw new IllegalArgumentException("--to needs --site");
          } else if (site == null) {
            deployment.healAllLinks();
            parent.printProgress("Ended all cuts");
          } else if (toSite == null) {
            deployment.healLink(site);
            parent.printProgress("Ended the cut of " + site);
          } else {
            deployment.healPath(site, toSite);
            parent.printProgress("Ended the cut between " + site + " and " + toSite);
          }
        });
  }

  @Command(name = "set", description = "Change the cap or the round-trip times.")
  void setLink(@Mixin LinkOptions options) throws IOException {
    parent.runAction(
        deployment -> {
          if (options.linkMbps == null && options.rttMillis == null) {
            throw new IllegalArgumentException("expected --link-mbps, --rtt-ms or both");
          }
          deployment.setLink(options.linkMbps, options.rttMillis);
          parent.printProgress(StatusFormatter.formatLink(deployment.getStatus().link()));
        });
  }

  /** Returns the source of the highest epoch that any site reports, or site-a if none answers. */
  private static String findSourceSite(LocalDeployment deployment) throws IOException {
    String sourceSite = deployment.getSiteNames().getFirst();
    long highestEpoch = 0;
    for (String site : deployment.getSiteNames()) {
      JsonNode status = requestStatus(deployment, site);
      if (status != null && status.path("epoch").asLong() > highestEpoch) {
        highestEpoch = status.path("epoch").asLong();
        boolean source = status.path("role").asText().equals("source");
        sourceSite = source ? site : status.path("source").asText(sourceSite);
      }
    }
    return sourceSite;
  }

  private static @Nullable JsonNode requestStatus(LocalDeployment deployment, String site)
      throws IOException {
    for (LocalNode node : deployment.getNodes(site)) {
      if (node.getProcess().isAlive()
          && !node.getProcess().isPaused()
          && !node.getIsolationFlag().isIsolated()) {
        try {
          return new AdminClient(node.getAdminAddress(), STATUS_TIMEOUT).getStatus();
        } catch (IOException _) {
          // The node may be starting; the next one can answer instead.
        }
      }
    }
    return null;
  }
}
