package io.headwater.replication.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** By sink, the pages that have advanced an offer to any partition of this node. Thread-safe. */
public final class OfferPageCounts {
  private final Map<String, Long> countsBySink = new ConcurrentHashMap<>();

  public void countPage(String sinkName) {
    countsBySink.merge(sinkName, 1L, Long::sum);
  }

  public long getPageCount(String sinkName) {
    return countsBySink.getOrDefault(sinkName, 0L);
  }
}
