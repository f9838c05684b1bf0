package io.headwater.link.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Assigns each site its first hop: the site itself, or a relay. Sinks that share a first hop share
 * one copy of the writes, and a relay sends one copy to each of its sites.
 *
 * @param maxDirectCount the number of first hops that the sender should use at most
 */
record RoutePlanner(int maxDirectCount) {
  private static final int MAX_SITES_PER_RELAY = 2;

  /** In descending order, so that no number of the smaller faults outweighs a larger one. */
  private static final long UNUSABLE_HOP_COST = 1_000_000_000;

  private static final long EXCESS_DIRECT_COST = 1_000_000;
  private static final long EXCESS_RELAYED_COST = 1_000;

  /**
   * Returns the first hop of each site: {@code currentHops}, unless a better assignment exists.
   *
   * @param usableHops the possible first hops of each site; earlier sites are preferred as relays
   */
  Map<String, String> improveRoutes(
      Map<String, String> currentHops, Map<String, List<String>> usableHops) {
    Map<String, String> bestHops = currentHops;
    long bestCost = computeCost(currentHops, usableHops);
    if (bestCost == 0) {
      return currentHops;
    }
    for (List<String> directSites : listDirectSets(usableHops)) {
      Map<String, String> hops = assignHops(directSites, currentHops, usableHops);
      long cost = computeCost(hops, usableHops);
      if (cost < bestCost) {
        bestHops = hops;
        bestCost = cost;
      }
    }
    return bestHops;
  }

  /**
   * Returns the first directly reachable sites, and each set that differs from those in one site.
   */
  private List<List<String>> listDirectSets(Map<String, List<String>> usableHops) {
    List<String> reachable =
        usableHops.keySet().stream()
            .filter(site -> getHops(usableHops, site).contains(site))
            .toList();
    List<String> preferred = reachable.subList(0, Math.min(maxDirectCount, reachable.size()));
    List<List<String>> sets = new ArrayList<>(List.of(preferred));
    for (String replacement : reachable.subList(preferred.size(), reachable.size())) {
      for (int index = preferred.size() - 1; index >= 0; index--) {
        List<String> set = new ArrayList<>(preferred);
        set.set(index, replacement);
        sets.add(set);
      }
    }
    return sets;
  }

  /**
   * Sites with the fewest possible relays choose first. Each takes the least loaded, or else its
   * current one.
   */
  private static Map<String, String> assignHops(
      List<String> directSites,
      Map<String, String> currentHops,
      Map<String, List<String>> usableHops) {
    Map<String, String> hops = new LinkedHashMap<>();
    directSites.forEach(site -> hops.put(site, site));
    List<String> otherSites = new ArrayList<>(usableHops.keySet());
    otherSites.removeAll(directSites);
    otherSites.sort(
        Comparator.comparingLong(
            site -> getHops(usableHops, site).stream().filter(directSites::contains).count()));
    for (String site : otherSites) {
      List<String> usable = getHops(usableHops, site);
      String current = Objects.requireNonNull(currentHops.get(site));
      String fallback =
          usable.isEmpty() ? current : usable.contains(site) ? site : usable.getFirst();
      hops.put(
          site,
          directSites.stream()
              .filter(usable::contains)
              .min(
                  Comparator.comparingInt(
                          (String relay) -> Collections.frequency(hops.values(), relay))
                      .thenComparing(relay -> !relay.equals(current)))
              .orElse(fallback));
    }
    return hops;
  }

  /** A relayed site has a small cost, which doubles unless its relay is among the first sites. */
  private long computeCost(Map<String, String> hops, Map<String, List<String>> usableHops) {
    Map<String, Integer> relayedCounts = new LinkedHashMap<>();
    long cost = 0;
    for (Map.Entry<String, String> entry : hops.entrySet()) {
      relayedCounts.merge(
          entry.getValue(), entry.getKey().equals(entry.getValue()) ? 0 : 1, Integer::sum);
      cost +=
          getHops(usableHops, entry.getKey()).contains(entry.getValue()) ? 0 : UNUSABLE_HOP_COST;
    }
    List<String> preferredRelays = usableHops.keySet().stream().limit(maxDirectCount).toList();
    for (Map.Entry<String, Integer> relay : relayedCounts.entrySet()) {
      cost += (preferredRelays.contains(relay.getKey()) ? 1L : 2L) * relay.getValue();
      cost += EXCESS_RELAYED_COST * Math.max(0, relay.getValue() - MAX_SITES_PER_RELAY);
    }
    return cost + EXCESS_DIRECT_COST * Math.max(0, relayedCounts.size() - maxDirectCount);
  }

  private static List<String> getHops(Map<String, List<String>> usableHops, String site) {
    return Objects.requireNonNull(usableHops.get(site));
  }
}
