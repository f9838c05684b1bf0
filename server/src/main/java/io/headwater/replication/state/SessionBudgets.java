package io.headwater.replication.state;

import io.headwater.link.SiteLink;
import io.headwater.runtime.HeapBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The heap of all replication sessions of a node. Thread-safe. */
public final class SessionBudgets {
  /**
   * A sink's node receives the stream and the repairs, possibly from several of the source's nodes.
   */
  private static final int RECEIVE_POOL_MULTIPLE = 3;

  private record Route(String site, SiteLink.Traffic traffic) {}

  private final long poolBytes;
  private final long shareBytes;
  private final HeapBudget receiveBudget;
  private final HeapBudget baseBudget;
  private final Map<Route, HeapBudget> sendBudgets = new ConcurrentHashMap<>();
  private final Map<String, HeapBudget> listingBudgets = new ConcurrentHashMap<>();

  public SessionBudgets(long poolBytes, long shareBytes) {
    this.poolBytes = poolBytes;
    this.shareBytes = shareBytes;
    receiveBudget = new HeapBudget(RECEIVE_POOL_MULTIPLE * poolBytes, shareBytes);
    baseBudget = new HeapBudget(poolBytes, 0);
  }

  /** Returns the budget of the sinks' records that requested repairs will use as delta bases. */
  public HeapBudget getBaseBudget() {
    return baseBudget;
  }

  /** Returns the budget of the keys that fullsync has found for {@code site} and not repaired. */
  public HeapBudget getListingBudget(String site) {
    return listingBudgets.computeIfAbsent(site, _ -> new HeapBudget(poolBytes, 0));
  }

  /** Returns the budget of the packets that have arrived and are not evaluated. */
  public HeapBudget getReceiveBudget() {
    return receiveBudget;
  }

  /**
   * Returns the budget of the data that is read for {@code site} and not confirmed. A slow sink
   * must not delay another, and a repair holds its data while it waits for the stream, so none is
   * shared.
   */
  public HeapBudget getSendBudget(String site, SiteLink.Traffic traffic) {
    return sendBudgets.computeIfAbsent(
        new Route(site, traffic), _ -> new HeapBudget(poolBytes, shareBytes));
  }
}
