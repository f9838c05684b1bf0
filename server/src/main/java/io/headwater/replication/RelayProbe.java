package io.headwater.replication;

import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.replication.protocol.Probe;
import io.headwater.replication.state.LeaderContext;
import java.time.Duration;
import java.util.List;

/**
 * Probes a sink directly while its relayed sessions get no reply. That distinguishes a faulty relay
 * from an outage of the sink.
 */
final class RelayProbe {
  /** Shorter than the link's tick, so that each tick can have a reply. */
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private final LeaderContext context;
  private final SiteLink link;

  /** 0 before the first probe. */
  private long probeId;

  private long lastProbeNanos;

  RelayProbe(LeaderContext context, SiteLink link) {
    this.context = context;
    this.link = link;
    this.lastProbeNanos = context.getNanoTime();
  }

  void runTick() {
    if (link.isRelaySilent() && context.hasElapsed(INTERVAL, lastProbeNanos)) {
      lastProbeNanos = context.getNanoTime();
      if (probeId == 0) {
        probeId = context.createRandomId();
      }
      var probe = new Probe(context.state().history.getRootEpoch(), context.state().epoch);
      link.sendDirectProbe(
          new Packet(
              context.getReplica().getPartition(), probeId, 0, probe.encodeMessage(), List.of()));
    }
  }

  /** Returns whether {@code reply} answers one of these probes, and then tells the link. */
  boolean acceptReply(Packet reply) {
    boolean accepted = probeId != 0 && reply.sessionId() == probeId;
    if (accepted) {
      link.reportDirectReply();
    }
    return accepted;
  }
}
