package io.headwater.local.emulator;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of the link. Sites are identified by index.
 *
 * @param mbps each site's cap on TCP payload in each direction, in 10^6 bit/s
 * @param rttMillis the round-trip times from site 0 to sites 1, 2, ...; the last value applies to
 *     any further sites
 * @param cuts the sites that are cut off from all others
 * @param pathCuts the cuts between single pairs of sites
 */
public record LinkConditions(
    double mbps, List<Double> rttMillis, Map<Integer, Cut> cuts, List<PathCut> pathCuts) {
  /** What a cut does to connections, in order of severity. */
  public enum Cut {
    NONE,
    /** Nothing passes, and neither end is notified. */
    SILENT,
    /** Existing and new connections are reset. */
    RESET
  }

  /** A cut of the direction from {@code fromSite} to {@code toSite}. */
  public record PathCut(int fromSite, int toSite, Cut cut) {}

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
    pathCuts = List.copyOf(pathCuts);
  }

  /** Creates conditions without a cut. */
  public LinkConditions(double mbps, List<Double> rttMillis) {
    this(mbps, rttMillis, Map.of(), List.of());
  }

  /**
   * Returns these conditions with another cap and round-trip times; null keeps the current value.
   */
  public LinkConditions withSpeed(@Nullable Double newMbps, @Nullable List<Double> newRttMillis) {
    return new LinkConditions(
        requireNonNullElse(newMbps, mbps),
        requireNonNullElse(newRttMillis, rttMillis),
        cuts,
        pathCuts);
  }

  /**
   * Returns these conditions with {@code cut} applied to the direction from {@code fromSite} to
   * {@code toSite}.
   */
  public LinkConditions withPathCut(int fromSite, int toSite, Cut cut) {
    List<PathCut> newPathCuts = new ArrayList<>(pathCuts);
    newPathCuts.removeIf(path -> path.fromSite == fromSite && path.toSite == toSite);
    if (cut != Cut.NONE) {
      newPathCuts.add(new PathCut(fromSite, toSite, cut));
    }
    return new LinkConditions(mbps, rttMillis, cuts, newPathCuts);
  }

  /** Returns these conditions with {@code cut} applied to {@code site}. */
  public LinkConditions withCut(int site, Cut cut) {
    var newCuts = new TreeMap<>(cuts);
    newCuts.put(site, cut);
    newCuts.remove(site, Cut.NONE);
    return new LinkConditions(mbps, rttMillis, newCuts, pathCuts);
  }

  /** Returns the cut that is applied to {@code site} itself. */
  public Cut getCut(int site) {
    return cuts.getOrDefault(site, Cut.NONE);
  }

  /** Returns the most severe cut of either direction between two sites. */
  public Cut getCut(int firstSite, int secondSite) {
    return Collections.max(
        List.of(getOneWayCut(firstSite, secondSite), getOneWayCut(secondSite, firstSite)));
  }

  /** Returns the most severe cut of the direction from {@code fromSite} to {@code toSite}. */
  Cut getOneWayCut(int fromSite, int toSite) {
    return Collections.max(List.of(getCut(fromSite), getCut(toSite), getPathCut(fromSite, toSite)));
  }

  /** Returns the cut that is applied to that direction itself. */
  public Cut getPathCut(int fromSite, int toSite) {
    return pathCuts.stream()
        .filter(path -> path.fromSite == fromSite && path.toSite == toSite)
        .map(PathCut::cut)
        .findFirst()
        .orElse(Cut.NONE);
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
