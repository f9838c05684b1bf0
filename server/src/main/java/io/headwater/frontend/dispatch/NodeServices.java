package io.headwater.frontend.dispatch;

import io.headwater.config.ClientLimits;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.QuarantinedKeyException;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Clock;
import java.util.function.Supplier;

/**
 * What commands need of their node. Thread-safe.
 *
 * @param topologies is called for every batch of requests, so it must be cheap
 */
public record NodeServices(
    KeyValueService service,
    CrossSiteService crossSite,
    Supplier<Topology> topologies,
    ClientLimits limits,
    ClientMetrics metrics,
    Clock clock) {
  public Topology getTopology() {
    return topologies.get();
  }

  /** Returns the error reply for a task of {@code slot} that has failed. */
  public String formatFailure(Failure failure, int slot) {
    if (failure == Failure.AWAITING_SINKS && getTopology().sink()) {
      return formatFailure(Failure.SOURCE_UNAVAILABLE, slot);
    }
    return switch (failure) {
      case NOT_LEADER, UNAVAILABLE, AWAITING_SINKS ->
          "CLUSTERDOWN No leader is serving slot " + slot;
      case NO_LEASE ->
          "CLUSTERDOWN The source reaches no majority of the sites, and refuses writes because replication.failover is automatic";
      case OVERLOADED -> "TRYAGAIN The queue of the partition of slot " + slot + " is full";
      case LOADING ->
          "LOADING The partition of slot " + slot + " lacks its data; see `headwater status`";
      case READ_ONLY -> ClientErrors.READ_ONLY_ERROR + formatSource();
      case SOURCE_UNAVAILABLE, SOURCE_UNREACHABLE ->
          "TRYAGAIN The write did not take effect: the source is unavailable." + formatSource();
      case SINK_BEHIND, SINK_FAR_BEHIND, SLOT_REPAIRING ->
          "TRYAGAIN The write did not take effect: this sink is catching up." + formatSource();
      case UNANSWERED ->
          "ERR unknown outcome: the source did not answer, and the write may or may not take effect";
      case UNREPLICATED ->
          "ERR unknown outcome: the source answered, but its changes did not arrive, and the write may or may not take effect";
      case NO_REPLICAS ->
          "NOREPLICAS The write did not take effect: its key is synchronous, and too few sinks are connected";
      case REPLICAS_CATCHING_UP ->
          "NOREPLICAS The write did not take effect: its key is synchronous, and too few sinks are current";
      case UNCONFIRMED_READ ->
          "NOREPLICAS Too few sinks have confirmed the last write of a synchronous key";
      case UNCONFIRMED_WRITE ->
          "ERR unknown outcome: too few sinks have confirmed the write, and it may or may not take effect";
      case DIVERGED -> QuarantinedKeyException.ERROR;
      case DISK_FULL -> "ERR disk full: the write was refused";
      case TOO_LARGE ->
          "ERR write exceeds the limit of %d bytes or %d keys"
              .formatted(KeyValueService.MAX_OPERATION_BYTES, KeyValueService.MAX_OPERATION_KEYS);
      case UNKNOWN_OUTCOME ->
          "ERR unknown outcome: the leader changed, and the write may or may not take effect";
    };
  }

  private String formatSource() {
    return " " + String.join(" ", crossSite.getSourceInfo().formatFields('='));
  }
}
