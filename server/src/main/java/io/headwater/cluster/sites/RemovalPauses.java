package io.headwater.cluster.sites;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.SinkSettings;
import io.headwater.cluster.model.SiteMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Resumes a sink whose {@link SynchronousRemoval} has ended without doing so, as in a crash. */
final class RemovalPauses {
  private static final Duration TIMEOUT = SynchronousRemoval.TIMEOUT.plusSeconds(5);

  private final ControlContext context;
  private final Map<Long, Long> deadlineNanosByRemovalId = new HashMap<>();

  RemovalPauses(ControlContext context) {
    this.context = context;
  }

  /** Returns {@code document} without the pauses that this node has seen for {@link #TIMEOUT}. */
  SiteMetadata endExpiredPauses(SiteMetadata document) {
    deadlineNanosByRemovalId
        .keySet()
        .retainAll(document.sinks().stream().map(SinkSettings::removalId).toList());
    SiteMetadata result = document;
    for (SinkSettings sink : document.sinks()) {
      Long removalId = sink.removalId();
      if (removalId != null
          && context.hasPassed(
              deadlineNanosByRemovalId.computeIfAbsent(
                  removalId, _ -> context.computeDeadline(TIMEOUT)))) {
        result = result.updateSinkSettings(sink.name(), settings -> settings.withPaused(false));
      }
    }
    return result;
  }
}
