package io.headwater.simulation.sites;

import io.headwater.keyspace.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The nodes of one site, and what the checkers must know about its clocks and faults. */
final class Site {
  final int index;
  final String name;
  final List<SiteNode> nodes = new ArrayList<>();

  /** The range of the wall-clock offsets that the site's nodes have had. */
  long minClockOffsetMillis;

  long maxClockOffsetMillis;

  /** Whether an operator has discarded this site's data with {@code sink reset}. */
  boolean resetRequested;

  /** The faults inside the site that have not ended, and when the last one ended. */
  int activeFaultCount;

  long lastFaultEndNanos;

  Site(int index, long clockOffsetMillis) {
    this.index = index;
    this.name = getName(index);
    minClockOffsetMillis = clockOffsetMillis;
    maxClockOffsetMillis = clockOffsetMillis;
  }

  static String getName(int index) {
    return "site-" + (char) ('a' + index);
  }

  List<String> getHostNames() {
    return nodes.stream().map(node -> node.name).toList();
  }

  boolean hadFaultSince(long timeNanos) {
    return activeFaultCount > 0 || lastFaultEndNanos >= timeNanos;
  }

  long getClockSpreadNanos() {
    return TimeUnit.MILLISECONDS.toNanos(maxClockOffsetMillis - minClockOffsetMillis);
  }

  /** Returns a random node that is running and not paused, or null. */
  SiteNode pickActiveNode(RandomGenerator random) {
    int first = random.nextInt(nodes.size());
    for (int step = 0; step < nodes.size(); step++) {
      SiteNode node = nodes.get((first + step) % nodes.size());
      if (node.isRunning() && !node.process.isPaused()) {
        return node;
      }
    }
    return null;
  }

  /** Returns the running node that a random node believes to lead {@code partition}, or null. */
  SiteNode findLeader(int partition, RandomGenerator random) {
    SiteNode asked = pickActiveNode(random);
    Topology.Node leader =
        asked == null ? null : asked.core.getTopology().partitions().get(partition).leader();
    return leader != null && nodes.get(leader.nodeId()).isRunning()
        ? nodes.get(leader.nodeId())
        : null;
  }

  @Override
  public String toString() {
    return name;
  }
}
