package io.headwater.replication.state;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.record.Version;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The sets of sink names that {@code WAIT} compares. */
public final class SinkSets {
  private SinkSets() {}

  /** Returns all members but the source. {@code localSite} is the site of {@code directive}. */
  public static Set<String> listSinks(SiteDirective directive, String localSite) {
    return directive.remoteSites().stream()
        .filter(SiteDirective.RemoteSite::member)
        .map(site -> site.name().equals(directive.sourceSite()) ? localSite : site.name())
        .filter(name -> directive.member() || !name.equals(localSite))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns the voters that have confirmed every change through {@code position}. One with
   * quarantined keys may refuse to show a change.
   */
  public static Set<String> listCompleteSinks(ReplicationState state, Version position) {
    return state.source.sinks.entrySet().stream()
        .filter(sink -> !sink.getValue().learner && sink.getValue().quarantinedKeyCount == 0)
        .filter(sink -> !position.isAfter(sink.getValue().completePosition))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns a hash that does not depend on the order of {@code sinkNames}. */
  public static int computeHash(Set<String> sinkNames) {
    return sinkNames.stream().mapToInt(Hashing.xxh3_64()::hashCharsToInt).sum();
  }
}
