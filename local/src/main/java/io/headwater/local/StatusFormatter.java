package io.headwater.local;

import io.headwater.config.Units;
import io.headwater.local.DeploymentStatus.LinkStatus;
import io.headwater.local.DeploymentStatus.NodeStatus;
import io.headwater.local.DeploymentStatus.ProcessState;
import io.headwater.local.DeploymentStatus.SiteStatus;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** Formats a {@link DeploymentStatus} for a terminal. */
final class StatusFormatter {
  private StatusFormatter() {}

  static String formatStatus(DeploymentStatus status) {
    var text = new StringBuilder(formatLink(status.link())).append('\n');
    for (SiteStatus site : status.sites()) {
      text.append(
          "\n%s: sent %s, received %s%s\n"
              .formatted(
                  site.name(),
                  Units.formatSize(site.linkBytesSent()),
                  Units.formatSize(site.linkBytesReceived()),
                  formatCuts(site)));
      site.nodes().forEach(node -> text.append(formatNode(node)));
    }
    return text.toString();
  }

  static String formatLink(LinkStatus link) {
    return "link: %s, %s Mbit/s, round trips %s ms"
        .formatted(
            formatState(link.state()),
            formatNumber(link.linkMbps()),
            link.rttMs().stream()
                .map(StatusFormatter::formatNumber)
                .collect(Collectors.joining(",")));
  }

  private static String formatCuts(SiteStatus site) {
    var text = new StringBuilder(site.cut().equals("none") ? "" : ", CUT (" + site.cut() + ")");
    site.cutTo().forEach((toSite, cut) -> text.append(", CUT to %s (%s)".formatted(toSite, cut)));
    return text.toString();
  }

  private static String formatNode(NodeStatus node) {
    return "  %-10s %-8s pid %-8s client %s  dashboard http://%s/%s\n"
        .formatted(
            node.name(),
            formatState(node.state()),
            Objects.toString(node.pid(), "-"),
            node.clientAddress(),
            node.adminAddress(),
            node.isolated() ? "  ISOLATED" : "");
  }

  private static String formatState(ProcessState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
