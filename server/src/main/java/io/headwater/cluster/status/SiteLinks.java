package io.headwater.cluster.status;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.link.Bottleneck;
import io.headwater.link.LinkFailure;
import io.headwater.link.TrafficTotals;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The links of the nodes that answered to one other site. */
record SiteLinks(String remoteSite, boolean isSource, List<SiteStatus.Link> links) {
  static SiteLinks selectLinks(List<SiteStatus.Node> nodes, String remoteSite, boolean isSource) {
    return new SiteLinks(
        remoteSite,
        isSource,
        nodes.stream()
            .flatMap(
                node -> node.report() == null ? Stream.empty() : node.report().links().stream())
            .filter(link -> link.site().equals(remoteSite))
            .toList());
  }

  /** Returns whether the source's packets wait for the link, which explains a session's silence. */
  boolean isFull() {
    return sumTraffic().bottleneck() == Bottleneck.LINK
        || (isSource && links.stream().anyMatch(SiteStatus.Link::saturated));
  }

  LagForecaster.Links summarizeLinks() {
    LinkFailure failure = findFailure();
    return new LagForecaster.Links(
        links.size(), failure == null ? null : failure.kind(), sumTraffic());
  }

  /** Returns what refuses this site's connections, or null if nothing does. */
  @Nullable String describeRefusal() {
    LinkFailure failure = findFailure();
    if (failure == null) {
      return null;
    }
    return switch (failure.kind()) {
      case UNREACHABLE -> null;
      case CONNECTION_REFUSED ->
          "the nodes of %s are down, unless a firewall or proxy rejects the connections"
              .formatted(remoteSite);
      case HANDSHAKE_REFUSED -> failure.cause();
    };
  }

  private @Nullable LinkFailure findFailure() {
    return links.stream()
        .filter(link -> !link.connected())
        .map(
            link ->
                Objects.requireNonNullElse(
                    link.failure(), new LinkFailure(LinkFailure.Kind.UNREACHABLE, "")))
        .max(Comparator.comparing(LinkFailure::kind))
        .orElse(null);
  }

  private TrafficTotals sumTraffic() {
    return links.stream()
        .map(link -> isSource ? link.outbound() : link.inbound())
        .reduce(TrafficTotals.ZERO, TrafficTotals::addTotals);
  }
}
