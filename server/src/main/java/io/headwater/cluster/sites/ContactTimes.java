package io.headwater.cluster.sites;

import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.replication.state.Watermark;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * When the coordinator has last received each site's report. A promotion of that site that is
 * unknown here has followed that report, so its loss window starts no earlier.
 */
public final class ContactTimes {
  record Times(Map<String, Long> millisBySite) {}

  private static final Procedure<String, Times> GET_CONTACT_TIMES =
      new Procedure<>("get_contact_times", String.class, Times.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final SiteContext context;
  private final Map<String, Watermark> timesBySite = new HashMap<>();

  ContactTimes(SiteContext context) {
    this.context = context;
  }

  void registerHandlers(CallServer server) {
    server.registerProcedure(
        GET_CONTACT_TIMES, (_, _) -> CompletableFuture.completedFuture(new Times(getTimes())));
  }

  /** A report from new disks says nothing about the epochs of the former ones. */
  void recordReport(SiteReport report) {
    SiteMember member = context.getDocument().membership().findSite(report.site());
    if (member == null || !member.isReplacedBy(report.incarnation())) {
      timesBySite.put(report.site(), Watermark.readClock(context.control().clock()));
    }
  }

  /** Returns the coordinator's times by site, or none if it does not answer. */
  public CompletableFuture<Map<String, Long>> requestTimes() {
    return context
        .calls()
        .callLeaders(GET_CONTACT_TIMES, "", List.of(0), TIMEOUT)
        .thenApply(results -> results.values().getOrDefault(0, new Times(Map.of())).millisBySite());
  }

  /** Returns {@code document} with this node's times of its unanswered sites. */
  SiteMetadata storeTimes(SiteMetadata document) {
    SiteMetadata result = document;
    if (document.clusterVersion() >= ClusterVersionRange.RELEASE_0_5) {
      for (SiteMember site : document.epochs().unansweredSites()) {
        Long millis = getTimes().get(site.name());
        result = result.updateSinkSettings(site.name(), sink -> sink.withLastContactMillis(millis));
      }
    }
    return result;
  }

  /** Returns {@code document} with the time of each unanswered site's admission with new disks. */
  SiteMetadata storeReadmissions(SiteMetadata document) {
    SiteMetadata result = document;
    if (document.clusterVersion() >= ClusterVersionRange.RELEASE_0_5) {
      long nowMillis = context.control().clock().getWallTimeMillis();
      for (SiteMember site : document.epochs().unansweredSites()) {
        if (site.isReplacedIn(document.membership())
            && document.getSinkSettings(site.name()).readmissionMillis() == null) {
          result =
              result.updateSinkSettings(site.name(), sink -> sink.withReadmissionMillis(nowMillis));
        }
      }
    }
    return result;
  }

  private Map<String, Long> getTimes() {
    Map<String, Long> millisBySite = new HashMap<>();
    timesBySite.forEach(
        (site, time) ->
            millisBySite.put(site, time.getEarliestWallMillis(context.control().clock())));
    return millisBySite;
  }
}
