package io.headwater.link.gateway;

import io.headwater.link.pacing.RepairBacklog;
import io.headwater.runtime.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What the connections to and from one remote site share.
 *
 * @param linkAddresses empty once the site has been removed
 */
record SiteContext(
    String name,
    AtomicReference<List<String>> linkAddresses,
    Scheduler encodeScheduler,
    Scheduler decodeScheduler,
    LinkCounters sent,
    LinkCounters received,
    RepairBacklog repairBacklog) {
  boolean isRemoved() {
    return getAddresses().isEmpty();
  }

  List<String> getAddresses() {
    return Objects.requireNonNull(linkAddresses.get());
  }
}
