package io.headwater.local.emulator;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of the link. Sites are identified by index.
 *
 * @param mbps each site's cap on TCP payload in each direction, in 10^6 bit/s
 * @param rttMillis the round-trip times from site 0 to sites 1, 2, ...; the last value applies to
 *     any further sites
 * @param cuts the sites that are cut off from all others
 */
public record LinkConditions(double mbps, List<Double> rttMillis, Map<Integer, Cut> cuts) {
  /** What a cut does to connections, in order of severity. */
  public enum Cut {
    NONE,
    /** Nothing passes, and neither end is notified. */
    SILENT,
    /** Existing and new connections are reset. */
    RESET
  }

  private static final double MIN_MBPS = 0.01;
  private static final double MAX_MBPS = 100_000;
  private static final double MAX_RTT_MILLIS = 10_000;

  public LinkConditions {
    if (!(mbps >= MIN_MBPS && mbps <= MAX_MBPS)) {
      throw new IllegalArgumentException("link-mbps=" + mbps + " must be between 0.01 and 100000");
    }
    if (rttMillis.isEmpty()
        || !rttMillis.stream().allMatch(rtt -> rtt >= 0 && rtt <= MAX_RTT_MILLIS)) {
      throw new IllegalArgumentException(
          "rtt-ms=" + rttMillis + " must list values between 0 and 10000");
    }
    rttMillis = List.copyOf(rttMillis);
    cuts = Collections.unmodifiableMap(new TreeMap<>(cuts));
  }

  /** Returns these conditions with {@code cut} applied to {@code site}. */
  public LinkConditions withCut(int site, Cut cut) {
    var newCuts = new TreeMap<>(cuts);
    newCuts.put(site, cut);
    newCuts.remove(site, Cut.NONE);
    return new LinkConditions(mbps, rttMillis, newCuts);
  }

  /** Returns the cut that is applied to {@code site} itself. */
  public Cut getCut(int site) {
    return cuts.getOrDefault(site, Cut.NONE);
  }

  /** Returns the more severe of the two sites' cuts. */
  public Cut getCut(int firstSite, int secondSite) {
    Cut first = getCut(firstSite);
    Cut second = getCut(secondSite);
    return first.compareTo(second) >= 0 ? first : second;
  }

  /** Returns the round-trip time of a pair; between two sinks it is the larger of their values. */
  long getRttNanos(int firstSite, int secondSite) {
    return Math.round(1e6 * Math.max(getRttMillis(firstSite), getRttMillis(secondSite)));
  }

  long getTransmissionNanos(int byteCount) {
    return Math.round(byteCount * 8_000.0 / mbps);
  }

  private double getRttMillis(int site) {
    return site == 0 ? 0 : rttMillis.get(Math.min(site, rttMillis.size()) - 1);
  }
}
